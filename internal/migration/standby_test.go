package migration_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestOldSourceBecomesTheStandbyOfItsCluster(t *testing.T) {
	k := newTakeover(t)
	k.startFollowing()
	runOperation(k, admin.CutOver, migration.CutoverRequest{})
	k.cluster.execute("INSERT INTO notes (note) VALUES ('second')")
	reversed := takeover{T: t, source: k.cluster, cluster: k.source}
	request := migration.StandbyRequest{SourceURL: k.cluster.endpoint.FormatURL()}
	requireRejection(reversed, admin.StartStandby, migration.StandbyRequest{SourceURL: k.sourceURL}, "is not another Transload cluster")
	requireRejection(reversed, admin.StartStandby, request, "the primary has an unfinished migration")
	runOperation(k, admin.FinishMigration, migration.FinishRequest{})
	runOperation(reversed, admin.StartStandby, request)
	reversed.requireEqualData()
	k.requireOnlyWritable(k.cluster)
}

func TestReplayStopsBeforeItsTarget(t *testing.T) {
	k := newTakeover(t, "CREATE USER clerk", "INSERT INTO notes (note) VALUES ('second')")
	config, err := source.ParseURL(k.sourceURL)
	require.NoError(t, err)
	expected, err := source.ReadExecutedGTIDSet(t.Context(), config)
	require.NoError(t, err)
	k.source.execute("DROP TABLE notes")
	var stop gtid.GTID
	for origin, interval := range expected.Intervals() {
		stop = gtid.GTID{Source: origin, Number: interval.Last + 1}
	}

	restored := enginetest.Start(t)
	epoch := restored.WaitForEpoch(t)
	backup := *epoch.State()
	options := stream.Options{Source: config, Evaluator: restored.NewEvaluator(), Logger: slog.New(slog.DiscardHandler)}
	_, err = stream.Replay(t.Context(), epoch, &backup, options, binlogfile.Target{StopGTID: &stop})
	require.ErrorContains(t, err, "has the binlog of another cluster")
	backup.ServerUUID, backup.ClientTransactionCount = stop.UUID, 0
	_, err = stream.Replay(t.Context(), epoch, &backup, options, binlogfile.Target{StopGTID: &gtid.GTID{Source: stop.Source, Number: 1000}})
	require.ErrorContains(t, err, "has no transaction")
	actual, err := stream.Replay(t.Context(), epoch, &backup, options, binlogfile.Target{StopGTID: &stop})
	require.NoError(t, err)
	require.Equal(t, expected.String(), actual.GTIDs.String())
	restored.Connect(t).RequireRows("SELECT GROUP_CONCAT(note ORDER BY id) FROM shop.notes", "first,second")
}
