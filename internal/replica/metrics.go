package replica

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/store"
)

type metrics struct {
	commitSeconds                                                                          prometheus.Histogram
	verificationSeconds, executionSeconds, certificationSeconds, checkpointSeconds         prometheus.Histogram
	forwardedWrites, refusedWrites, executedWrites, deferredWrites, recoveries, stateSyncs prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, r *Replica) *metrics {
	factory := promauto.With(registerer)
	// An alert compares a quantile with 3 s, which is exact only at the bound of a bucket.
	buckets := append(prometheus.ExponentialBuckets(0.001, 2, 15), 3)
	slices.Sort(buckets)
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	registerer.MustRegister(collector{r})
	return &metrics{
		verificationSeconds:  newHistogram("block_verification_seconds", "Time to check the signatures of a block."),
		commitSeconds:        newHistogram("block_commit_seconds", "Time to hash a block, during which the next one executes."),
		executionSeconds:     newHistogram("block_execution_seconds", "Time to execute and hash a block."),
		certificationSeconds: newHistogram("block_certification_seconds", "Time from a block's timestamp until its root is served."),
		checkpointSeconds:    newHistogram("checkpoint_seconds", "Time to write a checkpoint."),
		forwardedWrites:      newCounter("writes_forwarded_total", "Writes sent to the leader."),
		refusedWrites:        newCounter("writes_refused_total", "Forwarded writes that the replica refused as leader."),
		executedWrites:       newCounter("writes_executed_total", "Writes in executed blocks."),
		deferredWrites:       newCounter("writes_deferred_total", "Writes that an executed block left to a later one, for their work."),
		recoveries:           newCounter("recoveries_total", "Restarts from disk after an error."),
		stateSyncs:           newCounter("state_syncs_total", "Completed state syncs."),
	}
}

// collector reports the values that the replica's parts keep themselves.
type collector struct{ replica *Replica }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(output chan<- prometheus.Metric) {
	status, network := c.replica.GetStatus(), c.replica.network.GetStats()
	var store store.Statistics
	if p := c.replica.pipeline.Load(); p != nil {
		store = p.store.GetStatistics()
	}
	pace := c.replica.flowWindow.GetPace()
	change := cmp.Or(status.SchemaChange, &api.SchemaChange{})
	toNumber := map[bool]float64{true: 1}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	for _, metric := range []struct {
		name, help string
		kind       prometheus.ValueType
		value      float64
	}{
		{"ready", "1 if the replica serves a fresh root.", gauge, toNumber[c.replica.CheckReady() == nil]},
		{"leader", "1 if the replica leads.", gauge, toNumber[status.Role == "leader"]},
		{"term", "Raft term.", gauge, float64(status.Term)},
		{"epoch", "Epoch of the signer set.", gauge, float64(status.Epoch)},
		{"committed_height", "Highest committed height.", gauge, float64(status.CommittedHeight)},
		{"executed_height", "Highest executed height.", gauge, float64(status.ExecutedHeight)},
		{"certified_height", "Highest served height.", gauge, float64(status.CertifiedHeight)},
		{"checkpoint_height", "Height of the last checkpoint.", gauge, float64(status.CheckpointHeight)},
		{"root_age_seconds", "Age of the newest served root.", gauge, status.RootAgeSeconds},
		{"clock_offset_seconds", "Difference between this clock and the leader's.", gauge, status.ClockOffsetSeconds},
		{"clock_uncertainty_seconds", "Greatest error of clock_offset_seconds: half the round trip to the leader.", gauge, status.ClockUncertaintySeconds},
		{"missing_signers", "Voters in no recent certificate.", gauge, float64(len(status.MissingSigners))},
		{"write_capacity_units_per_second", "Allowance that the quorum reports to execute. Only the leader has all reports.", gauge, pace.QuorumCost.GetRate()},
		{"write_pace_units_per_second", "Allowance to which the leader limits its blocks for lagging voters, or 0.", gauge, pace.MinCost.GetRate()},
		{"schema_change_tasks", "Unfinished tasks of a schema change.", gauge, float64(len(change.Running) + len(change.Pending))},
		{"schema_change_scanned_items", "Documents or entries that its current scan has passed.", gauge, float64(change.ScannedItems)},
		{"schema_change_remaining_items", "Documents or entries that remain in its current scan.", gauge, float64(change.RemainingItems)},
		{"schema_change_violations", "Indexes that the last schema change could not make unique.", gauge, float64(len(change.Violations))},
		{"store_resident_bytes", "Memory of the resident index and the cached leaves.", gauge, float64(store.ResidentBytes)},
		{"store_slab_bytes", "Memory for trees: cached, retained for old heights, and free.", gauge, float64(store.SlabBytes)},
		{"store_free_bytes", "Memory for trees that is free.", gauge, float64(store.FreeBytes)},
		{"store_inner_bytes", "Memory of the resident index, with its deltas.", gauge, float64(store.InnerBytes)},
		{"store_disk_bytes", "Size of the store on disk.", gauge, float64(store.DiskBytes)},
		{"store_page_loads_total", "Leaves read from disk.", counter, float64(store.PageLoadCount)},
		{"store_reads_total", "Disk reads. One may hold several leaves.", counter, float64(store.ReadCount)},
		{"store_written_bytes_total", "Bytes that the store wrote.", counter, float64(store.WrittenBytes)},
		{"store_cleaned_bytes_total", "Bytes that the cleaner copied.", counter, float64(store.CleanedBytes)},
		{"store_zeroed_bytes_total", "Bytes of dead records that purges overwrote.", counter, float64(store.ZeroedBytes)},
		{"store_scrubbed_bytes_total", "Bytes that the scrubber read.", counter, float64(store.ScrubbedBytes)},
		{"store_scrub_passes_total", "Finished reads of all segments.", counter, float64(store.ScrubPassCount)},
		{"store_damage_found_total", "Segments that were found damaged.", counter, float64(store.DamageCount)},
		{"store_damaged_segments", "Damaged segments that are not replaced yet.", gauge, float64(store.DamagedSegmentCount)},
		{"store_repair_fetches_total", "Damaged leaves and partitions that peers supplied.", counter, float64(store.FetchCount)},
		{"store_repair_fetched_bytes_total", "Bytes that peers sent for repairs.", counter, float64(store.FetchedBytes)},
		{"peer_connections", "Open connections to other replicas.", gauge, float64(network.Connections)},
		{"peer_sent_bytes_total", "Bytes sent to other replicas.", counter, float64(network.SentBytes)},
		{"peer_received_bytes_total", "Bytes received from other replicas.", counter, float64(network.ReceivedBytes)},
		{"peer_sent_packets_total", "Packets sent to other replicas.", counter, float64(network.SentPackets)},
		{"peer_received_packets_total", "Packets received from other replicas.", counter, float64(network.ReceivedPackets)},
		{"peer_dropped_packets_total", "Packets that met a full queue or a failed connection.", counter, float64(network.DroppedPackets)},
	} {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metric.name, metric.help, nil, nil), metric.kind, metric.value)
	}
}
