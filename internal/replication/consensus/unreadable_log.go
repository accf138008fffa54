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
)

// A log whose reads keep failing may be intact, and all replicas may have such a log after an outage of their
// storage. So it waits in a directory with unreadableSuffix until the replica has a new Raft id, and is used again
// if it becomes readable before that. A replica without an id promises nothing, so that log has missed nothing.
const (
	unreadableSuffix = ".unreadable"
	// unreadableProbeInterval separates the attempts to read it.
	unreadableProbeInterval = time.Second
)

var errLogIsReadable = errors.New("the raft log that was moved aside is readable again")

func hasUnreadableLog(fileSystem vfs.FS, directory string) (bool, error) {
	_, err := fileSystem.Stat(directory + unreadableSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// canOpenUnreadableLog reports whether the log that was moved aside from directory, which must exist, is intact.
func canOpenUnreadableLog(fileSystem vfs.FS, directory string) bool {
	log, err := raftlog.Open(fileSystem, directory+unreadableSuffix)
	return err == nil && log.Close() == nil
}

// restoreUnreadableLog returns the log that was moved aside if it can replace current, and otherwise current.
// It closes current unless it returns it.
func restoreUnreadableLog(fileSystem vfs.FS, directory string, current *raftlog.Log, logger *slog.Logger) (*raftlog.Log, error) {
	if current.GetState().Incarnation != 0 || !canOpenUnreadableLog(fileSystem, directory) {
		return current, nil
	}
	logger.Info("using the raft log that was unreadable again")
	if err := current.Close(); err != nil {
		return nil, err
	}
	if err := moveLog(fileSystem, directory, directory+corruptSuffix); err != nil {
		return nil, err
	}
	if err := fileSystem.Rename(directory+unreadableSuffix, directory); err != nil {
		return nil, fmt.Errorf("move the raft log back: %w", err)
	}
	return raftlog.Open(fileSystem, directory)
}

// watchUnreadableLog deletes the log that was moved aside once the replica has a new Raft id. It returns
// errLogIsReadable if that log can be read while no leader could assign one.
func (n *Node) watchUnreadableLog(ctx context.Context) error {
	fileSystem, directory := n.config.FileSystem, n.config.Directory
	if exists, err := hasUnreadableLog(fileSystem, directory); !exists {
		return err
	}
	for n.log.GetState().Incarnation == 0 {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(unreadableProbeInterval):
		}
		if !n.GetStatus().HasLeader && canOpenUnreadableLog(fileSystem, directory) {
			return errLogIsReadable
		}
	}
	// The rename is atomic, so a crash cannot leave a part of that log to be restored.
	if err := moveLog(fileSystem, directory+unreadableSuffix, directory+corruptSuffix); err != nil {
		return err
	}
	return fileSystem.RemoveAll(directory + corruptSuffix)
}
