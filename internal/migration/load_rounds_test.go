package migration_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/logentry"
)

// Each table is copied under several snapshots, and its rows change between them.
func TestLoadInRoundsEndsWithTheRowsOfTheSource(t *testing.T) {
	k := newFakeTakeover(t,
		"CREATE TABLE stock (id INT PRIMARY KEY, amount INT, note TEXT, KEY (amount))", "INSERT INTO stock SELECT n, 0, REPEAT(MD5(n), 8) FROM "+numbers+" a",
		"CREATE TABLE history (id INT, amount INT, note TEXT)", "INSERT INTO history TABLE stock",
		"CREATE TABLE totals (id INT, amount INT, note TEXT)", "INSERT INTO totals TABLE stock")
	config, err := source.ParseURL(k.sourceURL)
	require.NoError(t, err)
	cluster, selection, logger := enginetest.Start(t), source.Selection{Databases: []string{"shop"}}, slog.New(slog.NewTextHandler(t.Output(), nil))
	epoch, feed, received := cluster.WaitForEpoch(t), &source.Feed{}, &source.TransactionCache{}
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessLoading, Databases: selection.Databases}}))
	followUntil := func(ctx context.Context, until gtid.Set, filter stream.Filter) error {
		return stream.New(epoch, stream.Options{
			Source: config, Selection: selection, Until: &until, Filter: filter, Progress: &stream.Progress{}, Received: received, Feed: feed, Logger: logger,
		}).Run(ctx)
	}
	roundCount := 0
	changeRows := func() {
		roundCount++
		assert.NoError(t, sqlclient.Execute(t.Context(), k.source.pool, "UPDATE stock SET amount = amount + 1 WHERE id % 100 = 0", "INSERT INTO history VALUES (0, 1, '')",
			"UPDATE totals SET amount = amount + 1 WHERE id % 100 = 0", fmt.Sprint("UPDATE stock SET id = -id WHERE id = 900 - ", roundCount)))
	}
	require.NoError(t, load.Run(t.Context(), epoch, load.Options{
		Source: config, Selection: selection, Received: received, CatchUp: followUntil, Logger: slog.New(snapshotObserver{logger.Handler(), changeRows}),
		ConnectionCount: 3, SnapshotAge: 100 * time.Millisecond, RangeQueryBytes: 16 << 10, Throttle: rate.NewLimiter(400<<10, 16<<10),
	}))
	require.Greater(t, roundCount, 1)

	final, err := source.ReadExecutedGTIDSet(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, followUntil(t.Context(), final, nil))
	for _, table := range []string{"stock", "history", "totals"} {
		query := "SELECT CONCAT(COUNT(*), ' ', SUM(CRC32(CONCAT_WS(' ', id, amount, note)))) FROM shop." + table
		cluster.Connect(t).RequireRows(query, queryValue(t, k.source.pool, query))
	}
}

// snapshotObserver calls onSnapshot each time that the load has opened a snapshot.
type snapshotObserver struct {
	slog.Handler
	onSnapshot func()
}

func (o snapshotObserver) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "load snapshot opened" {
		o.onSnapshot()
	}
	return o.Handler.Handle(ctx, record)
}
