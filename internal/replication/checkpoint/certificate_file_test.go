package checkpoint

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestCertificateFileKeepsTheNewestUndamagedCertificates(t *testing.T) {
	const lastHeight = CertificateSlotCount + 5
	voters, path := certificatetest.NewVoters(t, 0, 1), filepath.Join(t.TempDir(), "certificates")
	var expected []uint64
	for height := uint64(1); height <= lastHeight; height++ {
		file, _, err := OpenCertificateFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := file.Write(voters.Certify(certificate.Header{Height: height})); err != nil {
			t.Fatal(err)
		}
		file.Close()
		if height > lastHeight-CertificateSlotCount && height != CertificateSlotCount+1 {
			expected = append(expected, height)
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	content[4] ^= 1 // The version of the first slot.
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, certificates, err := OpenCertificateFile(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if heights := slices.Sorted(maps.Keys(certificates)); !slices.Equal(heights, expected) {
		t.Errorf("the file has the heights %v, expected %v", heights, expected)
	}
}
