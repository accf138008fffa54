package activity_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/activity"
)

func listElements(counts map[uint32]int64) (elements []activity.Element) {
	for _, fingerprint := range slices.Sorted(maps.Keys(counts)) {
		if counts[fingerprint] != 0 {
			elements = append(elements, activity.Element{Fingerprint: fingerprint, Count: counts[fingerprint]})
		}
	}
	return elements
}

func TestSetEqualsItsChanges(t *testing.T) {
	for seed := range uint64(200) {
		random, counts := rand.New(rand.NewPCG(seed, 0)), map[uint32]int64{}
		// A narrow span at either end gives the longest quotients.
		span := uint32(1) << random.IntN(activity.FingerprintBits+1)
		first := uint32(random.IntN(2)) * (1<<activity.FingerprintBits - span)
		var parts [][]byte
		for range 8 {
			var changes []activity.Element
			for range random.IntN(1 << random.IntN(10)) {
				change := activity.Element{Fingerprint: first + random.Uint32N(span), Count: 1 << (random.IntN(8) / 7 * 35)}
				if counts[change.Fingerprint] > 0 && random.IntN(2) == 0 {
					change.Count = -counts[change.Fingerprint]
				}
				changes, counts[change.Fingerprint] = append(changes, change), counts[change.Fingerprint]+change.Count
			}
			slices.SortFunc(changes, activity.CompareElements)
			stored, _ := activity.DecodeSet(nil, parts)
			parts = activity.EncodeSet(activity.Merge(nil, stored, changes)).AppendData(nil)
			if actual, err := activity.DecodeSet(nil, parts); err != nil || !slices.Equal(actual, listElements(counts)) {
				t.Fatalf("seed %d: the set is %v with the error %v, expected %v", seed, actual, err, listElements(counts))
			}
		}
	}
}

func TestLargestSetSpansSeveralParts(t *testing.T) {
	elements := make([]activity.Element, 1<<activity.FingerprintBits)
	for index := range elements {
		elements[index] = activity.Element{Fingerprint: uint32(index), Count: 1 << (32 - activity.FingerprintBits)}
	}
	value := activity.EncodeSet(elements)
	parts := value.AppendData(nil)
	if actual, err := activity.DecodeSet(nil, parts); err != nil || !slices.Equal(actual, elements) || len(parts) < 2 || len(value) > activity.MaxSetBytes {
		t.Errorf("%d parts of %d bytes have %d elements with the error %v, expected %d", len(parts), len(value), len(actual), err, len(elements))
	}
}

func TestTruncatedSetIsMalformed(t *testing.T) {
	data := activity.EncodeSet([]activity.Element{{Fingerprint: 5, Count: 1}, {Fingerprint: 70000, Count: 300}, {Fingerprint: 2000000, Count: 1}}).GetPart(0).Data
	for length := range data {
		if elements, err := activity.DecodeSet(nil, [][]byte{data[:length]}); !errors.Is(err, activity.ErrMalformedSet) {
			t.Errorf("the first %d bytes give %v with the error %v, expected ErrMalformedSet", length, elements, err)
		}
	}
}

func TestSequentialNamesCollideLikeRandomOnes(t *testing.T) {
	const nameCount, expectedCount = 100_000, 97_653
	for _, format := range []string{"u%d\x00", "%08x\x00", "%d@example.org\x00"} {
		fingerprints := map[uint32]bool{}
		for number := range nameCount {
			fingerprints[activity.ComputeFingerprint(fmt.Appendf(nil, format, number))] = true
		}
		if len(fingerprints) < expectedCount-500 {
			t.Errorf("%d names of the form %q have %d fingerprints, expected about %d", nameCount, format, len(fingerprints), expectedCount)
		}
	}
}
