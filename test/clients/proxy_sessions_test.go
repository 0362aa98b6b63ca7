//go:build mysql

package clients

import (
	"context"
	"crypto/tls"
	"database/sql"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	protocolclient "github.com/go-mysql-org/go-mysql/client"
	protocol "github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// switchCommands move the writes to the cluster, back, and to the cluster again.
var switchCommands = []string{"cutover", "rollback", "cutover"}

func TestProxiedSessionsKeepTheirState(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, "--mysql-native-password=ON", "--local-infile=ON", "--skip-name-resolve")
	p := startProxiedCluster(t, server.Endpoint, "CREATE ROLE auditor", "GRANT auditor TO app", "CREATE TABLE files (content LONGBLOB)",
		"CREATE PROCEDURE set_hidden_state() SET @hidden = 'from a procedure', div_precision_increment = 2",
		"CREATE PROCEDURE use_temporary_table(keeps BOOL) BEGIN CREATE TEMPORARY TABLE scratch (id INT); IF NOT keeps THEN DROP TABLE scratch; END IF; END",
		"CREATE FUNCTION take_lock() RETURNS INT NO SQL RETURN GET_LOCK('job', 0)")
	follower := p.Followers()[0]
	checkProxiedLogins(p)
	checkProxiedKill(p)

	clients := []client{p.connect(follower, func(config *mysql.Config) { config.MultiStatements, config.MaxAllowedPacket = true, 1<<20 }), p.connect(p.Leader())}
	checks := []func(){createSessionState(clients[0]), createSessionState(clients[1])}
	c := clients[0]
	c.execute("CALL set_hidden_state(); CALL use_temporary_table(FALSE); SET ROLE auditor", "PREPARE named FROM 'SELECT ''it''''s'', @@div_precision_increment'", "SET @step = 0")
	resetClient, err := protocolclient.Connect(follower.Address, proxiedUser, proxiedPassword, proxiedDatabase)
	require.NoError(t, err)
	defer resetClient.Close()
	checkResetDiscardsMovedState(t, resetClient, 0)
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("first\nsecond\n") })
	for index, command := range switchCommands {
		p.RunCLI("migrate", "proxy", "--enable", "--drain-timeout", "300ms")
		var unmovable []client
		for _, statement := range []string{"CALL use_temporary_table(TRUE)", "DO take_lock()", "BEGIN"} {
			unmovable = append(unmovable, p.connect(follower))
			unmovable[len(unmovable)-1].execute(statement)
		}
		unmovable[2].execute("INSERT INTO entries (note) VALUES ('uncommitted')")
		p.waitForStatusText("a named lock", "a temporary table", "a transaction that is older", "connection ", "app@127.0.0.1 to "+follower.Address)

		output := p.RunCLI("migrate", command)
		if command == "cutover" {
			require.Contains(t, output, "Still connected directly to the source: root@127.0.0.1 (1).")
		}
		for _, ended := range unmovable {
			ended.requireError(errorSessionEnded, "COMMIT")
			require.Error(t, ended.PingContext(t.Context()))
		}
		for _, requireState := range checks {
			requireState()
		}
		require.Equal(t, command == "rollback", p.isOnSource(c))
		c.requireRows(fmt.Sprintf("from a procedure,`auditor`@`%%`,%d", index+1), "SELECT @hidden, CURRENT_ROLE(), @step := @step + 1")
		c.requireRows("it's,2", "EXECUTE named")
		c.requireRows("0", "SELECT COUNT(*) FROM entries WHERE note = 'uncommitted'")
		c.execute("DELETE FROM files", "LOAD DATA LOCAL INFILE 'Reader::"+t.Name()+"' INTO TABLE files LINES TERMINATED BY X'0a'")
		require.NoError(t, c.try("INSERT INTO files VALUES (?)", make([]byte, 3<<20)), "long data")
		c.requireRows("5;6;3145728", "SELECT LENGTH(content) FROM files ORDER BY 1")
		checkResetDiscardsMovedState(t, resetClient, index+1)
		checks = append(checks, createSessionState(p.connect(follower)))
	}

	require.Contains(t, p.RunCLI("migrate", "finish"), "Still connected directly to the source: root@127.0.0.1 (1).")
	require.Nil(t, p.Status().Migration.Proxy)
	server.Kill()
	for _, requireState := range checks {
		requireState()
	}
	require.NoError(t, filepath.WalkDir(filepath.Dir(follower.DataDirectory), func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), proxiedPassword) {
			return fmt.Errorf("%s contains the application's password", path)
		}
		return nil
	}))
}

// checkResetDiscardsMovedState follows each switch. It sets a variable, and resets the connection after the next switch.
func checkResetDiscardsMovedState(t *testing.T, conn *protocolclient.Conn, switchCount int) {
	result, err := conn.Execute("SELECT @discarded IS NOT NULL, @discarded := 1")
	require.NoError(t, err)
	require.EqualValues(t, switchCount%2, result.Values[0][0].AsInt64())
	if switchCount%2 == 1 {
		conn.ResetSequence()
		require.NoError(t, conn.WritePacket([]byte{0, 0, 0, 0, protocol.COM_RESET_CONNECTION}))
		_, err = conn.ReadOKPacket()
		require.NoError(t, err)
	}
}

func checkProxiedLogins(p proxiedCluster) {
	t, endpoint := p.t, getApplicationEndpoint(p.Followers()[0])
	identification := " BY '" + proxiedPassword + "'"
	p.source.execute("CREATE USER native IDENTIFIED WITH mysql_native_password"+identification, "CREATE USER passwordless")
	for _, account := range []string{"remote@127.0.0.2", "twin@127.0.0.2", "twin@127.0.0.1", "limited@127.0.0.2", "limited@127.0.0.1"} {
		p.source.execute("CREATE USER " + account + " IDENTIFIED" + identification)
	}
	p.source.execute("GRANT ALL ON shop.* TO limited@127.0.0.1")
	p.RunCLI("migrate", "verify") // It returns once the cluster has the accounts.
	warnings := p.RunCLI("migrate", "proxy", "--enable")
	require.Contains(t, warnings, "'remote'@'127.0.0.2' cannot use the proxy")
	require.Contains(t, warnings, "'limited'@'127.0.0.2' cannot use the proxy")
	require.Equal(t, 2, strings.Count(warnings, "cannot use the proxy"))

	for _, endpoint.TLS = range []*tls.Config{nil, {InsecureSkipVerify: true}} {
		for user, password := range map[string]string{proxiedUser: proxiedPassword, "native": proxiedPassword, "passwordless": ""} {
			endpoint.User, endpoint.Password = user, password
			for _, statement := range []string{"FLUSH LOCAL PRIVILEGES", "DO 0"} { // The first empties the source's cache of passwords.
				p.source.execute(statement)
				c := connect(t, endpoint, "")
				c.requireRows(user+"@%", "SELECT CURRENT_USER()")
				require.True(t, p.isOnSource(c))
				require.NoError(t, c.Close())
			}
			endpoint.Password = "wrong"
			requireErrorNumber(t, sqlerror.AccessDenied, openPool(t, endpoint, "").Ping(), user)
		}
	}
	endpoint.Password = proxiedPassword
	for user, expected := range map[string]string{"twin": "", "remote": "the source sees the address of the node", "limited": "which has other privileges"} {
		endpoint.User = user
		err := openPool(t, endpoint, "", func(config *mysql.Config) {
			config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext
		}).Ping()
		if expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

// A driver cancels a statement with the connection ID of the handshake, which is the node's.
func checkProxiedKill(p proxiedCluster) {
	const statement = "SELECT COUNT(*) FROM archive.entries WHERE SLEEP(100)"
	victim, err := protocolclient.Connect(p.Leader().Address, proxiedUser, proxiedPassword, proxiedDatabase)
	require.NoError(p.t, err)
	defer victim.Close()
	result, err := victim.Execute("SELECT CONNECTION_ID()")
	require.NoError(p.t, err)
	for _, id := range []uint64{uint64(victim.GetConnectionID()), result.Values[0][0].AsUint64()} {
		done := make(chan error)
		go func() {
			_, err := victim.Execute(statement)
			done <- err
		}()
		p.source.waitUntilRunning(statement)
		killer := p.connect(p.Followers()[0])
		killer.execute(fmt.Sprint("KILL QUERY ", id))
		require.ErrorContains(p.t, <-done, "interrupted")
		require.NoError(p.t, victim.Ping())
	}
}

func TestProxyWaitsForTransactionsAndOutlivesTheSource(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t)
	p := startProxiedCluster(t, server.Endpoint)
	followers := p.Followers()
	c, idle, stale := p.connect(followers[0]), p.connect(followers[0]), p.connect(followers[1])
	requireIdleState := createSessionState(idle)
	staleID := stale.query("SELECT CONNECTION_ID()")
	require.NoError(t, followers[1].Signal(syscall.SIGSTOP))
	clustertest.WaitUntil(t, func() error {
		for _, member := range p.Status().Nodes {
			if !member.Reachable {
				return nil
			}
		}
		return sql.ErrNoRows
	})

	idle.query("SELECT SQL_CALC_FOUND_ROWS 1 UNION SELECT 2 LIMIT 1")
	transaction, err := c.BeginTx(context.Background(), &sql.TxOptions{Isolation: sql.LevelSerializable})
	require.NoError(t, err)
	done := make(chan error)
	go func() {
		_, err := p.TryCLI("migrate", "cutover")
		done <- err
	}()
	p.waitForStatusText(string(migration.PhaseCuttingOver))
	idle.requireRows("2", "SELECT FOUND_ROWS()")
	waiting := p.connect(followers[0]).start("INSERT INTO entries (note) VALUES ('after')")
	require.NoError(t, sqlclient.Execute(t.Context(), transaction, "INSERT INTO entries (note) VALUES ('before')"))
	require.NoError(t, transaction.Commit())
	require.NoError(t, <-done)
	require.NoError(t, <-waiting)
	c.requireRows("state;before;after", "SELECT note FROM entries ORDER BY id")

	// The paused node does not know of the cutover, so it must have lost its way to the source.
	p.source.requireRows("", "SELECT ID FROM performance_schema.processlist WHERE COMMAND <> 'Killed' AND ID = "+staleID)
	require.NoError(t, followers[1].Signal(syscall.SIGCONT))
	require.Error(t, stale.try("SELECT * FROM entries"))

	p.RunCLI("migrate", "finish")
	clustertest.WaitUntil(t, func() error {
		if sessions := p.source.query("SELECT ID FROM performance_schema.processlist WHERE USER = 'app'"); sessions != "" {
			return fmt.Errorf("sessions %s remain on the source", sessions)
		}
		return nil
	})
	server.Kill()
	requireIdleState()
}

func TestProtocolThroughTheProxy(t *testing.T) {
	t.Parallel()
	p := startProxiedCluster(t, mysqltest.Start(t, "--mysql-native-password=ON", "--local-infile=ON").Endpoint, "GRANT ALL ON *.* TO app WITH GRANT OPTION")
	runTests(t, "proxy", getApplicationEndpoint(p.Followers()[0]), []clientTest{
		{"values", testValues}, {"session_state", testSessionState}, {"transactions", testTransactions}, {"multi_statements", testMultiStatements},
		{"large_packets", testLargePackets}, {"load_data", testLoadData}, {"reset", testResetConnection}, {"kill", testKill}, {"node", testNode},
		{"charsets", testCharacterSets}, {"prepared_settings", testPreparedSettings}, {"named_locks", testNamedLocks},
	})
}

func TestSessionTrackingThroughTheProxy(t *testing.T) {
	t.Parallel()
	p := startProxiedCluster(t, mysqltest.Start(t).Endpoint)
	requireReports := openTrackingSession(t, getApplicationEndpoint(p.Followers()[0]), proxiedDatabase)
	requireReports()
	for _, command := range []string{"cutover", "rollback"} {
		p.RunCLI("migrate", command)
		requireReports()
	}
}
