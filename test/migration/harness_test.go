// Package migration_test runs migrations between real processes.
package migration_test

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/proxy"
)

const (
	database      = "shop"
	errorReadOnly = 1290
)

// takeover is a source with the database shop, and an empty cluster.
type takeover struct {
	*clustertest.Cluster
	t                  *testing.T
	sourceEndpoint     sqlclient.Endpoint
	source             *sql.DB
	failpointDirectory string
}

func newTakeover(t *testing.T, source sqlclient.Endpoint, nodeCount int, environment ...string) *takeover {
	k := &takeover{Cluster: clustertest.New(t, nodeCount), t: t, sourceEndpoint: source, failpointDirectory: t.TempDir()}
	for _, node := range k.Nodes {
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+k.failpointDirectory)
		node.Environment = append(node.Environment, environment...)
	}
	k.StartNodes()
	clustertest.Execute(t, clustertest.Connect(t, source, ""), "CREATE DATABASE IF NOT EXISTS "+database+" CHARACTER SET utf8mb4")
	k.source = clustertest.Connect(t, source, database)
	return k
}

// newUpstreamTakeover has the built-in upstream as its source.
func newUpstreamTakeover(t *testing.T, nodeCount int, upstreamArguments ...string) *takeover {
	t.Parallel()
	return newTakeover(t, clustertest.StartUpstream(t, upstreamArguments...).Endpoint, nodeCount)
}

// addProxy makes the cluster, but not the test, reach the source through a proxy.
func (k *takeover) addProxy() *proxy.Proxy {
	return proxy.Interpose(k.t, &k.sourceEndpoint.Address)
}

// execute runs statements on one new session of the source.
func (k *takeover) execute(statements ...string) {
	k.t.Helper()
	session := k.openSession(k.source)
	defer discardSession(session)
	clustertest.Execute(k.t, session, statements...)
}

func (k *takeover) openSession(pool *sql.DB) *sql.Conn {
	k.t.Helper()
	session, err := pool.Conn(k.t.Context())
	require.NoError(k.t, err)
	k.t.Cleanup(func() { discardSession(session) })
	return session
}

// discardSession keeps session settings from reaching the pool.
func discardSession(session *sql.Conn) {
	_ = session.Raw(func(any) error { return driver.ErrBadConn })
}

// createLedger creates tables for writeEntries, whose transactions are not idempotent.
func (k *takeover) createLedger() {
	k.execute("CREATE TABLE entries (id BIGINT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(100))",
		"CREATE TABLE totals (id INT PRIMARY KEY, entry_count INT NOT NULL)", "INSERT INTO totals VALUES (1, 0)")
}

func (k *takeover) writeEntries(pool *sql.DB, transactionCount int) {
	k.t.Helper()
	session := k.openSession(pool)
	defer session.Close()
	for range transactionCount {
		clustertest.Execute(k.t, session, "BEGIN", "INSERT INTO entries (note) VALUES ('entry')", "UPDATE totals SET entry_count = entry_count + 1", "COMMIT")
	}
}

func (k *takeover) startMigration(arguments ...string) {
	k.t.Helper()
	k.RunCLI(append([]string{"migrate", "start", "--source", k.sourceEndpoint.FormatURL()}, arguments...)...)
}

// follow starts the migration and returns when it has caught up.
func (k *takeover) follow(arguments ...string) {
	k.t.Helper()
	k.startMigration(arguments...)
	k.RunCLI("migrate", "wait")
}

// requireRejection runs a command that must fail, and returns its output.
func (k *takeover) requireRejection(expectedText string, arguments ...string) string {
	k.t.Helper()
	output, err := k.TryCLI(arguments...)
	require.Error(k.t, err, output)
	require.Contains(k.t, output, expectedText)
	require.NotContains(k.t, output, k.sourceEndpoint.Password)
	return output
}

// waitForFailure returns the message of the stopped stream, which `migrate wait` must fail with.
func (k *takeover) waitForFailure(expectedText string) string {
	k.t.Helper()
	k.waitForStatus(func(status migration.Status) bool { return status.Failure != "" })
	return k.requireRejection(expectedText, "migrate", "wait")
}

func (k *takeover) waitForStatus(isExpected func(migration.Status) bool) (status migration.Status) {
	k.t.Helper()
	clustertest.WaitUntil(k.t, func() error {
		if status = k.Status().Migration; !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return nil
	})
	return status
}

func (k *takeover) waitForPhase(phase migration.Phase) migration.Status {
	k.t.Helper()
	return k.waitForStatus(func(status migration.Status) bool { return status.Phase == phase })
}

func (k *takeover) armFailpoint(name, action string) {
	require.NoError(k.t, os.WriteFile(filepath.Join(k.failpointDirectory, name), []byte(action), 0o600))
}

func (k *takeover) disarmFailpoint(name string) {
	require.NoError(k.t, os.Remove(filepath.Join(k.failpointDirectory, name)))
}

func (k *takeover) waitForFailpoint(name string) {
	k.t.Helper()
	clustertest.WaitUntil(k.t, func() error {
		if _, err := os.Stat(filepath.Join(k.failpointDirectory, name)); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("failpoint %s has not fired", name)
		}
		return nil
	})
}

// suspendBackgroundScans keeps the leader from comparing rows, except for a command, until resume is called.
func (k *takeover) suspendBackgroundScans() (resume func()) {
	const name = "skip-background-scans"
	k.armFailpoint(name, "")
	return func() { k.disarmFailpoint(name) }
}

// continueStoppedNode returns the result of wait. It repeats SIGCONT to the first node until then, because a failpoint
// removes its file before it sends SIGSTOP.
func (k *takeover) continueStoppedNode(wait func() (string, error)) (string, error) {
	defer repeatInBackground(k.t, func() error { return k.Nodes[0].Signal(syscall.SIGCONT) })()
	return wait()
}

// repeatInBackground runs step until stop is called, which fails the test if step has failed.
func repeatInBackground(t *testing.T, step func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && poll.Sleep(ctx, 5*time.Millisecond) == nil {
			err = step()
		}
		return err
	})
	return func() {
		t.Helper()
		cancel()
		require.NoError(t, group.Wait())
	}
}

func (k *takeover) connect(node *localcluster.Process) *sql.DB {
	return clustertest.Connect(k.t, node.Endpoint, database)
}

func queryValue(t *testing.T, queryer sqlclient.Queryer, query string) string {
	t.Helper()
	values, err := sqlclient.QueryColumn(clustertest.NewContext(t), queryer, query)
	require.NoError(t, err)
	require.Len(t, values, 1, query)
	return values[0]
}

func readExecutedSet(t *testing.T, queryer sqlclient.Queryer) gtid.Set {
	t.Helper()
	set, err := mysqltest.ReadExecutedGTIDSet(clustertest.NewContext(t), queryer)
	require.NoError(t, err)
	return set
}

func (k *takeover) readAppliedSet() gtid.Set {
	k.t.Helper()
	set, err := gtid.Parse(k.Status().Migration.AppliedGTIDSet)
	require.NoError(k.t, err)
	return set
}

// requireCaughtUp waits for the idle source's last transaction, and compares every node with the source.
func (k *takeover) requireCaughtUp() {
	k.t.Helper()
	// The source's scheduler may commit meanwhile, so each attempt reads the set again.
	status := k.waitForStatus(func(status migration.Status) bool {
		return status.Failure != "" || status.AppliedGTIDSet == readExecutedSet(k.t, k.source).String()
	})
	require.Empty(k.t, status.Failure)
	k.requireSameData()
}

func (k *takeover) requireSameData() {
	k.t.Helper()
	expected := dumpDatabase(k.t, k.source)
	for _, node := range k.Nodes {
		pool := node.Open(database)
		actual := dumpDatabase(k.t, pool)
		require.NoError(k.t, pool.Close())
		require.NoError(k.t, compareDumps(expected, actual), "node %s", node.Address)
	}
}

// dumpDatabase returns each row of each table as text, sorted. It uses only SQL, and the server's own formatting.
func dumpDatabase(t *testing.T, pool *sql.DB) []string {
	t.Helper()
	ctx := clustertest.NewContext(t)
	session, err := pool.Conn(ctx)
	require.NoError(t, err)
	defer discardSession(session)
	clustertest.Execute(t, session, "SET time_zone = '+00:00'")
	columns := map[string][]string{}
	require.NoError(t, sqlclient.VisitRows(ctx, session, "SELECT c.TABLE_NAME, c.COLUMN_NAME, c.DATA_TYPE FROM information_schema.COLUMNS c "+
		"WHERE c.TABLE_SCHEMA = '"+database+"' ORDER BY c.TABLE_NAME, c.ORDINAL_POSITION", func(values []sql.RawBytes) error {
		expression := catalog.QuoteIdentifier(string(values[1]))
		if string(values[2]) == "float" {
			expression += " + 0e0" // FLOAT prints only six digits.
		}
		columns[string(values[0])] = append(columns[string(values[0])], expression)
		return nil
	}))
	var lines []string
	for table, expressions := range columns {
		query := fmt.Sprintf("SELECT %s FROM %s", strings.Join(expressions, ", "), catalog.QuoteIdentifier(table))
		lines = append(lines, query)
		require.NoError(t, sqlclient.VisitRows(ctx, session, query, func(values []sql.RawBytes) error {
			line := table
			for _, value := range values {
				if value == nil {
					line += " NULL"
				} else {
					line += fmt.Sprintf(" %q", value)
				}
			}
			lines = append(lines, line)
			return nil
		}))
	}
	slices.Sort(lines)
	return lines
}

func compareDumps(expected, actual []string) error {
	for index := range max(len(expected), len(actual)) {
		if index >= len(expected) || index >= len(actual) || expected[index] != actual[index] {
			getLine := func(lines []string) string {
				return cmp.Or(strings.Join(lines[min(index, len(lines)):min(index+1, len(lines))], ""), "nothing")
			}
			return fmt.Errorf("line %d: expected\n%.3000s\nactual\n%.3000s", index, getLine(expected), getLine(actual))
		}
	}
	return nil
}

// tryWrite returns 0 if pool accepts a write, and otherwise the error number.
func tryWrite(t *testing.T, pool *sql.DB) uint16 {
	t.Helper()
	_, err := pool.ExecContext(clustertest.NewContext(t), "INSERT INTO entries (note) VALUES ('probe')")
	if err != nil {
		require.NotZero(t, sqlclient.GetErrorNumber(err), err)
	}
	return sqlclient.GetErrorNumber(err)
}

func (k *takeover) requireOnlySourceWritable() {
	k.t.Helper()
	require.Zero(k.t, tryWrite(k.t, k.source))
	require.EqualValues(k.t, errorReadOnly, tryWrite(k.t, k.connect(k.Leader())))
}

func (k *takeover) requireOnlyClusterWritable() {
	k.t.Helper()
	require.EqualValues(k.t, errorReadOnly, tryWrite(k.t, k.source))
	require.Zero(k.t, tryWrite(k.t, k.connect(k.Leader())))
}

// startCLI runs a command in the background. The result waits for it.
func (k *takeover) startCLI(arguments ...string) (wait func() (string, error)) {
	var output string
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		output, err = k.TryCLI(arguments...)
	}()
	k.t.Cleanup(func() { <-done })
	return func() (string, error) {
		<-done
		return output, err
	}
}

func TestComparisonFindsDifferences(t *testing.T) {
	rows := []string{`t "1"`, `t "2"`}
	require.NoError(t, compareDumps(rows, slices.Clone(rows)))
	require.Error(t, compareDumps(rows, rows[:1]))
	require.Error(t, compareDumps(rows[:1], rows))
	require.Error(t, compareDumps(rows, []string{`t "1"`, `t NULL`}))
}

func (k *takeover) waitForSourceFence() {
	clustertest.WaitUntil(k.t, func() error {
		if queryValue(k.t, k.source, "SELECT @@global.super_read_only") != "1" {
			return errors.New("the source is not fenced")
		}
		return nil
	})
}
