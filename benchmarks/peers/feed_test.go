package main

import (
	"math"
	"slices"
	"testing"

	ics23 "github.com/cosmos/ics23/go"
)

func TestSystemsGiveTheExpectedFeeds(t *testing.T) {
	data := generateDataset(0.01)
	// The last topics have short pages and reach the end of the page index.
	requests := append(data.generateRequests(50), request{topic: topicCount - 1}, request{topic: topicCount})
	data.postsByTopic = append(data.postsByTopic, nil)
	for name, load := range loaders {
		t.Run(name, func(t *testing.T) {
			variants, err := load(data)
			if err != nil {
				t.Fatal(err)
			}
			for _, v := range variants {
				result, err := checkFeeds(v.reader, data, requests)
				if err != nil {
					t.Fatal(err)
				}
				if result.viewerLikeCount == 0 {
					t.Errorf("%s: viewerLikeCount is 0, expected at least 1 membership proof of a like", v.name)
				}
				if (result.wrongAnswerCount == 0) != (name != unverifiedSystem) {
					t.Errorf("%s: wrongAnswerCount is %d, expected 0 exactly for a verified system", v.name, result.wrongAnswerCount)
				}
			}
			if p, isPeer := variants[0].reader.(peerSystem); isPeer && name != unverifiedSystem {
				checkOmissionsRejected(t, p.peerIndexes)
			}
		})
	}
}

func TestLikesChangeTheCounts(t *testing.T) {
	for _, name := range []string{"geth-witness", "proofjoin"} {
		data := generateDataset(0.01)
		variants, err := loaders[name](data)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := measureLikes(variants[0].writer, data, 1, map[uint64]uint64{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// checkOmissionsRejected builds incomplete pages from otherwise valid proofs.
func checkOmissionsRejected(t *testing.T, b *peerIndexes) {
	store, root, startKey := b.stores[pageIndex], b.roots[pageIndex], encodeTopicKey(0, math.MaxUint64)
	proveRange := func(startKey []byte, limit int) ([]entry, []byte) {
		entries, section, err := store.ProveRange(startKey, limit)
		if err != nil {
			t.Fatal(err)
		}
		return entries, section
	}
	entries, longSection := proveRange(startKey, pageSize+1)
	_, shortSection := proveRange(startKey, pageSize-1)
	_, offsetPostID := decodeTopicKey(entries[10].key)
	_, offsetSection := proveRange(encodeTopicKey(0, offsetPostID+1), pageSize)
	for name, section := range map[string][]byte{
		"last entry omitted":     shortSection,
		"newest entries omitted": offsetSection,
		"middle entry omitted":   removeEntry(t, b.peer, longSection, pageSize/2),
	} {
		if _, err := b.peer.VerifyRange(root, startKey, pageSize, section); err == nil {
			t.Errorf("%s: VerifyRange returned no error", name)
		}
	}
}

func removeEntry(t *testing.T, p peer, section []byte, entryIndex int) []byte {
	if _, isIAVL := p.(iavlConfig); isIAVL {
		proofs, err := decodeProofs(section)
		if err != nil {
			t.Fatal(err)
		}
		batch := &ics23.BatchProof{Entries: slices.Delete(proofs, entryIndex, entryIndex+1)}
		if section, err = (&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Batch{Batch: batch}}).Marshal(); err != nil {
			t.Fatal(err)
		}
		return section
	}
	fields, err := splitFields(section)
	if err != nil {
		t.Fatal(err)
	}
	entries, err := splitEntries(fields[0])
	if err != nil {
		t.Fatal(err)
	}
	var encodedEntries []byte
	for _, item := range slices.Delete(entries, entryIndex, entryIndex+1) {
		encodedEntries = appendField(appendField(encodedEntries, item.key), item.value)
	}
	return appendField(appendField(nil, encodedEntries), fields[1])
}
