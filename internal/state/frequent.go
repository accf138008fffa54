package state

import (
	"hash/crc32"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A document with many referrers has a copy of its primary entry in the frequent tree of its collection. Documents with
// similar numbers of referrers share a tier, and so a subtree, whose size falls as that number grows. A block keeps each
// copy equal to its entry. It raises tiers from samples and never lowers one, so they depend on the history. See journal/frequent-targets.md.
const (
	// minCopiedCount is the smallest embedded count that gives a copy. Each change of the count then rewrites one more entry.
	minCopiedCount = 256
	// maxCopiedBytes limits the parts of an entry that has a copy. Beside a larger one, a shorter path saves little.
	maxCopiedBytes = 4 << 10
	// One in referrersPerSample new referrers makes a block count the referrers of its target.
	referrersPerSample = 16
	// maxConcurrentCounts bounds the goroutines that wait for the disk.
	maxConcurrentCounts = 64
)

func computeTier(referrerCount uint64) uint8 {
	return uint8(bits.Len64(referrerCount) - 1)
}

// GetPinTier returns the tier of a target with referrerCount referrers along p, or 0 if they give it no copy.
func GetPinTier(p *schema.Pin, referrerCount uint64) uint8 {
	if p.Parent != nil || referrerCount <= uint64(p.Limit) {
		return 0
	}
	return computeTier(referrerCount)
}

// GetTier returns the greatest of minTier and the tiers that the embedded counts give to a document of c, or 0 if it gets no copy.
func GetTier(c *schema.Collection, key []byte, minTier uint8, getPart func(index int) []byte) uint8 {
	tier, partBytes := minTier, 0
	for _, embedded := range c.Embedded {
		if count := schema.DecodeCount(getPart(embedded.Part)); embedded.IsCount && count >= minCopiedCount {
			tier = max(tier, computeTier(count))
		}
	}
	for index := 0; tier != 0 && index < c.Primary().PartCount; index++ {
		partBytes += len(getPart(index))
	}
	if len(key) >= trie.MaxKeyBytes || partBytes > maxCopiedBytes {
		return 0
	}
	return tier
}

// getMaxCopyWorkBytes bounds the work for the copy of one document of c, which may move to another tier.
func getMaxCopyWorkBytes(c *schema.Collection) int {
	_, keyBytes := getMaxEntries(c.Primary())
	return 3*(WorkUnitBytes+1+keyBytes) + maxCopiedBytes + c.Primary().PartCount*(1+longPartOverheadBytes)
}

func newCopyWriter(c *schema.Collection) *entryWriter {
	return newEntryWriter(&schema.Index{Tree: c.GetFrequentTree(), Kind: trie.Plain, PartCount: c.Primary().PartCount})
}

// updateCopies repeats the changes of each primary index in its frequent tree, and raises tiers.
func (e *execution) updateCopies() {
	for _, c := range e.collections {
		if e.err != nil {
			return
		}
		targets, pinTiers := e.samplePinTiers(c)
		keys, documents := c.writers[0].keys, c.writers[0].documents
		if len(targets) > 0 {
			keys, documents = slices.Concat(keys, e.listKeys(targets)), slices.Concat(documents, targets)
		}
		for index, storedTier := range e.loadTiers(c, keys) {
			d, tier := documents[index], storedTier
			if d == nil {
				tier = 0
			} else if e.rules >= RulesVersion2 {
				tier = GetTier(c.Collection, d.key, max(tier, pinTiers[d]), func(index int) []byte { return d.current.parts[index].Data })
			}
			if tier != storedTier || tier != 0 && index < len(c.writers[0].keys) {
				if e.resetPayer(); d != nil {
					e.meter.payer = d.payer
				}
				e.writeCopy(c, keys[index], d, storedTier, tier)
			}
		}
	}
}

// loadTiers returns the stored tier of each of keys, or 0.
func (e *execution) loadTiers(c *collection, keys [][]byte) []uint8 {
	tiers, isEmpty := e.byteSlab.allocate(len(keys)), true
	if len(keys) > 0 {
		e.recordError(e.snapshot.Tree(c.tiersTree).ScanKeys(trie.Range{}, false, 0, func([]byte) bool { isEmpty = false; return false }))
	}
	if !isEmpty {
		// The values count as no work, so that no limit leaves a key unread.
		var group errgroup.Group
		startChunks(&group, len(keys), func(start, end int) error {
			var buffer [readChunkLength]trie.Value
			values, err := e.snapshot.Tree(c.tiersTree).GetAll(buffer[:0], keys[start:end])
			for offset, value := range values {
				copy(tiers[start+offset:][:1], value.GetPart(0).Data)
			}
			return err
		})
		e.recordError(group.Wait())
	}
	return tiers
}

// writeCopy moves the copy of key from storedTier to tier, with the current version of d. The tier 0 stands for no copy.
func (e *execution) writeCopy(c *collection, key []byte, d *document, storedTier, tier uint8) {
	if storedTier != 0 && storedTier != tier {
		e.scratch = append(append(e.scratch[:0], storedTier), key...)
		e.addWorkBytes(c.copies.addChange(e.scratch, nil))
		e.addEntryTicks(1)
	}
	var encodedTier []byte
	if tier != 0 {
		e.scratch = append(append(e.scratch[:0], tier), key...)
		e.addWorkBytes(c.copies.addChange(e.scratch, d) + getValueBytes(d.current.parts[:c.copies.index.PartCount]))
		e.addEntryTicks(1)
		encodedTier = e.byteSlab.clone(e.scratch[:1])
	}
	if tier != storedTier {
		e.writeLeaf(c.tiersTree, key, encodedTier)
	}
}

// samplePinTiers counts the referrers of some existing targets in c that have gained one. It returns those
// that have more than a pin limit, with their parts loaded, and their tiers.
func (e *execution) samplePinTiers(c *collection) (targets []*document, tiers map[*document]uint8) {
	type sample struct {
		pin       *pin
		referrers *referrers
	}
	var samples []sample
	var group errgroup.Group
	group.SetLimit(maxConcurrentCounts)
	for _, p := range c.pinnedBy {
		for _, r := range p.changed {
			if e.isTargetSampled(p, r) {
				samples = append(samples, sample{p, r})
				e.startCount(&group, p, r)
			}
		}
	}
	if e.recordError(group.Wait()); len(samples) == 0 || e.err != nil {
		return nil, nil
	}
	tiers = map[*document]uint8{}
	for _, next := range samples {
		r := next.referrers
		tier := GetPinTier(next.pin.Pin, uint64(max(r.storedCount+len(r.added)-len(r.removed), 0)))
		if target := e.loadDocument(c, r.targetKey); tier != 0 && target.current.body != nil {
			if !target.isDirty {
				target.payer = r.payer
			}
			target.markDirty()
			targets, tiers[target] = append(targets, target), max(tiers[target], tier)
		}
	}
	if e.loadDirtyParts(c); e.err != nil {
		return nil, nil
	}
	return targets, tiers
}

func (e *execution) isTargetSampled(p *pin, r *referrers) bool {
	return e.rules >= RulesVersion2 && p.Parent == nil && slices.ContainsFunc(r.added, isSampled)
}

// startCount starts to set the storedCount of r in group, unless it is set.
func (e *execution) startCount(group *errgroup.Group, p *pin, r *referrers) {
	if tree := e.snapshot.Tree(p.ReverseTree); !r.isCounted {
		r.isCounted = true
		group.Go(func() (err error) {
			r.storedCount, err = tree.CountKeys(trie.NewPrefixRange(r.targetKey))
			return err
		})
	}
}

func isSampled(added referrer) bool {
	return crc32.ChecksumIEEE(added.reverseKey)%referrersPerSample == 0
}

// CountKeys returns the number of keys in r. It reads the two leaves at its bounds, and those that the overlay changes.
func (t treeView) CountKeys(r trie.Range) (int, error) {
	total, err := t.base.Aggregate(r)
	count := int(total.Count)
	for _, position := range t.changes.findRange(r) {
		_, isInBase, getErr := t.base.Get(t.changes.keys[position])
		if getErr != nil {
			return 0, getErr
		}
		if isInBase {
			count--
		}
		if t.changes.getValue(position) != nil {
			count++
		}
	}
	return count, err
}
