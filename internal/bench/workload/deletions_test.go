package workload

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

func loadBundledDataset(t *testing.T, name string, scale float64) *Dataset {
	t.Helper()
	spec, err := Load("../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return newTestDataset(t, spec, scale)
}

func TestHistoryDeletionsRemoveStoredDocumentsOfEveryAge(t *testing.T) {
	d := loadBundledDataset(t, "old-deletions", 0.1)
	model, writes := reference.NewModel(d.NewIndex()), d.NewWrites(Process{Count: 1}, 0)
	const writeCount, periodCount = 50_000, 4
	var shares [Moderate + 1][periodCount]float64
	for range writeCount {
		write := writes.DrawWrite(testStart, 0)
		if write.Kind != Unlike && write.Kind != DeletePost {
			continue
		}
		post, inDataset := d.FindPost(write.Post)
		if digest, _ := model.ReadDocument(1, write.GetDocumentKey()); digest == 0 || !inDataset {
			t.Fatalf("%+v deletes an absent document, expected one of the dataset", write)
		}
		if write.Kind == DeletePost && (write.User != d.Post(post).Author || post >= d.PostCount-reservedViralPosts) {
			t.Fatalf("%+v deletes a post that is reserved or another user's", write)
		}
		d.ApplyWrite(model, 1, 0, write)
		shares[write.Kind][post*periodCount/d.PostCount] += 1.0 / writeCount
	}
	for period := range periodCount {
		requireNear(t, "share of post deletions in one period", shares[DeletePost][period], 0.15/periodCount, 0.004)
		requireNear(t, "share of unlikes in one period", shares[Unlike][period], 0.45/periodCount, 0.025)
	}
}

func TestHistoryDeletionsFallBackOnceTheDatasetIsDeleted(t *testing.T) {
	d := loadBundledDataset(t, "old-deletions", 1e-9) // 10,000 posts and no likes
	writes := d.NewWrites(Process{Count: 1}, 0)
	for range 10_000 {
		if write := writes.drawUnlike(); write.Kind != Like {
			t.Fatalf("write is %+v, expected a like because no like is stored or acknowledged", write)
		}
		if write := writes.drawDeletion(); write.Kind != DeletePost {
			t.Fatalf("write is %+v, expected a post deletion", write)
		}
	}
	requireNear(t, "distinct deleted posts", float64(len(writes.historyDeletions)), float64(d.PostCount-reservedViralPosts), 100)
}
