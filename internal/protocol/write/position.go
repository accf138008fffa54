package write

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A position is a small named value of an account, which SetPosition changes in the same write as documents. It tells a
// writer how far it got, however long ago that was and whichever receipts it missed, and a restore reverts it with
// those documents. It is no document: it has no schema, and neither queries nor the change stream show it.

// PositionsTree is the Plain tree that maps AppendPositionKey to the value of a position.
const PositionsTree = "$positions"

// Limits of the positions of one account.
const (
	MaxPositionCount      = 1024
	MaxPositionNameBytes  = 64
	MaxPositionValueBytes = 128
)

// AppendPositionKey appends the key of the position of account with this name.
func AppendPositionKey(destination []byte, account, name string) []byte {
	return schema.String.AppendComponent(AppendAccountKey(destination, account), schema.Value(name))
}

// GetPositionRange returns the keys of all positions of account.
func GetPositionRange(account string) trie.Range {
	return trie.NewPrefixRange(AppendAccountKey(nil, account))
}

// DecodePositionName returns the name in key, which is in the GetPositionRange of account.
func DecodePositionName(account string, key []byte) string {
	return string(schema.String.DecodeComponent(key[len(AppendAccountKey(nil, account)):]))
}

// NewSetPosition returns the operation that changes the position with this name from previous to value.
// An empty slice stands for an absent position.
func NewSetPosition(name string, previous, value []byte) Operation {
	operation := Operation{Kind: SetPosition, Key: []byte(name), Body: value, Condition: Condition{Kind: IfAbsent}}
	if len(previous) > 0 {
		operation.Condition = NewBodyCondition(previous)
	}
	return operation
}

func appendPositionFields(data []byte, operation *Operation) []byte {
	return codec.AppendPrefixed(codec.AppendPrefixed(data, operation.Key), operation.Body)
}

func readPositionFields(reader *codec.Reader, operation *Operation) {
	operation.Key = []byte(readName(reader, "position name", MaxPositionNameBytes))
	operation.Body = reader.ReadPrefixed("position value", MaxPositionValueBytes)
}

// ReadPositions returns all positions of account by name. A server runs it on a prover, and a client on the verified proof.
func ReadPositions(reader trie.Reader, account string) (map[string][]byte, error) {
	entries, err := reader.Scan(nil, PositionsTree, GetPositionRange(account), false, MaxPositionCount, trie.AllParts)
	if err != nil {
		return nil, fmt.Errorf("read the positions of account %q: %w", account, err)
	}
	values := make(map[string][]byte, len(entries))
	for _, entry := range entries {
		values[DecodePositionName(account, entry.Key)] = append([]byte(nil), entry.GetPart(0)...)
	}
	return values, nil
}
