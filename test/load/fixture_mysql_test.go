//go:build mysql

package load_test

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/txn"
)

const fixtureTimeout = 150 * time.Second

// fixture is one new database on a MySQL server, and a node in this process that loads it.
type fixture struct {
	t         testing.TB
	ctx       context.Context
	server    *mysqltest.Server
	database  string
	pool      *sql.DB
	config    source.Config
	node      *committest.Node
	evaluator schemachange.Evaluator
	received  source.TransactionCache
	feed      source.Feed
	// renewalCount counts the calls of the load for the stream.
	renewalCount atomic.Int64
	// beforeRenewal, if set, runs at each of those calls.
	beforeRenewal func()
	// wrapReader, if set, replaces the reader of each view that a verification opens.
	wrapReader func(storage.Reader) storage.Reader
}

var databaseCount atomic.Int64

func newFixture(t testing.TB, server *mysqltest.Server) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), fixtureTimeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, server: server, database: fmt.Sprint("d", databaseCount.Add(1))}
	_, err := server.Connect(t, "").Exec("CREATE DATABASE " + f.database)
	require.NoError(t, err)
	f.pool = server.Connect(t, f.database)
	f.config, err = source.ParseURL(server.FormatURL())
	require.NoError(t, err)
	f.resetNode()
	return f
}

// resetNode replaces the node with an empty one that is ready to load.
func (f *fixture) resetNode() {
	f.node = committest.Start(f.t)
	f.evaluator = engine.New(engine.Config{Pipeline: f.node.Pipeline, Transactions: txn.NewManager(f.node.Pipeline, 256<<20)}).NewEvaluator()
	require.NoError(f.t, f.getEpoch().Commit(f.ctx, &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessLoading, Databases: []string{f.database}}}))
	f.createClientTable()
}

// createClientTable stands for a client that uses another database during the load, which must ignore it.
func (f *fixture) createClientTable() {
	for _, statement := range []string{"CREATE DATABASE other", "CREATE TABLE other.client (id INT PRIMARY KEY)"} {
		result, err := ddl.Plan(f.getEpoch().State().Catalog, ddl.Session{}, statement)
		require.NoError(f.t, err)
		require.NoError(f.t, f.getEpoch().Commit(f.ctx, &logentry.Transaction{Catalog: result.Change}))
	}
}

func (f *fixture) getEpoch() *commit.Epoch { return f.node.WaitForEpoch(f.t) }

// execute runs statements on one session.
func (f *fixture) execute(statements ...string) {
	f.t.Helper()
	connection, err := f.pool.Conn(f.ctx)
	require.NoError(f.t, err)
	defer connection.Close()
	for _, statement := range statements {
		_, err := connection.ExecContext(f.ctx, statement)
		require.NoError(f.t, err, "%.300s", statement)
	}
}

// insertSeries inserts the values of selectList for n from 1 to rowCount.
func (f *fixture) insertSeries(table, selectList string, rowCount int) {
	f.t.Helper()
	f.execute("SET cte_max_recursion_depth = 10000000", fmt.Sprintf("INSERT IGNORE INTO %s WITH RECURSIVE s(n) AS "+
		"(SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < %d) SELECT %s FROM s", table, rowCount, selectList))
}

func (f *fixture) followUntil(ctx context.Context, epoch *commit.Epoch, until gtid.Set, filter stream.Filter) error {
	return stream.New(epoch, stream.Options{
		Source: f.config, Selection: source.Selection{Databases: []string{f.database}}, Until: &until, Filter: filter, Evaluator: f.evaluator,
		Progress: &stream.Progress{}, Received: &f.received, Feed: &f.feed, Logger: slog.New(slog.DiscardHandler),
	}).Run(ctx)
}

func (f *fixture) tryLoad(ctx context.Context, options load.Options) error {
	return f.runLoad(ctx, f.getEpoch(), options)
}

func (f *fixture) runLoad(ctx context.Context, epoch *commit.Epoch, options load.Options) error {
	options.Source, options.Databases, options.CheckTable = f.config, []string{f.database}, preflight.Options{}.CheckRecopiedTable
	options.Logger = slog.New(slog.NewTextHandler(f.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	options.Received, options.Evaluator = &f.received, f.evaluator
	options.CatchUp = func(ctx context.Context, until gtid.Set, filter stream.Filter) error {
		f.renewalCount.Add(1)
		if f.beforeRenewal != nil {
			f.beforeRenewal()
		}
		return f.followUntil(ctx, epoch, until, filter)
	}
	return load.Run(ctx, epoch, options)
}

func (f *fixture) load(options load.Options) {
	f.t.Helper()
	require.NoError(f.t, f.tryLoad(f.ctx, options))
	require.NotNil(f.t, f.node.Machine.State().Catalog.Table("other", "client"))
	require.Equal(f.t, logentry.AccessFollowing, f.node.Machine.State().AccessPolicy.Mode)
}

// startLoad returns a function that waits for the result of the load.
func (f *fixture) startLoad(ctx context.Context, options load.Options) func() error {
	// The caller may end the term before the goroutine runs.
	epoch, result := f.getEpoch(), make(chan error, 1)
	go func() {
		err := f.runLoad(ctx, epoch, options)
		fmt.Fprintln(f.t.Output(), "the load returned", err)
		result <- err
	}()
	return func() error { return <-result }
}

func (f *fixture) countCopiedRows() (rowCount int64) {
	tables, err := load.ReadProgress(f.node.Machine.State(), nil)
	require.NoError(f.t, err)
	for _, table := range tables {
		require.Equal(f.t, f.database, table.Database)
		rowCount += table.CopiedRows
	}
	return rowCount
}

func (f *fixture) waitUntilCopied(rowCount int64) {
	f.t.Helper()
	require.NoError(f.t, poll.WaitUntil(f.ctx, func() error {
		if actual := f.countCopiedRows(); actual < rowCount && f.node.Machine.State().AccessPolicy.Mode == logentry.AccessLoading {
			return fmt.Errorf("copied rows: expected %d, actual %d", rowCount, actual)
		}
		return nil
	}))
}

// verify follows the source to its present state and compares.
func (f *fixture) verify() *verify.Report {
	f.t.Helper()
	report, err := f.tryVerify(verify.Options{}, func() {})
	require.NoError(f.t, err)
	return report
}

// tryVerify calls afterSnapshot each time that the verification has opened a snapshot.
func (f *fixture) tryVerify(options verify.Options, afterSnapshot func()) (*verify.Report, error) {
	options.Source, options.Databases, options.Evaluator = f.config, []string{f.database}, f.evaluator
	options.ViewAt = f.newViewOpener(afterSnapshot)
	return verify.Run(f.ctx, options)
}

func (f *fixture) newViewOpener(afterSnapshot func()) verify.ViewOpener {
	return func(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
		set, err := openSnapshot(ctx)
		if err == nil {
			afterSnapshot()
			err = f.followUntil(ctx, f.getEpoch(), set, nil)
		}
		if err != nil {
			return nil, err
		}
		view := f.node.Machine.View()
		if f.wrapReader != nil {
			view.Reader = f.wrapReader(view.Reader)
		}
		return view, nil
	}
}

// requireEqual also requires that verification saw as many rows as the source counts.
func (f *fixture) requireEqual() {
	f.t.Helper()
	report := f.verify()
	require.True(f.t, report.IsEqual, strings.Join(report.ListDifferences(), "\n"))
	require.NotEmpty(f.t, report.Tables)
	for _, table := range report.Tables {
		var expected int64
		require.NoError(f.t, f.pool.QueryRow("SELECT COUNT(*) FROM `"+table.Name+"`").Scan(&expected))
		require.Equal(f.t, expected, table.ClusterRows, "rows of %s", table.Name)
	}
}

// startWriters runs generated statements, whose errors it ignores, until the returned function is called.
func (f *fixture) startWriters(generate func(sequence int64) string) (stop func()) {
	const writerCount = 4
	var group sync.WaitGroup
	var isStopped atomic.Bool
	var sequence, successCount atomic.Int64
	for range writerCount {
		group.Go(func() {
			for !isStopped.Load() && f.ctx.Err() == nil {
				if _, err := f.pool.ExecContext(f.ctx, generate(sequence.Add(1))); err == nil {
					successCount.Add(1)
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		group.Wait()
		require.Greater(f.t, successCount.Load(), sequence.Load()/4, "successful writes")
	}
}

// runSubtest is for the fixture of a test, not for that of a benchmark.
func (f *fixture) runSubtest(name string, run func(*testing.T)) {
	t, isTest := f.t.(*testing.T)
	require.True(f.t, isTest)
	t.Run(name, run)
}
