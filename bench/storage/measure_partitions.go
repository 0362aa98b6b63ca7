package storage

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

// partitionsCase times queries and the nightly maintenance of a table with a partition for each month. The first month has no rows.
var partitionsCase storageCase = func(ctx context.Context, r storageRun) error {
	const monthCount, daysPerMonth, rowsPerDay = 20, 20, 2500
	const rowsPerMonth = daysPerMonth * rowsPerDay
	formatDay := func(month, day int) string {
		return time.Date(2024, time.January+time.Month(month), 1+day, 0, 0, 0, 0, time.UTC).Format("'2006-01-02'")
	}
	var partitions []string
	for month := range monthCount + 2 {
		partitions = append(partitions, fmt.Sprintf("PARTITION p%d VALUES LESS THAN (TO_DAYS(%s))", month, formatDay(month+1, 0)))
	}
	const definition = "(id BIGINT, created_at DATETIME, user_id INT, kind INT, note CHAR(64), PRIMARY KEY (id, created_at), KEY (user_id), KEY (kind))"
	err := errors.Join(r.createItems(ctx, rowsPerDay, "NULL"), sqlclient.Execute(ctx, r.pool, "CREATE TABLE archive "+definition,
		"CREATE TABLE events "+definition+" PARTITION BY RANGE (TO_DAYS(created_at)) ("+strings.Join(partitions[:monthCount+1], ", ")+")"))
	startTime := time.Now()
	err = errors.Join(err, r.executeNumbered(ctx, monthCount*daysPerMonth, func(day int) string {
		return fmt.Sprintf("INSERT INTO events SELECT id + %d, %s + INTERVAL id SECOND, CRC32(id + %[1]d) %% 100000, id %% 10, SHA2(id + %[1]d, 256) FROM items",
			day*rowsPerDay, formatDay(1+day/daysPerMonth, day%daysPerMonth))
	}))
	if r.addTime("partitions, insert all rows", time.Since(startTime)); err != nil {
		return err
	}
	const query = "SELECT COUNT(note) FROM events "
	formatRange := func(first, end string) string {
		return query + "WHERE created_at >= " + first + " AND created_at < " + end
	}
	err = errors.Join(
		r.addQueryTimes(ctx, "partitions, range of a day", formatRange(formatDay(9, 3), formatDay(9, 4)), rowsPerDay),
		r.addQueryTimes(ctx, "partitions, range of a month", formatRange(formatDay(10, 0), formatDay(11, 0)), rowsPerMonth),
		r.addQueryTimes(ctx, "partitions, PARTITION (p)", query+"PARTITION (p11)", rowsPerMonth))
	for _, step := range []struct{ name, clause string }{
		{"ADD", "ADD PARTITION (" + partitions[monthCount+1] + ")"}, {"DROP of an empty one", "DROP PARTITION p0"}, {"DROP", "DROP PARTITION p1"},
		{"TRUNCATE", "TRUNCATE PARTITION p3"}, {"EXCHANGE", "EXCHANGE PARTITION p4 WITH TABLE archive"},
	} {
		duration, stepErr := r.timeStatement(ctx, "ALTER TABLE events "+step.clause)
		r.addTime("partitions, "+step.name, duration)
		err = errors.Join(err, stepErr)
	}
	err = errors.Join(err, r.addQueryTimes(ctx, "partitions, PARTITION (oldest)", query+"PARTITION (p2)", rowsPerMonth))
	_, countErr := r.timeStatement(ctx, "SELECT COUNT(*) FROM events UNION ALL SELECT COUNT(*) FROM archive", fmt.Sprint((monthCount-3)*rowsPerMonth), fmt.Sprint(rowsPerMonth))
	return errors.Join(err, countErr)
}
