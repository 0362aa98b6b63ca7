package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/transload/transload/internal/store/storage"
)

// StorageCollector exports the compactions and caches of the database, and the sync times of the Raft log.
type StorageCollector struct {
	getStatistics         func() storage.Statistics
	getCompactionWaitTime func() time.Duration
	logSyncDuration       prometheus.Histogram
}

// NewStorageCollector returns a collector that calls getStatistics and getCompactionWaitTime for each scrape.
func NewStorageCollector(getStatistics func() storage.Statistics, getCompactionWaitTime func() time.Duration) *StorageCollector {
	return &StorageCollector{getStatistics, getCompactionWaitTime, prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "transload_raft_log_sync_duration_seconds", Help: "Time to sync a batch of the Raft log to disk.", Buckets: prometheus.ExponentialBuckets(50e-6, 2, 18),
	})}
}

// ObserveLogSync implements consensus.Config.ObserveLogSync.
func (c *StorageCollector) ObserveLogSync(duration time.Duration) {
	c.logSyncDuration.Observe(duration.Seconds())
}

// Describe implements prometheus.Collector. Like statusCollector, c is unchecked.
func (c *StorageCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *StorageCollector) Collect(metrics chan<- prometheus.Metric) {
	c.logSyncDuration.Collect(metrics)
	statistics, sink := c.getStatistics(), metricSink(metrics)
	sink.addGauge("storage_compactions_running", "Compactions in progress.", float64(statistics.RunningCompactionCount), nil)
	sink.addGauge("storage_compaction_debt_bytes", "Estimated bytes that compactions have yet to rewrite.", float64(statistics.CompactionDebtBytes), nil)
	sink.addGauge("storage_read_amplification", "Sorted runs that a read may consult.", float64(statistics.ReadAmplification), nil)
	sink.addGauge("storage_obsolete_bytes", "Estimated disk space of replaced files and deleted rows.", float64(statistics.ObsoleteBytes), nil)
	sink.addGauge("storage_memtable_bytes", "Memory of the memtables.", float64(statistics.MemtableBytes), nil)
	sink.addGauge("storage_block_cache_bytes", "Memory that the block cache uses.", float64(statistics.BlockCacheBytes), nil)
	sink.addCounter("storage_compaction_seconds_total", "Summed duration of compactions.", statistics.CompactionDuration.Seconds())
	sink.addCounter("storage_compaction_wait_seconds_total", "Summed time for which loads and large transactions waited for fewer sorted runs.", c.getCompactionWaitTime().Seconds())
	sink.addCounter("storage_flushes_total", "Flushes of memtables.", float64(statistics.FlushCount))
	sink.addCounter("storage_ingestions_total", "Ingestions of files.", float64(statistics.IngestionCount))
	sink.addCounter("storage_written_bytes_total", "Output of flushes and compactions.", float64(statistics.WrittenBytes))
	sink.addCounter("storage_block_cache_hits_total", "Blocks found in the block cache.", float64(statistics.BlockCacheHitCount))
	sink.addCounter("storage_block_cache_misses_total", "Blocks not found in the block cache.", float64(statistics.BlockCacheMissCount))
}
