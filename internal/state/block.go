package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Limits of a block. The proposer also bounds its bytes.
const (
	MaxBlockWriteCount     = 1 << 16
	MaxBlockNonceRootCount = 1 << 14
)

const (
	// SharedAllowance is added to the allowances of a block's writes. An allowance covers the usual work of its
	// operations, and a block of few writes has no others whose surplus would cover an unusual one.
	SharedAllowance work.Units = 1 << 12
	// WholeStepAllowance is the Block.JobAllowance above which steps do not grow.
	WholeStepAllowance work.Units = 1 << 17
)

// signatureBatchSize is the largest number of signatures in one batch verification. Larger batches
// are barely faster, and one invalid signature makes its whole batch take single verifications.
const signatureBatchSize = 1024

// Block is the payload of one consensus entry.
type Block struct {
	// Rules is the proposer's version. Append writes CurrentRulesVersion for 0.
	Rules RulesVersion
	// StepDivisor divides the bytes of the block's steps of jobs, and so their memory. It is 0 if the block runs none, as in rules version 1.
	StepDivisor uint8
	// JobAllowance is the work that those steps may have together, and so limits their time. It is 0 without steps, and before RulesVersion4.
	JobAllowance work.Units
	// NonceRoots are the roots of replicas' client nonces. The state machine ignores them.
	NonceRoots []trie.Hash
	// Writes are signed writes in wire form, which need not be valid.
	Writes [][]byte
	// Allowances is parallel to Writes. It is nil before RulesVersion4, and Append writes 0 for a missing element.
	Allowances []work.Units
	// SegmentKind describes the last of Writes. It is NoSegment if there is none, and before RulesVersion4.
	SegmentKind write.SegmentKind
}

// GetAllowance returns the most work that the effects of b can have, jobs included. It is 0 for a block
// without writes and jobs. A block before RulesVersion4 has no allowances.
func (b *Block) GetAllowance() work.Units {
	if len(b.Allowances) == 0 {
		return b.JobAllowance
	}
	return b.JobAllowance + SharedAllowance + work.Sum(b.Allowances)
}

// GetInput returns the Input of b, whose writes VerifyWrites has parsed.
func (b *Block) GetInput(height uint64, timestamp int64, writes []*write.Signed) Input {
	input := Input{Height: height, Timestamp: timestamp, Rules: b.Rules, SkipsJobs: b.StepDivisor == 0, StepDivisor: b.StepDivisor, Writes: writes}
	if b.Rules >= RulesVersion4 {
		input.Allowances, input.JobAllowance = b.Allowances, b.JobAllowance
	}
	if b.SegmentKind != write.NoSegment {
		input.SegmentKind, input.Segment = b.SegmentKind, b.Writes[len(b.Writes)-1]
	}
	return input
}

// Append appends the encoding of b, which is within the limits of a block.
func (b *Block) Append(destination []byte) []byte {
	maxBytes := 3 + (3+2*len(b.Writes))*binary.MaxVarintLen32 + len(b.NonceRoots)*trie.HashBytes
	for _, data := range b.Writes {
		maxBytes += len(data)
	}
	destination = slices.Grow(destination, maxBytes)
	rules := cmp.Or(b.Rules, CurrentRulesVersion)
	destination = append(destination, byte(rules))
	if rules != RulesVersion1 {
		destination = append(destination, b.StepDivisor)
	}
	if rules >= RulesVersion4 && b.StepDivisor != 0 {
		destination = binary.AppendUvarint(destination, uint64(b.JobAllowance))
	}
	destination = binary.AppendUvarint(destination, uint64(len(b.NonceRoots)))
	for index := range b.NonceRoots {
		destination = append(destination, b.NonceRoots[index][:]...)
	}
	destination = binary.AppendUvarint(destination, uint64(len(b.Writes)))
	for _, data := range b.Writes {
		destination = codec.AppendPrefixed(destination, data)
	}
	for index := 0; index < len(b.Writes) && rules >= RulesVersion4; index++ {
		var allowance work.Units
		if index < len(b.Allowances) {
			allowance = b.Allowances[index]
		}
		destination = binary.AppendUvarint(destination, uint64(allowance))
	}
	if rules >= RulesVersion4 && len(b.Writes) > 0 {
		destination = append(destination, byte(b.SegmentKind))
	}
	return destination
}

// ParseBlock is the inverse of Block.Append. The result aliases data. For a block of a later rules version, which
// need not be malformed, the error wraps store.ErrUnknownVersion.
func ParseBlock(data []byte) (*Block, error) {
	reader := codec.NewReader(data)
	block := &Block{Rules: RulesVersion(reader.ReadUint8())}
	if block.Rules > CurrentRulesVersion {
		return nil, fmt.Errorf("%w: a block has rules version %d, expected at most %d", store.ErrUnknownVersion, block.Rules, CurrentRulesVersion)
	}
	if block.Rules < RulesVersion1 {
		reader.Failf("rules version is %d, expected %d to %d", block.Rules, RulesVersion1, CurrentRulesVersion)
	}
	if block.Rules != RulesVersion1 {
		if block.StepDivisor = reader.ReadUint8(); block.Rules == RulesVersion2 && block.StepDivisor > 1 {
			reader.Failf("flag for jobs is %d, expected 0 or 1", block.StepDivisor)
		}
	}
	if block.Rules >= RulesVersion4 && block.StepDivisor != 0 {
		if block.JobAllowance = readAllowance(&reader); block.JobAllowance == 0 {
			reader.Failf("allowance of the jobs is 0, expected at least 1")
		}
	}
	block.NonceRoots = make([]trie.Hash, reader.ReadCount("number of nonce roots", min(MaxBlockNonceRootCount, reader.Remaining())))
	for index := range block.NonceRoots {
		reader.ReadInto(block.NonceRoots[index][:])
	}
	block.Writes = make([][]byte, reader.ReadCount("number of writes", min(MaxBlockWriteCount, reader.Remaining())))
	maxWriteBytes := write.MaxBytesWithLayouts
	if block.Rules < RulesVersion3 {
		maxWriteBytes = write.MaxBytes
	}
	for index := range block.Writes {
		block.Writes[index] = reader.ReadPrefixed("write", maxWriteBytes)
	}
	if block.Rules >= RulesVersion4 {
		block.Allowances = make([]work.Units, len(block.Writes))
		for index := range block.Allowances {
			block.Allowances[index] = readAllowance(&reader)
		}
		if len(block.Writes) > 0 {
			block.SegmentKind = write.SegmentKind(reader.ReadCount("segment kind", int(write.LastSegment)))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("block: %w", err)
	}
	return block, nil
}

func readAllowance(reader *codec.Reader) work.Units {
	return work.Units(reader.ReadCount("allowance", int(work.MaxAllowance)))
}

// VerifyWrites parses the writes of a block and verifies their signatures, on several
// goroutines. The result has one element for each write, which is nil if the write is malformed or
// its signature is invalid. It reads no state, so it can run ahead of Machine.Execute.
func VerifyWrites(writes [][]byte, verifier *write.Verifier) []*write.Signed {
	return verifySelected(writes, verifier, func(*write.Signed) bool { return true })
}

// VerifyPrivilegedWrites is VerifyWrites, except that it assumes a valid signature on each write that changes
// only ordinary documents and positions. A forged write can then give a wrong root, but no key, role, schema or member.
func VerifyPrivilegedWrites(writes [][]byte, verifier *write.Verifier) []*write.Signed {
	return verifySelected(writes, verifier, func(signed *write.Signed) bool {
		return slices.ContainsFunc(signed.Operations, func(operation write.Operation) bool {
			return !operation.Kind.IsDocumentOperation() && operation.Kind != write.SetPosition || operation.Collection == schema.AccountsName
		})
	})
}

func verifySelected(writes [][]byte, verifier *write.Verifier, isSelected func(*write.Signed) bool) []*write.Signed {
	verified := make([]*write.Signed, len(writes))
	weight := 0
	for _, data := range writes {
		weight += write.GetSignatureWeight(data)
	}
	batchCount := (weight + signatureBatchSize - 1) / signatureBatchSize
	// While all processors are busy, the Go scheduler polls the network only every 10 ms, which each read would notice.
	workerCount := min(batchCount, max(1, runtime.GOMAXPROCS(0)*3/4))
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for batch := worker; batch < batchCount; batch += workerCount {
				start, end := batch*len(writes)/batchCount, (batch+1)*len(writes)/batchCount
				verifyBatch(verified[start:end], writes[start:end], verifier, isSelected)
			}
		})
	}
	workers.Wait()
	return verified
}

func verifyBatch(verified []*write.Signed, writes [][]byte, verifier *write.Verifier, isSelected func(*write.Signed) bool) {
	selected, indexes := make([]*write.Signed, 0, len(writes)), make([]int, 0, len(writes))
	for index, data := range writes {
		// A malformed write stays nil.
		if verified[index], _ = write.Parse(data); verified[index] != nil && isSelected(verified[index]) {
			selected, indexes = append(selected, verified[index]), append(indexes, index)
		}
	}
	for position, isValid := range verifier.VerifySignatures(selected) {
		if !isValid {
			verified[indexes[position]] = nil
		}
	}
}
