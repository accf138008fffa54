package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
)

// DeletedOwnerText is in the line by which Check reports an account whose deletion is done and that has documents.
const DeletedOwnerText = "documents remain of the deleted account"

// violationText is in the line by which Check reports a document that has a tombstone or is dated in the future.
const violationText = "as after an import by the first version"

// HasWarnings reports whether the output of a successful Check names data that only earlier rules versions can store.
func HasWarnings(output string) bool {
	return strings.Contains(output, DeletedOwnerText) || strings.Contains(output, violationText)
}

func printViolation(output io.Writer, violation error) {
	repair := "`delete --takedown` removes it"
	if errors.Is(violation, bulkload.ErrFutureBlockTime) {
		repair = "an import of the corrected record repairs it"
	}
	fmt.Fprintf(output, "documents:    %v, %s; %s\n", violation, violationText, repair)
}

// Check recomputes every hash and index of a stopped replica's last checkpoint from its stored
// bytes, and verifies its certificate. directory is that replica's, or a cluster's, of which every
// replica is checked. It reports each step to output.
func Check(ctx context.Context, directory string, output, progress io.Writer) error {
	local, err := findLocalMembers(directory)
	if err != nil {
		return err
	}
	local.reportAbsent(output, "checked")
	var failures []error
	for _, replicaDirectory := range local.current {
		fmt.Fprintln(output, "replica:     ", replicaDirectory)
		if err := checkReplica(ctx, replicaDirectory, output, progress); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", replicaDirectory, err))
		}
	}
	return errors.Join(failures...)
}

func checkReplica(ctx context.Context, replicaDirectory string, output, progress io.Writer) error {
	if intent, err := checkpoint.LoadRestoreIntent(replicaDirectory); err != nil {
		return err
	} else if intent != nil {
		return fmt.Errorf("the restore at height %d is unfinished; repeat it, or start the replica", intent.Height)
	}
	roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
	if err != nil {
		return err
	}
	genesis, err := checkpoint.NewChain(roster)
	if err != nil {
		return err
	}
	paths := checkpoint.GetPaths(replicaDirectory)
	if err := paths.CheckRestoreMarks(roster); err != nil {
		return err
	}
	statePath, err := findCurrentVersion(paths.GetStateDirectory())
	switch {
	case err != nil:
		return err
	case statePath == "":
		return fmt.Errorf("the replica has no state in %s", paths.State)
	case checkpoint.IsMarkedCorrupt(statePath):
		return fmt.Errorf("the replica has found the state in %s corrupt, and needs a state sync", statePath)
	}
	// An earlier release must refuse the directory before its state is migrated.
	store, err := store.Open(statePath, store.Options{Schema: state.NewSchemaEntry(), OnLock: func() error { return membership.UpgradeRoster(replicaDirectory) }})
	if err != nil {
		return fmt.Errorf("open the state, which requires that the replica is stopped: %w", err)
	}
	defer store.Close()
	view, err := store.OpenView()
	if err != nil {
		return err
	}
	if err := checkCertificate(view, genesis, output); err != nil {
		return err
	}
	if err := view.Verify(ctx); err != nil {
		return err
	}
	if err := errors.Join(store.VerifySegments(ctx), store.VerifyManifest()); err != nil {
		return err
	}
	fmt.Fprintln(output, "hashes:       the stored entries lead to that root")

	current, err := state.LoadCatalog(view.Snapshot())
	if err != nil {
		return err
	}
	onProgress, finishProgress := newLoadProgress(progress, "checking")
	var deletedOwners []string
	hasViolations := false
	documentCount, err := bulkload.Check(ctx, paths.State, current, view, bulkload.Options{
		Now: time.Now(), OnProgress: onProgress, OnDeletedOwner: func(owner string) { deletedOwners = append(deletedOwners, owner) },
		OnViolation: func(violation error) {
			hasViolations = true
			printViolation(output, violation)
		},
	})
	finishProgress()
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("the indexes and the log were not checked, because the disk has too little space to sort the documents; "+
			"free space there, or check a copy of this directory on a larger disk: %w", err)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "indexes:      every index, embedded value and pin follows from the %d documents\n", documentCount)
	if tasks := current.ListTasks(); len(tasks) > 0 {
		fmt.Fprintf(output, "schema:       what these tasks of a change have yet to build or remove was not checked: %v\n", tasks)
	}
	if !hasViolations {
		fmt.Fprintln(output, "documents:    none has a tombstone or is dated in the future")
	}
	for _, owner := range deletedOwners {
		fmt.Fprintf(output, "accounts:     %s %q, as after a change of owner_field; `account delete` deletes them\n", DeletedOwnerText, owner)
	}
	return checkLog(paths.GetLogDirectory(), output)
}

// findCurrentVersion returns the path of the current version in directory, or "" if there is none. It writes only
// to finish an operation that a crash has interrupted, so it leaves the state sync of a running replica alone.
func findCurrentVersion(directory replaceable.Directory) (string, error) {
	versions, err := directory.ListVersions()
	if err == nil && versions.NeedsRecovery() {
		versions, err = directory.Recover()
	}
	if err != nil || versions.IsEmpty() {
		return "", err
	}
	return versions.CurrentPath, nil
}

func checkLog(directory replaceable.Directory, output io.Writer) error {
	path, err := findCurrentVersion(directory)
	if err != nil {
		return err
	}
	if path == "" {
		fmt.Fprintln(output, "log:          none is stored, so the replica needs that of its peers")
		return nil
	}
	if err := raftlog.VerifyAll(directory.FS, path); err != nil {
		return err
	}
	fmt.Fprintln(output, "log:          every synced record is present and matches its checksum")
	return nil
}

func checkCertificate(view *store.View, genesis *checkpoint.Chain, output io.Writer) error {
	metadata, err := checkpoint.DecodeMetadata(view.Metadata())
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "checkpoint:   height %d, state root %x\n", metadata.Position.Height, view.Root())
	if metadata.Certificate == nil {
		fmt.Fprintln(output, "certificate:  none is stored with this checkpoint")
		return nil
	}
	if err := metadata.Verify(genesis); err != nil {
		return err
	}
	if certified := metadata.Certificate.Header.StateRoot; certified != view.Root() {
		return fmt.Errorf("%w: the state root is %x, but the certificate has %x", store.ErrCorrupt, view.Root(), certified)
	}
	fmt.Fprintf(output, "certificate:  %d voters of epoch %d signed that root\n", metadata.Certificate.Signers.Count(), metadata.Certificate.Header.Epoch)
	return nil
}
