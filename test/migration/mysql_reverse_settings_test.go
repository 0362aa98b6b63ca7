//go:build mysql

package migration_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestSourceSettingsCannotBlockRollback(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--disabled-storage-engines=Archive,MyISAM")
	k.createLedger()
	k.follow()
	for variable, value := range map[string]string{
		"replica_max_allowed_packet": "1048576", "max_binlog_cache_size": "1048576", "max_binlog_stmt_cache_size": "4096",
		"innodb_default_row_format": "compact", "default_storage_engine": "MyISAM", "replica_exec_mode": "IDEMPOTENT", "default_table_encryption": "ON",
	} {
		k.execute("SET GLOBAL " + variable + " = " + value)
		k.requireRejection(variable, "migrate", "cutover")
		k.execute("SET GLOBAL " + variable + " = DEFAULT")
	}
	k.execute("INSTALL COMPONENT 'file://component_validate_password'", "SET GLOBAL max_join_size = 1")
	k.RunCLI("migrate", "cutover", "--exclude", "component:component_validate_password,setting:max_join_size")
	k.execute("SET GLOBAL max_join_size = DEFAULT")
	pool := k.connect(k.Nodes[0])
	clustertest.Execute(t, pool, "CREATE ROLE clerks", "CREATE USER clerk IDENTIFIED BY 'Long-password-1'")
	for _, statement := range []string{
		"CREATE USER native IDENTIFIED WITH mysql_native_password BY 'Long-password-1'", "CREATE USER guest", "ALTER USER clerk IDENTIFIED BY ''",
		"CREATE TABLE disabled (id INT) ENGINE = myisam", "ALTER TABLE totals ENGINE = MyISAM",
	} {
		_, err := pool.ExecContext(t.Context(), statement)
		require.ErrorContains(t, err, "migrate finish", statement)
	}
	k.execute("SET GLOBAL sql_require_primary_key = ON, GLOBAL sql_generate_invisible_primary_key = ON, GLOBAL max_allowed_packet = 1048576",
		"STOP REPLICA", "START REPLICA")
	clustertest.Execute(t, pool, "CREATE TABLE keyless (content LONGBLOB)", "INSERT INTO keyless VALUES (REPEAT('x', 2000000))",
		"UPDATE keyless SET content = 'short'", "ALTER TABLE totals DROP PRIMARY KEY")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestReverseStreamVerifiesTheCluster(t *testing.T) {
	// This host reaches the node's socket, but is not a loopback address.
	const host = "0.0.0.0"
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	node, directory := k.Nodes[0], t.TempDir()
	// Only a node without peers may advertise host.
	node.Arguments = []string{"node", "--data-dir", t.TempDir(), "--witness-dir", t.TempDir(), "--memory=1GiB", "--http-listen", k.GetHTTPAddress(0),
		"--listen", node.Address, "--advertise", strings.Replace(node.Address, "127.0.0.1", host, 1)}
	clustertest.RunCLI(t, "certificates", "--output", directory, host, "other-host")
	authorityPath := filepath.Join(directory, "ca.crt")
	restartWithCertificate := func(subject string) {
		node.Arguments = append(node.Arguments,
			"--sql-tls-cert", filepath.Join(directory, subject, "node.crt"), "--sql-tls-key", filepath.Join(directory, subject, "node.key"))
		clustertest.Restart(t, node)
	}
	restartWithCertificate("other-host")
	k.startMigration("--tls-skip-verify")
	k.RunCLI("migrate", "wait", "--tls-skip-verify")
	k.requireRejection("cannot verify the cluster", "migrate", "cutover", "--tls-skip-verify", "--reverse-tls-ca", authorityPath)
	restartWithCertificate(host)
	k.requireRejection("--reverse-tls-ca", "migrate", "cutover", "--tls-skip-verify")
	require.Zero(t, tryWrite(t, k.source))

	k.RunCLI("migrate", "cutover", "--tls-skip-verify", "--reverse-tls-ca", authorityPath)
	clustertest.Restart(t, node)
	k.writeEntries(k.connect(node), 1)
	require.Equal(t, "YES", queryValue(t, k.source, "SELECT SSL_VERIFY_SERVER_CERTIFICATE FROM performance_schema.replication_connection_configuration"))
	k.RunCLI("migrate", "rollback", "--tls-skip-verify")
	k.requireSameData()
}
