package witness

import (
	"context"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// memberFollower holds the arguments of api.EndpointsResponse.ListEndpoints, so that a witness finds the members as a client does.
type memberFollower struct {
	configured   []string
	knownGenesis map[string]bool
	// height is that of the last accepted membership document.
	height uint64
}

// FollowMembers makes each Poll apply the proven membership changes to the endpoints. It must precede LoadState.
func (w *Witness) FollowMembers() {
	w.members = &memberFollower{configured: w.endpoints, knownGenesis: map[string]bool{}}
}

// GetEndpoints returns the endpoints that the witness follows.
func (w *Witness) GetEndpoints() []string { return w.endpoints }

// listLearnedEndpoints returns the endpoints that are not configured.
func (w *Witness) listLearnedEndpoints() []string {
	if w.members == nil {
		return nil
	}
	return subtractEndpoints(w.endpoints, w.members.configured)
}

// addLearnedEndpoints takes a result of listLearnedEndpoints. The configured endpoints were then no load balancers,
// so a false list of the first members must not reduce the endpoints to them.
func (w *Witness) addLearnedEndpoints(learned []string) {
	if w.members == nil || len(learned) == 0 {
		return
	}
	w.endpoints = slices.Concat(w.endpoints, subtractEndpoints(learned, w.endpoints))
	for _, endpoint := range w.members.configured {
		w.members.knownGenesis[endpoint] = true
	}
}

// refreshEndpoints returns the endpoints that it has added. A former member stays while it is in available, because it may be
// one side of a fork. If no source proves the members, the next Poll tries again.
func (w *Witness) refreshEndpoints(ctx context.Context, available []string) []string {
	if w.members == nil {
		return nil
	}
	for _, source := range selectSources("", available) {
		if listed, err := w.fetchMemberEndpoints(ctx, source); err == nil {
			added := subtractEndpoints(listed, w.endpoints)
			w.endpoints = slices.Concat(listed, subtractEndpoints(available, listed))
			return added
		}
	}
	return nil
}

// fetchMemberEndpoints accepts only the newest signer set, so that retired keys cannot redirect the witness.
func (w *Witness) fetchMemberEndpoints(ctx context.Context, source string) ([]string, error) {
	var response api.EndpointsResponse
	var proven api.ProofResponse
	if err := w.post(ctx, source, api.EndpointsPath, new(api.EndpointsRequest).Append(nil), response.Decode); err != nil {
		return nil, err
	}
	if err := proven.Decode(response.ProofResponse); err != nil {
		return nil, err
	}
	received, err := certificate.Decode(proven.Certificate)
	if err != nil {
		return nil, err
	}
	header := &received.Header
	if header.Height < w.members.height || w.epochs.FindTransition(header.Epoch) != nil {
		return nil, fmt.Errorf("the membership document of epoch %d and height %d is outdated", header.Epoch, header.Height)
	}
	if err := w.epochs.Verify(received); err != nil {
		return nil, err
	}
	var proof trie.Proof
	if err := proof.Verify(proven.Proof, header.StateRoot); err != nil {
		return nil, err
	}
	// The voter count affects only which refusals are final for a client.
	list, err := response.ListEndpoints(&proof, w.members.configured, w.members.knownGenesis, 0)
	if err == nil {
		w.members.height = header.Height
	}
	return list.Endpoints, err
}

func subtractEndpoints(endpoints, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return slices.Contains(excluded, endpoint) })
}
