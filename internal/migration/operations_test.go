package migration_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
)

func TestCutoverCarriesWhatTheBinlogLacks(t *testing.T) {
	k := newTakeover(t, "CREATE USER clerk IDENTIFIED BY 'clerk'", "GRANT SELECT ON shop.* TO clerk",
		"CREATE EVENT nightly ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01 00:00:00' DO DELETE FROM notes")
	k.startFollowing()
	k.requireOnlyWritable(k.source)
	k.source.execute("SET GLOBAL div_precision_increment = 7", "GRANT INSERT ON shop.notes TO clerk", "BEGIN", "INSERT INTO notes VALUES (9000, 'undone')", "ROLLBACK")
	result := runOperation(k, admin.CutOver, migration.CutoverRequest{})
	require.Equal(t, queryValue(t, k.source.pool, "SELECT @@global.gtid_executed"), result.FinalGTIDSet)
	k.requireOnlyWritable(k.cluster)
	require.Equal(t, "1", queryValue(t, k.cluster.pool, "SELECT MAX(id) > 9000 FROM notes"))
	for _, query := range []string{"SELECT @@global.div_precision_increment", "SHOW GRANTS FOR clerk", "SELECT CONCAT(EVENT_NAME, STATUS) FROM information_schema.EVENTS"} {
		require.Equal(t, queryValue(t, k.source.pool, query), queryValue(t, k.cluster.pool, query))
	}
	require.Equal(t, result.FinalGTIDSet, runOperation(k, admin.CutOver, migration.CutoverRequest{}).FinalGTIDSet, "a repeated request returns the result")
	requireRejection(k, admin.RollBack, migration.RollbackRequest{}, "there is no reverse stream")
	requireRejection(k, admin.AbortMigration, migration.AbortRequest{}, "the cutover has completed")
	runOperation(k, admin.ResumeMigration, migration.ResumeRequest{SourceURL: k.source.endpoint.FormatURL()})
	require.Contains(t, strings.Join(runOperation(k, admin.FinishMigration, migration.FinishRequest{}).Warnings, " "), "it has no offline_mode")
	k.source.restart()
	k.cluster.restart()
	k.requireOnlyWritable(k.cluster)
}

func TestAbortedCutoverMakesTheSourceWritableAgain(t *testing.T) {
	k := newTakeover(t)
	k.startFollowing()
	var cutover sync.WaitGroup
	cutover.Go(func() {
		_, err := tryOperation(k, admin.CutOver, migration.CutoverRequest{ExternalFence: true})
		assert.ErrorContains(t, err, "the source is not fenced")
	})
	k.waitForStatus(func(status migration.Status) bool {
		k.source.execute("INSERT INTO notes (note) VALUES ('unfenced')")
		return status.IsFollowing && status.CutoverFailure != ""
	})
	cutover.Wait()
	k.requireOnlyWritable(k.source)
	k.requireEqualData()
}

func TestStreamContinuesAfterPauseAbortAndRestarts(t *testing.T) {
	k := newTakeover(t, "CREATE TABLE totals (total INT)", "INSERT INTO totals VALUES (0)")
	const increment = "UPDATE totals SET total = total + 1"
	requireRejection(k, admin.PauseMigration, admin.Empty{}, "no migration is recorded")
	k.startFollowing()
	require.EqualValues(t, 1<<30, runOperation(k, admin.ThrottleMigration, migration.ThrottleRequest{MaxBytesPerSecond: 1 << 30}).MaxBytesPerSecond)
	requireRejection(k, admin.SetMinimumRate, migration.MinimumRateRequest{MinBytesPerSecond: -1}, "must not be negative")
	runOperation(k, admin.SetMinimumRate, migration.MinimumRateRequest{MinBytesPerSecond: 1 << 20})
	runOperation(k, admin.PauseMigration, admin.Empty{})
	k.source.execute(increment)
	k.cluster.restart()
	k.waitForStatus(func(status migration.Status) bool {
		return status.MinBytesPerSecond == 1<<20 && status.MaxBytesPerSecond == 1<<30
	})
	k.waitForStatus(func(status migration.Status) bool { return status.Stream != nil && status.Stream.LagTransactions == 1 })
	requireRejection(k, admin.CutOver, migration.CutoverRequest{}, "the migration is paused")
	require.Equal(t, "0", queryValue(t, k.cluster.pool, "SELECT total FROM totals"))
	runOperation(k, admin.ResumeMigration, migration.ResumeRequest{})
	k.source.restart()
	k.source.execute(increment)
	k.requireEqualData()

	require.Equal(t, migration.PhaseAborted, runOperation(k, admin.AbortMigration, migration.AbortRequest{}).Phase)
	k.requireOnlyWritable(k.source)
	k.startFollowing()
	k.requireEqualData()
	require.Equal(t, migration.PhaseNone, runOperation(k, admin.AbortMigration, migration.AbortRequest{Discard: true}).Phase)
	require.NotContains(t, queryValue(t, clustertest.Connect(t, k.cluster.endpoint, ""), "SHOW DATABASES"), "shop")
	k.startFollowing()
	k.requireEqualData()
}

func TestPromotionNamesTheTransactionsThatItLoses(t *testing.T) {
	k := newTakeover(t)
	k.startFollowing()
	k.requireEqualData()
	requireRejection(k, admin.Promote, migration.PromoteRequest{ExternalFence: true}, "is running")
	runOperation(k, admin.PauseMigration, admin.Empty{})
	k.source.execute("INSERT INTO notes (note) VALUES ('lost')")
	k.waitForStatus(func(status migration.Status) bool { return status.Stream.LagTransactions == 1 })
	k.source.stop()
	requireRejection(k, admin.Promote, migration.PromoteRequest{SourceIsStopped: true}, "--external-fence")
	requireRejection(k, admin.Promote, migration.PromoteRequest{ExternalFence: true}, "lacks at least 1 transactions")
	require.NotEmpty(t, runOperation(k, admin.Promote, migration.PromoteRequest{ExternalFence: true, AcceptsDataLoss: true}).Cutover.LostGTIDSet)
	k.cluster.execute("INSERT INTO notes (note) VALUES ('promoted')")
	require.Equal(t, "first,promoted", queryValue(t, k.cluster.pool, "SELECT note FROM notes ORDER BY id"))
	k.source.restart()
	status := k.waitForStatus(func(status migration.Status) bool { return status.SourceOnlyGTIDSet != "" })
	require.Equal(t, status.Cutover.LostGTIDSet, status.SourceOnlyGTIDSet)
	k.requireOnlyWritable(k.cluster)
}

func TestProxiedSessionKeepsItsStateAcrossACutover(t *testing.T) {
	k := newTakeover(t, "CREATE USER clerk IDENTIFIED BY 'clerk'", "GRANT ALL ON shop.* TO clerk")
	k.startFollowing()
	runOperation(k, admin.SetProxy, migration.ProxyRequest{IsEnabled: true})
	session, err := clustertest.Connect(t, sqlclient.Endpoint{Address: k.cluster.endpoint.Address, User: "clerk", Password: "clerk"}, "shop").Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	const insert, query = "INSERT INTO notes (note) VALUES (@note)", "SELECT note FROM notes ORDER BY id"
	clustertest.Execute(t, session, "SET @note = 'proxied'", insert)
	status := k.waitForStatus(func(status migration.Status) bool {
		require.Equal(t, "first,proxied", queryValue(t, session, query))
		return status.ShadowValidation != nil && status.ShadowValidation.ComparedCount > 0
	})
	require.Empty(t, status.ShadowValidation.Findings)
	requireRejection(k, admin.AbortMigration, migration.AbortRequest{Discard: true}, "the proxy is enabled")
	runOperation(k, admin.CutOver, migration.CutoverRequest{})
	clustertest.Execute(t, session, insert)
	require.Equal(t, "first,proxied", queryValue(t, k.source.pool, query))
	require.Equal(t, "first,proxied,proxied", queryValue(t, k.cluster.pool, query))
}

func TestStartRejectsBadRequestsAndAClusterWithTables(t *testing.T) {
	k := newTakeover(t, "CREATE USER clerk@'office.example'")
	url := k.source.endpoint.FormatURL()
	for expectedText, request := range map[string]migration.StartRequest{
		"does not resolve host names": {SourceURL: url},
		"`absent`":                    {SourceURL: url, Databases: []string{"absent"}},
		"--exclude-tables":            {SourceURL: url, ExcludedTables: []string{"unqualified"}},
		"expected KIND:NAME":          {SourceURL: url, Exclusions: []string{"clerk"}},
		"cannot be combined":          {SourceURL: url, LoadFromURL: url, DumpPath: "dump.sql"},
		"must not be negative":        {SourceURL: url, MaxBytesPerSecond: -1},
	} {
		requireRejection(k, admin.StartMigration, request, expectedText)
	}
	accepted := migration.StartRequest{SourceURL: url, Exclusions: []string{"account:clerk@office.example"}}
	require.NoError(t, runOperation(k, admin.CheckMigration, accepted).Err())
	clustertest.Execute(t, clustertest.Connect(t, k.cluster.endpoint, ""), "CREATE DATABASE own", "CREATE TABLE own.items (id INT)")
	requireRejection(k, admin.StartMigration, accepted, "the cluster is not empty")
}

func TestPipelinedQueriesNeedNoResponseAndFailSeparately(t *testing.T) {
	t.Parallel()
	upstream := startServer(t)
	config, err := source.ParseURL(upstream.endpoint.FormatURL())
	require.NoError(t, err)
	link := proxy.Interpose(t, &config.Address)
	conn, err := source.Connect(t.Context(), config)
	require.NoError(t, err)
	defer conn.Close()
	link.SetCondition(proxy.FromTarget, proxy.Condition{Blocked: true})
	var results []source.QueryResult
	var running errgroup.Group
	running.Go(func() (err error) {
		results, err = conn.QueryPipelined(t.Context(), []string{"SELECT 7", "USE absent", "CREATE DATABASE shop"})
		return err
	})
	clustertest.WaitUntil(t, upstream.pool.Ping)
	link.SetCondition(proxy.FromTarget, proxy.Condition{})
	require.NoError(t, running.Wait())
	require.Equal(t, source.QueryResult{Rows: [][]string{{"7"}}}, results[0])
	require.EqualValues(t, sqlerror.UnknownDatabase, source.GetErrorNumber(results[1].Err))

	// Both directions exceed the socket buffers.
	value := strings.Repeat("x", 1<<20)
	rowSets, err := conn.QueryAll(clustertest.NewContext(t), slices.Repeat([]string{"SELECT '" + value + "' AS v"}, 48))
	require.NoError(t, err)
	require.True(t, len(rowSets) == 48 && rowSets[47][0][0] == value)
}

func TestCheckRejectsTheClustersThatStartRejects(t *testing.T) {
	k := newTakeover(t, "CREATE DATABASE other")
	requireBothReject := func(request migration.StartRequest, expectedText string) {
		require.ErrorContains(t, runOperation(k, admin.CheckMigration, request).Err(), expectedText)
		requireRejection(k, admin.StartMigration, request, expectedText)
	}
	k.startFollowing()
	require.NoError(t, runOperation(k, admin.CheckMigration, k.newStartRequest()).Err())
	requireBothReject(migration.StartRequest{SourceURL: k.sourceURL, Databases: []string{"other"}}, "it has a migration of other databases")
	runOperation(k, admin.CutOver, migration.CutoverRequest{})
	runOperation(k, admin.FinishMigration, migration.FinishRequest{})
	requireBothReject(k.newStartRequest(), "the cluster is not empty")
}
