package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// listFetchPeers returns the peers that replica 3 asks until it needs a state sync. Peers 1 and 2 lack the entries, and no page of peer 0 arrives.
func listFetchPeers(seed uint64, hasLeader bool) (peers []uint32) {
	machine := NewMachine(3, rand.New(rand.NewPCG(seed, 0)))
	machine.RaiseTarget(100)
	for view := (View{Voters: []uint32{0, 1, 2, 3}, HasLeader: hasLeader}); view.Now < time.Minute; view.Now += 20 * time.Millisecond {
		if machine.NeedsStateSync(view.Now) {
			return peers
		}
		if request := machine.Tick(&view); request != nil {
			if peers = append(peers, request.Peer); request.Peer != 0 {
				machine.AddPage(&view, &Page{Peer: request.Peer, Commit: 100, IsCompacted: true})
			}
		}
	}
	return nil
}

func TestPeerWhosePageWasLostIsAskedAgainBeforeAStateSync(t *testing.T) {
	for seed := range uint64(20) {
		peers := listFetchPeers(seed, seed%2 == 0)
		if count := len(peers) - len(slices.DeleteFunc(slices.Clone(peers), func(peer uint32) bool { return peer == 0 })); count != 2 {
			t.Errorf("seed %d: the replica asked %v, expected a state sync after 2 requests to peer 0", seed, peers)
		}
	}
}
