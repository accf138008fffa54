package write

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/batchverify"
)

var verifierClusterID = slices.Repeat([]byte{7}, 32)

// signWrites returns writeCount distinct writes, which keyCount keys sign in turn.
func signWrites(t testing.TB, writeCount, keyCount int) (writes []*Signed) {
	for index := range writeCount {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index%keyCount)))
		signed, err := Sign(&Write{Account: "a", Operations: []Operation{{Kind: Delete, Collection: "c", Key: fmt.Append(nil, index)}}}, verifierClusterID, key)
		if err != nil {
			t.Fatal(err)
		}
		writes = append(writes, signed)
	}
	return writes
}

func newIFMAVerifier(t testing.TB, keyCacheBytes int64) *Verifier {
	if !batchverify.IsSupported() {
		t.Skip("the CPU lacks AVX-512 IFMA")
	}
	return NewVerifier(verifierClusterID, keyCacheBytes)
}

func TestIFMAAcceptsValidBatchesWithoutVoi(t *testing.T) {
	verifier, writes := newIFMAVerifier(t, 0), signWrites(t, 200, 50)
	verifier.batches.New = func() any { t.Fatal("a valid batch reached curve25519-voi"); return nil }
	for size := minIFMABatchSize; size <= len(writes); size++ {
		if actual := verifier.VerifySignatures(writes[:size]); !slices.Equal(actual, slices.Repeat([]bool{true}, size)) {
			t.Fatalf("valid signatures are %v, expected all %d", actual, size)
		}
	}
}

func TestIFMARejectionLeavesTheOtherWritesValid(t *testing.T) {
	verifier, writes := newIFMAVerifier(t, 0), signWrites(t, 20, 20)
	for index, signed := range writes {
		expected := slices.Repeat([]bool{true}, len(writes))
		expected[index] = false
		for part, data := range map[string][]byte{"R": signed.GetSignature(), "S": signed.GetSignature()[32:], "key": signed.PublicKey[:], "hash": signed.ContentHash[:]} {
			data[0] ^= 1
			if actual := verifier.VerifySignatures(writes); !slices.Equal(actual, expected) {
				t.Errorf("valid signatures are %v with a wrong %s at index %d, expected %v", actual, part, index, expected)
			}
			data[0] ^= 1
		}
	}
	verifier.clusterID = make([]byte, 32)
	if actual := verifier.VerifySignatures(writes); slices.Contains(actual, true) {
		t.Errorf("valid signatures for another cluster are %v, expected none", actual)
	}
}

// BenchmarkVerifySignatures has the two paths take turns, so that both see the same load of the machine.
func BenchmarkVerifySignatures(b *testing.B) {
	const writeCount = 4096
	for _, variant := range []struct {
		name          string
		keyCount      int
		keyCacheBytes int64
		hasInvalid    bool
	}{{"distinct", writeCount, 0, false}, {"repeated", 64, 64 << 20, false}, {"invalid", writeCount, 0, true}, {"repeated-invalid", 64, 64 << 20, true}} {
		writes := signWrites(b, writeCount, variant.keyCount)
		for _, size := range []int{1, 4, 8, 16, 64, 128, 256, 1024} {
			b.Run(fmt.Sprintf("%s/%d", variant.name, size), func(b *testing.B) {
				verifiers := []*Verifier{newIFMAVerifier(b, variant.keyCacheBytes), newIFMAVerifier(b, variant.keyCacheBytes)}
				verifiers[0].usesIFMA = false
				var microseconds [2]float64
				for iteration := 0; b.Loop(); iteration++ {
					batch := slices.Clone(writes[iteration%(writeCount/size)*size:][:size])
					if variant.hasInvalid {
						batch[size-1] = new(*batch[size-1])
						batch[size-1].ContentHash[0] ^= 1
					}
					for index, verifier := range verifiers {
						start := b.Elapsed()
						if slices.Contains(verifier.VerifySignatures(batch), false) != variant.hasInvalid {
							b.Fatalf("verifier %d gave a wrong answer", index)
						}
						microseconds[index] += (b.Elapsed() - start).Seconds() * 1e6
					}
				}
				b.ReportMetric(microseconds[0]/float64(b.N*size), "voi-µs/signature")
				b.ReportMetric(microseconds[1]/float64(b.N*size), "ifma-µs/signature")
			})
		}
	}
}
