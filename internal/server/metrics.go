package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

type metrics struct {
	registry *prometheus.Registry
	// registerer adds the prefix of proofjoin's own metrics.
	registerer     prometheus.Registerer
	refusals       *prometheus.CounterVec
	responseBytes  *prometheus.CounterVec
	requestSeconds *prometheus.HistogramVec
	sharedProofs   prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerer := prometheus.WrapRegistererWithPrefix("proofjoin_", registry)
	factory := promauto.With(registerer)
	return &metrics{
		registry: registry, registerer: registerer,
		refusals:      factory.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Refused requests."}, []string{"path", "code"}),
		responseBytes: factory.NewCounterVec(prometheus.CounterOpts{Name: "response_bytes_total", Help: "Bytes of the bodies of answers."}, []string{"path"}),
		sharedProofs:  factory.NewCounter(prometheus.CounterOpts{Name: "shared_proofs_total", Help: "Reads that reused the proof of an earlier read of their page."}),
		requestSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_seconds", Help: "Time from the arrival of an answered request until its response is built.",
			Buckets: prometheus.ExponentialBuckets(25e-6, 2, 18),
		}, []string{"path"}),
	}
}

func (m *metrics) registerGauge(name, help string, getValue func() int64) {
	promauto.With(m.registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
}

func (m *metrics) registerCounter(name, help string, getValue func() uint64) {
	promauto.With(m.registerer).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
}

// routeMetrics holds the series of one path, so that an answer needs no lookup by label.
type routeMetrics struct {
	answerCount    atomic.Uint64
	refusals       *prometheus.CounterVec
	responseBytes  prometheus.Counter
	requestSeconds prometheus.Observer
}

func (m *metrics) newRouteMetrics(path string) *routeMetrics {
	return &routeMetrics{
		refusals:      m.refusals.MustCurryWith(prometheus.Labels{"path": path}),
		responseBytes: m.responseBytes.WithLabelValues(path), requestSeconds: m.requestSeconds.WithLabelValues(path),
	}
}

func (m *routeMetrics) recordRefusal(code api.Code) { m.refusals.WithLabelValues(code.String()).Inc() }

func (m *routeMetrics) recordAnswer(bodyBytes int, duration time.Duration) {
	m.answerCount.Add(1)
	m.responseBytes.Add(float64(bodyBytes))
	m.requestSeconds.Observe(duration.Seconds())
}
