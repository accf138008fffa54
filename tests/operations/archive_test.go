package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

func (f *fixture) listArchive(location string) (descriptions []archive.Description) {
	f.t.Helper()
	requireNoError(f.t, json.Unmarshal([]byte(mustRunCommand(f.t, "archive", "verify", "--dir", f.Directory, "--json", location)), &descriptions))
	return descriptions
}

func TestRestoreFromAnArchiveAppliesLaterTakedowns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	location := filepath.Join(t.TempDir(), "archive")
	requireCommandError(t, "has no snapshot", "archive", "list", "--dir", f.Directory, location)
	requireCommandError(t, "expected a positive duration", "archive", "snapshot", "--dir", f.Directory, "--retention", "0s", location)
	f.mustWriteProfiles(100)
	archived, removed := slices.Clone(f.acknowledged[1:]), f.acknowledged[0]
	requireContains(t, mustRunCommand(t, "archive", "snapshot", "--dir", f.Replicas[0].Directory, "--retention", "48h", location), "48h")
	f.mustWriteProfiles(10)
	_, err := f.session.Write(t.Context(), f.key, proofjoin.Takedown("profiles", proofjoin.Fields{"owner": removed}))
	requireNoError(t, err)
	requireContains(t, mustRunCommand(t, "archive", "snapshot", "--dir", f.Replicas[1].Directory, location), "48h")

	f.Kill()
	f.removeData(0, 1)
	requireContains(t, mustRunCommand(t, "restore", "--dir", f.Directory, "--until-height", fmt.Sprint(f.listArchive(location)[0].Height), location), "applied too: 1.")
	clustertest.StartAll(t, f.Cluster)
	f.acknowledged = archived
	f.requireAcknowledged(0, 1)
	var rejected *proofjoin.RejectedError
	if _, err := f.session.Write(t.Context(), f.key, social.PutProfile(removed, "name", "bio")); !errors.As(err, &rejected) {
		t.Fatalf("error of a put of the taken-down profile is %v, expected a rejection", err)
	}

	// The archive continues across the restore.
	mustRunCommand(t, "archive", "snapshot", "--dir", f.Directory, location)
	f.Kill()
	mustRunCommand(t, "check", "--dir", f.Directory)
	f.removeData(0, 1)
	mustRunCommand(t, "restore", "--dir", f.Directory, location)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}

func TestFollowedBlocksRestoreAcrossAnEpochAndARestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2, NonVoting: 1})
	location := filepath.Join(t.TempDir(), "archive")
	follower := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "archive", "blocks", "--dir", f.Directory, "--follow", "--interval", "200ms", location)
	requireNoError(t, follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // The end of the test has killed it.
	waitUntilArchived := func() {
		clustertest.WaitUntil(t, "the archive has the last write", func() error {
			output, err := runCommand(t, "archive", "list", "--dir", f.Directory, "--json", location)
			var descriptions []archive.Description
			if err != nil || json.Unmarshal([]byte(output), &descriptions) != nil || descriptions[len(descriptions)-1].LastHeight < f.session.Height() {
				return fmt.Errorf("the list is %s", output)
			}
			return nil
		})
	}
	restore := func(arguments ...string) {
		f.Kill()
		f.removeData(0, 1, 2)
		mustRunCommand(t, append([]string{"restore", "--dir", f.Directory, location}, arguments...)...)
		clustertest.StartAll(t, f.Cluster)
	}
	waitUntilArchived()
	stopLoad := f.startLoad()
	mustRunCommand(t, f.getMemberArguments("promote", "2", "--quorum", "2")...)
	stopLoad()
	f.mustWriteProfiles(10)
	archived, archivedTime := slices.Clone(f.acknowledged), time.Now()
	f.mustWriteProfiles(10)
	waitUntilArchived()
	restore("--until-time", archivedTime.Format(time.RFC3339Nano))
	f.acknowledged = archived
	f.requireAcknowledged(0, 2)

	// The follower has outlasted the outage, and has taken a snapshot of the restored cluster.
	waitUntilArchived()
	f.mustWriteProfiles(10)
	waitUntilArchived()
	restore()
	f.requireAcknowledged(1)
}

func TestPrintedTimeAndFlagsRestoreTheSameStateOnEachHost(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	location := filepath.Join(t.TempDir(), "archive")
	mustRunCommand(t, "archive", "snapshot", "--dir", f.Directory, location)
	f.mustWriteProfiles(10)
	archived := slices.Clone(f.acknowledged)
	timePattern := regexp.MustCompile(`\d{4}-\S+Z`)
	printedTime := timePattern.FindString(mustRunCommand(t, "archive", "snapshot", "--dir", f.Directory, location))
	requireContains(t, mustRunCommand(t, "archive", "list", "--dir", f.Directory, location), printedTime)
	f.mustWriteProfiles(10)
	_, err := f.session.Write(t.Context(), f.key, proofjoin.Takedown("profiles", proofjoin.Fields{"owner": archived[0]}))
	requireNoError(t, err)
	mustRunCommand(t, "archive", "blocks", "--dir", f.Directory, location)

	f.Kill()
	f.removeData(0, 1)
	output := mustRunCommand(t, "restore", "--dir", f.Replicas[0].Directory, "--until-time", printedTime, "--skip-later-takedowns", location)
	requireContains(t, output, fmt.Sprintf("Restored the state of height %d, %s.", f.listArchive(location)[1].Height, printedTime))
	flags := strings.Fields(regexp.MustCompile(`other replica with (.*)\.`).FindStringSubmatch(output)[1])
	mustRunCommand(t, append([]string{"restore", "--dir", f.Replicas[1].Directory, location}, flags...)...)
	clustertest.StartAll(t, f.Cluster)
	f.acknowledged = archived
	f.requireAcknowledged(0, 1)
}

func TestBlocksContinueASnapshotThatOutlastsTheLog(t *testing.T) {
	t.Parallel()
	const shortTime = config.Duration(100 * time.Millisecond)
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{LogRetention: shortTime, CheckpointInterval: shortTime}})
	location := filepath.Join(t.TempDir(), "archive")
	// The command reports its snapshot before it fetches blocks, and a full pipe stops it there.
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	requireNoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := writer.Write(make([]byte, 8<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the error of a write to the pipe is %v, expected a timeout", err)
	}
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "archive", "blocks", "--dir", f.Directory, location)
	var errorOutput strings.Builder
	command.Stdout, command.Stderr = writer, &errorOutput
	requireNoError(t, errors.Join(command.Start(), writer.Close()))
	clustertest.WaitUntil(t, "the archive has a snapshot", func() error {
		_, err := runCommand(t, "archive", "list", "--dir", f.Directory, location)
		return err
	})
	for range 20 {
		f.mustWriteProfiles(1)
	}
	_, err = io.Copy(io.Discard, reader)
	if err = errors.Join(err, command.Wait()); err != nil {
		t.Fatalf("%v: %s", err, errorOutput.String())
	}
	if descriptions := f.listArchive(location); len(descriptions) != 1 || descriptions[0].LastHeight < f.session.Height() {
		t.Errorf("the archive has %+v, expected one snapshot with the blocks up to height %d", descriptions, f.session.Height())
	}
}

func TestReplicaWithAnotherRestoreNamesItsIncompatiblePeers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	location := filepath.Join(t.TempDir(), "archive")
	mustRunCommand(t, "archive", "snapshot", "--dir", f.Directory, location)
	f.Kill()
	f.removeData(0, 1)
	for _, process := range f.Replicas {
		mustRunCommand(t, "restore", "--dir", process.Directory, location) // Each chooses its own height.
		requireNoError(t, process.Start())
	}
	f.waitForReason(0, "voter 1, which runs but cannot connect to this replica: incompatible peer: the members.json files differ in their cluster or last restore")
}
