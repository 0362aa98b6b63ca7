package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
)

func (s *Snapshot) measureActivity(ctx context.Context, duration time.Duration) (activity, error) {
	return s.usage.measureActivity(ctx, duration, s.usage.throttle.observeSample, func(text string) (rows [][]string, err error) {
		err = s.watcher.useControl(func(control *Conn) (err error) {
			// The end of ctx must not close the shared connection.
			rows, err = control.Query(context.WithoutCancel(ctx), text)
			return err
		})
		return rows, err
	})
}

// measureActivity samples the process list for duration. Unlike the Performance Schema, every source has that.
// It passes each sample to observe. If ctx ends earlier, it returns the activity until then with the error of ctx.
func (u *usage) measureActivity(ctx context.Context, duration time.Duration, observe func(runningCount int), query func(text string) ([][]string, error)) (activity, error) {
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
	startTime, roundTripTime := time.Now(), duration
	for len(samples) == 0 || (ctx.Err() == nil && time.Since(startTime) < duration) {
		queryTime := time.Now()
		sessions, err := query(processListQuery)
		if err != nil {
			return activity{}, err
		}
		samples, roundTripTime = append(samples, u.countRunningStatements(sessions)), min(roundTripTime, time.Since(queryTime))
		observe(samples[len(samples)-1])
		_ = poll.Sleep(ctx, max(minimumSampleInterval, time.Duration(len(sessions))*sampleIntervalPerSession)) // The loop tests ctx.
	}
	lastCount, err := countStatements()
	measured := newActivity(samples, max(0, lastCount-firstCount), time.Since(startTime))
	measured.roundTripTime = roundTripTime
	return measured, cmp.Or(err, ctx.Err())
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
			baseline, err := u.measureActivity(ctx, maximumBaselineInterval, func(runningCount int) {
				if runningCount > 0 && len(u.throttle.baselines) == 0 {
					isRequired.Store(true)
				}
			}, func(text string) ([][]string, error) { return conn.Query(context.WithoutCancel(ctx), text) })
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
