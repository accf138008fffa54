package sdk

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// A session that restores saves to a state that restores to the same height and unresolved writes.
func FuzzRestoreSession(f *testing.F) {
	cluster := manifest.New(certificate.ClusterID{1}, certificatetest.NewVoters(f, 0, 1).Set, []string{"http://r0"})
	client, err := proofjoin.NewClient(cluster.Marshal(), proofjoin.Options{})
	if err != nil {
		f.Fatal(err)
	}
	defer client.Close()
	seed := fmt.Appendf(nil, `{"version":1,"cluster_id":"%s","height":9,"unresolved_writes":[{"account":"a","expiry":5,"content_hash":"AQ==","targets":[1,2]}]}`, cluster.ClusterID)
	if session, err := client.RestoreSession(seed); err != nil || session.Height() != 9 {
		f.Fatalf("the seed does not restore: %v", err)
	}
	f.Add(seed)
	f.Add(bytes.Replace(seed, []byte(`"height"`), fmt.Appendf(nil, `"signers":%s,"height"`, bytes.Replace(cluster.Marshal(), []byte(`"epoch": 0`), []byte(`"epoch": 1`), 1)), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		session, err := client.RestoreSession(data)
		if err != nil {
			return
		}
		saved, err := session.Save()
		requireSuccess(t, err)
		again, err := client.RestoreSession(saved)
		requireSuccess(t, err)
		if again.Height() != session.Height() || len(again.ListUnresolved()) != len(session.ListUnresolved()) {
			t.Errorf("%s restores to another session than %s", saved, data)
		}
	})
}

func TestUnresolvedWritesOfAnEarlierTypeScriptSessionAreNotDropped(t *testing.T) {
	cluster := manifest.New(certificate.ClusterID{1}, certificatetest.NewVoters(t, 0, 1).Set, []string{"http://r0"})
	client, err := proofjoin.NewClient(cluster.Marshal(), proofjoin.Options{})
	requireSuccess(t, err)
	defer client.Close()
	for writes, isRefused := range map[string]bool{`[]`: false, `[{"account":"a"}]`: true} {
		if _, err := client.RestoreSession(fmt.Appendf(nil, `{"version":1,"cluster_id":"%s","writes":%s}`, cluster.ClusterID, writes)); (err != nil) != isRefused {
			t.Errorf("writes %s: error is %v, expected a refusal: %t", writes, err, isRefused)
		}
	}
}
