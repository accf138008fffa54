package certifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// inputQueueLength bounds the inputs that wait, and those handled between two flushes.
	inputQueueLength = 1024
	warningInterval  = 10 * time.Second
)

// Config configures a Certifier. The functions are called on one goroutine, and must not block on
// a method of the Certifier.
type Config struct {
	ClusterID certificate.ClusterID
	Self      uint32
	// Key signs in the epochs in which Self is a signer.
	Key *certificate.SecretKey
	// SignerSet signs the first header that will be passed to Executed.
	SignerSet *certificate.SignerSet
	// RecordPath names the file that records what was signed. It is created if it does not exist.
	RecordPath string
	// Send and FindNextHop are the methods of a relay.Network.
	Send        func(...relay.Message)
	FindNextHop func(leader uint32) uint32
	// OnCertificate receives Output.Certificates.
	OnCertificate func(*certificate.Certificate)
	// OnQuorum, unless nil, receives each Output.QuorumCertificate that is not nil.
	OnQuorum func(*certificate.Certificate)
	// OnFailure is called at most once, and is the last call. The error wraps ErrDiverged, reports
	// that the record could not be written, or reports a header that Executed must not be given.
	OnFailure func(error)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Certifier runs a Core. It is safe for concurrent use. After a failure or Close, its methods do
// nothing. To continue from another height, as after a state sync, close it and start a new one.
type Certifier struct {
	config Config
	core   *Core
	record *recordFile
	inputs chan func()
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
}

// Start reads the record and starts the certifier, which signs only after EnableSigning.
func Start(config Config) (*Certifier, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if position, found := config.SignerSet.FindPosition(config.Self); found && config.SignerSet.Signers()[position].PublicKey != config.Key.PublicKey() {
		return nil, fmt.Errorf("the signing key is not that of replica %d in epoch %d", config.Self, config.SignerSet.Epoch())
	}
	record, err := openRecordFile(config.RecordPath)
	if err != nil {
		return nil, fmt.Errorf("open the record of signed headers: %w", err)
	}
	if record.corrupt {
		// This equals a lost disk. The voter signs only committed blocks, whose headers do not change.
		config.Logger.Warn("the record of signed headers is corrupt and starts empty", "path", config.RecordPath)
	}
	c := &Certifier{config: config, record: record, inputs: make(chan func(), inputQueueLength)}
	c.core = NewCore(CoreConfig{
		ClusterID: config.ClusterID, Self: config.Self, Scheme: NewScheme(config.Key), SignerSet: config.SignerSet,
		Record: record.record, FindNextHop: config.FindNextHop,
	})
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.group.Go(func() {
		err := c.run()
		c.cancel()
		if err != nil {
			config.OnFailure(err)
		}
	})
	return c, nil
}

// Close stops the certifier and waits for its callbacks to return.
func (c *Certifier) Close() error {
	c.cancel()
	c.group.Wait()
	return c.record.file.Close()
}

// EnableSigning is Core.EnableSigning.
func (c *Certifier) EnableSigning() { c.submit(c.core.EnableSigning) }

// SetLeader is Core.SetLeader.
func (c *Certifier) SetLeader(leader uint32) { c.submit(func() { c.core.SetLeader(leader) }) }

// RequireHeader is Core.RequireHeader.
func (c *Certifier) RequireHeader(certified certificate.Header) {
	c.submit(func() { c.core.RequireHeader(certified) })
}

// Executed is Core.Executed.
func (c *Certifier) Executed(header certificate.Header, next *certificate.SignerSet, isLate bool) {
	c.submit(func() { c.core.Executed(header, next, isLate) })
}

// Receive is the handler of relay.ChannelCertifier.
func (c *Certifier) Receive(message relay.Message) {
	c.submit(func() { c.core.Receive(time.Now(), message) })
}

func (c *Certifier) submit(input func()) {
	select {
	case c.inputs <- input:
	case <-c.ctx.Done():
	}
}

func (c *Certifier) run() error {
	warnings := rate.Sometimes{Interval: warningInterval}
	var timeout <-chan time.Time
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-timeout:
		case input := <-c.inputs:
			input()
			for range len(c.inputs) {
				(<-c.inputs)()
			}
		}
		output, err := c.core.Flush(time.Now())
		if err != nil {
			return err
		}
		if output.Record != nil {
			c.group.Go(func() { c.persistRecord(output.Record) })
		}
		if len(output.Messages) > 0 {
			c.config.Send(output.Messages...)
		}
		for _, verified := range output.Certificates {
			c.config.OnCertificate(verified)
		}
		if output.QuorumCertificate != nil && c.config.OnQuorum != nil {
			c.config.OnQuorum(output.QuorumCertificate)
		}
		for _, warning := range output.Warnings {
			if errors.Is(warning, errConflictingHeaders) {
				warnings.Do(func() { c.config.Logger.Error("a voter has diverged", "error", warning) })
			} else {
				warnings.Do(func() { c.config.Logger.Warn("ignored an invalid certifier message", "error", warning) })
			}
		}
		timeout = nil
		if !output.Deadline.IsZero() {
			timeout = time.After(time.Until(output.Deadline))
		}
	}
}

// persistRecord runs beside the core, so that a slow disk does not delay the signatures of a subtree.
func (c *Certifier) persistRecord(record *Record) {
	if err := c.record.write(record); err != nil {
		c.submit(func() { c.core.fail(fmt.Errorf("write the record of signed headers: %w", err)) })
		return
	}
	c.submit(c.core.Persisted)
}
