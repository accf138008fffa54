//go:build ignore

// Compares the proofs of one page of a following timeline under five designs; see ../../activity-sets.md.
//
//	go run journal/prototypes/timeline-designs/main.go -rate 100
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
)

const (
	pageSize, bodyTextBytes = 30, 140
	schemaJSON              = `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 16}, {"name": "owner", "type": "string", "max_bytes": 16, "references": "posts"},
		{"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "text", "type": "string"}],
		"indexes": [{"name": "by_owner", "fields": ["owner", "created_at"], "activity_sets": true}]%s}]}`
	// With these pins, the primary index lacks parts of by_owner, which rules out witnesses.
	pinsJSON = `, "pins": {"order_by": "created_at", "indexes": ["by_owner"], "paths": [{"path": "owner", "pin_limit": 1}]}`
	template = `{"collection":"posts","where":[{"field":"owner","op":"in","parameter":"authors"}],"order_by":["created_at"],"descending":true,"limit":30}`
)

var (
	userCount   = flag.Int("users", 1_000_000, "number of users")
	postCount   = flag.Int("posts", 2_160_000, "number of posts")
	viewerCount = flag.Int("viewers", 21, "number of follow lists for each row")
	postRate    = flag.Int("rate", 100, "posts a second")
	// bucketBits lists the spans of the buckets of the indexes by time bucket: 34 s and 9 minutes.
	bucketBits = []int{25, 29}
)

type post struct {
	owner, id, indexKey []byte
	time                int64
}

type model struct {
	posts              []post
	prover, tierReader *trietest.Prover
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// drawUser draws by the skew of home-timeline.json, or uniformly.
func drawUser(random *rand.Rand, isSkewed bool) string {
	count, rank := float64(*userCount), random.IntN(*userCount)
	if offset := 1 + 0.002*count; isSkewed {
		first, last := math.Pow(offset, -0.1), math.Pow(offset+count, -0.1)
		rank = int(math.Pow(first+random.Float64()*(last-first), -10) - offset)
	}
	return fmt.Sprint("u", rank*7_368_787%*userCount)
}

func getBucketPrefix(bits int, time int64, owner []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(time>>bits)), owner...)
}

func newModel(s *schema.Schema) *model {
	const alphabet = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"
	random, m, index := rand.New(rand.NewPCG(1, 1)), &model{}, s.Collections[2].Indexes[1]
	primary, byOwner, byBucket := trie.TreeContent{Name: "posts"}, trie.TreeContent{Name: index.Tree}, make([]trie.TreeContent, len(bucketBits))
	for number := range *postCount {
		next := post{time: 1_767_000_000_000_000 + int64(number)*1_000_000/int64(*postRate)}
		owner, id := drawUser(random, true), make([]byte, 10)
		for position := range id {
			id[position] = alphabet[(next.time/1000<<18|int64(number%1000))>>(54-6*position)&63]
		}
		document := must(s.Encode(schema.Record{Collection: "posts", Fields: map[string]any{
			"id": string(id), "owner": owner, "created_at": time.UnixMicro(next.time), "text": fmt.Sprintf("%0*d", bodyTextBytes, number),
		}}))
		keys, _ := index.AppendKeys(nil, nil, must(index.Collection.Split(nil, document.Key, document.Body)), nil)
		next.owner, next.id, next.indexKey = []byte(owner+"\x00"), document.Key, keys[0]
		value := trie.NewValue(document.Body)
		primary.Leaves, byOwner.Leaves = append(primary.Leaves, trie.Leaf{Key: next.id, Value: value}), append(byOwner.Leaves, trie.Leaf{Key: keys[0], Value: value})
		for position, bits := range bucketBits {
			byBucket[position].Name = fmt.Sprint("by_bucket", bits)
			byBucket[position].Leaves = append(byBucket[position].Leaves, trie.Leaf{Key: getBucketPrefix(bits, next.time, keys[0]), Value: trie.NewValue([]byte{1})})
		}
		m.posts = append(m.posts, next)
	}
	// The count of a pruned node stands for its greatest time, which would have about 2 more bytes.
	trees := append(byBucket, primary, byOwner, trie.TreeContent{Name: "greatest_time", Kind: trie.Counted, Leaves: byOwner.Leaves},
		trie.TreeContent{Name: index.GetActivityTree(), Leaves: statetest.BuildActivitySets(index, byOwner.Leaves)},
		trie.TreeContent{Name: schema.Tree, Leaves: []trie.Leaf{{Key: []byte(schema.TreeKey), Value: must(catalog.New(s)).Encode()}}})
	m.prover = must(trietest.NewProver(trees...))
	m.tierReader = new(*m.prover)
	m.tierReader.Selections = map[string][]trie.Selection{}
	return m
}

// findPage returns the posts of the page, and all that are at least as new as its last.
func (m *model) findPage(authors []string) (page, window []post) {
	for number := len(m.posts) - 1; number >= 0 && len(page) < pageSize; number-- {
		owner := m.posts[number].owner
		if _, isFollowed := slices.BinarySearch(authors, string(owner[:len(owner)-1])); isFollowed {
			page = append(page, m.posts[number])
		}
		window = m.posts[number:]
	}
	return page, window
}

// measure proves the reads of read, repeats them on the verified proof, and returns its size without the page's bodies.
func (m *model) measure(read func(reader trie.Reader, isProof bool)) int {
	m.prover.Reset()
	m.tierReader.Reset()
	read(m.prover, false)
	data, proof := must(m.prover.AppendProof(nil)), new(trie.Proof)
	must(0, proof.Verify(data, m.prover.Root()))
	read(proof, true)
	return len(data) - pageSize*bodyTextBytes
}

func (m *model) measureQuery(s *schema.Schema, authors []string, page []post, usesSets bool) int {
	plan := must(query.NewPlan(s, []byte(template)))
	arguments := must(query.Arguments{Parameters: []query.Parameter{{Name: "authors", Value: authors}}}.Append(nil))
	return m.measure(func(reader trie.Reader, _ bool) {
		executor := new(query.Executor)
		if usesSets {
			executor.TierReader = m.tierReader
		}
		number := 0
		for row := range must(executor.Execute(plan, arguments, nil, reader)).Page().All() {
			if row.GetString("id")+"\x00" != string(page[number].id) {
				panic("wrong row")
			}
			number++
		}
	})
}

// measureBucketIndex reads each author's range in each bucket of an index by (bucket, owner, time) that has no bodies, and the rows by id.
func (m *model) measureBucketIndex(bits int, authors []string, page, window []post) int {
	return m.measure(func(reader trie.Reader, _ bool) {
		for bucket := window[0].time >> bits; bucket <= window[len(window)-1].time>>bits; bucket++ {
			for _, author := range authors {
				keys := trie.NewPrefixRange(getBucketPrefix(bits, bucket<<bits, []byte(author+"\x00")))
				keys.Start = schema.AppendInt(slices.Clip(keys.Start), window[0].time)
				must(reader.Scan(nil, fmt.Sprint("by_bucket", bits), keys, true, pageSize, 0))
			}
		}
		for _, row := range page {
			must(reader.Lookup(nil, "posts", [][]byte{row.id}, 1))
		}
	})
}

// measureGreatestTime follows each author's path in by_owner only while the greatest time of the subtree is within the page's window.
func (m *model) measureGreatestTime(authors []string, page, window []post) int {
	var activeKeys [][]byte
	for _, active := range window {
		activeKeys = append(activeKeys, active.indexKey)
	}
	slices.SortFunc(activeKeys, bytes.Compare)
	return m.measure(func(reader trie.Reader, _ bool) {
		for _, author := range authors {
			prefix, bitCount := []byte(author+"\x00"), 0
			position, _ := slices.BinarySearchFunc(activeKeys, prefix, bytes.Compare)
			for _, key := range activeKeys[max(position-1, 0):min(position+1, len(activeKeys))] {
				for bitCount < 8*len(prefix) && bytes.Equal(cutBits(prefix, bitCount+1), cutBits(key, bitCount+1)) {
					bitCount++
				}
			}
			if bitCount < 8*len(prefix) {
				last := cutBits(prefix, bitCount+1)
				last[len(last)-1] |= 0xff >> (bitCount%8 + 1)
				must(reader.Aggregate(nil, "greatest_time", []trie.Range{{Start: cutBits(prefix, bitCount+1), End: trie.AppendPrefixEnd(nil, last)}}))
			}
		}
		for _, row := range page {
			must(reader.Lookup(nil, "greatest_time", [][]byte{row.indexKey}, 1))
		}
	})
}

// cutBits returns the first bitCount bits of key, padded with zeros.
func cutBits(key []byte, bitCount int) []byte {
	prefix := bytes.Clone(key[:(bitCount+7)/8])
	prefix[len(prefix)-1] &= 0xff << (7 - (bitCount-1)%8)
	return prefix
}

func main() {
	flag.Parse()
	s, withoutWitnesses := must(schema.Parse(fmt.Appendf(nil, schemaJSON, ""))), must(schema.Parse(fmt.Appendf(nil, schemaJSON, pinsJSON)))
	m, random := newModel(s), rand.New(rand.NewPCG(2, 2))
	fmt.Println("median KB: merge, greatest time, index by 34 s, index by 9 min, sets, sets with witnesses; worst ratio to the merge")
	for _, isSkewed := range []bool{true, false} {
		for _, followCount := range []int{50, 500, 2000} {
			sizes, worstRatio := make([][]int, 6), 0.0
			for range *viewerCount {
				var authors []string
				for len(authors) < followCount {
					if author := drawUser(random, isSkewed); !slices.Contains(authors, author) {
						authors = append(authors, author)
					}
				}
				slices.Sort(authors)
				page, window := m.findPage(authors)
				row := []int{
					m.measureQuery(s, authors, page, false), m.measureGreatestTime(authors, page, window),
					m.measureBucketIndex(bucketBits[0], authors, page, window), m.measureBucketIndex(bucketBits[1], authors, page, window),
					m.measureQuery(withoutWitnesses, authors, page, true), m.measureQuery(s, authors, page, true),
				}
				for design, size := range row {
					sizes[design] = append(sizes[design], size)
				}
				worstRatio = max(worstRatio, float64(row[5])/float64(row[0]))
			}
			fmt.Printf("| %d; %d | %d, skewed %v |", *userCount, *postRate, followCount, isSkewed)
			for _, list := range sizes {
				slices.Sort(list)
				fmt.Printf(" %.1f |", float64(list[*viewerCount/2])/1000)
			}
			fmt.Printf(" %.2f |\n", worstRatio)
		}
	}
}
