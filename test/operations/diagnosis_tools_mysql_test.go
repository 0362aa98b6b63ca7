//go:build mysql

package operations

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestMySQLMonitoringToolsReadANode(t *testing.T) {
	t.Parallel()
	logPath := filepath.Join(t.TempDir(), "slow.log")
	endpoint := clustertest.Start(t, 1, "--slow-query-log", logPath).Leader().Endpoint
	openClientSession(t, endpoint, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "SET long_query_time = 0",
		"CREATE USER exporter IDENTIFIED BY 'secret'", "GRANT PROCESS, REPLICATION CLIENT ON *.* TO exporter",
		"INSERT INTO t VALUES (1, 'secret')", "INSERT INTO t VALUES (2, 'secret')",
		"SELECT * FROM t WHERE id > 0", "SELECT *\nFROM t WHERE id > 1;", "SELECT 1 AS `last\n# Time: 1`")

	t.Run("pt-query-digest", func(t *testing.T) {
		require.NotContains(t, waitForFileText(t, logPath, "`last # Time: 1`;\n"), "secret")
		output, err := exec.CommandContext(t.Context(), "pt-query-digest", "--no-version-check", "--filter", "$event->{arg} =~ /FROM t/", logPath).CombinedOutput()
		require.NoError(t, err, string(output))
		for _, expected := range []string{`Overall: 2 total, 1 unique`, `Rows sent +100 +3 +1 +2 `, `Rows examine +100 +3 +1 +2 `, `Lock time `, `Databases +d\n`, `Users +root\n`, `SELECT \* FROM t WHERE id > \?`} {
			require.Regexp(t, expected, string(output))
		}
	})

	t.Run("mysqld_exporter", func(t *testing.T) {
		reservation, err := ports.ReserveOne()
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		address := ports.FormatAddress(reservation.First)
		exporter := exec.CommandContext(t.Context(), "prometheus-mysqld-exporter", "--web.listen-address", address)
		exporter.Env = []string{fmt.Sprintf("DATA_SOURCE_NAME=exporter:secret@tcp(%s)/", endpoint.Address)}
		exporter.Stderr = t.Output()
		require.NoError(t, exporter.Start())
		t.Cleanup(func() { _ = exporter.Wait() }) // The end of the context kills it.
		clustertest.WaitUntil(t, func() error {
			socket, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			return socket.Close()
		})
		_, metrics := fetchURL(t, "http://"+address+"/metrics")
		for _, expected := range []string{
			"up 1", "exporter_last_scrape_error 0", `global_status_commands_total{command="insert"} 2`, "global_status_innodb_row_lock_waits 0",
			"global_status_questions ", "global_status_slow_queries ", "global_status_threads_connected ", "global_variables_max_connections ",
		} {
			require.Contains(t, metrics, "\nmysql_"+expected)
		}
	})
}
