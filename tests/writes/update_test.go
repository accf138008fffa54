package writes

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestWriterKeepsTheFieldsThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	oldClient, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	_, err := oldClient.NewSession().FetchSchema(t.Context())
	requireNoError(t, err)

	bundled, err := schema.Parse([]byte(socialschema.JSON))
	requireNoError(t, err)
	definition := bundled.CopyDefinition()
	definition.Collections[0].Fields = append(definition.Collections[0].Fields, schema.FieldDefinition{Name: "avatar", Type: "string", Optional: true})
	extended, err := schema.Compile(definition)
	requireNoError(t, err)
	f.mustWrite(f.admin, f.newSetSchema(extended.JSON))
	author := f.createAccount(f.admin, "ann")
	requireProfile := func(expected proofjoin.Fields) {
		t.Helper()
		// A write moves the session past those of other clients.
		f.mustWrite(author, proofjoin.Check("profiles", proofjoin.Fields{"owner": "ann"}))
		expected["id"], expected["owner"] = "ann", "ann"
		if difference := cmp.Diff(expected, f.readPage("profiles").At(0).Fields()); difference != "" {
			t.Error(difference)
		}
	}

	setAvatar := proofjoin.Update("profiles", proofjoin.Fields{"owner": "ann", "avatar": "a.png"})
	f.requireRejection("condition_failed", author, setAvatar)
	f.mustWrite(author, social.PutProfile("ann", "Ann", ""), setAvatar)
	_, err = oldClient.NewSession().Write(t.Context(), author, social.PutProfile("ann", "Anne", "new"))
	requireNoError(t, err)
	requireProfile(proofjoin.Fields{"name": "Anne", "bio": "new", "avatar": "a.png"})

	if _, err = f.session.Write(t.Context(), author, proofjoin.Update("profiles", proofjoin.Fields{"owner": "ann", "name": nil})); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("removing a required field gives %v, expected ErrInvalidRequest", err)
	}

	runUpdate := func(arguments ...string) error {
		_, err := runCommand(t, append([]string{"update", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), "profiles"}, arguments...)...)
		return err
	}
	requireNoError(t, runUpdate("owner=ann", "bio=edited"))
	requireProfile(proofjoin.Fields{"name": "Anne", "bio": "edited", "avatar": "a.png"})
	requireNoError(t, runUpdate("owner=ann", "--remove", "avatar"))
	requireProfile(proofjoin.Fields{"name": "Anne", "bio": "edited"})
	const other = `{"id":"bob","owner":"bob","name":"","bio":"","avatar":null}`
	requireErrorText(t, runUpdate(other), "condition_failed")
	requireNoError(t, runUpdate(other, "--upsert"))
}
