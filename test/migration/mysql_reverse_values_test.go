//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestOldSourceComputesEqualValuesOrClusterRefuses(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t)
	server.LoadTimeZone(t, "Europe/Berlin")
	k := newTakeover(t, server.Endpoint, 1)
	k.execute("CREATE TABLE converted (id INT PRIMARY KEY, zone VARCHAR(30), local_time DATETIME AS (CONVERT_TZ('2020-01-01 00:00:00', '+00:00', zone)) STORED)",
		"CREATE TABLE cities (name VARCHAR(30) PRIMARY KEY)", "INSERT INTO cities VALUES ('Tokyo')",
		"CREATE TABLE periods (n INT, first TIMESTAMP, last TIMESTAMP, hours INT AS (TIMESTAMPDIFF(HOUR, first, last)) STORED)", "SET time_zone = 'Europe/Berlin'",
		"INSERT INTO periods (n, first, last) VALUES (1, '2020-01-01', '2020-07-01'), (2, '2020-01-01', '2020-07-01')")
	k.follow()
	k.execute("CREATE TABLE archived (n INT) ENGINE = ARCHIVE", "INSERT INTO archived VALUES (1)")
	k.RunCLI("migrate", "cutover")
	session := k.openSession(k.connect(k.Nodes[0]))
	clustertest.Execute(t, session, "DELETE FROM periods WHERE n = 1", "UPDATE periods SET n = 3", "INSERT INTO archived VALUES (2)",
		"INSERT INTO converted (id, zone) VALUES (1, 'Europe/Berlin'), (2, '+09:00'), (3, 'No/Zone')",
		"SET GLOBAL block_encryption_mode = 'aes-256-ecb', SESSION block_encryption_mode = 'aes-256-ecb'")
	for statement, expectedNumber := range map[string]int{
		"INSERT INTO converted (id, zone) VALUES (4, 'Asia/Tokyo')":                                                                 1235,
		"UPDATE IGNORE converted SET zone = 'Asia/Tokyo'":                                                                           1235,
		"ALTER TABLE cities ADD local_time DATETIME AS (CONVERT_TZ('2020-01-01 00:00:00', '+00:00', CONCAT('Asia/', name))) STORED": 1235,
		"ALTER TABLE cities ADD encrypted VARBINARY(64) DEFAULT (AES_ENCRYPT(name, 'key'))":                                         1235,
		"DELETE FROM archived": 1031,
	} {
		_, err := session.ExecContext(t.Context(), statement)
		require.EqualValues(t, expectedNumber, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
	}
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}
