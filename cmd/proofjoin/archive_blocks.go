package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// maxArchivedBlockAge is how old a replica's newest certified block may be. An idle cluster certifies several in each second.
const maxArchivedBlockAge = time.Minute

func newArchiveBlocksCommand() *cobra.Command {
	var directory string
	var follows bool
	var interval time.Duration
	command := &cobra.Command{
		Use: "blocks ARCHIVE", Short: "Add the certified blocks since the last call, so that a restore can stop at any of them", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if interval <= 0 {
				return fmt.Errorf("--interval is %v, expected a positive duration", interval)
			}
			target, err := cluster.OpenArchive(directory, arguments[0])
			if err != nil {
				return err
			}
			writer := target.NewBlockWriter()
			// A first call that fails probably has wrong arguments. Later ones outlast an outage of the replica or of the storage.
			if err := addArchiveBlocks(command, target, writer, directory); err != nil || !follows {
				return err
			}
			for ticks := time.Tick(interval); ; {
				select {
				case <-ticks:
				case <-command.Context().Done():
					return nil
				}
				if err := addArchiveBlocks(command, target, writer, directory); err != nil && command.Context().Err() == nil {
					fmt.Fprintf(command.ErrOrStderr(), "Error, to be retried: %v\n", err)
				}
			}
		},
	}
	addArchiveDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&follows, "follow", false, "keep running, and add the new blocks after each --interval")
	command.Flags().DurationVar(&interval, "interval", 10*time.Second, "`duration` between two additions with --follow")
	return command
}

// addArchiveBlocks first adds a snapshot if the blocks cannot continue anything in target.
func addArchiveBlocks(command *cobra.Command, target *archive.Archive, writer *archive.BlockWriter, directory string) error {
	addBlocks := func() error { return continueArchiveBlocks(command, writer, directory) }
	err := addBlocks()
	if errors.Is(err, archive.ErrEmpty) || errors.Is(err, statesync.ErrBlocksUnavailable) {
		fmt.Fprintf(command.ErrOrStderr(), "Taking a snapshot to continue from: %v.\n", err)
		err = addArchiveSnapshot(command, target, cluster.ArchiveOptions{Directory: directory}, archive.SnapshotOptions{}, addBlocks)
	}
	if errors.Is(err, archive.ErrConcurrentSnapshot) {
		return addBlocks() // The other snapshot serves as well.
	}
	return err
}

func continueArchiveBlocks(command *cobra.Command, writer *archive.BlockWriter, directory string) error {
	result, err := cluster.AddArchiveBlocks(command.Context(), writer, directory)
	if err != nil {
		return err
	}
	lastTime := time.UnixMicro(result.Position.Timestamp)
	fmt.Fprintf(command.OutOrStdout(), "Added %d blocks in %s. The archive reaches height %d, %s.\n",
		result.BlockCount, humanize.Bytes(uint64(result.WrittenBytes)), result.Position.Height, archive.FormatTime(lastTime))
	if age := time.Since(lastTime); result.BlockCount == 0 && age > maxArchivedBlockAge {
		return fmt.Errorf("the replica has no certified block from the last %v, so it may be cut off from the quorum", age.Round(time.Second))
	}
	return nil
}
