package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

var durationBounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond,
	5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, time.Second, 5 * time.Second, 30 * time.Second,
}

// errorClasses are the values of the label "error". The last stands for every other error number.
var errorClasses = [...]struct {
	number uint16
	label  string
}{{sqlerror.ErrorDuringCommit, "outcome_unknown"}, {sqlerror.LockWaitTimeout, "lock_timeout"}, {sqlerror.Deadlock, "rolled_back"}, {sqlerror.OptionPrevents, "refused"}, {0, "other"}}

type statementOutcome struct {
	// errorNumber is 0 for success.
	errorNumber uint16
	forwarded   bool
}

// statementCounters are kept for each connection and summed at a scrape, so statements share no cache line.
type statementCounters struct {
	count, forwardedCount uint64
	totalDuration         time.Duration
	durationCounts        [len(durationBounds)]uint64
	errorCounts           [len(errorClasses)]uint64
	commandCounts         [len(countedCommands)]uint64
}

func (c *statementCounters) record(duration time.Duration, outcome statementOutcome) {
	c.count++
	c.totalDuration += duration
	for index, bound := range durationBounds {
		if duration <= bound {
			c.durationCounts[index]++
			break
		}
	}
	if outcome.forwarded {
		c.forwardedCount++
	}
	if outcome.errorNumber != 0 {
		index := 0
		for errorClasses[index].number != outcome.errorNumber && errorClasses[index].number != 0 {
			index++
		}
		c.errorCounts[index]++
	}
}

func (c *statementCounters) add(other *statementCounters) {
	c.count += other.count
	c.forwardedCount += other.forwardedCount
	c.totalDuration += other.totalDuration
	for index, count := range other.durationCounts {
		c.durationCounts[index] += count
	}
	for index, count := range other.commandCounts {
		c.commandCounts[index] += count
	}
	for index, count := range other.errorCounts {
		c.errorCounts[index] += count
	}
}

func (l *processList) sumCounters() statementCounters {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	total := l.closedCounters
	for _, p := range l.clients {
		p.mutex.Lock()
		total.add(&p.counters)
		p.mutex.Unlock()
	}
	return total
}

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("transload_sql_"+name, help, labels, nil)
}

var (
	connectionsMetric  = newDescription("connections", "Open client connections.")
	rejectedMetric     = newDescription("refused_connections_total", "Connections refused because of the connection limit.")
	failedLoginsMetric = newDescription("failed_logins_total", "Logins that were denied.")
	preparedMetric     = newDescription("prepared_statements", "Open prepared statements.")
	queuedMetric       = newDescription("queued_statements", "Long statements that wait for a processor.")
	lockWaitersMetric  = newDescription("lock_waiters", "Sessions that wait for a lock on this node.")
	planBuildsMetric   = newDescription("plan_builds_total", "Plans that were built because the cache had none that suited.")
	planCacheMetric    = newDescription("plan_cache_bytes", "Estimated size of the cached syntax trees and plans.")
	durationMetric     = newDescription("statement_duration_seconds", "Duration of the statements of this node's clients.")
	forwardedMetric    = newDescription("forwarded_statements_total", "Statements that this node sent to the leader.")
	predictedMetric    = newDescription("predicted_statements_total", "Forwarded statements that this node answered without waiting for the leader.")
	mispredictedMetric = newDescription("mispredicted_statements_total", "Predicted statements that had another outcome on this leader, and rolled their transaction back.")
	errorsMetric       = newDescription("statement_errors_total", "Statements that ended with an error.", "error")
)

// Describe implements prometheus.Collector.
func (s *Server) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Server) Collect(metrics chan<- prometheus.Metric) {
	total := s.processes.sumCounters()
	metrics <- prometheus.MustNewConstMetric(connectionsMetric, prometheus.GaugeValue, float64(s.connectionCount.Load()))
	metrics <- prometheus.MustNewConstMetric(preparedMetric, prometheus.GaugeValue, float64(s.preparedCount.Load()))
	metrics <- prometheus.MustNewConstMetric(queuedMetric, prometheus.GaugeValue, float64(s.config.Scheduler.GetWaiterCount()))
	metrics <- prometheus.MustNewConstMetric(lockWaitersMetric, prometheus.GaugeValue, float64(s.config.Transactions.GetWaiterCount()))
	metrics <- prometheus.MustNewConstMetric(rejectedMetric, prometheus.CounterValue, float64(s.rejectedConnectionCount.Load()))
	metrics <- prometheus.MustNewConstMetric(failedLoginsMetric, prometheus.CounterValue, float64(s.failedLoginCount.Load()))
	metrics <- prometheus.MustNewConstMetric(forwardedMetric, prometheus.CounterValue, float64(total.forwardedCount))
	metrics <- prometheus.MustNewConstMetric(predictedMetric, prometheus.CounterValue, float64(s.predictions.count.Load()))
	metrics <- prometheus.MustNewConstMetric(mispredictedMetric, prometheus.CounterValue, float64(s.predictions.wrongCount.Load()))
	planCache := s.config.Engine.GetPlanCacheStatus()
	metrics <- prometheus.MustNewConstMetric(planBuildsMetric, prometheus.CounterValue, float64(planCache.BuildCount))
	metrics <- prometheus.MustNewConstMetric(planCacheMetric, prometheus.GaugeValue, float64(planCache.ByteCount))
	for index, class := range errorClasses {
		metrics <- prometheus.MustNewConstMetric(errorsMetric, prometheus.CounterValue, float64(total.errorCounts[index]), class.label)
	}
	buckets, cumulativeCount := map[float64]uint64{}, uint64(0)
	for index, bound := range durationBounds {
		cumulativeCount += total.durationCounts[index]
		buckets[bound.Seconds()] = cumulativeCount
	}
	metrics <- prometheus.MustNewConstHistogram(durationMetric, total.count, total.totalDuration.Seconds(), buckets)
}
