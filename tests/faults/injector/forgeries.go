package injector

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// newOldCursor returns the cursor of the entries from before the last 30 days of the dataset.
func newOldCursor() []byte {
	const age = 30 * 24 * time.Hour
	return query.NewCursor(schema.String.AppendComponent(schema.AppendInt(nil, workload.HistoryEnd-age.Microseconds()), schema.NewString("")))
}

// forger holds the signing keys of one voter fewer than a quorum.
type forger struct {
	keys []*certificate.SecretKey
	// claimsQuorum adds a voter who did not sign to the bitmap.
	claimsQuorum bool
}

func (r *round) newForger(claimsQuorum bool) (*forger, error) {
	created := &forger{claimsQuorum: claimsQuorum}
	// A signer's position is its rank by member index.
	for _, index := range slices.Sorted(slices.Values(r.memberIndexes))[:r.manifest.Quorum-1] {
		keys, err := membership.LoadKeys(cluster.ReplicaDirectory(r.cluster.Directory, int(index)))
		if err != nil {
			return nil, err
		}
		created.keys = append(created.keys, keys.Signing)
	}
	return created, nil
}

// certify replaces the certificate of response with one for the root of its altered proof.
func (f *forger) certify(response api.ProofResponse) (api.ProofResponse, error) {
	honest, err := certificate.Decode(response.Certificate)
	if err != nil {
		return response, err
	}
	header := honest.Header
	if header.StateRoot, err = trie.ComputeRoot(response.Proof); err != nil {
		return response, err
	}
	var shares []certificate.Aggregate
	for position, key := range f.keys {
		shares = append(shares, key.SignShare(&header, position))
	}
	aggregate := certificate.Combine(shares)
	if f.claimsQuorum {
		aggregate.Signers.Add(len(f.keys))
	}
	response.Certificate = aggregate.Certify(header).Append(nil)
	return response, nil
}

// forgeAnswers swaps two posts under a root that matches, so that only the certificate is wrong.
func forgeAnswers(claimsQuorum bool) func(*round) (lie, error) {
	return func(r *round) (lie, error) {
		forger, err := r.newForger(claimsQuorum)
		return alterAnswers(func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
			request.Root.KnownHeight = 0
			response, err := tamper.Swap("posts")(request, upstream)
			if err != nil {
				return response, err
			}
			return forger.certify(response)
		}), err
	}
}

// forgeReceipts drops a write and proves that it applied: in turn under the true certificate, and
// under one of too few voters.
func forgeReceipts(r *round) (lie, error) {
	forger, err := r.newForger(false)
	var count atomic.Int64
	return lie{path: api.WritePath, respond: func(body []byte, forward forwardFunc) ([]byte, error) {
		var request api.WriteRequest
		if err := request.Decode(body); err != nil || len(request.Writes) != 1 {
			return nil, err
		}
		signed, err := write.Parse(request.Writes[0])
		if err != nil {
			return nil, err
		}
		key := signed.GetResultKey()
		response, err := fetchProof(forward, api.ResultsPath, (&api.ResultsRequest{Keys: [][]byte{key[:]}}).Append(nil))
		if err == nil {
			err = insertReceipt(&response, key)
		}
		if err == nil && count.Add(1)%2 == 0 {
			response, err = forger.certify(response)
		}
		return response.Append(nil), err
	}}, err
}

// insertReceipt makes a result with the status "applied" the only leaf of the tree of results.
func insertReceipt(response *api.ProofResponse, key write.ResultKey) error {
	certified, err := certificate.Decode(response.Certificate)
	if err != nil {
		return err
	}
	proof, err := tamper.DecodeProof(response.Proof)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(proof.Trees, func(tree *tamper.Tree) bool { return tree.Name == write.ResultsTree })
	if index < 0 {
		return fmt.Errorf("the proof does not open %s", write.ResultsTree)
	}
	result := binary.AppendUvarint([]byte{byte(write.Applied)}, certified.Header.Height)
	result = append(binary.AppendUvarint(result, uint64(key.GetExpiry()-certified.Header.Timestamp)), 0, 0)
	proof.Trees[index].Root = &tamper.Node{Type: trie.LeafNode, Key: key[:], Parts: []tamper.Part{{Data: result}}}
	response.Proof = proof.Encode()
	return nil
}

// refuseSubmittedWrites submits each write, and then refuses it with a code that claims that it had no effect.
func refuseSubmittedWrites(code api.Code) func(*round) (lie, error) {
	return func(*round) (lie, error) {
		return lie{path: api.WritePath, status: code.HTTPStatus(), respond: func(body []byte, forward forwardFunc) ([]byte, error) {
			_, err := forward(api.WritePath, body)
			return api.Refusef(code, "false refusal").Append(nil), err
		}}, nil
	}
}

// replayWrites submits the writes of each request a second time: in reverse order, once
// the first time has been acknowledged. A toggled like would then end with another state or time.
func replayWrites(*round) (lie, error) {
	return lie{path: api.WritePath, respond: func(body []byte, forward forwardFunc) ([]byte, error) {
		var request api.WriteRequest
		response, err := forward(api.WritePath, body)
		if err = cmp.Or(err, request.Decode(body)); err != nil {
			return nil, err
		}
		slices.Reverse(request.Writes)
		_, err = forward(api.WritePath, request.Append(nil))
		return response, err
	}}, nil
}

// refuseQueries refuses every query with code, which must not end a call that another replica can answer.
func refuseQueries(code api.Code) func(*round) (lie, error) {
	return func(*round) (lie, error) {
		return lie{path: api.QueryPath, status: code.HTTPStatus(), respond: func([]byte, forwardFunc) ([]byte, error) {
			return api.Refusef(code, "false refusal").Append(nil), nil
		}}, nil
	}
}

// replayNonceResponse answers every nonce request with the response to the first.
func replayNonceResponse(*round) (lie, error) {
	var first atomic.Pointer[[]byte]
	return lie{path: api.NoncePath, respond: func(body []byte, forward forwardFunc) ([]byte, error) {
		if response := first.Load(); response != nil {
			return *response, nil
		}
		response, err := forward(api.NoncePath, body)
		if err == nil {
			first.Store(&response)
		}
		return nil, err
	}}, nil
}

// proposeUnsignedWrite has the leader add two writes by the admin to its blocks: one with a damaged
// signature, and one signed by another key. Either would appear in feeds and in the audit.
func proposeUnsignedWrite(r *round) (func() error, error) {
	document, err := r.schema.Encode(schema.Record{Collection: "posts", Fields: map[string]any{
		"id": "forged", "owner": workload.UserID(0), "topic": workload.TopicID(r.Dataset.TopicAtRank(0)), "text": "forged",
	}})
	if err != nil {
		return nil, err
	}
	posts, err := r.schema.FindCollection(document.Collection)
	if err != nil {
		return nil, err
	}
	layout, err := write.NewLayout(posts, nil, document)
	if err != nil {
		return nil, err
	}
	unsigned := &write.Write{
		Account: r.adminKey.Account, Expiry: time.Now().Add(proofjoin.DefaultWriteLifetime).UnixMicro(),
		Operations: []write.Operation{{Kind: write.Import, Collection: "posts", Key: document.Key, Body: document.Body, Layout: layout}},
	}
	byAdmin, adminErr := write.Sign(unsigned, r.manifest.ClusterID[:], r.adminKey.PrivateKey)
	byOther, otherErr := write.Sign(unsigned, r.manifest.ClusterID[:], proofjoin.GenerateKey("other").PrivateKey)
	if err := cmp.Or(adminErr, otherErr); err != nil {
		return nil, err
	}
	damaged := bytes.Clone(byAdmin.Bytes)
	damaged[len(damaged)-len(byAdmin.GetSignature())/2] ^= 1
	r.duration /= 4
	heal, err := setFaults(r, r.leader, config.Faults{ExtraWrites: [][]byte{damaged, byOther.Bytes}})
	if err != nil {
		return heal, err
	}
	// The second write gets a result, which shows that a block held both.
	client, err := proofjoin.NewClient(r.manifest.Marshal(), proofjoin.Options{})
	if err != nil {
		return heal, err
	}
	defer client.Close()
	_, err = client.NewSession().Resolve(r.ctx, proofjoin.WriteID(byOther.GetResultKey()))
	if rejection, isRejected := errors.AsType[*proofjoin.RejectedError](err); !isRejected || rejection.Reason != "unknown_key" {
		return heal, errors.Join(errors.New("the write with a foreign key was not rejected as unknown_key"), err)
	}
	return heal, nil
}

// proposeTwoBlocks has the leader send the followers in a minority other blocks than the rest. They
// must stop once they see the certificate, and need an operator, who here empties their disks.
func proposeTwoBlocks(r *round) (func() error, error) {
	followers := slices.DeleteFunc(slices.Clone(r.order), func(replica int) bool { return replica == r.leader })[:len(r.minority)]
	r.fault.Detail, r.duration = fmt.Sprintf("leader %d, deceived followers %v", r.leader, followers), r.duration/4
	r.expectsErrors = true
	var faults config.Faults
	for _, follower := range followers {
		faults.DeceivedPeers = append(faults.DeceivedPeers, r.memberIndexes[follower])
	}
	healLeader, err := setFaults(r, r.leader, faults)
	for _, follower := range followers {
		err = errors.Join(err, waitUntil(r.ctx, func() error {
			status, err := r.fetchStatus(r.ctx, follower)
			if err == nil && status.State != api.Stopped {
				err = fmt.Errorf("deceived replica %d is %s, expected %s", follower, status.State, api.Stopped)
			}
			return err
		}))
	}
	err = errors.Join(err, healLeader())
	return func() (err error) {
		for _, follower := range followers {
			process := r.cluster.Replicas[follower]
			process.Kill()
			err = errors.Join(err, os.RemoveAll(process.DataDirectory()), process.Start())
		}
		return err
	}, err
}
