// Package writes tests takedowns, schema changes and write conflicts on clusters of real processes.
package writes

import (
	"errors"
	"os/exec"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// fixture is a running cluster with a client and the admin's key.
type fixture struct {
	*cluster.Cluster
	t       *testing.T
	client  *proofjoin.Client
	admin   *proofjoin.Key
	session *proofjoin.Session
}

func startFixture(t *testing.T, options cluster.InitOptions) *fixture {
	t.Helper()
	running := clustertest.Start(t, options)
	client, admin := clustertest.OpenClient(t, running, proofjoin.Options{})
	return &fixture{running, t, client, admin, client.NewSession()}
}

func (f *fixture) mustWrite(key *proofjoin.Key, operations ...proofjoin.Operation) {
	f.t.Helper()
	_, err := f.session.Write(f.t.Context(), key, operations...)
	requireNoError(f.t, err)
}

func (f *fixture) requireRejection(expectedReason string, key *proofjoin.Key, operations ...proofjoin.Operation) {
	f.t.Helper()
	if _, err := f.session.Write(f.t.Context(), key, operations...); getReason(err) != expectedReason {
		f.t.Fatalf("error is %v, expected the rejection %q", err, expectedReason)
	}
}

// getReason returns the reason of a proven rejection, or "".
func getReason(err error) string {
	if rejected, ok := errors.AsType[*proofjoin.RejectedError](err); ok {
		return rejected.Reason
	}
	return ""
}

// createAccount creates an account with one new key, which it returns.
func (f *fixture) createAccount(creator *proofjoin.Key, owner string, roles ...string) *proofjoin.Key {
	f.t.Helper()
	key := proofjoin.GenerateKey(owner)
	f.mustWrite(creator, proofjoin.CreateAccount(proofjoin.Account{Owner: owner, Keys: []proofjoin.PublicKey{key.PublicKey()}, Roles: roles}))
	return key
}

// checkReplica stops a replica, and recomputes its hashes and indexes from its stored documents.
func (f *fixture) checkReplica(index int) {
	f.t.Helper()
	requireNoError(f.t, f.Replicas[index].Stop())
	if output, err := exec.Command(clustertest.GetExecutable(f.t), "check", "--dir", f.Replicas[index].Directory).CombinedOutput(); err != nil || cluster.HasWarnings(string(output)) {
		f.t.Fatalf("check of replica %d: %v\n%s", index, err, output)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
