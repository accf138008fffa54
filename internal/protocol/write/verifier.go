package write

import (
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Verifier checks the signatures of one cluster's writes. It is safe for concurrent use.
type Verifier struct {
	clusterID []byte
	keys      keyCache
	batches   sync.Pool
}

// NewVerifier returns a Verifier that uses up to keyCacheBytes for the decompressed keys of frequent signers.
func NewVerifier(clusterID []byte, keyCacheBytes int64) *Verifier {
	return &Verifier{clusterID: clusterID, keys: newKeyCache(keyCacheBytes), batches: sync.Pool{New: func() any { return voi.NewBatchVerifier() }}}
}

// VerifySignatures reports for each write whether its own public key signed it for the cluster, by the
// rules of ZIP-215. The answer for a write depends neither on the others nor on the cache. Batches of a
// thousand writes take about 40% of the time of single verifications.
func (v *Verifier) VerifySignatures(writes []*Signed) []bool {
	options := &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	batch := v.batches.Get().(*voi.BatchVerifier).Reset().ForceNoPublicKeyExpansion()
	defer v.batches.Put(batch)
	var message []byte
	for _, signed := range writes {
		message = signed.AppendMessage(message[:0], v.clusterID)
		if expanded := v.keys.getExpandedKey(&signed.PublicKey); expanded != nil {
			batch.AddExpandedWithOptions(expanded, message, signed.GetSignature(), options)
		} else {
			batch.AddWithOptions(signed.PublicKey[:], message, signed.GetSignature(), options)
		}
	}
	_, valid := batch.Verify(nil)
	return valid
}
