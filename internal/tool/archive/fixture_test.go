package archive_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// takedownHeight is above every height of a test.
const takedownHeight = 1 << 50

// fixture is a running replica with an archive, and a model of its posts.
type fixture struct {
	*cluster.Cluster
	t        *testing.T
	key      *proofjoin.Key
	session  *proofjoin.Session
	location string
	objects  objectstore.Store
	archive  *archive.Archive
	random   *rand.Rand
	// texts has the text of each post by its id.
	texts map[string]string
}

func startFixture(t *testing.T) *fixture {
	t.Helper()
	return startFixtureAt(t, filepath.Join(t.TempDir(), "archive"))
}

func startFixtureAt(t *testing.T, location string) *fixture {
	t.Helper()
	f := &fixture{Cluster: clustertest.Start(t, cluster.InitOptions{Replicas: 1}), t: t, location: location, random: rand.New(rand.NewPCG(1, 2)), texts: map[string]string{}}
	client, key := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	f.key, f.session = key, client.NewSession()
	var err error
	f.objects, err = objectstore.Open(location)
	requireNoError(t, err)
	f.archive, err = cluster.OpenArchive(f.Directory, location)
	requireNoError(t, err)
	return f
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one with %q", err, expectedText)
	}
}

func getPostID(number int) string { return fmt.Sprintf("post%06d", number) }

// write returns the height of the last of the writes that it sends.
func (f *fixture) write(operations ...proofjoin.Operation) (height uint64) {
	f.t.Helper()
	for batch := range slices.Chunk(operations, 500) {
		receipt, err := f.session.Write(f.t.Context(), f.key, batch...)
		requireNoError(f.t, err)
		height = receipt.Height
	}
	return height
}

// newPost returns the operation that gives a post a new, random text, and updates the model.
func (f *fixture) newPost(number int, quote string) proofjoin.Operation {
	id := getPostID(number)
	f.texts[id] = fmt.Sprintf("%016x%016x%016x%016x", f.random.Uint64(), f.random.Uint64(), f.random.Uint64(), f.random.Uint64())
	return social.PutPost(social.Draft{ID: id, Owner: fmt.Sprint("user", number%97), Topic: fmt.Sprint("topic", number%7), Text: f.texts[id], Quote: quote})
}

// putPosts writes every step-th post from first up to end.
func (f *fixture) putPosts(first, end, step int) (height uint64) {
	f.t.Helper()
	var operations []proofjoin.Operation
	for number := first; number < end; number += step {
		operations = append(operations, f.newPost(number, ""))
	}
	return f.write(operations...)
}

func (f *fixture) takeDownPost(number int) {
	f.t.Helper()
	delete(f.texts, getPostID(number))
	f.write(proofjoin.Takedown("posts", proofjoin.Fields{"id": getPostID(number)}))
}

func (f *fixture) addSnapshotTo(target *archive.Archive, options archive.SnapshotOptions) (archive.SnapshotResult, error) {
	return cluster.AddArchiveSnapshot(f.t.Context(), target, cluster.ArchiveOptions{Directory: f.Directory}, options)
}

func (f *fixture) addSnapshot(options archive.SnapshotOptions) archive.SnapshotResult {
	f.t.Helper()
	result, err := f.addSnapshotTo(f.archive, options)
	requireNoError(f.t, err)
	return result
}

// skipBlocks makes sure that the next snapshot does not continue the archived states.
func (f *fixture) skipBlocks() {
	f.t.Helper()
	for range 2 {
		f.write(social.PutProfile("other", "name", fmt.Sprint(f.random.Uint64())))
	}
}

func (f *fixture) findPoint(target archive.Target) *archive.Point {
	f.t.Helper()
	point, err := f.archive.FindPoint(f.t.Context(), target)
	requireNoError(f.t, err)
	return point
}

// restoreCluster starts a new history at target.
func (f *fixture) restoreCluster(target archive.Target) {
	f.t.Helper()
	f.Kill()
	requireNoError(f.t, os.RemoveAll(f.Replicas[0].DataDirectory()))
	_, _, err := cluster.Restore(f.t.Context(), cluster.RestoreOptions{Directory: f.Directory, BackupPath: f.location, Target: target, SkipsExpiryWait: true})
	requireNoError(f.t, err)
	clustertest.StartAll(f.t, f.Cluster)
}

// restoreState returns the directory of the restored store.
func (f *fixture) restoreState(target archive.Target) (string, error) {
	point, err := f.archive.FindPoint(f.t.Context(), target)
	if err != nil {
		return "", err
	}
	directory := filepath.Join(f.t.TempDir(), "state")
	_, _, err = point.Import(f.t.Context(), directory, takedownHeight)
	return directory, err
}

// requireRestore checks that target has exactly the expected posts, and the indexes that follow from its documents. It returns its takedowns.
func (f *fixture) requireRestore(target archive.Target, expected map[string]string) state.TakedownSet {
	f.t.Helper()
	directory, err := f.restoreState(target)
	requireNoError(f.t, err)
	restored, err := store.Open(directory, store.Options{})
	requireNoError(f.t, err)
	defer restored.Close()
	snapshot := restored.Latest()
	requireNoError(f.t, statetest.CheckRoot(snapshot))
	current, err := state.LoadSchema(snapshot)
	requireNoError(f.t, err)
	documents, err := statetest.ReadDocuments(snapshot, current)
	requireNoError(f.t, err)
	posts, err := current.FindCollection("posts")
	requireNoError(f.t, err)
	texts := map[string]string{}
	for _, document := range documents {
		if document.Collection == posts.Name {
			readField := func(name string) string {
				field, err := posts.FindField(name)
				requireNoError(f.t, err)
				return string(posts.ReadValue(field, document.Key, document.Body))
			}
			texts[readField("id")] = readField("text")
		}
	}
	if !maps.Equal(texts, expected) {
		f.t.Fatalf("the restore of %+v has %d posts, expected %d, or other texts", target, len(texts), len(expected))
	}
	takedowns := state.TakedownSet{}
	requireNoError(f.t, takedowns.AddState(snapshot))
	return takedowns
}

func (f *fixture) listObjects(prefix string) []string {
	f.t.Helper()
	sizes, err := f.objects.List(f.t.Context(), prefix)
	requireNoError(f.t, err)
	return slices.Sorted(maps.Keys(sizes))
}

func (f *fixture) listLayers(sequence uint64) []string {
	f.t.Helper()
	names, _, err := f.archive.ListLayers(f.t.Context(), sequence)
	requireNoError(f.t, err)
	return names
}

// findText returns those of the objects whose decompressed content has text.
func (f *fixture) findText(names []string, text string) (found []string) {
	f.t.Helper()
	for _, name := range names {
		content, err := f.archive.ReadObject(f.t.Context(), name)
		if requireNoError(f.t, err); strings.Contains(string(content), text) {
			found = append(found, name)
		}
	}
	return found
}

func (f *fixture) corruptObject(name string) {
	f.t.Helper()
	content, err := f.objects.Get(f.t.Context(), name)
	requireNoError(f.t, err)
	content[len(content)/2] ^= 1
	requireNoError(f.t, f.objects.Put(f.t.Context(), name, content))
}

// listProblems returns the problem of each snapshot.
func (f *fixture) listProblems() (problems []string) {
	f.t.Helper()
	descriptions, err := f.archive.Describe(f.t.Context(), true)
	requireNoError(f.t, err)
	for _, description := range descriptions {
		problems = append(problems, description.Problem)
	}
	return problems
}

func (f *fixture) requireIntact() {
	f.t.Helper()
	if problems := strings.Join(f.listProblems(), ""); problems != "" {
		f.t.Fatalf("the archive has the problems %q, expected none", problems)
	}
}

var errInjected = errors.New("injected failure")

// interceptedStore calls beforeChange before each change, which does not happen if that fails.
type interceptedStore struct {
	objectstore.Store
	beforeChange func(name string) error
}

func (s interceptedStore) Put(ctx context.Context, name string, content []byte) error {
	if err := s.beforeChange(name); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, content)
}

func (s interceptedStore) Create(ctx context.Context, name string, content []byte) error {
	if err := s.beforeChange(name); err != nil {
		return err
	}
	return s.Store.Create(ctx, name, content)
}

func (s interceptedStore) Delete(ctx context.Context, name string) error {
	if err := s.beforeChange(name); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

func (f *fixture) interceptChanges(beforeChange func(name string) error) *archive.Archive {
	return f.archive.WithObjects(interceptedStore{f.objects, beforeChange})
}
