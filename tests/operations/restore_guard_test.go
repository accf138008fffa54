package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func (f *fixture) getRosterPath(index int) string {
	return filepath.Join(f.Replicas[index].Directory, membership.RosterFileName)
}

func (f *fixture) takeBackup() string {
	path := filepath.Join(f.t.TempDir(), "backup")
	mustRunCommand(f.t, "backup", "--dir", f.Directory, path)
	return path
}

func findRestoreHeight(output string) string {
	return regexp.MustCompile(`--height (\d+)`).FindStringSubmatch(output)[1]
}

func TestRestoreRefusesAUsedOrFutureHeight(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0)
	requireCommandError(t, "expected at most the Unix time", "restore", "--dir", f.Directory, "--height", fmt.Sprint(10*time.Now().UnixMilli()), backupPath)
	first := findRestoreHeight(mustRunCommand(t, "restore", "--dir", f.Directory, backupPath))
	clustertest.StartAll(t, f.Cluster)
	f.mustWriteProfiles(1)
	f.Kill()
	f.removeData(0)
	for _, signed := range []string{first, fmt.Sprint(f.session.Height())} {
		requireCommandError(t, "may have signed already", "restore", "--dir", f.Directory, "--height", signed, backupPath)
	}
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
}

func TestFailedRestoreLeavesTheRostersUnchanged(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0, 1)
	// The link names no directory, so the copy of the state to the second replica fails.
	requireNoError(t, os.Symlink(filepath.Join(t.TempDir(), "absent", "data"), f.Replicas[1].DataDirectory()))
	before, err := os.ReadFile(f.getRosterPath(0))
	requireNoError(t, err)
	requireCommandError(t, f.Replicas[1].DataDirectory(), "restore", "--dir", f.Directory, backupPath)
	for index := range f.Replicas {
		if after, err := os.ReadFile(f.getRosterPath(index)); err != nil || string(after) != string(before) {
			t.Errorf("the roster of replica %d is %s with error %v, expected %s", index, after, err, before)
		}
	}
}

func TestDataOfAnotherRestoreIsRefused(t *testing.T) {
	t.Parallel()
	for name, mixFiles := range map[string]func(f *fixture, oldDirectory string) error{
		"old data": replaceData,
		"old log without a state": func(f *fixture, oldDirectory string) error {
			return errors.Join(os.RemoveAll(checkpoint.GetPaths(oldDirectory).State), replaceData(f, oldDirectory))
		},
		"old data of an earlier release": func(f *fixture, oldDirectory string) error {
			return errors.Join(removeRestoreMark(checkpoint.GetPaths(oldDirectory)), replaceData(f, oldDirectory))
		},
		"old roster": func(f *fixture, oldDirectory string) error {
			return os.Rename(filepath.Join(oldDirectory, membership.RosterFileName), f.getRosterPath(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{Replicas: 1})
			backupPath, oldDirectory := f.takeBackup(), filepath.Join(f.Directory, "old")
			f.Kill()
			requireNoError(t, os.CopyFS(oldDirectory, os.DirFS(f.Replicas[0].Directory)))
			f.removeData(0)
			mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
			requireNoError(t, mixFiles(f, oldDirectory))
			requireCommandError(t, "different sides of a restore", "serve", "--dir", f.Replicas[0].Directory)
		})
	}
}

func TestDataOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	for name, alterData := range map[string]func(checkpoint.Paths) error{
		"log without a state":        func(paths checkpoint.Paths) error { return os.RemoveAll(paths.State) },
		"data of an earlier release": removeRestoreMark,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, other := startFixture(t, cluster.InitOptions{Replicas: 1}), startFixture(t, cluster.InitOptions{Replicas: 1})
			other.takeBackup() // It makes a certified checkpoint.
			f.Kill()
			other.Kill()
			requireNoError(t, errors.Join(alterData(checkpoint.GetPaths(other.Replicas[0].Directory)), replaceData(f, other.Replicas[0].Directory)))
			requireCommandError(t, "different clusters", "serve", "--dir", f.Replicas[0].Directory)
		})
	}
}

func TestLogOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	f, other := startFixture(t, cluster.InitOptions{Replicas: 1}), startFixture(t, cluster.InitOptions{Replicas: 1})
	f.Kill()
	other.Kill()
	directory := f.Replicas[0].Directory
	log := checkpoint.GetPaths(directory).Log
	requireNoError(t, errors.Join(os.RemoveAll(log), os.Rename(checkpoint.GetPaths(other.Replicas[0].Directory).Log, log)))
	requireCommandError(t, "different clusters", "check", "--dir", directory)
	requireCommandError(t, "different clusters", "serve", "--dir", directory)
}

func removeRestoreMark(paths checkpoint.Paths) (err error) {
	for _, directory := range []string{paths.Data, paths.Log} {
		marks, globErr := filepath.Glob(filepath.Join(directory, "restore-*"))
		err = errors.Join(err, globErr, os.Remove(marks[0]))
	}
	return err
}

func replaceData(f *fixture, sourceDirectory string) error {
	f.removeData(0)
	return os.Rename(checkpoint.GetPaths(sourceDirectory).Data, f.Replicas[0].DataDirectory())
}

// The size of a roster says nothing about its last restore.
func TestRestoreUsesTheLastRestoreOfAnyRoster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0, 1)
	height := findRestoreHeight(mustRunCommand(t, "restore", "--dir", f.Replicas[1].Directory, backupPath))
	f.removeData(1)
	content, err := os.ReadFile(f.getRosterPath(0))
	requireNoError(t, errors.Join(err, os.WriteFile(f.getRosterPath(0), fmt.Appendf(content, "%1000s", ""), 0o644)))
	requireCommandError(t, "may have signed already", "restore", "--dir", f.Directory, "--height", height, backupPath)
}

func TestSkipStateRefusesFlagsThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{"--backup", "backup", "--backup-members", "members.json"}, {"--link-state"}} {
		requireCommandError(t, "none of the others can be", append([]string{"cluster", "init", "--dir", filepath.Join(t.TempDir(), "new"), "--skip-state"}, flags...)...)
	}
}

// Both earlier releases exit unless members.json has version 1, before they open the data directory.
func TestOpenedDirectoryHasAVersionThatEarlierReleasesRefuse(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*testing.T, *cluster.Cluster){
		"serve": func(t *testing.T, released *cluster.Cluster) { clustertest.StartAll(t, released) },
		"check": func(t *testing.T, released *cluster.Cluster) { mustRunCommand(t, "check", "--dir", released.Directory) },
	} {
		t.Run(name, func(t *testing.T) {
			released := openReleasedDirectory(t, releasedDirectories[0])
			open(t, released)
			var roster struct{ Version int }
			content, err := os.ReadFile(filepath.Join(released.Replicas[0].Directory, membership.RosterFileName))
			requireNoError(t, errors.Join(err, json.Unmarshal(content, &roster)))
			if roster.Version != membership.RosterVersion {
				t.Errorf("version is %d, expected %d", roster.Version, membership.RosterVersion)
			}
		})
	}
}
