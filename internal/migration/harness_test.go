package migration_test

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// These tests run a built-in upstream and a cluster of one node in this process. test/migration has those with faults and with MySQL.

// server is a node without peers.
type server struct {
	t        *testing.T
	config   node.Config
	endpoint sqlclient.Endpoint
	// pool has the default database shop.
	pool *sql.DB
	stop func()
}

func startServer(t *testing.T) *server {
	reservation, err := ports.ReserveOne()
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	s := &server{t: t, endpoint: sqlclient.Endpoint{Address: ports.FormatAddress(reservation.First), User: "root", Password: "secret"}, stop: func() {}}
	s.config = node.Config{
		DataDirectory: t.TempDir(), SQLListenAddress: s.endpoint.Address, Password: s.endpoint.Password,
		Consensus:    consensus.Config{SQLAddress: s.endpoint.Address, WatermarkDirectory: t.TempDir()},
		MemoryBudget: 4 << 30, BinlogRetention: time.Hour, MaxConnections: 200, SlowQueryThreshold: time.Minute, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	t.Cleanup(func() { s.stop() })
	s.pool = clustertest.Connect(t, s.endpoint, "shop")
	s.restart()
	return s
}

func (s *server) restart() {
	s.stop()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(s.t, node.Run(ctx, s.config)) })
	s.stop = func() {
		cancel()
		running.Wait()
	}
	pool := clustertest.Connect(s.t, s.endpoint, "")
	clustertest.WaitUntil(s.t, func() error { return sqlclient.Execute(ctx, pool, "SHOW DATABASES") })
}

func (s *server) execute(statements ...string) {
	s.t.Helper()
	pool := s.endpoint.Open("shop")
	defer pool.Close()
	pool.SetMaxOpenConns(1)
	clustertest.Execute(s.t, pool, statements...)
}

func queryValue(t *testing.T, queryer sqlclient.Queryer, query string) string {
	t.Helper()
	values, err := sqlclient.QueryColumn(t.Context(), queryer, query)
	require.NoError(t, err, query)
	return strings.Join(values, ",")
}

type takeover struct {
	*testing.T
	source, cluster *server
	sourceURL       string
}

// newTakeover returns a source with the table shop.notes and the effects of statements, and an empty cluster.
func newTakeover(t *testing.T, statements ...string) takeover {
	t.Parallel()
	k := takeover{T: t, source: startServer(t), cluster: startServer(t)}
	k.sourceURL = k.source.endpoint.FormatURL()
	clustertest.Execute(t, clustertest.Connect(t, k.source.endpoint, ""), "CREATE DATABASE shop",
		"CREATE TABLE shop.notes (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(20), KEY (note))", "INSERT INTO shop.notes (note) VALUES ('first')")
	k.source.execute(statements...)
	return k
}

// tryOperation repeats operation until the cluster's leader has started its migration manager.
func tryOperation[Request, Response any](k takeover, operation admin.Operation[Request, Response], request Request) (response Response, err error) {
	clustertest.WaitUntil(k, func() error {
		if response, err = operation.CallNode(clustertest.NewContext(k), k.cluster.endpoint, request); err != nil && strings.Contains(err.Error(), commit.ErrNotLeader.Error()) {
			return err
		}
		return nil
	})
	return response, err
}

func runOperation[Request, Response any](k takeover, operation admin.Operation[Request, Response], request Request) Response {
	k.Helper()
	response, err := tryOperation(k, operation, request)
	require.NoError(k, err)
	return response
}

func requireRejection[Request, Response any](k takeover, operation admin.Operation[Request, Response], request Request, expectedText string) {
	k.Helper()
	_, err := tryOperation(k, operation, request)
	require.ErrorContains(k, err, expectedText)
}

func (k takeover) newStartRequest() migration.StartRequest {
	return migration.StartRequest{SourceURL: k.sourceURL}
}

func (k takeover) startFollowing() {
	k.Helper()
	runOperation(k, admin.StartMigration, k.newStartRequest())
	k.waitUntilCaughtUp()
}

func (k takeover) waitForStatus(isExpected func(migration.Status) bool) (actual migration.Status) {
	k.Helper()
	clustertest.WaitUntil(k, func() error {
		if actual = runOperation(k, admin.GetStatus, admin.Empty{}).Migration; !isExpected(actual) {
			return fmt.Errorf("unexpected status %+v", actual)
		}
		return nil
	})
	return actual
}

func (k takeover) waitUntilCaughtUp() {
	k.Helper()
	expected := queryValue(k.T, k.source.pool, "SELECT @@global.gtid_executed")
	require.Empty(k, k.waitForStatus(func(status migration.Status) bool {
		return status.Failure != "" || status.IsCaughtUp() && !status.IsRecopying && status.AppliedGTIDSet == expected
	}).Failure)
}

// requireEqualData compares the sides through SQL, and requires that a verification agrees.
func (k takeover) requireEqualData() {
	k.Helper()
	k.waitUntilCaughtUp()
	expected, err := tabledigest.ComputeDatabase(k.Context(), k.source.pool, "shop")
	require.NoError(k, err)
	actual, err := tabledigest.ComputeDatabase(k.Context(), k.cluster.pool, "shop")
	require.NoError(k, err)
	require.Equal(k, expected, actual)
	require.Empty(k, runOperation(k, admin.VerifyMigration, comparison.NewVerifyRequest()).ListDifferences())
}

func (k takeover) requireOnlyWritable(expected *server) {
	k.Helper()
	for _, side := range []*server{k.source, k.cluster} {
		if err := sqlclient.Execute(k.Context(), side.pool, "INSERT INTO notes (note) VALUES ('probe')"); side == expected {
			require.NoError(k, err)
		} else {
			require.EqualValues(k, sqlerror.OptionPrevents, sqlclient.GetErrorNumber(err), "%v", err)
		}
	}
}
