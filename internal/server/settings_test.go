package server

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

func TestAccountLimitsApplyToLoginsAndStatements(t *testing.T) {
	server := startServer(t, Config{})
	root := connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (a INT)",
		"CREATE USER u IDENTIFIED BY 'old' WITH MAX_QUERIES_PER_HOUR 4 MAX_UPDATES_PER_HOUR 1 FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME UNBOUNDED",
		"GRANT INSERT ON d.* TO u", "ALTER USER u IDENTIFIED BY 'new' RETAIN CURRENT PASSWORD")
	user := sqlclient.Endpoint{Address: server.root.Address, User: "u"}
	requireLogin := func(expectedNumber uint16, password string) {
		t.Helper()
		user.Password = password
		_, err := tryConnect(t, user)
		require.Equal(t, expectedNumber, sqlclient.GetErrorNumber(err), "%v", err)
	}
	for range 2 { // The second login of each password uses the cache.
		requireLogin(0, "old")
		requireLogin(0, "new")
	}
	requireOutcome(t, 0, root, "ALTER USER u DISCARD OLD PASSWORD")
	requireLogin(1045, "old")
	requireLogin(3955, "old")
	requireLogin(3955, "new")
	requireOutcome(t, 0, root, "ALTER USER u ACCOUNT UNLOCK PASSWORD REQUIRE CURRENT")
	requireLogin(0, "new")

	session := connect(t, user)
	requireOutcome(t, 0, root, "FLUSH USER_RESOURCES")
	requireOutcome(t, 0, session, "INSERT INTO d.t VALUES (1)")
	requireOutcome(t, 1226, session, "INSERT INTO d.t VALUES (2)")
	requireOutcome(t, 1226, session, "SET PASSWORD = 'next'")
	requireOutcome(t, 0, session, "SELECT 1")
	requireOutcome(t, 1226, session, "SELECT 1")
	requirePasswordChange := func(expectedNumber uint16, statement string) {
		requireOutcome(t, 0, root, "FLUSH USER_RESOURCES")
		requireOutcome(t, expectedNumber, session, statement)
	}
	requirePasswordChange(3892, "SET PASSWORD = 'next'")
	requirePasswordChange(3891, "SET PASSWORD = 'next' REPLACE 'old'")
	requireOutcome(t, 0, root, "SET GLOBAL password_reuse_interval = 1, GLOBAL max_user_connections = 1")
	requirePasswordChange(0, "SET PASSWORD = 'next' REPLACE 'new'")
	requirePasswordChange(3638, "SET PASSWORD = 'next' REPLACE 'next'")
	requireLogin(1203, "next")
}

func TestSetGlobalTakesEffectOrIsRefused(t *testing.T) {
	server := startServer(t, Config{SlowQueryThreshold: time.Hour})
	root := connect(t, server.root, "SET GLOBAL long_query_time = 0, GLOBAL max_allowed_packet = 2048", "DO @earlier_session")
	for _, assignment := range []string{"sort_buffer_size = 1000000", "max_error_count = 5", "slow_query_log = ON", "character_set_client = latin1"} {
		requireOutcome(t, 1235, root, "SET GLOBAL "+assignment)
	}
	session := connect(t, server.root, "DO @later_session")
	log, err := os.ReadFile(server.logPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "later_session")
	require.NotContains(t, string(log), "earlier_session")
	largeStatement := "DO '" + strings.Repeat("x", 2048) + "'"
	requireOutcome(t, 0, root, largeStatement)
	requireOutcome(t, 1153, session, largeStatement)
}

func TestOnlyChangesCountAsUpdates(t *testing.T) {
	server := startServer(t, Config{})
	connect(t, server.root, "CREATE DATABASE d", "CREATE TABLE d.t (a INT)", "CREATE USER u IDENTIFIED BY 'p' WITH MAX_UPDATES_PER_HOUR 1", "GRANT ALL ON d.* TO u")
	user := connect(t, sqlclient.Endpoint{Address: server.root.Address, User: "u", Password: "p"}, "USE d", "SET autocommit = 0",
		"WITH c AS (SELECT 1) SELECT * FROM c, t", "WITH c AS (SELECT 1) SELECT * FROM c, t FOR UPDATE", "PREPARE s FROM 'DO 1'", "DROP PREPARE s",
		"WITH c AS (SELECT 1) UPDATE t SET a = 1")
	requireOutcome(t, 1226, user, "DELETE FROM t")
}
