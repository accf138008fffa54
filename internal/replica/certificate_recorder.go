package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// certificateSyncInterval bounds the age of the certificates that a power loss can take. No acknowledged
// write depends on them, so they do not cost a sync for each block.
const certificateSyncInterval = time.Second

// certificateRecorder writes each new highest certificate to disk, whether or not its block has executed. It also
// writes the last committed entry, without which a replay would end one block before that certificate.
type certificateRecorder struct {
	file   *checkpoint.CertificateFile
	logger *slog.Logger
	// recovered holds the certificates that the file had at the start, by height. It is immutable.
	recovered map[uint64]*certificate.Certificate
	// addMutex keeps pending in ascending order of height.
	addMutex sync.Mutex
	pending  chan *certificate.Certificate
	// commits has an element if the last committed entry may have changed.
	commits chan struct{}
	// highest is the highest known certificate, or nil. durableHeight is that of the highest synced one.
	highest       atomic.Pointer[certificate.Certificate]
	durableHeight atomic.Uint64
}

func openCertificateRecorder(path string, logger *slog.Logger) (*certificateRecorder, error) {
	file, recovered, err := checkpoint.OpenCertificateFile(path)
	if err != nil {
		return nil, err
	}
	c := &certificateRecorder{file: file, logger: logger, recovered: recovered, pending: make(chan *certificate.Certificate, checkpoint.CertificateSlotCount)}
	c.commits = make(chan struct{}, 1)
	c.highest.Store(recovered[c.getRecoveredHeight()])
	// A replay can checkpoint only below durableHeight, and on a nearly full disk must do so from its first blocks on.
	if len(recovered) > 0 && file.Sync() == nil {
		c.durableHeight.Store(c.getRecoveredHeight())
	}
	return c, nil
}

// getRecoveredHeight returns the greatest height in recovered, or 0.
func (c *certificateRecorder) getRecoveredHeight() (maxHeight uint64) {
	for height := range c.recovered {
		maxHeight = max(maxHeight, height)
	}
	return maxHeight
}

// getHighestHeader returns the header of the highest known certificate, or the zero header.
func (c *certificateRecorder) getHighestHeader() certificate.Header {
	if highest := c.highest.Load(); highest != nil {
		return highest.Header
	}
	return certificate.Header{}
}

// findRecovered returns the certificate of header that the file had at the start, or nil.
func (c *certificateRecorder) findRecovered(header *certificate.Header) *certificate.Certificate {
	if recovered := c.recovered[header.Height]; recovered != nil && recovered.Header == *header {
		return recovered
	}
	return nil
}

// addQuorumCertificate takes a verified certificate, which may be far ahead of the execution and of its epoch.
func (p *pipeline) addQuorumCertificate(verified *certificate.Certificate) {
	p.certificates.addCertificate(verified)
	for newest := &p.replica.quorumTimestamp; ; {
		if known := newest.Load(); known >= verified.Header.Timestamp || newest.CompareAndSwap(known, verified.Header.Timestamp) {
			return
		}
	}
}

// addCertificate queues a verified certificate. It does not block.
func (c *certificateRecorder) addCertificate(verified *certificate.Certificate) {
	c.addMutex.Lock()
	defer c.addMutex.Unlock()
	if verified.Header.Height <= c.getHighestHeader().Height {
		return
	}
	c.highest.Store(verified)
	if len(c.pending) == cap(c.pending) {
		select {
		case <-c.pending:
		default:
		}
	}
	c.pending <- verified
}

// reportCommit requests a write of the last committed entry, which can follow its certificate. It does not block.
func (c *certificateRecorder) reportCommit() {
	select {
	case c.commits <- struct{}{}:
	default:
	}
}

// run writes the queued certificates until ctx ends and none is left. A failed write only leaves durableHeight behind.
func (c *certificateRecorder) run(ctx context.Context, getCommittedEntry func() consensus.CommittedEntry) {
	writtenHeight := c.getRecoveredHeight()
	warnings := rate.Sometimes{Interval: time.Minute}
	ticker := time.NewTicker(certificateSyncInterval)
	defer ticker.Stop()
	for unsyncedCount := 0; ctx.Err() == nil || len(c.pending) > 0; {
		var err error
		isSyncDue := false
		select {
		case verified := <-c.pending:
			if err = c.file.Write(verified); err == nil {
				writtenHeight, unsyncedCount = verified.Header.Height, unsyncedCount+1
			}
			// The ring must not reach the slot of durableHeight. The first certificate may be the cluster's only one.
			isSyncDue = unsyncedCount >= checkpoint.CertificateSlotCount/2 || c.durableHeight.Load() == 0
		case <-c.commits:
		case <-ticker.C:
			isSyncDue = true
		case <-ctx.Done():
		}
		err = errors.Join(err, c.file.WriteCommittedEntry(getCommittedEntry()))
		if isSyncDue && writtenHeight > c.durableHeight.Load() {
			syncErr := c.file.Sync()
			if err = errors.Join(err, syncErr); syncErr == nil {
				unsyncedCount = 0
				c.durableHeight.Store(writtenHeight)
			}
		}
		if err != nil {
			warnings.Do(func() { c.logger.Warn("cannot store a certificate", "error", err) })
		}
	}
}
