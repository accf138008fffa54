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
			i.nonVoters.add(nonVoterMessage{writes, byteCount, func(isValid bool) { results = append(results, isValid) }})
		}
		add(1, first.Bytes)
		add(1, second.Bytes, forged.Bytes)
		add(1)
		add(i.nonVoters.maxBytes, []byte("malformed"))
		add(1, second.Bytes) // It exceeds the limit.
		go i.nonVoters.run(t.Context())
		synctest.Wait()
		if expected := []bool{true, false, true, false}; !slices.Equal(results, expected) || i.nonVoters.queuedBytes.Load() != 0 {
			t.Errorf("the results are %v with %d queued bytes, expected %v and 0", results, i.nonVoters.queuedBytes.Load(), expected)
		}
		if writes := i.verifyBlock([][]byte{first.Bytes, forged.Bytes}); writes[0] == nil || writes[1] != nil || !i.nonVoters.isVerified(first.Bytes) {
			t.Errorf("the block has the writes %v, expected only the first, which is known as verified", writes)
		}
	})
}
