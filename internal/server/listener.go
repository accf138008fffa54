package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/proofjoin/proofjoin/internal/config"
)

// acceptPause is how often a listener at its limit checks whether a connection has closed.
const acceptPause = 5 * time.Millisecond

func listenForClients(directory string, replicaConfig *config.Replica) (net.Listener, error) {
	// The idle timeout finds dead clients, so TCP keep-alive would only add system calls.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listener, err := listenConfig.Listen(context.Background(), "tcp", replicaConfig.ClientListen)
	if err != nil || replicaConfig.TLSCertificateFile == "" {
		return listener, err
	}
	resolve := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	keyPair, err := tls.LoadX509KeyPair(resolve(replicaConfig.TLSCertificateFile), resolve(replicaConfig.TLSKeyFile))
	if err != nil {
		return listener, fmt.Errorf("load tls_certificate_file and tls_key_file: %w", err)
	}
	// A client needs the whole response to verify it, so small records would only add system calls.
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{keyPair}, DynamicRecordSizingDisabled: true}), nil
}

// limitedListener leaves connections beyond a limit in the kernel's queue, because accepting and
// refusing one costs as much as a feed. It does not wrap the connections, for which fasthttp would
// no longer use writev.
type limitedListener struct {
	net.Listener
	limit        int
	getOpenCount func() int32
	isClosed     atomic.Bool
}

// newLimitedListener leaves half of the process's file descriptors to the store and the peers.
func newLimitedListener(listener net.Listener, limit int, getOpenCount func() int32) *limitedListener {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		limit = int(min(uint64(limit), files.Cur/2))
	}
	return &limitedListener{Listener: listener, limit: limit, getOpenCount: getOpenCount}
}

// Accept also waits while no file descriptor is free, an error on which fasthttp would stop serving.
func (l *limitedListener) Accept() (net.Conn, error) {
	for ; ; time.Sleep(acceptPause) {
		if int(l.getOpenCount()) >= l.limit && !l.isClosed.Load() {
			continue
		}
		if connection, err := l.Listener.Accept(); !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return connection, err
		}
	}
}

func (l *limitedListener) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}
