package writes

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// A status request puts nothing in a block, unlike a write or a client's nonce.
func TestCopiedDeletionContinuesWithoutAClient(t *testing.T) {
	t.Parallel()
	copied, err := initFromFile(t, socialschema.JSON, writeTemporaryFile(t, []byte(
		`{"collection":"profiles","id":"ann","owner":"ann","name":"Ann","bio":""}`+"\n"+`{"collection":"$accounts","owner":"ann","keys":[],"deletion":"running"}`+"\n")))
	requireNoError(t, err)
	clustertest.WaitUntil(t, "the profile is deleted", func() error {
		status, err := copied.Replicas[0].FetchStatus(t.Context())
		if count, isListed := status.Documents["profiles"]; err != nil || !isListed || count > 0 {
			return fmt.Errorf("the documents are %v and the error is %w", status.Documents, err)
		}
		return nil
	})
}
