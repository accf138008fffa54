package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
)

// archiveRequestTimeout ends a request to a replica that hangs. An offer waits for a replay and for a checkpoint.
const archiveRequestTimeout = 5 * time.Minute

// ArchiveOptions names the source of an archive.
type ArchiveOptions struct {
	// Directory is a running replica's, or a cluster's, of which the most advanced replica is used.
	Directory string
	// AllowsLoss accepts a snapshot that lacks acknowledged writes.
	AllowsLoss bool
	// HoldsLog makes the replica keep the blocks after the snapshot for as long as its state.
	HoldsLog bool
}

// OpenArchive returns the archive at location, for the cluster of the replica or the replicas in directory. They need not run.
func OpenArchive(directory, location string) (*archive.Archive, error) {
	local, err := findLocalMembers(directory)
	if err != nil {
		return nil, err
	}
	return archive.Open(location, local.roster)
}

// AddArchiveSnapshot adds a state that has every write that was acknowledged at the start, unless options.AllowsLoss is set.
func AddArchiveSnapshot(ctx context.Context, target *archive.Archive, options ArchiveOptions, snapshot archive.SnapshotOptions) (result archive.SnapshotResult, err error) {
	local, err := findLocalMembers(options.Directory)
	if err != nil {
		return result, err
	}
	directories, err := selectBackupSources(ctx, local, options.AllowsLoss)
	if err != nil {
		return result, err
	}
	err = tryArchiveSources(ctx, directories, options, func(source *archiveSource) (err error) {
		result, err = target.AddSnapshot(ctx, source, snapshot)
		return err
	})
	return result, err
}

// AddArchiveBlocks is writer.AddBlocks from the most advanced of the replicas in directory that has the blocks.
func AddArchiveBlocks(ctx context.Context, writer *archive.BlockWriter, directory string) (result archive.BlockResult, err error) {
	local, err := findLocalMembers(directory)
	if err != nil {
		return result, err
	}
	var directories []string
	for _, source := range fetchBackupSources(ctx, local.current) {
		directories = append(directories, source.directory)
	}
	err = tryArchiveSources(ctx, directories, ArchiveOptions{}, func(source *archiveSource) (err error) {
		result, err = writer.AddBlocks(ctx, source.fetchBlocks)
		return err
	})
	return result, err
}

// tryArchiveSources calls use for one replica after another, until it ends for a cause other than that replica.
func tryArchiveSources(ctx context.Context, directories []string, options ArchiveOptions, use func(*archiveSource) error) error {
	var failures []error
	for _, directory := range directories {
		client, adminURL, err := newAdminClient(directory)
		if err == nil {
			if err = use(&archiveSource{client, adminURL, options}); !errors.Is(err, errArchiveSource) || ctx.Err() != nil {
				return err
			}
		}
		failures = append(failures, fmt.Errorf("archive %s: %w", directory, err))
	}
	return errors.Join(failures...)
}

var errArchiveSource = errors.New("request to the replica")

// archiveSource is the client of one replica's admin address.
type archiveSource struct {
	client   *http.Client
	adminURL string
	options  ArchiveOptions
}

// post returns the body of the response. Its errors wrap errArchiveSource.
func (s *archiveSource) post(ctx context.Context, path string, height uint64, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveRequestTimeout)
	defer cancel()
	url := fmt.Sprintf("%s%s?%s=%d&%s=%t&%s=%t", s.adminURL, path, api.ArchiveHeightParameter, height,
		api.AllowLossParameter, s.options.AllowsLoss, api.HoldLogParameter, s.options.HoldsLog)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case err != nil:
	case response.StatusCode == http.StatusOK:
		return body, nil
	case response.StatusCode == http.StatusGone:
		err = statesync.ErrBlocksUnavailable
	default:
		err = fmt.Errorf("%s answered with status %d: %.1000q", url, response.StatusCode, bytes.TrimSpace(body))
	}
	return nil, fmt.Errorf("%w: %w", errArchiveSource, err)
}

func (s *archiveSource) fetchBlocks(ctx context.Context, position consensus.Position) ([]byte, error) {
	return s.post(ctx, api.ArchiveBlocksPath, position.Height, position.Encode())
}

// FetchOffer implements archive.SnapshotSource.
func (s *archiveSource) FetchOffer(ctx context.Context, previousHeight uint64) (offer *statesync.ArchiveOffer, err error) {
	body, err := s.post(ctx, api.ArchiveOfferPath, previousHeight, nil)
	if err != nil {
		return nil, err
	}
	offer = &statesync.ArchiveOffer{}
	return offer, json.Unmarshal(body, offer)
}

// FetchChunk implements archive.SnapshotSource.
func (s *archiveSource) FetchChunk(ctx context.Context, height uint64, request []byte) ([]byte, error) {
	return s.post(ctx, api.ArchiveChunkPath, height, request)
}
