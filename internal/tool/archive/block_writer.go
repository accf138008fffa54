package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
)

// BlockSource returns the encoded statesync.BlockRange after position, or nothing if it has no later certified block.
type BlockSource func(ctx context.Context, position consensus.Position) ([]byte, error)

// BlockWriter appends blocks to an archive. It is not safe for concurrent use, but several may write to one archive.
type BlockWriter struct {
	archive *Archive
	// position is that of the last archived block. Its Height is 0 before the first call of AddBlocks.
	position consensus.Position
}

// BlockResult describes a call of AddBlocks.
type BlockResult struct {
	// Position is that of the last archived block.
	Position     consensus.Position
	BlockCount   int
	WrittenBytes int64
}

// NewBlockWriter returns a writer that continues after the last block of a, or else after its newest snapshot.
func (a *Archive) NewBlockWriter() *BlockWriter { return &BlockWriter{archive: a} }

// AddBlocks stores the blocks of source up to its newest certificate. If the archive needs a new snapshot for that, the
// error wraps ErrEmpty or statesync.ErrBlocksUnavailable.
func (w *BlockWriter) AddBlocks(ctx context.Context, source BlockSource) (result BlockResult, err error) {
	if w.position.Height == 0 {
		if w.position, err = w.archive.findLastPosition(ctx); err != nil {
			return result, err
		}
	}
	for isComplete := false; !isComplete; {
		content, err := source(ctx, w.position)
		if errors.Is(err, statesync.ErrBlocksUnavailable) {
			newest, snapshotErr := w.archive.readNewestSnapshot(ctx)
			if snapshotErr != nil {
				return result, snapshotErr
			}
			if position := newest.metadata.Position; position.Height > w.position.Height {
				w.position = position
				continue
			}
		}
		if err != nil {
			return result, err
		}
		if len(content) == 0 {
			break
		}
		if isComplete, err = w.storeBlocks(ctx, content, &result); err != nil {
			return result, err
		}
	}
	result.Position = w.position
	return result, nil
}

// storeBlocks reports whether content ends with a certificate.
func (w *BlockWriter) storeBlocks(ctx context.Context, content []byte, result *BlockResult) (bool, error) {
	blocks, err := w.archive.decodeBlocks(content)
	if err == nil && blocks.Blocks[0].Height != w.position.Height+1 {
		err = fmt.Errorf("the first has height %d, expected %d", blocks.Blocks[0].Height, w.position.Height+1)
	}
	if err != nil {
		return false, fmt.Errorf("the replica's blocks: %w", err)
	}
	object, compressed := newBlockObject(blocks), compressObject(content)
	if err := w.archive.objects.Put(ctx, object.getName(), compressed); err != nil {
		return false, fmt.Errorf("write object %s: %w", object.getName(), err)
	}
	w.position = blocks.End.Position
	result.BlockCount += len(blocks.Blocks)
	result.WrittenBytes += int64(len(compressed))
	return object.isCertified, nil
}

// findLastPosition returns that of the last block, or of the newest snapshot if there is none.
func (a *Archive) findLastPosition(ctx context.Context) (position consensus.Position, err error) {
	newest, err := a.readNewestSnapshot(ctx) // It also shows that the archive is this cluster's.
	if err != nil {
		return position, err
	}
	objects, err := a.listBlockObjects(ctx)
	if err != nil || len(objects) == 0 {
		return newest.metadata.Position, err
	}
	blocks, err := a.readBlocks(ctx, slices.MaxFunc(objects, func(a, b blockObject) int { return cmp.Compare(a.lastHeight, b.lastHeight) }))
	if errors.Is(err, ErrDamaged) {
		return position, fmt.Errorf("%w; delete that object to archive its blocks again", err)
	} else if err != nil {
		return position, err
	}
	return blocks.End.Position, nil
}
