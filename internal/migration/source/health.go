package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

const processListQuery = "SHOW PROCESSLIST"

const (
	// The sample interval grows with the process list, so that sampling costs the source about 1% of a core.
	minimumSampleInterval    = 10 * time.Millisecond
	sampleIntervalPerSession = 50 * time.Microsecond
	// longStatementSeconds is the age from which a statement counts as a report, whose latency is not protected.
	longStatementSeconds = 3

	// toleratedLatencyRatio bounds the mean. The 99th percentile grows faster.
	toleratedLatencyRatio = 1.6
	// Up to unaffectedLatencyRatio, the source has room for many more reads.
	unaffectedLatencyRatio = 1.1
	// toleratedRunningCount absorbs the sampling error of an application that is nearly idle.
	toleratedRunningCount = 0.5
	// toleratedRateRatio protects an application whose clients wait for each reply.
	toleratedRateRatio = 0.85
)

// activity is the application's traffic on the source during some interval.
type activity struct {
	// runningCount is the mean number of statements in progress. By Little's law it is their rate times their mean latency.
	runningCount        float64
	statementsPerSecond float64
}

// isHealthy reports whether the application is served about as well as in baseline, which was measured without reads.
func (a activity) isHealthy(baseline activity) bool {
	return a.hasLatencyWithin(toleratedLatencyRatio, baseline)
}

func (a activity) hasLatencyWithin(latencyRatio float64, baseline activity) bool {
	rateRatio := 1.0
	if baseline.statementsPerSecond > 0 {
		rateRatio = a.statementsPerSecond / baseline.statementsPerSecond
	}
	if rateRatio < toleratedRateRatio {
		latencyRatio = min(latencyRatio, 1/toleratedRateRatio)
	}
	return a.runningCount <= latencyRatio*rateRatio*baseline.runningCount+toleratedRunningCount
}

func (s *Snapshot) measureActivity(ctx context.Context, duration time.Duration) (activity, error) {
	return s.usage.measureActivity(ctx, duration, func(text string) (rows [][]string, err error) {
		err = s.watcher.useControl(func(control *Conn) (err error) {
			// The end of ctx must not close the shared connection.
			rows, err = control.Query(context.WithoutCancel(ctx), text)
			return err
		})
		return rows, err
	})
}

// measureActivity samples the process list for duration. Unlike the Performance Schema, every source has that.
// If ctx ends earlier, it returns the activity until then with the error of ctx.
func (u *usage) measureActivity(ctx context.Context, duration time.Duration, query func(text string) ([][]string, error)) (activity, error) {
	countStatements := func() (int64, error) {
		rows, err := query("SHOW GLOBAL STATUS LIKE 'Questions'")
		if err != nil || len(rows) == 0 {
			return 0, err
		}
		count, err := strconv.ParseInt(rows[0][1], 10, 64)
		return count - u.queryCount.Load(), err
	}
	firstCount, err := countStatements()
	if err != nil {
		return activity{}, fmt.Errorf("count the source's statements: %w", err)
	}
	var samples []int
	startTime := time.Now()
	for len(samples) == 0 || (ctx.Err() == nil && time.Since(startTime) < duration) {
		sessions, err := query(processListQuery)
		if err != nil {
			return activity{}, err
		}
		samples = append(samples, u.countRunningStatements(sessions))
		_ = poll.Sleep(ctx, max(minimumSampleInterval, time.Duration(len(sessions))*sampleIntervalPerSession)) // The loop tests ctx.
	}
	lastCount, err := countStatements()
	return activity{computeTrimmedMean(samples), float64(max(0, lastCount-firstCount)) / time.Since(startTime).Seconds()}, cmp.Or(err, ctx.Err())
}

// startBaseline measures the application's activity on conn, which it then closes, while a snapshot opens. That saves
// the suspension of reads. wait takes up to firstBaselineDuration if the application is busy and has no baseline yet. stop does not wait.
func (u *usage) startBaseline(ctx context.Context, conn *Conn) (wait, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	startTime := time.Now()
	var isRequired atomic.Bool
	go func() {
		defer conn.Close()
		u.throttle.measureBaselineIfIdle(func() (activity, error) {
			baseline, err := u.measureActivity(ctx, minimumBaselineAge, func(text string) ([][]string, error) {
				rows, err := conn.Query(context.WithoutCancel(ctx), text)
				if text == processListQuery && u.throttle.baselineTime.IsZero() && u.countRunningStatements(rows) > 0 {
					isRequired.Store(true)
				}
				return rows, err
			})
			if errors.Is(err, context.Canceled) {
				err = nil
			}
			return baseline, err
		})
	}()
	return func() {
		if isRequired.Load() {
			_ = poll.Sleep(ctx, firstBaselineDuration-time.Since(startTime)) // The end of ctx ends the measurement too.
		}
	}, stop
}

// computeTrimmedMean omits the highest quarter of samples, because a source's disk stalls briefly whether or not it is read.
func computeTrimmedMean(samples []int) float64 {
	slices.Sort(samples)
	samples = samples[:len(samples)-len(samples)/4]
	sum := 0
	for _, sample := range samples {
		sum += sample
	}
	return float64(sum) / float64(len(samples))
}

// countRunningStatements counts the application's short statements in a process list.
func (u *usage) countRunningStatements(sessions [][]string) (count int) {
	for _, session := range sessions {
		seconds, _ := strconv.Atoi(session[timeColumn]) // NULL counts as zero.
		if command := session[commandColumn]; (command == "Query" || command == "Execute") &&
			seconds < longStatementSeconds && !u.ownsSession(session[idColumn]) {
			count++
		}
	}
	return count
}
