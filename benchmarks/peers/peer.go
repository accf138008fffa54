package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
)

// peer is an existing store with its verifier.
type peer interface {
	verifier
	openStore() (indexStore, error)
}

// peerIndexes holds every index of the dataset in one peer.
type peerIndexes struct {
	peer   peer
	data   *dataset
	stores [indexCount]indexStore
	roots  [indexCount][]byte
}

// peerSystem is a peer with one layout of the like counters.
type peerSystem struct {
	*peerIndexes
	countIndex indexID
}

func loadPeer(p peer) func(*dataset) ([]variant, error) {
	return func(data *dataset) ([]variant, error) {
		b := &peerIndexes{peer: p, data: data}
		var group sync.WaitGroup
		var errs [indexCount]error
		for index := range indexCount {
			group.Go(func() { errs[index] = b.loadIndex(index) })
		}
		group.Wait()
		byID, inPage := peerSystem{b, countByIDIndex}, peerSystem{b, countInPageIndex}
		return []variant{{"counts by id", byID, byID}, {"counts in page", inPage, inPage}}, errors.Join(errs[:]...)
	}
}

func (b *peerIndexes) loadIndex(index indexID) (err error) {
	if b.stores[index], err = b.peer.openStore(); err != nil {
		return err
	}
	if err := b.writeEntries(index, b.data.buildEntries(index)); err != nil {
		return err
	}
	if compactor, ok := b.stores[index].(interface{ CompactStore() error }); ok {
		return compactor.CompactStore()
	}
	return nil
}

// writeEntries stores entries in index and updates the root of index.
func (b *peerIndexes) writeEntries(index indexID, entries []entry) (err error) {
	for _, item := range entries {
		if err := b.stores[index].SetValue(item.key, item.value); err != nil {
			return err
		}
	}
	b.roots[index], err = b.stores[index].CommitWrites()
	return err
}

func (b peerSystem) ProveFeed(r request) ([]byte, error) {
	return proveFeed(&b.stores, r, b.countIndex)
}

func (b peerSystem) VerifyFeed(r request, response []byte) (func() feed, error) {
	result, err := verifyFeed(b.peer, &b.roots, r, b.countIndex, response)
	return func() feed { return result }, err
}

func (b peerSystem) PrepareBlock(likes []like) (func() error, error) {
	return func() error { return b.applyBlock(likes, b.countIndex) }, nil
}

func (b peerSystem) GetLikeCount(postID uint64) (uint64, error) {
	value, err := b.stores[b.countIndex].GetValue(b.data.encodeKey(b.countIndex, postID))
	count, _ := binary.Uvarint(value)
	return count, err
}

// applyBlock inserts likes in key order, reads and writes each affected counter once,
// and computes both new roots. It assumes that every like is new.
func (b *peerIndexes) applyBlock(likes []like, countIndex indexID) error {
	likeEntries := make([]entry, len(likes))
	increments := make(map[string]uint64, len(likes))
	for i, newLike := range likes {
		likeEntries[i] = entry{encodeLikeKey(newLike, b.data.postTopics[newLike.postID]), likeValue}
		increments[string(b.data.encodeKey(countIndex, newLike.postID))]++
	}
	slices.SortFunc(likeEntries, func(x, y entry) int { return bytes.Compare(x.key, y.key) })
	countEntries := make([]entry, 0, len(increments))
	for _, key := range slices.Sorted(maps.Keys(increments)) {
		value, err := b.stores[countIndex].GetValue([]byte(key))
		if err != nil {
			return err
		}
		// In countInPageIndex the post follows the count and is written back unchanged.
		likeCount, countSize := binary.Uvarint(value)
		newValue := binary.AppendUvarint(make([]byte, 0, len(value)+1), likeCount+increments[key])
		countEntries = append(countEntries, entry{[]byte(key), append(newValue, value[countSize:]...)})
	}
	return errors.Join(b.writeEntries(likeIndex, likeEntries), b.writeEntries(countIndex, countEntries))
}
