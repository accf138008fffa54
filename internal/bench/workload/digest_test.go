package workload

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// releasedDigests holds the digests of the documents and of the traffic that release 57db603 generates from each of
// its workload files. Results are comparable across releases only while these stay the same.
var releasedDigests = map[string][2]string{
	"hot-post":           {"2ba27bd203a583c2", "0eb58f1d2d146a49"},
	"large-app":          {"eaf3e18e29ffc33c", "be4e4a9c093e9158"},
	"large-app-cold":     {"eaf3e18e29ffc33c", "dda2b8709f629d1e"},
	"large-profiles":     {"1546e63328142ff6", "3d8dbcaf0646fb24"},
	"liked-pages":        {"2ba27bd203a583c2", "4ef93a61a92949a3"},
	"long-quotes":        {"ade1039019950b6a", "cf9ed8142d75468d"},
	"many-posts":         {"2ba27bd203a583c2", "601f08113e9c43ad"},
	"many-profile-edits": {"2ba27bd203a583c2", "c99d63d760b2bbc7"},
	"many-quotes":        {"3beb5bde30b0405f", "dea78620dc5c7699"},
	"old-likes":          {"47dad238cd32ee7d", "fd31054b82e064b1"},
	"old-pages":          {"2ba27bd203a583c2", "02ff08bec8375fc0"},
	"other-seed":         {"8a6190b8ed1af498", "0004f530ce84e199"},
	"small-pages":        {"2ba27bd203a583c2", "541e880a4ab39bf8"},
	"social":             {"2ba27bd203a583c2", "2ed5fa860d8b4378"},
	"uniform-topics":     {"2ba27bd203a583c2", "f8e9ac5e6d0abc31"},
}

func TestReleasedFilesGenerateTheSameDocumentsAndTraffic(t *testing.T) {
	for name, expected := range releasedDigests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := Load("../../../workloads/" + name + ".json")
			if err != nil {
				t.Fatal(err)
			}
			d := newTestDataset(t, spec, 12_000/float64(spec.Dataset.PostCount))
			if actual := [2]string{computeDocumentsDigest(t, d), computeTrafficDigest(d)}; actual != expected {
				t.Errorf("digests of %q are %q, expected %q", name, actual, expected)
			}
		})
	}
}

func computeDocumentsDigest(t *testing.T, d *Dataset) string {
	target, err := schema.Parse([]byte(socialschema.JSON))
	if err != nil {
		t.Fatal(err)
	}
	shards, err := d.Shards(target, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 1)
	if err != nil {
		t.Fatal(err)
	}
	digest := sha256.New()
	for document, err := range shards[0] {
		if err != nil {
			t.Fatal(err)
		}
		_, _ = fmt.Fprintf(digest, "%s %x %x\n", document.Collection, document.Key, document.Body)
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// computeTrafficDigest covers 500 s, in which the ranks and the viral posts rotate, and more likes than are retained.
func computeTrafficDigest(d *Dataset) string {
	process, digest := Process{Index: 1, Count: 3, Run: 2}, sha256.New()
	reads, writes := d.NewReads(process), d.NewWrites(process, 20_000)
	readArrivals, writeArrivals := d.NewArrivals(process)
	for index := range 20_000 {
		elapsed := time.Duration(index) * 25 * time.Millisecond
		request := reads.DrawSession(elapsed)
		next, continues := reads.DrawNextRequest(request, request.PageSize, Position{1, 1})
		writes.RecordPage(request.Viewer, []PostNumber{d.PostNumber(index % d.PostCount), d.PostNumber(0)})
		write := writes.DrawWrite(testStart, elapsed)
		writes.RecordAcknowledgement(write)
		name, bio := d.WriteProfile(write)
		_, _ = fmt.Fprintln(digest, readArrivals.DrawInterval(2500), writeArrivals.DrawInterval(20_000),
			request, next, continues, write, d.WriteText(write), name, bio)
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}
