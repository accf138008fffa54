package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const positionVersion = 1

// position is the record of an unfinished import, which the cluster stores under the import's id; see write.SetPosition.
// Each batch changes it from its predecessor's value to its own in the same write as its documents. So exactly the first
// lineCount lines are written, each once, in whatever order and however late the writes arrive.
type position struct {
	// runID is random. Each run first stores its own, after which no write of an earlier run can apply.
	runID [16]byte
	// firstLineDigest is the digest up to the input's first line that is not blank. A pipe finds the position of a file by it.
	firstLineDigest [sha256.Size]byte
	lineCount       int
	// digest is that of the first lineCount lines, or zero if there are none.
	digest [sha256.Size]byte
	// deletionLine is the first line of the last batch that deletes an account, or 0. The deletions of the lines from
	// there to lineCount may still be running. Those of earlier batches are done.
	deletionLine int
}

func (p position) encode() []byte {
	data := slices.Concat([]byte{positionVersion}, p.runID[:], p.firstLineDigest[:], p.digest[:])
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(p.lineCount)), uint64(p.deletionLine))
}

// decodePosition returns the zero position for an empty value, which is that of an absent one.
func decodePosition(value []byte) (decoded position, err error) {
	if len(value) == 0 {
		return decoded, nil
	}
	reader := codec.NewReader(value)
	if version := reader.ReadUint8(); version != positionVersion {
		reader.Failf("version is %d, expected %d", version, positionVersion)
	}
	reader.ReadInto(decoded.runID[:])
	reader.ReadInto(decoded.firstLineDigest[:])
	reader.ReadInto(decoded.digest[:])
	decoded.lineCount = reader.ReadCount("line count", math.MaxInt)
	decoded.deletionLine = reader.ReadCount("deletion line", decoded.lineCount)
	if err := reader.Finish(); err != nil {
		return position{}, fmt.Errorf("the import's position: %w", err)
	}
	return decoded, nil
}

var importIDPattern = regexp.MustCompile(`^import-[0-9a-f]{24}$`)

// formatImportID returns only a hash of source, because anyone can read the names of positions.
func formatImportID(source []byte) string {
	hash := sha256.Sum256(source)
	return fmt.Sprintf("import-%x", hash[:12])
}

// GetImportID returns the id of the import that name stands for. name is a path, which need not exist, or an id.
func GetImportID(name string) (string, error) {
	if importIDPattern.MatchString(name) {
		return name, nil
	}
	absolutePath, err := filepath.Abs(name)
	if err != nil {
		return "", err
	}
	return formatImportID([]byte(absolutePath)), nil
}
