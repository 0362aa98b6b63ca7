package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/test/faults/history"
)

const (
	// eventsDatabase is always migrated.
	eventsDatabase = "jobs"
	eventCount     = 10
	// At any moment, one run is before its commit and another is after it. The row has the time at which the body started,
	// and the time in the name of any late run with the same body.
	createEventFormat = `CREATE EVENT jobs.event%[1]d ON SCHEDULE EVERY %d SECOND STARTS FROM_UNIXTIME(%d) DO
		BEGIN DO SLEEP(1); INSERT INTO runs VALUES (UNIX_TIMESTAMP(NOW(6)) - 1, %[1]d, @@server_id = %[4]s,
		IF(@@server_id = %[4]s, (SELECT MAX(SUBSTRING_INDEX(SUBSTRING_INDEX(EVENT_NAME, '_', -2), '_', 1)) FROM information_schema.EVENTS
		WHERE LEFT(EVENT_NAME, 15) = 'transload_late_' AND LOCATE('body of event%[1]d.', EVENT_DEFINITION)), NULL)); DO SLEEP(1); END`
)

// createEvents makes one event of the source due in each second.
func (r *run) createEvents(ctx context.Context) error {
	pool := r.Source.Open("")
	defer pool.Close()
	sourceID, err := sqlclient.QueryColumn(ctx, pool, "SELECT @@server_id")
	if err != nil {
		return err
	}
	r.eventSchedule = history.EventSchedule{Start: time.Now().Unix(), EventCount: eventCount}
	statements := []string{
		"SET time_zone = '+00:00'", "CREATE DATABASE jobs",
		"CREATE TABLE jobs.runs (run_time DECIMAL(20, 6), event_index INT, is_on_source BOOL NOT NULL, late_time BIGINT, PRIMARY KEY (run_time, event_index))",
	}
	for index := range r.eventSchedule.EventCount {
		statements = append(statements, fmt.Sprintf(createEventFormat, index, eventCount, r.eventSchedule.Start+index, sourceID[0]))
	}
	return sqlclient.Execute(ctx, pool, append(statements, r.SourceStatements...)...)
}

func (r *run) readEventRuns(ctx context.Context, node sqlclient.Endpoint) (runs []history.EventRun, err error) {
	pool := node.Open(eventsDatabase)
	defer pool.Close()
	err = sqlclient.VisitRows(ctx, pool, "SELECT event_index, FLOOR(run_time), is_on_source, IFNULL(late_time, 0) FROM runs ORDER BY run_time", func(values []sql.RawBytes) error {
		index, indexError := strconv.ParseInt(string(values[0]), 10, 64)
		runTime, timeError := strconv.ParseInt(string(values[1]), 10, 64)
		lateTime, lateTimeError := strconv.ParseInt(string(values[3]), 10, 64)
		isOnSource := string(values[2]) == "1"
		runs = append(runs, history.EventRun{EventIndex: index, Time: runTime, IsOnSource: isOnSource, SkipsMissedTimes: isOnSource && r.RollBack, LateTime: lateTime})
		return errors.Join(indexError, timeError, lateTimeError)
	})
	return runs, err
}

// checkEvents follows a cutover. It requires a run for each time since then, and at most one for any time.
func (r *run) checkEvents(ctx context.Context, handoverCount int) error {
	const catchUpTimeout = time.Minute
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var runs []history.EventRun
	minimumEnd := time.Now().Unix()
	var missingRunError error
	err := poll.WaitUntil(ctx, func() error {
		latestRuns, err := r.readEventRuns(ctx, r.Nodes[0])
		if err != nil { // The timeout may interrupt a read, which must not hide the previous result.
			return errors.Join(missingRunError, err)
		}
		if runs = latestRuns; len(runs) == 0 || runs[len(runs)-1].Time < minimumEnd {
			return errors.New("the cluster runs no event")
		}
		missingRunError = r.eventSchedule.CheckNoMissingRun(runs, r.cutoverEnd)
		return missingRunError
	})
	r.eventRunCount = len(runs)
	return errors.Join(err, r.eventSchedule.CheckNoRepeatedRun(runs, handoverCount))
}
