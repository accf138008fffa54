package replica

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

func TestNonVoterQueueKeepsTheOrderAndItsLimit(t *testing.T) {
	first, second, forged := signWrite(t, manifest.GenerateKey("ann")), signWrite(t, manifest.GenerateKey("bob")), signWrite(t, manifest.GenerateKey("eve"))
	forged.GetSignature()[0] ^= 1
	synctest.Test(t, func(t *testing.T) {
		i := newIntake(certificate.ClusterID{}, 0)
		var results []bool
		add := func(byteCount int64, writes ...[]byte) {
			i.nonVoters.add(1, &nonVoterMessage{writes: writes, byteCount: byteCount, finish: func(isValid bool) { results = append(results, isValid) }})
		}
		add(1, first.Bytes)
		add(1, second.Bytes, forged.Bytes)
		add(1)
		add(i.nonVoters.maxBytes, []byte("malformed"))
		add(1, second.Bytes) // It exceeds the limit.
		go i.nonVoters.run(t.Context())
		synctest.Wait()
		if expected := []bool{true, false, true, false}; !slices.Equal(results, expected) || i.nonVoters.queuedBytes != 0 {
			t.Errorf("the results are %v with %d queued bytes, expected %v and 0", results, i.nonVoters.queuedBytes, expected)
		}
		if writes := i.verifyBlock([][]byte{first.Bytes, forged.Bytes}); writes[0] == nil || writes[1] != nil || !i.nonVoters.isVerified(first.Bytes) {
			t.Errorf("the block has the writes %v, expected only the first, which is known as verified", writes)
		}
	})
}

func TestFloodOfOneNonVoterNeitherDropsNorDelaysTheWritesOfAnother(t *testing.T) {
	const flooder, other, roundWriteCount = 1, 2, 4
	valid := signWrite(t, manifest.GenerateKey("ann")).Bytes
	queue := newNonVoterQueue(newIntake(certificate.ClusterID{}, 0).verifier, minQueueBytes, roundWriteCount)
	var finished []uint32
	add := func(sender uint32, byteCount int64, writes [][]byte) {
		queue.add(sender, &nonVoterMessage{writes: writes, byteCount: byteCount, finish: func(bool) { finished = append(finished, sender) }})
	}
	for range 10 {
		add(flooder, minQueueBytes/4, slices.Repeat([][]byte{valid}, 3*roundWriteCount))
	}
	add(other, 1, [][]byte{valid})
	if queue.runRound(); !slices.Equal(finished, []uint32{other}) {
		t.Fatalf("the first round finished messages of %v, expected only that of %d", finished, other)
	}
	for queue.runRound() {
	}
	if expected := []uint32{other, flooder, flooder, flooder}; !slices.Equal(finished, expected) || queue.queuedBytes != 0 {
		t.Errorf("messages of %v are finished with %d queued bytes, expected %v and 0", finished, queue.queuedBytes, expected)
	}
}

func TestNonVoterMessageIsInvalidWhicheverRoundFindsItsForgery(t *testing.T) {
	valid, forged := signWrite(t, manifest.GenerateKey("ann")), signWrite(t, manifest.GenerateKey("eve"))
	forged.GetSignature()[0] ^= 1
	const writeCount = 5
	for forgedIndex := range writeCount + 1 {
		queue := newNonVoterQueue(newIntake(certificate.ClusterID{}, 0).verifier, minQueueBytes, 2)
		writes := slices.Insert(slices.Repeat([][]byte{valid.Bytes}, writeCount), forgedIndex, forged.Bytes)[:writeCount]
		var results []bool
		queue.add(1, &nonVoterMessage{writes: writes, finish: func(isValid bool) { results = append(results, isValid) }})
		for queue.runRound() {
		}
		if expected := []bool{forgedIndex == writeCount}; !slices.Equal(results, expected) {
			t.Errorf("with a forgery at index %d of %d writes, the results are %v, expected %v", forgedIndex, writeCount, results, expected)
		}
	}
}
