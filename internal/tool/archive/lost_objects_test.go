package archive_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
)

// Nothing outside an archive records what it had.
func TestKnownIssueArchiveWithoutItsNewestObjectsRestoresAnOlderState(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.addSnapshot(archive.SnapshotOptions{})
	f.putPosts(0, 1, 1)
	f.addBlocks()
	olderTexts, olderNames := maps.Clone(f.texts), f.listObjects("blocks/")
	f.putPosts(1, 2, 1)
	f.addBlocks()
	f.requireRestore(archive.Target{}, f.texts)
	for _, name := range f.listObjects("blocks/") {
		if !slices.Contains(olderNames, name) {
			requireNoError(t, f.objects.Delete(t.Context(), name))
		}
	}
	f.requireIntact()
	f.requireRestore(archive.Target{}, olderTexts)
}
