package migration_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/mysqlfake"
)

const (
	optionFileQuery = "SELECT 1 FROM performance_schema.variables_info"
	namedLockQuery  = "USER LEVEL LOCK"
	fenceStatement  = "^SET PERSIST super_read_only = ON"
	eventStatuses   = "SELECT STATUS FROM information_schema.EVENTS WHERE EVENT_NAME = 'nightly'"
	nightlyEvent    = "CREATE EVENT nightly ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01 00:00:00' DO DO 1"
)

func TestCutoverRejectsSourceThatCannotBeFencedOrFollow(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	for _, test := range []struct {
		pattern      string
		handler      mysqlfake.Handler
		expectedText string
	}{
		{"@@global.persisted_globals_load", mysqlfake.Return([]string{"0"}), "a restart would unfence it"},
		{"^SELECT CHANNEL_NAME", mysqlfake.Return([]string{"upstream", "primary:3306", "OFF", "", "replica"}), `replication channel "upstream"`},
		{"@@global.replica_exec_mode", mysqlfake.Return([]string{"IDEMPOTENT", "0"}), "skip the changes that fail"},
		{"keyring_keys", mysqlfake.Return([]string{"1"}), "default_table_encryption"},
		{"replication_applier_filters", mysqlfake.Return([]string{"REPLICATE_IGNORE_DB", "shop"}), "REPLICATE_IGNORE_DB=shop"},
		{"^CHANGE REPLICATION", mysqlfake.Fail(sqlerror.SpecificAccessDenied), "needs REPLICATION_SLAVE_ADMIN"},
		{"^SELECT r.SERVICE_STATE", mysqlfake.Return([]string{"CONNECTING", "2003", "no route to the node", "OFF", "", "", "1"}), "no route to the node"},
	} {
		remove := k.mysql.Handle(test.pattern, test.handler)
		requireRejection(k.takeover, admin.CutOver, migration.CutoverRequest{}, test.expectedText)
		remove()
	}
	require.Empty(t, k.mysql.ListStatements(fenceStatement))
	require.Empty(t, queryValue(t, k.cluster.pool, "SELECT User FROM mysql.user WHERE User LIKE 'transload%'"), "accounts of the probes")
	k.waitForSource(func(state *mysqlfake.State) bool { return len(state.Channels) == 0 })
	k.requireOnlyWritable(k.source)
}

func TestFreezeEndsXATransactionsAndHoldersOfNamedLocks(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	k.addClient(namedLockQuery, "9001", "job")
	allowKill := k.mysql.Handle("^KILL 9001$", mysqlfake.Fail(sqlerror.KillDenied))
	requireRejection(k.takeover, admin.CutOver, migration.CutoverRequest{}, "connection 9001 of the source holds a named lock")
	k.requireOnlyWritable(k.source)
	allowKill()

	transactions := [][]string{{"1", "0"}, {"9002", "1"}}
	k.mysql.Handle("Com_xa_start", mysqlfake.Return([]string{"Com_xa_start", "1"}))
	k.mysql.Handle("trx_rows_modified", func(*mysqlfake.State, []string) string { return mysqlfake.FormatRows(transactions...) })
	k.mysql.Handle("^KILL 9002$", func(*mysqlfake.State, []string) string {
		transactions = transactions[:1]
		return mysqlfake.FormatRows()
	})
	k.cutOver()
	require.Equal(t, []string{"KILL 9001", "KILL 9002", "KILL 9001"}, k.mysql.ListStatements("^KILL 900.$"))
	k.waitForStatement(fmt.Sprintf(`GET_LOCK\(.*%x`, "job"))
	k.requireOnlyWritable(k.cluster)
}

func TestSourceWithoutOptionFileGetsReadOnlyDatabases(t *testing.T) {
	k := newFakeTakeover(t, "CREATE DATABASE frozen")
	k.mysql.Handle(optionFileQuery, mysqlfake.Return())
	k.startFollowing()
	k.mysql.UseState(func(state *mysqlfake.State) { state.ReadOnlyDatabases["frozen"] = true })
	require.Contains(t, strings.Join(k.cutOver().Notes, " "), "reads no option file")
	require.Equal(t, []string{"ALTER SCHEMA `shop` READ ONLY = 1"}, k.mysql.ListStatements("^ALTER SCHEMA.*"))

	// This stands for a database that the reverse stream has created.
	k.mysql.UseState(func(state *mysqlfake.State) { delete(state.ReadOnlyDatabases, "shop") })
	k.waitForSource(func(state *mysqlfake.State) bool {
		return state.ReadOnlyDatabases["shop"] && state.Variables["init_slave"] == ""
	})
	require.Len(t, k.mysql.ListStatements("super_read_only = OFF"), 1, "only the freeze may lift super_read_only")

	runOperation(k.takeover, admin.RollBack, migration.RollbackRequest{})
	k.mysql.UseState(func(state *mysqlfake.State) {
		require.Equal(t, map[string]bool{"frozen": true}, state.ReadOnlyDatabases)
	})
	k.requireOnlyWritable(k.source)
}

func TestLostFenceIsRestoredAndItsWritesAreReported(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	k.cutOver()
	k.cluster.stop()
	k.source.execute("SET GLOBAL super_read_only = OFF", "INSERT INTO notes (note) VALUES ('stray')")
	k.mysql.UseState(func(state *mysqlfake.State) { state.Channels["other"] = &mysqlfake.Channel{IsApplying: true} })
	k.cluster.restart()
	k.waitForStatus(func(status migration.Status) bool { return status.SourceOnlyGTIDSet != "" })
	k.waitForSource(func(state *mysqlfake.State) bool { return !state.Channels["other"].IsApplying })
	k.requireOnlyWritable(k.cluster)
}

func TestEventsRunOnlyOnTheWritableSide(t *testing.T) {
	for _, interval := range []string{"1 DAY", "10 SECOND"} {
		t.Run(interval, func(t *testing.T) { checkEventHandover(t, strings.Replace(nightlyEvent, "1 DAY", interval, 1)) })
	}
}

func checkEventHandover(t *testing.T, event string) {
	k := newFakeTakeover(t, event)
	k.startFollowing()
	// MySQL does not log the statements that disable and enable the source's events.
	status := "ENABLED"
	k.mysql.Handle("EVENT `shop`.`nightly` (\\w+)", func(_ *mysqlfake.State, match []string) string {
		status = map[string]string{"ENABLE": "ENABLED", "DISABLE": "REPLICA_SIDE_DISABLED"}[match[1]]
		return mysqlfake.FormatRows()
	})
	k.mysql.Handle(`(.*)\bSTATUS\b(.* FROM information_schema.EVENTS.*)`, func(_ *mysqlfake.State, match []string) string {
		return match[1] + "IF(EVENT_NAME = 'nightly', '" + status + "', STATUS)" + match[2]
	})
	k.setVariable("event_scheduler", "ON")
	const steps = "event_scheduler = \\w+|`nightly` \\w+|super_read_only = \\w+"
	stop, start := []string{"event_scheduler = OFF", "`nightly` DISABLE", "super_read_only = ON"}, []string{"super_read_only = OFF", "`nightly` ENABLE", "event_scheduler = ON"}
	k.cutOver()
	require.Equal(t, stop, k.mysql.ListStatements(steps)[:len(stop)])
	require.Equal(t, "ENABLED", queryValue(t, k.cluster.pool, eventStatuses))

	// The source's clock passes the event's first time while its scheduler is off.
	missedTime := time.Date(2037, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	k.mysql.Handle("MICROSECOND", mysqlfake.Return([]string{fmt.Sprint(missedTime + 5), "1"}))
	require.Empty(t, runOperation(k.takeover, admin.RollBack, migration.RollbackRequest{}).Warnings)
	require.Subset(t, k.mysql.ListStatements(steps)[len(stop):], start)
	require.Len(t, k.mysql.ListStatements(fmt.Sprintf(`^CREATE .*transload_late_\d+_%d_`, missedTime)), 1)
	require.Len(t, k.mysql.ListStatements("^ALTER .*transload_late_.* ENABLE"), 1)
}

func TestEventGetsOneLateRunIfItsNextTimePassesMeanwhile(t *testing.T) {
	k := newFakeTakeover(t, strings.Replace(nightlyEvent, "1 DAY", "10 SECOND", 1))
	k.startFollowing()
	k.mysql.Handle("EVENT `shop`.`nightly` ", mysqlfake.Return())
	k.setVariable("event_scheduler", "ON")
	k.cutOver()
	// Each of the first readings of the source's clock is one interval later.
	firstTime, readCount := time.Date(2037, 1, 1, 0, 0, 5, 0, time.UTC).Unix(), int64(0)
	k.mysql.Handle("MICROSECOND", func(*mysqlfake.State, []string) string {
		readCount++
		return mysqlfake.FormatRows([]string{fmt.Sprint(firstTime + 10*min(readCount, 8)), "1"})
	})
	runOperation(k.takeover, admin.RollBack, migration.RollbackRequest{})
	require.Len(t, k.mysql.ListStatements("^CREATE .*transload_late_"), 1)
}

func TestEventThatCannotBeDisabledNeedsReadOnlyDatabases(t *testing.T) {
	k := newFakeTakeover(t, nightlyEvent)
	k.mysql.Handle("^ALTER DEFINER.* EVENT ", mysqlfake.Fail(sqlerror.SpecificAccessDenied))
	k.startFollowing()
	k.addClient("OBJECT_INSTANCE_BEGIN", "9001", "1", "1", "shop")
	require.Contains(t, strings.Join(k.cutOver().Notes, " "), "an event that the cutover could not disable")
	require.Contains(t, strings.Join(k.mysql.ListStatements("^KILL 9001$|READ ONLY = 1"), "; "), "KILL 9001; READ ONLY = 1", "the holder of a metadata lock")

	runOperation(k.takeover, admin.FinishMigration, migration.FinishRequest{})
	k.waitForSource(func(state *mysqlfake.State) bool {
		return state.Variables["offline_mode"] == "ON" && len(state.Channels) == 0 && state.ReadOnlyDatabases["shop"]
	})
	k.requireOnlyWritable(k.cluster)
}

func TestCutoverSyncsAnUnsyncedBinlog(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	k.setVariable("sync_binlog", "0")
	k.mysql.Handle("^FLUSH .* BINARY LOGS$", mysqlfake.Return())
	k.cutOver()
	require.Len(t, k.mysql.ListStatements("^FLUSH .* BINARY LOGS$"), 1)
}
