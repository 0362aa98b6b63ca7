package clients

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const (
	proxiedDatabase   = "shop"
	proxiedUser       = "app"
	proxiedPassword   = "proxied-application-password"
	errorSessionEnded = 1152
)

// proxiedCluster follows a source, with the proxy enabled.
type proxiedCluster struct {
	*clustertest.Cluster
	t *testing.T
	// source is root's session on the source.
	source         client
	sourceEndpoint sqlclient.Endpoint
}

func startProxiedCluster(t *testing.T, source sqlclient.Endpoint, statements ...string) proxiedCluster {
	p := proxiedCluster{Cluster: clustertest.Start(t, 3), t: t, source: connect(t, source, ""), sourceEndpoint: source}
	p.source.execute("CREATE DATABASE archive", "CREATE TABLE archive.entries (id INT PRIMARY KEY, note VARCHAR(100))", "INSERT INTO archive.entries VALUES (1, 'archived')",
		"CREATE DATABASE shop", "USE shop", "CREATE TABLE entries (id BIGINT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(100))",
		"CREATE USER app IDENTIFIED BY '"+proxiedPassword+"'", "GRANT ALL ON shop.* TO app", "GRANT SELECT ON archive.* TO app")
	p.source.execute(statements...)
	p.RunCLI("migrate", "start", "--source", source.FormatURL())
	p.RunCLI("migrate", "wait")
	p.RunCLI("migrate", "proxy", "--enable", "--drain-timeout", "10s")
	return p
}

func getApplicationEndpoint(node *localcluster.Process) sqlclient.Endpoint {
	return sqlclient.Endpoint{Address: node.Address, User: proxiedUser, Password: proxiedPassword}
}

func (p proxiedCluster) connect(node *localcluster.Process, configure ...func(*mysql.Config)) client {
	p.t.Helper()
	return connect(p.t, getApplicationEndpoint(node), proxiedDatabase, configure...)
}

// isOnSource reports which side executes the statements of c.
func (p proxiedCluster) isOnSource(c client) bool {
	return c.query("SELECT @@server_uuid") == p.source.query("SELECT @@server_uuid")
}

func (p proxiedCluster) waitForStatusText(expected ...string) {
	p.t.Helper()
	clustertest.WaitUntil(p.t, func() error {
		output := p.RunCLI("migrate", "status")
		for _, text := range expected {
			if !strings.Contains(output, text) {
				return fmt.Errorf("the status lacks %q:\n%s", text, output)
			}
		}
		return nil
	})
}

// createSessionState returns a function that requires c to have that state still.
func createSessionState(c client) (requireState func()) {
	prepare := func(text string) func(argument string) string {
		statement, err := c.PrepareContext(c.t.Context(), text)
		require.NoError(c.t, err)
		return func(argument string) string {
			rows, err := statement.Query(argument)
			require.NoError(c.t, err, text)
			defer rows.Close()
			return formatRows(c.t, rows)
		}
	}
	c.execute("USE archive", "SET sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT'")
	queryArchive := prepare(`SELECT "note" || ? FROM entries`)
	c.execute("USE shop", "SET NAMES latin1 COLLATE latin1_bin", "SET time_zone = '+05:30', sql_mode = 'NO_BACKSLASH_ESCAPES', @@session.group_concat_max_len = 77, long_query_time = 2.5",
		"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET timestamp = 1000", "SET timestamp = DEFAULT", "INSERT INTO entries (note) VALUES ('state')",
		"SET @signed = -9223372036854775808, @unsigned = CAST(7 AS UNSIGNED), @exact = 1.50, @whole = CAST(3 AS DECIMAL), @real = 0.1e0 + 0.2e0, @empty = '', @absent = NULL",
		"SELECT '\xe9''\\', X'00ff', 5 INTO @text, @bytes, @`dotted.name`")
	const query = "SELECT DATABASE(), LAST_INSERT_ID(), @@character_set_client, @@character_set_results, @@collation_connection, @@time_zone, @@sql_mode, @@group_concat_max_len, " +
		"@@long_query_time = 2.5, @@transaction_isolation, @signed, @unsigned + 9223372036854775807, @exact, @whole + 9223372036854775807, @real, @empty, @absent, " +
		"@text, COLLATION(@text), HEX(@bytes), COLLATION(@bytes), @dotted.name"
	expected, queryCurrent := c.query(query), prepare("SELECT CONCAT(note, ?) FROM entries WHERE id = LAST_INSERT_ID()")
	return func() {
		c.t.Helper()
		require.Equal(c.t, "archived!", queryArchive("!"))
		require.Equal(c.t, "state?", queryCurrent("?"))
		c.requireRows(expected, query)
		require.NotEqual(c.t, c.query("SELECT NOW(6)"), c.query("SELECT NOW(6)"))
	}
}

func TestProxyMovesSessionsFromBuiltInUpstream(t *testing.T) {
	t.Parallel()
	p := startProxiedCluster(t, clustertest.StartUpstream(t).Endpoint,
		"CREATE PROCEDURE set_hidden_state() BEGIN SET @hidden = 'from a procedure', div_precision_increment = 2; PREPARE named FROM 'SELECT @hidden, @@div_precision_increment'; END",
		"CREATE PROCEDURE create_temporary_table() CREATE TEMPORARY TABLE scratch (id INT)", "CREATE FUNCTION take_lock() RETURNS INT NO SQL RETURN GET_LOCK('hidden', 0)")
	follower := p.Followers()[0]
	require.False(t, p.isOnSource(connect(t, follower.Endpoint, "")), "root is not proxied")
	output, err := p.TryCLI("migrate", "abort", "--discard")
	require.Error(t, err)
	require.Contains(t, output, "the proxy is enabled")

	c := p.connect(follower)
	p.RunCLI("migrate", "proxy", "--disable")
	p.connect(follower).requireError(sqlerror.OptionPrevents, "INSERT INTO entries (note) VALUES ('refused')")
	c.requireError(errorSessionEnded, "SELECT 1")
	p.RunCLI("migrate", "proxy", "--enable")

	c, lockHolder := p.connect(follower), p.connect(p.Leader())
	requireState := createSessionState(c)
	lockHolder.execute("DO GET_LOCK('job', 0)")
	c.execute("CALL set_hidden_state()")
	tableOwner, hiddenLockHolder := p.connect(follower), p.connect(follower)
	tableOwner.execute("CALL create_temporary_table()")
	hiddenLockHolder.execute("DO take_lock()")
	require.True(t, p.isOnSource(c))
	p.waitForStatusText("4 connections on the source", "has a named lock")
	require.NotContains(t, p.RunCLI("migrate", "cutover"), "connected directly")
	requireState()
	require.False(t, p.isOnSource(c))
	c.execute("INSERT INTO entries (note) VALUES ('moved')")
	c.requireRows("from a procedure,2", "EXECUTE named")
	for _, ended := range []client{lockHolder, tableOwner, hiddenLockHolder} {
		ended.requireError(errorSessionEnded, "SELECT 1")
	}
}

func TestCutoverEndsSessionsOfANodeThatMissedProxyDisable(t *testing.T) {
	t.Parallel()
	p := startProxiedCluster(t, clustertest.StartUpstream(t).Endpoint)
	follower := p.Followers()[0]
	staleID := p.connect(follower).query("SELECT CONNECTION_ID()")
	leaderAddress := p.Leader().Address
	require.NoError(t, follower.Signal(syscall.SIGSTOP))
	defer follower.Signal(syscall.SIGCONT) //nolint:errcheck // The cleanup ends the process in any case.
	clustertest.RunCLI(t, "migrate", "proxy", "--disable", "--cluster", leaderAddress)
	clustertest.RunCLI(t, "migrate", "cutover", "--cluster", leaderAddress)
	clustertest.WaitUntil(t, func() error {
		if p.source.query("SELECT ID FROM information_schema.PROCESSLIST WHERE ID = "+staleID) != "" {
			return fmt.Errorf("session %s of the paused node can still read the source", staleID)
		}
		return nil
	})
}

func TestPromotionWithProxyRequiresAStoppedSource(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	p := startProxiedCluster(t, upstream.Endpoint)
	follower := p.Followers()[0]
	stale := p.connect(follower)
	p.RunCLI("migrate", "verify")
	require.NoError(t, upstream.Kill(t.Context()))
	output, err := p.TryCLI("migrate", "promote", "--external-fence")
	require.Error(t, err)
	require.Contains(t, output, "--source-is-stopped")
	p.RunCLI("migrate", "promote", "--external-fence", "--source-is-stopped")
	require.Error(t, stale.try("SELECT * FROM entries"))
	p.connect(follower).execute("INSERT INTO entries (note) VALUES ('promoted')")
}

// The locks and temporary tables of a follower's session are on its leader.
func TestProxyFindsLocksOfASourceThatIsAFollower(t *testing.T) {
	t.Parallel()
	p := startProxiedCluster(t, clustertest.Start(t, 3).Followers()[0].Endpoint,
		"CREATE PROCEDURE create_temporary_table() CREATE TEMPORARY TABLE entries (id INT)", "CREATE FUNCTION take_lock() RETURNS INT NO SQL RETURN GET_LOCK('hidden', 0)")
	tableOwner, lockHolder, movable := p.connect(p.Leader()), p.connect(p.Leader()), p.connect(p.Leader())
	tableOwner.execute("CALL create_temporary_table()")
	lockHolder.execute("DO take_lock()")
	requireState := createSessionState(movable)
	p.RunCLI("migrate", "cutover")
	requireState()
	tableOwner.requireError(errorSessionEnded, "DO 1")
	lockHolder.requireError(errorSessionEnded, "DO 1")
}
