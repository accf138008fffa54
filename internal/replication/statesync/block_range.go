package statesync

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const blockRangeVersion = 1

// ErrBlocksUnavailable means that a replica's log does not continue from a position: it has been compacted, or the cluster has been restored.
var ErrBlocksUnavailable = errors.New("the replica's log no longer has the next block")

// RangeBlock is all that the execution and the header of a block depend on.
type RangeBlock struct {
	Height    uint64
	Timestamp int64
	Payload   []byte
}

// BlockRange is consecutive committed blocks, as a replica sends them and an archive stores them. Only their execution verifies
// them: the headers form a hash chain, so one certificate covers all blocks before it.
type BlockRange struct {
	// Blocks has at least one element.
	Blocks []RangeBlock
	// End describes the last block. It has only the Position if that block has no Certificate.
	End *checkpoint.Metadata
}

// Encode returns the input of DecodeBlockRange.
func (r *BlockRange) Encode() []byte {
	data := binary.AppendUvarint(codec.AppendPrefixed([]byte{blockRangeVersion}, r.End.Encode()), uint64(len(r.Blocks)))
	var previousTimestamp int64
	for _, block := range r.Blocks {
		data = codec.AppendPrefixed(binary.AppendVarint(data, block.Timestamp-previousTimestamp), block.Payload)
		previousTimestamp = block.Timestamp
	}
	return data
}

// DecodeBlockRange verifies no signature. The result aliases data.
func DecodeBlockRange(data []byte) (*BlockRange, error) {
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != blockRangeVersion {
		reader.Failf("format version is %d, expected %d", version, blockRangeVersion)
	}
	encodedEnd := reader.ReadPrefixed("metadata", len(data))
	r := &BlockRange{Blocks: make([]RangeBlock, reader.ReadCount("number of blocks", reader.Remaining()))}
	var timestamp int64
	for index := range r.Blocks {
		timestamp += reader.ReadVarint()
		r.Blocks[index] = RangeBlock{Timestamp: timestamp, Payload: reader.ReadPrefixed("payload", len(data))}
	}
	err := reader.Finish()
	if err == nil {
		r.End, err = checkpoint.DecodeMetadata(encodedEnd)
	}
	if err == nil && (len(r.Blocks) == 0 || uint64(len(r.Blocks)) > r.End.Position.Height) {
		err = fmt.Errorf("it has %d blocks, expected 1 to %d", len(r.Blocks), r.End.Position.Height)
	}
	if err != nil {
		return nil, fmt.Errorf("block range: %w", err)
	}
	for index := range r.Blocks {
		r.Blocks[index].Height = r.End.Position.Height - uint64(len(r.Blocks)-1-index)
	}
	return r, nil
}

// ReadBlockRange returns the blocks of node after position, up to the certified state end, or the first maxBytes of them. It returns nil if there are none.
func ReadBlockRange(node *consensus.Node, position consensus.Position, end *checkpoint.Metadata, maxBytes int) (*BlockRange, error) {
	r := &BlockRange{End: end}
	for byteCount := 0; position.Height < end.Position.Height; {
		if byteCount >= maxBytes {
			r.End = &checkpoint.Metadata{Position: position}
			break
		}
		block, isFound, err := node.ReadBlockAfter(position, end.Position)
		if errors.Is(err, consensus.ErrStateSyncRequired) {
			return nil, ErrBlocksUnavailable
		}
		if err == nil && !isFound {
			err = fmt.Errorf("the position has index %d at height %d, expected an index below %d", position.Index, position.Height, end.Position.Index)
		}
		if err != nil {
			return nil, err
		}
		r.Blocks = append(r.Blocks, RangeBlock{block.Height, block.Timestamp, block.Payload})
		position = block.Position
		byteCount += len(block.Payload)
	}
	if len(r.Blocks) == 0 {
		return nil, nil
	}
	return r, nil
}
