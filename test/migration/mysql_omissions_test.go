//go:build mysql

package migration_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// listExclusions returns the flag values that a refusal prints.
func listExclusions(output string) (exclusions []string) {
	for _, match := range regexp.MustCompile(`Pass --exclude (\S+)`).FindAllStringSubmatch(output, -1) {
		exclusions = append(exclusions, match[1])
	}
	return exclusions
}

// tryLogin returns 0 if the leader accepts the password, and otherwise the error number.
func (k *takeover) tryLogin(user, password string) int {
	return k.tryLoginAt(k.Leader().Endpoint, user, password)
}

func (k *takeover) tryLoginAt(endpoint sqlclient.Endpoint, user, password string) int {
	endpoint.User, endpoint.Password = user, password
	pool := endpoint.Open("")
	defer pool.Close()
	err := pool.PingContext(k.t.Context())
	require.Equal(k.t, err == nil, sqlclient.GetErrorNumber(err) == 0, err)
	return int(sqlclient.GetErrorNumber(err))
}

func TestStartAndCutoverRefuseEachOmissionUntilItIsExcluded(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE EVENT `purge, daily` ON SCHEDULE EVERY 1 DAY DO DO UUID_SHORT()", "CREATE USER certified REQUIRE X509", "CREATE USER named@'app.example'",
		"CREATE USER dropped", "CREATE USER recreated", "CREATE ROLE reader", "GRANT SELECT ON shop.* TO reader",
		"SET GLOBAL sql_mode = 'PIPES_AS_CONCAT,HIGH_NOT_PRECEDENCE'")
	exclusions := listExclusions(k.requireRejection("error: EVENT", "migrate", "start", "--source", k.sourceEndpoint.FormatURL()))
	require.ElementsMatch(t, []string{
		"event:shop.purge+2C+20daily", "account:certified@%", "account:named@app.example", "setting:sql_mode.HIGH_NOT_PRECEDENCE",
	}, exclusions)
	k.requireRejection("expected KIND:NAME", "migrate", "check", "--source", k.sourceEndpoint.FormatURL(), "--exclude", "purge")
	output := k.RunCLI("migrate", "start", "--source", k.sourceEndpoint.FormatURL(), "--exclude", strings.Join(exclusions, ","), "--exclude", "event:shop.typo")
	for _, expected := range []string{"warning: EVENT `shop`.`purge, daily` (excluded)", "warning: account 'root'", "warning: --exclude event:shop.typo"} {
		require.Contains(t, output, expected)
	}
	k.RunCLI("migrate", "wait")

	k.execute("DROP USER recreated", "SET sql_mode = 'HIGH_NOT_PRECEDENCE'", "CREATE PROCEDURE negate() SELECT NOT 1 BETWEEN -5 AND 5")
	k.execute("SET sql_log_bin = 0", "DROP USER dropped")
	k.requireCaughtUp()
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "CREATE USER certified IDENTIFIED BY 'replacement', recreated DEFAULT ROLE reader")
	k.execute("CREATE EVENT late ON SCHEDULE EVERY 1 DAY DO DO UUID_SHORT()", "SET GLOBAL mandatory_roles = 'reader'",
		"INSTALL PLUGIN connection_control SONAME 'connection_control.so'", "INSTALL COMPONENT 'file://component_query_attributes'")
	k.waitUntilApplied()
	exclusions = listExclusions(k.requireRejection("error: EVENT", "migrate", "cutover"))
	require.ElementsMatch(t, []string{
		"procedure:shop.negate", "event:shop.late", "setting:mandatory_roles", "plugin:CONNECTION_CONTROL", "component:component_query_attributes",
	}, exclusions)
	k.requireOnlySourceWritable()
	k.RunCLI("migrate", "cutover", "--exclude", strings.Join(exclusions, ","))

	require.Equal(t, "PIPES_AS_CONCAT", queryValue(t, k.connect(k.Leader()), "SELECT '' || @@sql_mode"))
	_, err := cluster.ExecContext(t.Context(), "CALL negate()")
	require.EqualValues(t, 1235, sqlclient.GetErrorNumber(err))
	require.Equal(t, "certified,recreated", queryValue(t, cluster,
		"SELECT GROUP_CONCAT(user ORDER BY user) FROM mysql.user WHERE user IN ('certified', 'dropped', 'recreated')"))
	endpoint := k.Leader().Endpoint
	endpoint.User, endpoint.Password = "certified", "replacement"
	require.Equal(t, "1", queryValue(t, clustertest.Connect(t, endpoint, database), "SELECT COUNT(*) FROM totals"))
}

func TestCutoverCarriesEveryClauseOfAnAccount(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE USER rotated IDENTIFIED BY 'first' WITH MAX_CONNECTIONS_PER_HOUR 99 PASSWORD HISTORY 5 "+
		`FAILED_LOGIN_ATTEMPTS 9 PASSWORD_LOCK_TIME 2 COMMENT 'it''s \\ "é"'`, "ALTER USER rotated IDENTIFIED BY 'second' RETAIN CURRENT PASSWORD",
		"CREATE USER aged IDENTIFIED BY 'aged'", "SET GLOBAL default_password_lifetime = 30",
		"UPDATE mysql.user SET password_last_changed = NOW() - INTERVAL 31 DAY WHERE user = 'aged'")
	k.follow()
	require.Zero(t, k.tryLogin("rotated", "first"))
	k.execute("ALTER USER rotated DISCARD OLD PASSWORD")
	k.requireCaughtUp()
	require.Equal(t, 1045, k.tryLogin("rotated", "first"))
	k.execute(`ALTER USER rotated IDENTIFIED BY 'third' RETAIN CURRENT PASSWORD PASSWORD EXPIRE INTERVAL 90 DAY ATTRIBUTE '{"team": 7}'`)
	k.RunCLI("migrate", "cutover")

	cluster := k.connect(k.Leader())
	const definitionQuery = "SELECT CONCAT_WS(' ', max_connections, password_lifetime, Password_reuse_history, User_attributes, ATTRIBUTE) " +
		"FROM mysql.user u, information_schema.USER_ATTRIBUTES a WHERE u.user = 'rotated' AND a.user = 'rotated'"
	for _, query := range []string{definitionQuery, "SELECT password_last_changed FROM mysql.user WHERE user = 'aged'"} {
		require.Equal(t, queryValue(t, k.source, query), queryValue(t, cluster, query))
	}
	require.Zero(t, k.tryLogin("rotated", "second"))
	require.Zero(t, k.tryLogin("rotated", "third"))
	require.Equal(t, 1862, k.tryLogin("aged", "aged"))
	_, err := cluster.ExecContext(t.Context(), "ALTER USER rotated IDENTIFIED BY 'first'")
	require.EqualValues(t, 3638, sqlclient.GetErrorNumber(err))

	clustertest.Execute(t, cluster, `ALTER USER rotated IDENTIFIED BY 'fourth' RETAIN CURRENT PASSWORD PASSWORD EXPIRE NEVER ATTRIBUTE '{"team": null}'`)
	k.RunCLI("migrate", "rollback")
	require.Equal(t, queryValue(t, cluster, definitionQuery), queryValue(t, k.source, definitionQuery))
}

func TestCarriedSettingsTakeEffectOnEveryNode(t *testing.T) {
	k := newMySQLTakeover(t, 3, "--innodb-rollback-on-timeout=ON", "--innodb-lock-wait-timeout=1", "--block-encryption-mode=aes-256-cbc",
		"--max-allowed-packet=1G", "--sql-require-primary-key=ON", "--activate-all-roles-on-login=ON", "--local-infile=OFF")
	k.createLedger()
	k.execute("INSERT INTO entries VALUES (1, HEX(AES_ENCRYPT('card', 'key', '0123456789abcdef')))",
		"CREATE USER app IDENTIFIED BY 'app'", "CREATE ROLE writer", "GRANT ALL ON shop.* TO writer", "GRANT writer TO app")
	k.follow()
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, k.openSession(k.connect(k.Leader())), "BEGIN", "SELECT * FROM totals FOR UPDATE")
	for _, node := range k.Nodes {
		endpoint := node.Endpoint
		endpoint.User, endpoint.Password = "app", "app"
		session := k.openSession(clustertest.Connect(t, endpoint, database))
		clustertest.Execute(t, session, "BEGIN", "INSERT INTO entries (note) VALUES ('rolled back')")
		_, err := session.ExecContext(t.Context(), "UPDATE totals SET entry_count = 1")
		require.EqualValues(t, 1205, sqlclient.GetErrorNumber(err))
		clustertest.Execute(t, session, "COMMIT")
		require.Equal(t, "card", queryValue(t, session, "SELECT AES_DECRYPT(UNHEX(note), 'key', '0123456789abcdef') FROM entries FOR SHARE"))
		require.Equal(t, "1", queryValue(t, session, "SELECT @@innodb_rollback_on_timeout"))
		_, err = session.ExecContext(t.Context(), "CREATE TABLE keyless (a INT)")
		require.EqualValues(t, 3750, sqlclient.GetErrorNumber(err))
	}
	// Unlike the driver of the other connections, this client has no packet limit of its own.
	connection, err := client.Connect(k.Leader().Address, "app", "app", database, func(connection *client.Conn) error {
		return connection.SetCapability(mysql.CLIENT_LOCAL_FILES)
	})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Execute("LOAD DATA LOCAL INFILE 'rows.tsv' INTO TABLE entries")
	require.ErrorContains(t, err, "3948")
	_, err = connection.Execute("DO 1 /*" + strings.Repeat("x", 65<<20) + "*/")
	require.NoError(t, err)
}

func TestCutoverRefusesAnOmissionInTheBacklog(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE documents (id INT PRIMARY KEY, content TEXT)")
	k.follow()
	k.RunCLI("migrate", "pause")
	k.execute("SET cte_max_recursion_depth = 300000",
		"INSERT INTO documents WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300000) SELECT i, SHA2(i, 256) FROM n",
		"CREATE EVENT late ON SCHEDULE EVERY 1 DAY DO DO UUID_SHORT()")
	k.RunCLI("migrate", "resume")
	k.requireRejection("error: EVENT", "migrate", "cutover")
}

func TestLoadableFunctionsDoNotStopStream(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	clustertest.Execute(t, clustertest.Connect(t, k.sourceEndpoint, ""),
		"CREATE FUNCTION service_get_read_locks RETURNS INT SONAME 'locking_service.so'", "DROP FUNCTION service_get_read_locks",
		"CREATE FUNCTION shop.stored() RETURNS INT DETERMINISTIC RETURN 1", "DROP FUNCTION IF EXISTS shop.stored")
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
}
