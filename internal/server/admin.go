package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/store"
)

// newAdminServer returns the server of the endpoints that are not for the public. Those that are costly, or
// show more than the client address does, need a credential.
func (s *server) newAdminServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+api.StatusPath, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		_ = s.writeStatus(response) // Only the client that has gone would learn of an error.
	})
	mux.HandleFunc("GET "+api.ReadyPath, func(response http.ResponseWriter, request *http.Request) {
		statusCode, text := s.getReadiness(request.URL.Query().Has(api.AllowStaleParameter))
		response.WriteHeader(statusCode)
		fmt.Fprintln(response, text)
	})
	for path, handler := range map[string]http.HandlerFunc{
		api.BackupPath: s.handleBackup, api.ProfilePath: pprof.Index, api.ProfilePath + "profile": pprof.Profile, api.ProfilePath + "trace": pprof.Trace,
	} {
		mux.HandleFunc("GET "+path, s.requireOperator(handler))
	}
	s.addArchiveRoutes(mux)
	return &http.Server{Handler: mux, ReadHeaderTimeout: readTimeout, IdleTimeout: idleTimeout}
}

func (s *server) handleBackup(response http.ResponseWriter, request *http.Request) {
	writeBackup, err := s.replica.PrepareBackup(request.Context(), request.URL.Query().Get(api.AllowLossParameter) == "true")
	if errors.Is(err, replica.ErrIncompleteBackup) {
		http.Error(response, err.Error(), http.StatusConflict)
		return
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", api.ContentType)
	if err := writeBackup(response); err != nil {
		level := slog.LevelWarn // The command may have been interrupted, or the replica may be stopping.
		if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrUnrepaired) {
			level = slog.LevelError
		}
		s.logger.Log(request.Context(), level, "backup failed", "error", err)
		panic(http.ErrAbortHandler) // The connection is cut, so that the body does not look complete.
	}
}

func (s *server) writeStatus(output io.Writer) error {
	status := s.replica.GetStatus()
	if status.State == api.Serving && s.isDraining.Load() {
		status.State = api.Draining
	}
	status.StartTime = s.startTime
	status.QueriesServed = s.routes[api.QueryPath].metrics.answerCount.Load()
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		status.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	if process, err := procfs.Self(); err == nil {
		statistics, _ := process.Stat() // It is zero after an error.
		status.ResidentBytes = uint64(statistics.ResidentMemory())
	}
	return json.NewEncoder(output).Encode(status)
}
