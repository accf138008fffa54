package simulation

import (
	"fmt"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// keyring caches signer sets, whose validation costs more than a whole schedule.
// Parallel schedules may share one.
type keyring struct {
	scheme *certificatetest.UncheckedScheme
	all    *certificate.SignerSet

	mutex sync.Mutex
	sets  map[string]*certificate.SignerSet
}

func newKeyring(t testing.TB, replicaCount int) *keyring {
	voters := certificatetest.NewVoters(t, 1, replicaCount)
	return &keyring{scheme: voters.NewUncheckedScheme(), all: voters.Set, sets: map[string]*certificate.SignerSet{}}
}

// getSignerSet returns the set of voters with a majority quorum.
func (k *keyring) getSignerSet(epoch uint64, voters []uint32) *certificate.SignerSet {
	if epoch == 1 && len(voters) == k.all.Len() {
		return k.all
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	name := fmt.Sprint(epoch, voters)
	if k.sets[name] == nil {
		var signers []certificate.Signer
		for _, voter := range voters {
			signers = append(signers, k.all.Signers()[voter])
		}
		set, err := certificate.NewSignerSet(epoch, len(voters)/2+1, signers)
		if err != nil {
			panic(err)
		}
		k.sets[name] = set
	}
	return k.sets[name]
}
