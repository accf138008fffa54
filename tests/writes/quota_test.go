package writes

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestBundledSchemaLimitsTheRateOfAnAccount(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	ann, puts := f.createAccount(f.admin, "ann"), make([]proofjoin.Operation, 1000)
	for index := range puts {
		puts[index] = social.PutProfile("ann", fmt.Sprint(index), "")
	}
	// Three writes fit a window, and one window can end meanwhile.
	for writeCount := 1; ; writeCount++ {
		_, err := f.session.Write(t.Context(), ann, puts...)
		if err == nil && writeCount <= 6 {
			continue
		}
		if getReason(err) != "rate_quota_exceeded" || writeCount <= 3 {
			t.Fatalf("write %d has the error %v, expected rate_quota_exceeded for write 4 to 7", writeCount, err)
		}
		break
	}
	f.mustWrite(ann, puts[0])
	f.mustWrite(f.admin, puts...)
}

func TestFirstResponseOmitsTheDeclaredSchema(t *testing.T) {
	t.Parallel()
	public, err := catalog.ParsePublic([]byte(socialschema.JSON))
	requireNoError(t, err)
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	result, err := f.session.Query(t.Context(), proofjoin.From("posts").Build())
	requireNoError(t, err)
	if extraBytes := result.ResponseBytes - len(public.JSON); extraBytes < 0 || extraBytes > 1000 {
		t.Errorf("the response has %d bytes, expected the %d of the public schema and at most 1000 more", result.ResponseBytes, len(public.JSON))
	}
}

func TestStorageQuotaHoldsAfterBothImports(t *testing.T) {
	t.Parallel()
	const schemaJSON = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "write": {"owner_field": "owner", "quota": {"max_stored_bytes": 2500}},
		"fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 8}, {"name": "text", "type": "string"}]}]}`
	newNote := func(id string) proofjoin.Operation {
		return proofjoin.Put("notes", proofjoin.Fields{"id": id, "owner": "ann", "text": strings.Repeat("x", 1000)})
	}
	options := cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(schemaJSON)}
	source := startFixture(t, options)
	ann := source.createAccount(source.admin, "ann")
	source.mustWrite(ann, newNote("a"), newNote("b"))
	source.mustWrite(source.admin, newNote("c"))
	var exported bytes.Buffer
	requireNoError(t, transfer.Export(t.Context(), source.client.AtHeight(source.session.Height()), &exported, func(int) {}))
	path, online := writeTemporaryFile(t, exported.Bytes()), startFixture(t, options)
	requireNoError(t, online.importFile(path))
	offline, err := initFromFile(t, schemaJSON, path)
	requireNoError(t, err)
	for _, f := range []*fixture{source, online, offline} {
		f.mustWrite(ann, proofjoin.Delete("notes", proofjoin.Fields{"id": "a"}))
		f.requireRejection("storage_quota_exceeded", ann, newNote("d"))
		f.mustWrite(ann, proofjoin.Delete("notes", proofjoin.Fields{"id": "b"}), newNote("d"))
	}
	offline.checkReplica(0)
}
