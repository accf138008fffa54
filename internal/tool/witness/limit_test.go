package witness

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

func TestLowestCertificatesAreDroppedAfterTheirGapIsReported(t *testing.T) {
	w := New(nil, nil, nil, 3)
	w.insertCertificate(&certificate.Certificate{Header: certificate.Header{Height: 1}}, "")
	for header := (certificate.Header{Height: 10}); header.Height <= 10+maxEntryCount; header.Height++ {
		w.insertCertificate(&certificate.Certificate{Header: header}, "")
		header.PreviousHash = header.Hash()
	}
	report, err := w.Poll(t.Context())
	if err != nil || len(report.Gaps) != 1 || report.Gaps[0].HigherHeight != 10 {
		t.Fatalf("the report is %v and the error %v, expected one gap below height 10", report, err)
	}
	if lowest, highest := w.GetHeights(); lowest != 11 || highest != 10+maxEntryCount {
		t.Errorf("the heights are %d to %d, expected 11 to %d", lowest, highest, 10+maxEntryCount)
	}
}
