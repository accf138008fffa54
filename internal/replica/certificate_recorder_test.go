package replica

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestRecoveredCertificateIsDurableBeforeTheReplay(t *testing.T) {
	const height = 7
	path := filepath.Join(t.TempDir(), "certificates")
	file, _, err := checkpoint.OpenCertificateFile(path)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Write(certificatetest.NewVoters(t, 0, 1).Certify(certificate.Header{Height: height})), file.Close()))
	recorder, err := openCertificateRecorder(path, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	defer recorder.file.Close()
	if durableHeight := recorder.durableHeight.Load(); durableHeight != height {
		t.Errorf("durableHeight is %d, expected %d", durableHeight, height)
	}
}
