package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/proofjoin/proofjoin/internal/replica/config"
)

// tlsCertificate is the certificate of the client address. A reload changes only later handshakes, and
// one that fails changes nothing.
type tlsCertificate struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// loadTLSCertificate returns nil for plain HTTP.
func loadTLSCertificate(directory string, settings config.Settings) (*tlsCertificate, error) {
	if settings.TLSCertificateFile == "" {
		return nil, nil
	}
	resolvePath := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	c := &tlsCertificate{certificatePath: resolvePath(settings.TLSCertificateFile), keyPath: resolvePath(settings.TLSKeyFile)}
	keyPair, err := c.readFiles()
	c.current.Store(keyPair)
	return c, err
}

func (c *tlsCertificate) readFiles() (*tls.Certificate, error) {
	keyPair, err := tls.LoadX509KeyPair(c.certificatePath, c.keyPath)
	if err != nil {
		return nil, fmt.Errorf("load tls_certificate_file and tls_key_file: %w", err)
	}
	return &keyPair, nil
}

// newConfig returns nil if c is.
func (c *tlsCertificate) newConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
		NextProtos:     []string{http2.NextProtoTLS, "http/1.1", "http/1.0"},
		// A client needs the whole response to verify it, so small records would only add overhead.
		DynamicRecordSizingDisabled: true,
	}
}

// reload refuses a certificate that is not valid at now. A start accepts one, because the replica must still vote.
func (c *tlsCertificate) reload(now time.Time) error {
	keyPair, err := c.readFiles()
	if err != nil {
		return err
	}
	if leaf := keyPair.Leaf; now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("%s is valid from %s to %s, and the time is %s", c.certificatePath,
			leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	c.current.Store(keyPair)
	return nil
}

// reloadOnSignals runs until ctx ends. c may be nil.
func (c *tlsCertificate) reloadOnSignals(ctx context.Context, signals <-chan os.Signal, logger *slog.Logger) {
	for {
		select {
		case <-signals:
		case <-ctx.Done():
			return
		}
		if c == nil {
			logger.Info("nothing to reload, because tls_certificate_file was not set at the start")
		} else if err := c.reload(time.Now()); err != nil {
			logger.Error("the previous TLS certificate stays in use", "error", err)
		} else {
			logger.Info("reloaded the TLS certificate", "expiry", c.current.Load().Leaf.NotAfter)
		}
	}
}
