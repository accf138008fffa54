package operations

import (
	"bytes"
	"context"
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

// The test binary skips the wait for the expiry, so these tests call cluster.Restore.
func TestRejectedWriteCannotApplyAfterARestore(t *testing.T) {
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
	_, _, err := cluster.Restore(t.Context(), cluster.RestoreOptions{Directory: f.Directory, BackupPath: backupPath})
	requireNoError(t, err)
	clustertest.StartAll(t, f.Cluster)
	var rejection *proofjoin.RejectedError
	if err := sendWrite(2); !errors.As(err, &rejection) || rejection.Reason != write.Expired.String() {
		t.Errorf("the error of the replay is %v, expected a rejection as expired", err)
	}
}

// waitCanceler is a progress output that cancels a restore when its wait starts.
type waitCanceler struct{ cancel context.CancelFunc }

func (w waitCanceler) Write(text []byte) (int, error) {
	if bytes.HasPrefix(text, []byte("Waiting")) {
		w.cancel()
	}
	return len(text), nil
}

func TestRestoreThatIsCanceledInItsWaitCanBeRepeated(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, _, err := cluster.Restore(ctx, cluster.RestoreOptions{Directory: f.Directory, BackupPath: backupPath, Progress: waitCanceler{cancel}}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error of the restore is %v, expected %v", err, context.Canceled)
	}
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
}
