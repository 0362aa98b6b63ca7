package server

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const testTimeout = time.Minute

// testServer is a Server on a one-member cluster in this process. Forwarding is tested in test/clients.
type testServer struct {
	*Server
	root    sqlclient.Endpoint
	logPath string
}

func startServer(t testing.TB, config Config, initialPeers ...string) testServer {
	directory, discard := t.TempDir(), slog.New(slog.DiscardHandler)
	machine, err := statemachine.Open(filepath.Join(directory, "state"), statemachine.Options{Logger: discard})
	require.NoError(t, err)
	consensusConfig := consensus.Config{Directory: filepath.Join(directory, "log"), WatermarkDirectory: t.TempDir(), Secret: "secret", Logger: discard}
	if consensusConfig.InitialPeers = initialPeers; len(initialPeers) > 0 {
		consensusConfig.PeerAddress = initialPeers[0]
	}
	node, err := consensus.Start(consensusConfig, machine)
	require.NoError(t, err)
	logFile, err := os.Create(filepath.Join(directory, "server.log"))
	require.NoError(t, err)
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Cluster, config.Pipeline, config.Accounts = node, commit.NewPipeline(node, machine), accounts.NewRegistry(machine)
	config.BootstrapPassword, config.Logger = "password", slog.New(slog.NewTextHandler(logFile, nil))
	config.Transactions = txn.NewManager(config.Pipeline, 256<<20)
	config.Engine = engine.New(engine.Config{Pipeline: config.Pipeline, Transactions: config.Transactions, Accounts: config.Accounts, Logger: config.Logger})
	server, err := New(config)
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve() }()
	t.Cleanup(func() {
		require.NoError(t, errors.Join(server.Close(), <-served, node.Close()))
		config.Pipeline.Close()
		require.NoError(t, errors.Join(machine.Close(), logFile.Close()))
	})
	return testServer{server, sqlclient.Endpoint{Address: config.Listener.Addr().String(), User: "root", Password: "password"}, logFile.Name()}
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func tryConnect(t testing.TB, endpoint sqlclient.Endpoint) (*sql.Conn, error) {
	pool := endpoint.Open("")
	t.Cleanup(func() { pool.Close() })
	return pool.Conn(newContext(t))
}

func connect(t testing.TB, endpoint sqlclient.Endpoint, statements ...string) *sql.Conn {
	connection, err := tryConnect(t, endpoint)
	require.NoError(t, err)
	for _, statement := range statements {
		requireOutcome(t, 0, connection, statement)
	}
	return connection
}

func requireOutcome(t testing.TB, expectedNumber uint16, connection *sql.Conn, statement string) {
	t.Helper()
	_, err := connection.ExecContext(newContext(t), statement)
	if expectedNumber == 0 {
		require.NoError(t, err, statement)
	}
	require.Equal(t, expectedNumber, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
}

func echoRequest(_ context.Context, operation string, request []byte) ([]byte, error) {
	if operation == "panic" {
		panic("requested by the test")
	}
	return fmt.Appendf(nil, "%s:%s", operation, request), nil
}

func TestAdminStatementNeedsSuperAndSurvivesAPanic(t *testing.T) {
	server := startServer(t, Config{Admin: echoRequest})
	root := connect(t, server.root, "CREATE USER u")
	requireOutcome(t, 1815, root, "TRANSLOAD ADMIN panic 00")
	requireOutcome(t, 1064, root, "TRANSLOAD ADMIN status xyz")
	var response string
	require.NoError(t, root.QueryRowContext(t.Context(), "TRANSLOAD ADMIN migrate-start 7e31").Scan(&response))
	require.Equal(t, "migrate-start:~1", response)
	requireOutcome(t, 1227, connect(t, sqlclient.Endpoint{Address: server.root.Address, User: "u"}), "TRANSLOAD ADMIN status 00")
}

func TestNodeWithoutAClusterAnswersOnlyAdminStatements(t *testing.T) {
	var peers []string
	for range 2 {
		reservation, err := ports.ReserveOne()
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		peers = append(peers, ports.FormatAddress(reservation.First))
	}
	server := startServer(t, Config{Admin: echoRequest, AdminOperationsWithoutQuorum: []string{"status"}}, peers...)
	requireOutcome(t, 1290, connect(t, server.root, "TRANSLOAD ADMIN status 00"), "SELECT 1")
	pool := server.root.Open("shop")
	defer pool.Close()
	require.EqualValues(t, 1290, sqlclient.GetErrorNumber(pool.Ping()), "a login with a database needs a quorum")
	server.root.Password = "incorrect"
	_, err := tryConnect(t, server.root)
	require.EqualValues(t, 1045, sqlclient.GetErrorNumber(err))
}

func TestDisconnectCancelsTheRunningStatement(t *testing.T) {
	clientCtx, disconnect := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	server := startServer(t, Config{Admin: func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		disconnect()
		<-ctx.Done()
		close(cancelled)
		return nil, ctx.Err()
	}})
	_, err := connect(t, server.root).ExecContext(clientCtx, "TRANSLOAD ADMIN wait 00")
	require.Error(t, err)
	select {
	case <-cancelled:
	case <-newContext(t).Done():
		t.Fatal("the statement still runs")
	}
}

func TestConnectionLimitReservesRoomForAdministrators(t *testing.T) {
	server := startServer(t, Config{MaxConnections: 2})
	connect(t, server.root, "CREATE USER u")
	user := sqlclient.Endpoint{Address: server.root.Address, User: "u"}
	connect(t, user)
	_, err := tryConnect(t, user)
	require.EqualValues(t, 1040, sqlclient.GetErrorNumber(err))
	connect(t, server.root, "SELECT 1")
}

func TestProxiedSessionsCountAgainstTheSocketLimit(t *testing.T) {
	server := startServer(t, Config{MaxConnections: 10, MaxSockets: 3})
	connect(t, server.root, "CREATE USER u")
	user := sqlclient.Endpoint{Address: server.root.Address, User: "u"}
	connect(t, user)
	server.proxiedSessionCount.Add(1)
	_, err := tryConnect(t, user)
	require.EqualValues(t, 1040, sqlclient.GetErrorNumber(err))
}

func TestPreparedStatementLimitIsReleasedByClose(t *testing.T) {
	server := startServer(t, Config{})
	root := connect(t, server.root)
	server.preparedCount.Add(maxPreparedPerNode - 1)
	first, err := root.PrepareContext(t.Context(), "SELECT ?")
	require.NoError(t, err)
	_, err = root.PrepareContext(t.Context(), "SELECT ?")
	require.EqualValues(t, 1461, sqlclient.GetErrorNumber(err))
	require.NoError(t, first.Close())
	_, err = root.PrepareContext(t.Context(), "SELECT ?")
	require.NoError(t, err)
}

func TestIdleConnectionClosesAfterWaitTimeout(t *testing.T) {
	server := startServer(t, Config{})
	connect(t, server.root, "SET wait_timeout = 1")
	server.waitUntilDisconnected(t)
}

func (server testServer) waitUntilDisconnected(t *testing.T) {
	require.NoError(t, poll.WaitUntil(newContext(t), func() error {
		if count := server.connectionCount.Load(); count != 0 {
			return fmt.Errorf("%d connections are open", count)
		}
		return nil
	}))
}

func TestMalformedLoginGetsAnErrorAndIsClosed(t *testing.T) {
	server := startServer(t, Config{})
	for frame, expectedMessage := range map[string]string{
		"\x04\x00\x00\x01\x00\x82\x00\x00": "Bad handshake", "\x00\x00\x10\x01": "max_allowed_packet", "\x00\x00\x00\x01": "does not support",
	} {
		socket, err := net.Dial("tcp", server.root.Address)
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		reader := wire.NewReader(socket)
		_, err = reader.ReadPacket(defaultMaxPacketSize)
		require.NoError(t, err)
		_, err = io.WriteString(socket, frame)
		require.NoError(t, err)
		response, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Contains(t, string(response), expectedMessage)
		require.NoError(t, socket.Close())
	}
}

func TestLogAndProcessListHoldNoSecrets(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	server := startServer(t, Config{SlowQueryThreshold: time.Nanosecond, Admin: func(context.Context, string, []byte) ([]byte, error) {
		close(started)
		<-release
		return nil, nil
	}})
	root := connect(t, server.root, "CREATE USER u IDENTIFIED BY 'secret'", "SELECT 'secret' /* secret */")
	finished := make(chan error)
	go func() {
		_, err := root.ExecContext(t.Context(), "TRANSLOAD ADMIN start abcdef")
		finished <- err
	}()
	<-started
	shown, err := sqlclient.QueryColumn(t.Context(), connect(t, server.root), "SELECT info FROM information_schema.processlist WHERE info LIKE 'TRANSLOAD%'")
	close(release)
	require.NoError(t, errors.Join(err, <-finished))
	require.Equal(t, []string{"TRANSLOAD ADMIN"}, shown)
	log, err := os.ReadFile(server.logPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "CREATE USER u IDENTIFIED BY ?")
	require.NotContains(t, string(log), "secret")
	require.NotContains(t, string(log), "abcdef")
}

func TestMetricsCountStatementsAndErrors(t *testing.T) {
	server := startServer(t, Config{})
	requireOutcome(t, 1094, connect(t, server.root, "SELECT 1", "SELECT 2"), "KILL 0")
	registry := prometheus.NewPedanticRegistry()
	require.NoError(t, registry.Register(server))
	families, err := registry.Gather()
	require.NoError(t, err)
	totals := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			totals[strings.TrimPrefix(family.GetName(), "transload_sql_")] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	require.Subset(t, totals, map[string]float64{"connections": 1, "statement_duration_seconds": 3, "statement_errors_total": 1})
}

func TestLargeCommandsWaitForTheirShareOfMemory(t *testing.T) {
	server := startServer(t, Config{})
	large, small := connect(t, server.root), connect(t, server.root)
	require.True(t, server.packetMemory.TryAcquire(packetMemoryLimit-1))
	finished := make(chan error)
	go func() {
		_, err := large.ExecContext(t.Context(), "DO '"+strings.Repeat("x", largePacketSize)+"'")
		finished <- err
	}()
	// A waiter makes the semaphore refuse even the one byte that is free.
	require.NoError(t, poll.WaitUntil(newContext(t), func() error {
		if !server.packetMemory.TryAcquire(1) {
			return nil
		}
		server.packetMemory.Release(1)
		return errors.New("the large command does not wait")
	}))
	requireOutcome(t, 0, small, "DO 1")
	server.packetMemory.Release(packetMemoryLimit - 1)
	require.NoError(t, <-finished)
	requireOutcome(t, 0, large, "DO 1")
	require.True(t, server.packetMemory.TryAcquire(packetMemoryLimit))
}

func TestCommandWithSeveralFramesDoesNotWaitForItsPeers(t *testing.T) {
	const frameSize = 16 << 20
	server := startServer(t, Config{})
	root := connect(t, server.root)
	require.True(t, server.packetMemory.TryAcquire(packetMemoryLimit-frameSize))
	for range 2 {
		_, err := root.ExecContext(t.Context(), "DO '"+strings.Repeat("x", frameSize+largePacketSize)+"'")
		require.NoError(t, err)
	}
	requireOutcome(t, 0, root, "DO 1")
	require.True(t, server.packetMemory.TryAcquire(frameSize))
}

// The result has 10 GB, so the first row arrives only if rows are sent as they are produced.
func TestResultStreamsAndAClientThatStopsReadingIsClosed(t *testing.T) {
	server := startServer(t, Config{})
	root := connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (v INT)", "INSERT INTO d.t VALUES (1)"+strings.Repeat(", (1)", 999), "SET net_write_timeout = 1")
	rows, err := root.QueryContext(newContext(t), "SELECT REPEAT(a.v, 10000) FROM d.t a, d.t b")
	require.NoError(t, err)
	require.True(t, rows.Next())
	server.waitUntilDisconnected(t)
	require.Error(t, errors.Join(rows.Close(), rows.Err()))
}

func TestBinlogNeedsReplicationSlave(t *testing.T) {
	server := startServer(t, Config{})
	connect(t, server.root, "CREATE USER u IDENTIFIED BY 'p'", "GRANT SELECT, SUPER ON *.* TO u")
	connection, err := client.Connect(server.root.Address, "u", "p", "")
	require.NoError(t, err)
	defer connection.Close()
	for _, command := range []byte{mysql.COM_BINLOG_DUMP, mysql.COM_BINLOG_DUMP_GTID} {
		connection.ResetSequence()
		require.NoError(t, connection.WritePacket([]byte{0, 0, 0, 0, command}))
		_, err = connection.ReadOKPacket()
		require.ErrorContains(t, err, "REPLICATION SLAVE")
	}
}

func TestAccountStatementsObeyTheGlobalReadLockAndTheFence(t *testing.T) {
	server := startServer(t, Config{})
	holder, root := connect(t, server.root, "FLUSH TABLES WITH READ LOCK"), connect(t, server.root, "SET lock_wait_timeout = 1")
	requireOutcome(t, 1205, root, "CREATE USER u")
	requireOutcome(t, 0, holder, "UNLOCK TABLES")
	requireOutcome(t, 0, holder, "SET GLOBAL super_read_only = ON")
	requireOutcome(t, 1290, root, "CREATE USER u")
	requireOutcome(t, 0, holder, "SET GLOBAL super_read_only = OFF")
	requireOutcome(t, 0, holder, "SET GLOBAL read_only = OFF")
	requireOutcome(t, 0, root, "CREATE USER u")
}

func TestPreparedStatementKeepsItsCollationAndViews(t *testing.T) {
	root := connect(t, startServer(t, Config{}).root, "SET NAMES utf8mb4 COLLATE utf8mb4_bin", "CREATE DATABASE d", "CREATE VIEW d.v AS SELECT 1 AS a")
	prepared, err := root.PrepareContext(t.Context(), "SELECT COLLATION('a') FROM d.v")
	require.NoError(t, err)
	defer prepared.Close()
	_, err = root.ExecContext(t.Context(), "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci")
	require.NoError(t, err)
	var collation string
	require.NoError(t, prepared.QueryRowContext(t.Context()).Scan(&collation))
	require.Equal(t, "utf8mb4_bin", collation)
	_, err = root.ExecContext(t.Context(), "CREATE TEMPORARY TABLE d.v (a INT)")
	require.NoError(t, err)
	require.EqualValues(t, sqlerror.NotSupportedYet, sqlclient.GetErrorNumber(prepared.QueryRowContext(t.Context()).Scan(&collation)))
}
