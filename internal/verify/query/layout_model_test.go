package query_test

import (
	"crypto/ed25519"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// lookupRecorder records the keys that a query looks up in each tree.
type lookupRecorder struct {
	trie.Reader
	keys map[string][]string
}

func (r lookupRecorder) Lookup(destination []trie.Entry, tree string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	for _, key := range keys {
		r.keys[tree] = append(r.keys[tree], string(key))
	}
	return r.Reader.Lookup(destination, tree, keys, parts)
}

// countPathBytes returns the bytes of the inner and pruned nodes that prove opened, a subset of keys. Both are sorted.
func countPathBytes(keys, opened []string) int {
	const innerBytes = 2
	if len(opened) == 0 {
		return trie.HashBytes
	} else if len(keys) == 1 {
		return 0
	}
	bit := trie.FindCritBit([]byte(keys[0]), []byte(keys[len(keys)-1]))
	split := func(list []string) int {
		index, _ := slices.BinarySearchFunc(list, 0, func(key string, _ int) int { return 2*int(key[bit>>3]>>(7-bit&7)&1) - 1 })
		return index
	}
	middle, openedMiddle := split(keys), split(opened)
	return innerBytes + countPathBytes(keys[:middle], opened[:openedMiddle]) + countPathBytes(keys[middle:], opened[openedMiddle:])
}

// BenchmarkLayoutModel computes the paths of the feeds' lookups if the targets with more than minCount referrers also
// had an entry in a smaller tree, whose keys start with a logarithm of that count.
func BenchmarkLayoutModel(b *testing.B) {
	dataset, s := must(workload.NewDataset(must(workload.Load(*workloadPath)), *workloadScale)), must(schema.Parse([]byte(socialschema.JSON)))
	m := &feedBenchmark{snapshot: loadSnapshot(b, s, must(dataset.Genesis(s, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))}
	counts, keys := map[string]map[string]int{"profiles": {}, "posts": {}}, map[string][]string{}
	for tree := range counts {
		must(0, m.snapshot.Tree(tree).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
			if keys[tree] = append(keys[tree], string(key)); tree == "posts" {
				counts["posts"][string(key)] = int(schema.DecodeCount(value.GetPart(1).Data))
				counts["profiles"][string(must(must(s.FindCollection("posts")).FindField("owner")).ReadBodyValue(value.GetPart(0).Data))+"\x00"]++
			}
			return true
		}))
	}
	for _, name := range []string{"large-app", "old-pages", "liked-pages"} {
		dataset.Spec.Reads = must(workload.Load(*workloadPath)).Reads
		if variant := must(workload.Load("../../../workloads/" + name + ".json")).Reads; name != "large-app" {
			reads := &dataset.Spec.Reads
			reads.Mix, reads.HistoryStartProbability, reads.NextPageProbability = variant.Mix, variant.HistoryStartProbability, variant.NextPageProbability
		}
		m.feeds = nil
		m.drawFeeds(s, dataset.NewReads(workload.Process{Count: 1}), 2000)
		lookups, totals := make([]map[string][]string, len(m.feeds)), map[string]int{}
		for index, f := range m.feeds {
			m.verify(&f)
			lookups[index] = map[string][]string{}
			must(m.executor.Execute(f.plan, f.arguments, f.cursor, lookupRecorder{&m.proof, lookups[index]}))
			for _, tree := range m.proof.GetStatistics() {
				totals["hashes of "+tree.Name] += trie.HashBytes * tree.PrunedCount
				totals["leaves of "+tree.Name] += tree.LeafCount
			}
			totals["proof"] += f.proofBytes
			totals["response"] += len(f.response)
		}
		for key := range totals {
			totals[key] /= len(m.feeds)
		}
		fmt.Println(name, totals)
		for _, tree := range []string{"profiles"} {
			for _, option := range [][2]int{{1 << 30, 0}, {16, 0}, {16, 3}, {16, 2}, {16, 1}, {64, 0}, {64, 2}, {256, 0}} {
				minCount, tierBits := option[0], option[1]
				getKey := func(key string) string {
					if tierBits == 0 {
						return key
					}
					return string([]byte{byte(bits.Len(uint(counts[tree][key]/minCount)-1+1)+tierBits-1) / byte(tierBits)}) + key
				}
				var members []string
				for _, key := range keys[tree] {
					if counts[tree][key] > minCount {
						members = append(members, getKey(key))
					}
				}
				slices.Sort(members)
				total := 0
				for _, looked := range lookups {
					var inside, outside []string
					for _, key := range looked[tree] {
						if _, exists := slices.BinarySearch(keys[tree], key); exists && counts[tree][key] > minCount {
							inside = append(inside, getKey(key))
						} else if exists {
							outside = append(outside, key)
						}
					}
					total += countPathBytes(members, slices.Sorted(slices.Values(inside))) + countPathBytes(keys[tree], slices.Sorted(slices.Values(outside)))
				}
				fmt.Printf("  %s: more than %d referrers, %d bits a tier: %d members, %d path bytes\n", tree, minCount, tierBits, len(members), total/len(lookups))
			}
		}
	}
}
