package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
)

// A log whose reads keep failing may be intact, and all replicas may have such a log after an outage of their
// storage. So a damaged log stays beside its empty replacement until the replica has a new Raft id, and is used again
// if it verifies before that. A replica without an id promises nothing, so that log has missed nothing.

// damagedLogProbeInterval separates the attempts to read a damaged log.
const damagedLogProbeInterval = time.Second

var errLogIsReadable = errors.New("the damaged raft log is readable again")

// GetLogDirectory returns the versions of the log at path.
func GetLogDirectory(fileSystem vfs.FS, path string) replaceable.Directory {
	return replaceable.Directory{FS: fileSystem, Path: path, IsContent: raftlog.IsFileName}
}

// OpenLog opens the log at path. It replaces a corrupt or unreadable log by an empty one, with which the replica
// rejoins under a new Raft id.
func OpenLog(fileSystem vfs.FS, path string, logger *slog.Logger) (*raftlog.Log, error) {
	directory := GetLogDirectory(fileSystem, path)
	if err := adoptRenamedLog(directory); err != nil {
		return nil, fmt.Errorf("adopt the raft log that an earlier release moved aside: %w", err)
	}
	log, versions, err := openCurrentLog(directory)
	switch {
	case errors.Is(err, raftlog.ErrCorrupt):
		logger.Error("discarding the raft log", "error", err)
		err = directory.CommitEmpty()
	case err != nil || !versions.HasReplacement:
		return log, err
	case log.GetState().Incarnation != 0:
		err = errors.Join(log.Close(), directory.DeleteOriginal())
	case raftlog.Verify(fileSystem, path) != nil:
		return log, nil
	default:
		logger.Info("using the raft log that was unreadable again")
		err = errors.Join(log.Close(), directory.DiscardReplacement())
	}
	if err != nil {
		return nil, fmt.Errorf("replace the raft log %s: %w", path, err)
	}
	log, _, err = openCurrentLog(directory)
	return log, err
}

func openCurrentLog(directory replaceable.Directory) (*raftlog.Log, replaceable.Versions, error) {
	versions, err := directory.Recover()
	if err != nil {
		return nil, versions, err
	}
	log, err := raftlog.Open(directory.FS, versions.CurrentPath)
	return log, versions, err
}

// adoptRenamedLog converts the layout of earlier releases, which renamed an unreadable log to log.unreadable and
// created its replacement under the first name.
func adoptRenamedLog(directory replaceable.Directory) error {
	fileSystem, renamedPath := directory.FS, directory.Path+".unreadable"
	if _, err := fileSystem.Stat(renamedPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A replacement that is damaged too is discarded, as it was by those releases.
	replacement, err := raftlog.Open(fileSystem, directory.Path)
	if err == nil {
		hasID := replacement.GetState().Incarnation != 0
		if err := replacement.Close(); err != nil {
			return err
		}
		if hasID {
			return fileSystem.RemoveAll(renamedPath)
		}
	} else if !errors.Is(err, raftlog.ErrCorrupt) {
		return err
	}
	if err := fileSystem.RemoveAll(directory.Path); err != nil {
		return err
	}
	return fileSystem.Rename(renamedPath, directory.Path)
}

// watchDamagedLog deletes the log that n.log replaces, if any, once the replica has a new Raft id. It returns
// errLogIsReadable if that log can be read while no leader could assign one.
func (n *Node) watchDamagedLog(ctx context.Context) error {
	directory := GetLogDirectory(n.config.FileSystem, n.config.Directory)
	if versions, err := directory.ListVersions(); err != nil || !versions.HasReplacement {
		return err
	}
	for n.log.GetState().Incarnation == 0 {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(damagedLogProbeInterval):
		}
		if !n.GetStatus().HasLeader && raftlog.Verify(directory.FS, directory.Path) == nil {
			return errLogIsReadable
		}
	}
	return directory.DeleteOriginal()
}
