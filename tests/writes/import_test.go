package writes

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func formatPost(id, date string) string {
	return fmt.Sprintf(`{"collection":"posts","id":%q,"owner":"ann","topic":"t","created_at":"%sT00:00:00Z","text":""}`+"\n", id, date)
}

func formatTakedown(postID string) string {
	return fmt.Sprintf(`{"collection":"$tombstones","source":"posts","key_hash":"%x","takedown":true}`+"\n", sha256.Sum256([]byte(postID+"\x00")))
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func TestBothImportsRefuseWhatBreaksAnInvariant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	for _, test := range []struct{ input, importError, initError string }{
		{formatPost("p", "2024-01-01") + formatTakedown("p"), "line 2: write rejected (tombstone_conflict", `key "p\x00" of collection "posts" was permanently deleted`},
		{formatTakedown("p") + formatPost("p", "2024-01-01"), "line 2: write rejected (key_deleted", "was permanently deleted"},
		{formatPost("p", "2024-01-01") + formatPost("q", "2999-01-01"), "line 2: write rejected (future_timestamp", `"created_at" is 2999-01-01T00:00:00Z`},
	} {
		path := writeTemporaryFile(t, []byte(test.input))
		requireErrorText(t, f.importFile(path), test.importError)
		_, err := initFromFile(t, socialschema.JSON, path)
		requireErrorText(t, err, test.initError)
	}
	if count := f.readPage("posts").Len() + f.readPage(schema.TombstonesName).Len(); count != 0 {
		t.Errorf("the cluster has %d posts and tombstones, expected none", count)
	}
}

func TestImportOfTheSignersAccountKeepsItsRecoveryKeyAndSetsNoLimit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	recovery, foreign := proofjoin.GenerateKey("admin").PublicKey(), proofjoin.GenerateKey("admin").PublicKey()
	f.mustWrite(f.admin, proofjoin.SetRecoveryKey("admin", &recovery))
	input := fmt.Sprintf(`{"collection":"$accounts","owner":"admin","keys":["%s"],"recovery_key":"%s","write_limit":1}`+"\n", f.admin.PublicKey(), foreign)
	for number := range 1100 {
		input += formatPost(fmt.Sprint(number), "2024-01-01")
	}
	requireNoError(t, f.importFile(writeTemporaryFile(t, []byte(input))))
	if actual := f.readPage(schema.AccountsName).At(0).GetString("recovery_key"); actual != recovery.String() {
		t.Errorf("the recovery key is %s, expected %s", actual, recovery)
	}
}
