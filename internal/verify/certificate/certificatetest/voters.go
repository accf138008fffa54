// Package certificatetest provides signer sets with known secret keys for tests.
package certificatetest

import (
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Voters is a signer set with its secret keys. Replica i has position i and key Keys[i].
type Voters struct {
	Set  *certificate.SignerSet
	Keys []*certificate.SecretKey
}

// NewVoters returns count voters with a majority quorum. A voter's key depends only on its index.
func NewVoters(t testing.TB, epoch uint64, count int) *Voters {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	voters := new(Voters)
	var signers []certificate.Signer
	for replica := range uint32(count) {
		key, err := certificate.GenerateKey(random)
		if err != nil {
			t.Fatal(err)
		}
		voters.Keys = append(voters.Keys, key)
		signers = append(signers, NewSigner(replica, key))
	}
	var err error
	if voters.Set, err = certificate.NewSignerSet(epoch, count/2+1, signers); err != nil {
		t.Fatal(err)
	}
	return voters
}

// Certify returns header with the signatures of the voters at positions, or of the first quorum if
// there are no positions.
func (v *Voters) Certify(header certificate.Header, positions ...int) *certificate.Certificate {
	if len(positions) == 0 {
		for position := range v.Set.Quorum() {
			positions = append(positions, position)
		}
	}
	var shares []certificate.Aggregate
	for _, position := range positions {
		shares = append(shares, v.Keys[position].SignShare(&header, position))
	}
	sum := certificate.Combine(shares)
	return sum.Certify(header)
}

// NewSigner returns the public identity of the replica that holds key.
func NewSigner(replica uint32, key *certificate.SecretKey) certificate.Signer {
	return certificate.Signer{Replica: replica, PublicKey: key.PublicKey(), Proof: key.ProvePossession()}
}
