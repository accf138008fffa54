package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replica/heap"
)

// shutdownTimeout is how long a stopping replica waits for its open requests.
const shutdownTimeout = (api.WriteWaitSeconds + 1) * time.Second

// The garbage between two collections may take a share of the memory setting, and at least
// minHeadroomBytes as far as that setting allows. 20,000 writes/s make about 250 MB of it a second.
const (
	headroomMemoryDivisor = 32
	minHeadroomBytes      = 256 << 20
)

// unmanagedBytes is for the executable and the kernel's memory for the process, or a sixteenth of a smaller setting.
const unmanagedBytes = 48 << 20

// Options configures Run.
type Options struct {
	// Directory is the replica's directory.
	Directory string
	Logger    *slog.Logger
	// LostVoters is that of config.Replica.
	LostVoters []uint32
	// Each signal on Reloads reloads the TLS certificate. It may be nil.
	Reloads <-chan os.Signal
	// GetDroppedLogLineCount, unless nil, supplies a metric.
	GetDroppedLogLineCount func() uint64
}

// Run serves a replica until ctx ends, and then drains and stops it. It changes the
// settings of the garbage collector, so a process calls it once.
func Run(ctx context.Context, options Options) error {
	directory := options.Directory
	replicaConfig, err := config.Load(directory)
	if err != nil {
		return err
	}
	replicaConfig.Settings = replicaConfig.WithDefaults()
	replicaConfig.LostVoters = options.LostVoters
	logger := options.Logger.With("replica", replicaConfig.Index)
	configureScheduler()
	configureGarbageCollector(ctx, replicaConfig.Settings)

	certificate, err := loadTLSCertificate(directory, replicaConfig.Settings)
	if err != nil {
		return err
	}
	go certificate.reloadOnSignals(ctx, options.Reloads, logger)
	clients, clientErr := listenForClients(replicaConfig.ClientListen, certificate.newConfig())
	peerListener, peerErr := net.Listen("tcp", replicaConfig.PeerListen)
	adminListener, adminErr := net.Listen("tcp", replicaConfig.AdminListen)
	for _, listener := range []net.Listener{clients.Listener, peerListener, adminListener} {
		if listener != nil {
			defer listener.Close()
		}
	}
	if err := errors.Join(clientErr, peerErr, adminErr); err != nil {
		return err
	}
	polled, err := newPoller()
	if err != nil {
		return err
	}
	defer polled.close()
	metrics := newMetrics()
	if options.GetDroppedLogLineCount != nil {
		metrics.registerCounter("log_dropped_lines_total", "Log lines that standard error did not accept.", options.GetDroppedLogLineCount)
	}
	served, err := replica.New(replica.Options{Directory: directory, Config: replicaConfig, PeerListener: peerListener, Logger: logger, Metrics: metrics.registerer})
	if err != nil {
		return err
	}
	if err := served.CheckLostVoters(); err != nil {
		return err
	}
	logger.Info("listening", "client", replicaConfig.ClientListen, "peer", replicaConfig.PeerListen, "admin", replicaConfig.AdminListen, "memory", replicaConfig.Memory.String())
	return newServer(served, replicaConfig.Settings, logger, metrics, polled).run(ctx, clients, adminListener)
}

// configureScheduler gives a single core several threads, unless the environment says otherwise. With one, each
// step of a peer's message waits for the 10 ms slices of execution. The kernel runs a thread that wakes at once.
// See journal/fleet.md.
func configureScheduler() {
	const singleCoreThreadCount = 3
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(singleCoreThreadCount)
	}
}

// configureGarbageCollector leaves alone what the environment sets.
func configureGarbageCollector(ctx context.Context, settings config.Settings) {
	memory := int64(settings.Memory)
	if os.Getenv("GOMEMLIMIT") == "" {
		// The Go runtime counts neither the cache nor the large responses.
		go heap.LimitMemory(ctx, memory-settings.GetCacheBytes()-settings.GetTransferBytes()-min(memory/16, unmanagedBytes))
	}
	if os.Getenv("GOGC") == "" {
		go heap.LimitHeadroom(ctx, max(memory/headroomMemoryDivisor, minHeadroomBytes))
	}
}

// run keeps the replica running until the open requests, which may wait for a block, have ended.
func (s *server) run(ctx context.Context, clients clientListener, adminListener net.Listener) error {
	adminServer := s.newAdminServer()
	clients.Listener = newRetryingListener(clients.Listener, s.logger)
	limited := &limitedListener{clientListener: clients, isFull: s.limit.isFull}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return s.replica.Run(running) })
	// The waiters of connections that are still open must be released after the replica has stopped too.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	go s.releaseWaiters(serving)
	s.loop.wake()
	group.Go(func() error { return s.acceptConnections(limited) })
	group.Go(func() error { return s.checkTimeouts(running) })
	group.Go(func() error {
		if err := adminServer.Serve(newRetryingListener(adminListener, s.logger)); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	select {
	case <-ctx.Done():
		s.drain(limited)
	case <-running.Done():
	}
	stop()
	limited.Close()
	adminServer.Close()
	err := group.Wait()
	s.closeConnections(func(*connection) bool { return true })
	if err != nil {
		return err
	}
	s.logger.Info("stopped")
	return nil
}

func (s *server) acceptConnections(listener *limitedListener) error {
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if !s.limit.admit(time.Now(), clientaddress.GetRemotePrefix(accepted)) {
			_ = accepted.(*net.TCPConn).SetLinger(0) // The close is then a reset. An error leaves it an ordinary one.
			accepted.Close()
			continue
		}
		c, err := newConnection(accepted.(*net.TCPConn), s.loop.poller, listener.tlsConfig)
		if err != nil {
			s.logger.Debug("a client connection was dropped", "error", err)
			continue
		}
		s.connections.add(c)
		go s.openConnection(c)
	}
}

func (s *server) checkTimeouts(ctx context.Context) error {
	for ticks := time.Tick(readTimeout / 4); ; {
		select {
		case now := <-ticks:
			for _, h := range s.connections.listHTTP2Connections() {
				h.checkTimeouts(now)
			}
			s.connections.abortIdle(now)
			s.loop.wake()
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *server) drain(listener net.Listener) {
	s.logger.Info("draining")
	s.isDraining.Store(true)
	s.replica.Retire()
	time.Sleep(time.Duration(s.settings.DrainDelay))
	listener.Close()
	for _, h := range s.connections.listHTTP2Connections() {
		h.stop()
	}
	s.closeConnections(func(c *connection) bool { return c.idleDeadline.Load() != 0 })
	// A submission ends within api.WriteWaitSeconds. Until then, a change of leader needs this replica to forward it again.
	for s.submissionCount.Load() > 0 {
		time.Sleep(acceptPause)
	}
}

// closeConnections aborts each connection once it matches, and waits until none is open.
func (s *server) closeConnections(matches func(*connection) bool) {
	for start := time.Now(); s.connections.getCount() > 0; time.Sleep(acceptPause) {
		if time.Since(start) > shutdownTimeout {
			s.logger.Warn("some connections were still open at shutdown", "count", s.connections.getCount())
			return
		}
		s.connections.abortAll(matches)
	}
}
