package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"

	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	sortBufferBytes = 8 << 20
	lineNumberBytes = 8
)

// The roles of a line for a target, which is a document or the documents of an owner.
const (
	replacingRole byte = 1 << iota
	replaceableRole
	ownedRole
)

// lineSet maps a line number over 64 to the bits of those 64 lines.
type lineSet map[int]uint64

func (s lineSet) addLine(number int) { s[number/64] |= 1 << (number % 64) }

func (s lineSet) removeLine(number int) {
	if s[number/64] &^= 1 << (number % 64); s[number/64] == 0 {
		delete(s, number/64)
	}
}

func (s lineSet) hasLine(number int) bool { return s[number/64]&(1<<(number%64)) != 0 }

// replacedLines holds the lines that a later one replaces by their key, or deletes by their owner.
type replacedLines struct {
	byKey, byOwner    lineSet
	lastReplacingLine int
}

func newReplacedLines() *replacedLines { return &replacedLines{byKey: lineSet{}, byOwner: lineSet{}} }

// findReplacedLines reads up to the first bad record, where the import ends too. It sorts in temporary files.
func findReplacedLines(ctx context.Context, reader *jsonl.Reader) (*replacedLines, error) {
	sorter := extsort.NewPool(os.TempDir(), sortBufferBytes).NewSorter()
	defer sorter.Close()
	if err := sortTargets(ctx, reader, sorter); err != nil {
		return nil, err
	}
	found, iterator := newReplacedLines(), sorter.Iterate()
	var replacedTarget []byte
	for replacingLine := 0; iterator.IsValid(); iterator.Next() {
		key, roles := iterator.Key(), iterator.Value()[0]
		target := key[:len(key)-lineNumberBytes]
		lineNumber := int(^binary.BigEndian.Uint64(key[len(target):]))
		switch isReplaced := bytes.Equal(target, replacedTarget); {
		case isReplaced && roles&replaceableRole != 0:
			if roles&ownedRole != 0 {
				found.byOwner.addLine(lineNumber)
			} else {
				found.byKey.addLine(lineNumber)
			}
			found.lastReplacingLine = max(found.lastReplacingLine, replacingLine)
		case !isReplaced && roles&replacingRole != 0:
			replacedTarget, replacingLine = append(replacedTarget[:0], target...), lineNumber
		}
	}
	return found, iterator.Err()
}

// sortTargets adds the roles of each line to sorter, ordered by target and then by descending line number.
func sortTargets(ctx context.Context, reader *jsonl.Reader, sorter *extsort.Sorter) error {
	writer := sorter.NewWriter()
	defer writer.Close()
	addRoles := func(target string, lineNumber int, roles byte) {
		writer.Add(binary.BigEndian.AppendUint64(codec.AppendPrefixed(nil, []byte(target)), ^uint64(lineNumber)), []byte{roles})
	}
	// No id starts with this.
	const ownerPrefix = "\x00"
	for isReadable := true; isReadable && ctx.Err() == nil; {
		next, err := readBatch(reader, 0)
		isReadable = err == nil
		for _, source := range next.records {
			if source.isReplaceable() {
				addRoles(source.getID(), source.lineNumber, replacingRole|replaceableRole)
			}
			if owner := source.getOwner(); owner != nil {
				addRoles(ownerPrefix+string(owner), source.lineNumber, replaceableRole|ownedRole)
			}
			if account := source.getDeletedAccount(); account != nil {
				addRoles(source.getID(), source.lineNumber, replacingRole)
				addRoles(ownerPrefix+string(account), source.lineNumber, replacingRole)
			}
		}
	}
	return ctx.Err()
}
