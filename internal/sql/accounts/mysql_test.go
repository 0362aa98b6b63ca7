//go:build mysql

package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var comparedStatements = []string{
	"CREATE USER u IDENTIFIED BY 'pass''word', n@'10.%' IDENTIFIED WITH mysql_native_password BY 'native'", "CREATE USER u", "CREATE ROLE r, s",
	"GRANT SELECT, INSERT, PROCESS, CREATE TEMPORARY TABLES ON *.* TO u", "GRANT BACKUP_ADMIN, ROLE_ADMIN ON *.* TO u",
	"GRANT CONNECTION_ADMIN ON *.* TO u WITH GRANT OPTION", "GRANT ALL ON `d\\_%`.* TO u WITH GRANT OPTION", "GRANT RELOAD ON d.* TO u",
	"GRANT SELECT (b, a), UPDATE (a), DELETE ON d.t TO u", "GRANT EXECUTE ON d.t TO u", "GRANT BACKUP_ADMIN ON d.* TO u",
	"GRANT EXECUTE ON PROCEDURE d.p TO u", "GRANT SELECT ON d.* TO absent", "GRANT SELECT ON t TO u", "GRANT r TO u", "GRANT s TO u WITH ADMIN OPTION",
	"GRANT SELECT ON d.absent TO u", "GRANT CREATE ON d.absent TO u", "GRANT SELECT (absent) ON d.t TO u", "GRANT CREATE, SELECT (a) ON d.other TO u",
	"GRANT EXECUTE ON FUNCTION d.p TO u", "GRANT NO_SUCH_PRIVILEGE ON *.* TO u", "GRANT u TO r", "GRANT r TO r", "REVOKE absent FROM u", "REVOKE r FROM n@'10.%'",
	"REVOKE SELECT (b) ON d1.t FROM u", "REVOKE EXECUTE ON PROCEDURE d.p FROM n@'10.%'", "REVOKE INSERT (b) ON d.t FROM u", "GRANT SELECT ON information_schema.* TO u",
	"REVOKE INSERT (a) ON d.t FROM u", "REVOKE INSERT ON d.t FROM u", "REVOKE DELETE ON `d\\_%`.* FROM u", "REVOKE DELETE ON `d\\_%`.* FROM u", "REVOKE ALTER ROUTINE ON PROCEDURE d.p FROM u",
	"GRANT absent TO u", "SET DEFAULT ROLE r TO u", "SET DEFAULT ROLE r TO n@'10.%'", "REVOKE UPDATE (a) ON d.t FROM u", "REVOKE SELECT ON d.t FROM u",
	"REVOKE SELECT ON e.* FROM u", "REVOKE IF EXISTS SELECT ON e.* FROM u", "REVOKE SELECT ON d.t FROM n@'10.%'", "REVOKE INSERT, ROLE_ADMIN ON *.* FROM u",
	"REVOKE GRANT OPTION ON `d\\_%`.* FROM u", "RENAME USER s TO s2", "CREATE USER x", "RENAME USER x TO y", "RENAME USER x TO z", "RENAME USER y TO u", "DROP ROLE s", "DROP USER absent, u",
	"ALTER USER absent ACCOUNT LOCK", "ALTER USER u REQUIRE SSL WITH MAX_USER_CONNECTIONS 5 ACCOUNT LOCK", "CREATE USER h IDENTIFIED WITH mysql_native_password AS 'short'",
	"GRANT UPDATE (a) ON d.t TO u WITH GRANT OPTION", "GRANT USAGE ON *.* TO u WITH GRANT OPTION", "REVOKE ALL ON *.* FROM u", "GRANT SELECT ON d.* TO u",
	"REVOKE ALL PRIVILEGES, GRANT OPTION FROM u", "GRANT ALL ON d.t TO u", "GRANT USAGE ON d.* TO u WITH GRANT OPTION",
	"GRANT ROLE_ADMIN, SELECT ON *.* TO u", "GRANT SELECT (a) ON d.t TO n@'10.%'",
	"CREATE USER p PASSWORD HISTORY 2", "SET PASSWORD FOR p = 'a' RETAIN CURRENT PASSWORD", "SET PASSWORD FOR p = 'a'", "SET PASSWORD FOR p = 'b'",
	"SET PASSWORD FOR p = 'a'", "SET PASSWORD FOR p = 'c'", "SET PASSWORD FOR p = 'a'", "ALTER USER p IDENTIFIED BY '' RETAIN CURRENT PASSWORD",
	"ALTER USER p IDENTIFIED WITH mysql_native_password BY 'd' RETAIN CURRENT PASSWORD", "ALTER USER p IDENTIFIED BY 'd' REPLACE 'a'",
	"CREATE USER q IDENTIFIED BY 'a' RETAIN CURRENT PASSWORD", "ALTER USER p ATTRIBUTE '[1]'", "ALTER USER p PASSWORD EXPIRE INTERVAL 0 DAY",
	"ALTER USER p FAILED_LOGIN_ATTEMPTS 40000", "ALTER USER p DISCARD OLD PASSWORD", "ALTER USER p COMMENT 'a' ACCOUNT LOCK",
	"ALTER USER u WITH MAX_QUERIES_PER_HOUR 1 MAX_UPDATES_PER_HOUR 2 MAX_CONNECTIONS_PER_HOUR 3 PASSWORD EXPIRE INTERVAL 4 DAY PASSWORD HISTORY 5",
	`ALTER USER u PASSWORD REUSE INTERVAL 6 DAY PASSWORD REQUIRE CURRENT FAILED_LOGIN_ATTEMPTS 7 PASSWORD_LOCK_TIME UNBOUNDED COMMENT 'a''b\\c'`,
	`ALTER USER n@'10.%' PASSWORD EXPIRE NEVER PASSWORD REQUIRE CURRENT OPTIONAL PASSWORD_LOCK_TIME 2 ATTRIBUTE '{"bb": [1.50], "c": {}}'`,
}

// After each statement, the error number and SHOW GRANTS equal MySQL's. At the end, MySQL's accounts import exactly.
func TestAccountStatementsMatchMySQL(t *testing.T) {
	database := mysqltest.Start(t, "--mysql-native-password=ON", "--print-identified-with-as-hex=ON").Connect(t, "")
	query := func(text string) (rows []string) {
		result, err := database.Query(text)
		require.NoError(t, err)
		for result.Next() {
			rows = append(rows, "")
			require.NoError(t, result.Scan(&rows[len(rows)-1]))
		}
		require.NoError(t, result.Err())
		return rows
	}
	for _, text := range testObjects {
		query(text)
	}
	set, user, nativeUser := newTestSet(t), Name{"u", "%"}, Name{"n", "10.%"}
	for _, text := range comparedStatements {
		_, expectedErr := database.Exec(text)
		var err error
		set, _, err = execute(set, Root, text)
		require.Equal(t, sqlclient.GetErrorNumber(expectedErr), getErrorNumber(err), "%s: %v, %v", text, expectedErr, err)
		require.Equal(t, query("SHOW GRANTS FOR u"), set.Lookup(user).formatGrants(), text)
	}
	query("GRANT ALL ON *.* TO r WITH GRANT OPTION")
	imported := newTestSet(t)
	for _, name := range []Name{user, nativeUser, {"r", "%"}} {
		definition, grants := query("SHOW CREATE USER "+name.Quote()), query("SHOW GRANTS FOR "+name.Quote())
		for _, text := range append(definition, grants...) {
			var err error
			imported, err = imported.ApplyReplicated(Session{}, text)
			require.NoError(t, err, text)
		}
		account := imported.Lookup(name)
		require.Equal(t, definition[0], account.formatCreateUser(formatIdentifiedClause(account)))
		require.Equal(t, grants, account.formatGrants())
	}
	require.Equal(t, set.Lookup(nativeUser).Credential, imported.Lookup(nativeUser).Credential)
	require.True(t, new(Registry).VerifyPassword(imported.Lookup(user), "pass'word"))
	require.False(t, new(Registry).VerifyPassword(imported.Lookup(user), "password"))

	// MySQL accepts the logged form of a statement, and the password matches the hash in it.
	_, logged, err := execute(set, Root, "CREATE USER logged IDENTIFIED BY 'secret'")
	require.NoError(t, err)
	query(logged)
	endpoint := sqlclient.Endpoint{Address: "127.0.0.1:" + query("SELECT @@port")[0], User: "logged", Password: "secret"}
	pool := endpoint.Open("")
	defer pool.Close()
	require.NoError(t, pool.Ping())
}
