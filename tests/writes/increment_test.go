package writes

import (
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestConcurrentIncrementsOfOneSessionAllApply(t *testing.T) {
	t.Parallel()
	const writerCount, writesPerWriter = 20, 5
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "collections": [{"name": "views", "primary_key": ["post"], "fields": [
		{"name": "post", "type": "string", "max_bytes": 8}, {"name": "total", "type": "int", "min": 0}, {"name": "note", "type": "string", "optional": true}]}]}`)})
	newIncrement := func(addend int) proofjoin.Operation {
		return proofjoin.Increment("views", proofjoin.Fields{"post": "p", "total": addend})
	}
	requireTotal := func(expected int64) {
		t.Helper()
		// A write moves the session past those of other clients.
		f.mustWrite(f.admin, proofjoin.Check("views", proofjoin.Fields{"post": "p"}))
		if total := f.readPage("views").At(0).GetInt("total"); total != expected {
			t.Fatalf("total is %d, expected %d", total, expected)
		}
	}
	f.requireRejection("condition_failed", f.admin, newIncrement(1).IfPresent())
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() (err error) {
			for index := 0; index < writesPerWriter && err == nil; index++ {
				_, err = f.session.Write(t.Context(), f.admin, newIncrement(1))
			}
			return err
		})
	}
	requireNoError(t, writers.Wait())
	requireTotal(writerCount * writesPerWriter)
	f.requireRejection("out_of_range", f.admin, newIncrement(-writerCount*writesPerWriter-1))

	for _, invalid := range []proofjoin.Fields{{"post": "p", "note": "text"}, {"post": "p", "total": nil}, {"total": 1}} {
		if _, err := f.session.Write(t.Context(), f.admin, proofjoin.Increment("views", invalid)); !errors.Is(err, proofjoin.ErrInvalidRequest) {
			t.Errorf("an increment of %v gives %v, expected ErrInvalidRequest", invalid, err)
		}
	}
	_, err := runCommand(t, "increment", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), "views", "post=p", "total=-30", "--if-present")
	requireNoError(t, err)
	requireTotal(writerCount*writesPerWriter - 30)
}
