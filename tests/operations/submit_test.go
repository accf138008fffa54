package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func (f *fixture) signDeletion(owner string) *write.Signed {
	signed, err := write.Sign(&write.Write{
		Account: f.key.Account, Expiry: time.Now().Add(30 * time.Second).UnixMicro(),
		Operations: []write.Operation{f.encodeProfileOperation(write.Delete, owner)},
	}, f.loadManifest().ClusterID[:], f.key.PrivateKey)
	requireNoError(f.t, err)
	return signed
}

func (f *fixture) submitWrite(index int, signed *write.Signed) httpResult {
	body := (&api.WriteRequest{Writes: [][]byte{signed.Bytes}}).Append(nil)
	return sendRequest(f.t, http.MethodPost, f.getEndpoint(index)+api.SubmitPath, bytes.NewReader(body))
}

// waitForResult sends one request, and does not verify the signature of its certificate.
func (f *fixture) waitForResult(index int, signed *write.Signed) write.Status {
	key := signed.GetResultKey()
	body := (&api.ResultsRequest{Keys: [][]byte{key[:]}, Waits: true}).Append(nil)
	var response api.ProofResponse
	requireNoError(f.t, response.Decode(sendRequest(f.t, http.MethodPost, f.getEndpoint(index)+api.ResultsPath, bytes.NewReader(body)).body))
	certified, err := certificate.Decode(response.Certificate)
	requireNoError(f.t, err)
	var proof trie.Proof
	requireNoError(f.t, proof.Verify(response.Proof, certified.Header.StateRoot))
	results, err := write.ReadResults(&proof, []write.ResultKey{key}, 0)
	requireNoError(f.t, err)
	return results[0].Status
}

func TestAnyReplicaWaitsForTheReceiptOfASubmission(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(1)
	for index, owner := range []string{"a", "b", "c"} {
		signed := f.signDeletion(owner)
		if response := f.submitWrite(index, signed); response.statusCode != http.StatusOK || !bytes.Equal(response.body, []byte{api.Version}) {
			t.Fatalf("the submission has status %d and body %q", response.statusCode, response.body)
		}
		if status := f.waitForResult(index+1, signed); status != write.Applied {
			t.Errorf("the write of %s has the status %s, expected applied", owner, status)
		}
	}
	if status := f.waitForResult(0, f.signDeletion("unsent")); status != write.Pending {
		t.Errorf("an unsent write has the status %s, expected pending", status)
	}
}

// The requests are sequential, so the limit is reached only if each is acknowledged before its write executes.
func TestAcknowledgedSubmissionsAreLimitedAndExecute(t *testing.T) {
	t.Parallel()
	const maxConnections = 16
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{MaxConnections: maxConnections}})
	f.mustWriteProfiles(1)
	requireNoError(t, f.Replicas[0].SetFaults(config.Faults{ExecutionDelay: time.Second}))
	var acknowledged []*write.Signed
	for {
		signed := f.signDeletion(fmt.Sprint("absent", len(acknowledged)))
		if response := f.submitWrite(0, signed); response.statusCode != http.StatusOK {
			requireRefusalIn(t, response, api.Overloaded)
			requireContains(t, string(response.body), "unfinished submissions")
			break
		}
		if acknowledged = append(acknowledged, signed); len(acknowledged) == 5000 {
			t.Fatal("no submission was refused")
		}
	}
	if len(acknowledged) < maxConnections {
		t.Errorf("%d submissions were acknowledged, expected at least %d", len(acknowledged), maxConnections)
	}
	for _, signed := range acknowledged {
		if status := f.waitForResult(0, signed); status != write.Applied {
			t.Fatalf("an acknowledged write has the status %s, expected applied", status)
		}
	}
}

func TestWaitForAShedSubmissionIsRefusedAsOverloaded(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(1)
	requireNoError(t, f.Replicas[0].SetFaults(config.Faults{WriteCost: 20 * time.Millisecond}))
	clustertest.WaitUntil(t, "the leader sheds an acknowledged write", func() error {
		var request api.WriteRequest
		var lastKey write.ResultKey
		for index := range 200 {
			signed := f.signDeletion(fmt.Sprint("absent", index))
			request.Writes, lastKey = append(request.Writes, signed.Bytes), signed.GetResultKey()
		}
		if response := sendRequest(t, http.MethodPost, f.getEndpoint(0)+api.SubmitPath, bytes.NewReader(request.Append(nil))); response.statusCode != http.StatusOK {
			return fmt.Errorf("the submission has status %d", response.statusCode)
		}
		wait := (&api.ResultsRequest{Keys: [][]byte{lastKey[:]}, Waits: true}).Append(nil)
		if response := sendRequest(t, http.MethodPost, f.getEndpoint(0)+api.ResultsPath, bytes.NewReader(wait)); response.statusCode != api.Overloaded.HTTPStatus() {
			return fmt.Errorf("the wait has status %d", response.statusCode)
		}
		return nil
	})
}
