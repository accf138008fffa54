package operations

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestKnownIssueRejectedWriteAppliesAfterARestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	backupPath, clusterID := f.takeBackup(), f.loadManifest().ClusterID
	unsigned := &write.Write{Account: f.key.Account, Expiry: time.Now().Add(write.MaxLifetime - 5*time.Second).UnixMicro(), Operations: []write.Operation{
		{Kind: write.CreateAccount, Account: &write.Account{Owner: "ann", Keys: []write.PublicKey{write.GetPublicKey(f.key.PrivateKey)}}},
	}}
	sendWrite := func(id byte) error {
		unsigned.ID[0] = id
		signed, err := write.Sign(unsigned, clusterID[:], f.key.PrivateKey)
		requireNoError(t, err)
		sendRequest(t, http.MethodPost, f.getEndpoint(0)+api.WritePath, bytes.NewReader((&api.WriteRequest{Writes: [][]byte{signed.Bytes}}).Append(nil)))
		_, err = f.session.Resolve(t.Context(), proofjoin.WriteID(signed.GetResultKey()))
		return err
	}
	requireNoError(t, sendWrite(1))
	if err := sendWrite(2); !errors.Is(err, proofjoin.ErrWriteRejected) {
		t.Fatalf("the error of the second write is %v, expected a rejection", err)
	}
	f.Kill()
	f.removeData(0)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	clustertest.StartAll(t, f.Cluster)
	if err := sendWrite(2); err != nil {
		t.Errorf("the replay failed with %v; if this issue is fixed, remove it from the README", err)
	}
}
