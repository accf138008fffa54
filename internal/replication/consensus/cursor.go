package consensus

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

// ErrStateSyncRequired means that the blocks after the application's position
// are no longer available. The application must fetch a peer's checkpoint and
// pass its position to Restore.
var ErrStateSyncRequired = errors.New("state sync required")

// ReadBlock returns the first block after cursor, up to the committed position,
// and advances cursor. It returns false if there is none. lateIndex is a result
// of Core.GetLateIndex from the time of committed or later.
func ReadBlock(log *raftlog.Log, cursor *Position, committed Position, lateIndex uint64) (Block, bool, error) {
	for cursor.Index < committed.Index {
		entries, err := log.Read(cursor.Index, committed.Index, 1)
		if errors.Is(err, raftlog.ErrCompacted) {
			return Block{}, false, ErrStateSyncRequired
		}
		if err != nil {
			return Block{}, false, err
		}
		applied, err := cursor.advance(entries[0], committed.CommitTerm)
		if err != nil {
			return Block{}, false, err
		}
		if applied.isBlock() {
			block := Block{Position: *cursor, Payload: applied.payload, IsLate: cursor.Index <= lateIndex}
			if applied.kind == commandChange {
				block.Change = &applied.change
			}
			return block, true, nil
		}
	}
	return Block{}, false, nil
}
