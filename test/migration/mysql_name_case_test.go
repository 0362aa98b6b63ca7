//go:build mysql

package migration_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var nameCaseSeedCount = flag.Uint64("differential.name-case-seed-count", 1, "number of seeds of TestDifferentialMigrationWithLowerCaseTableNames")

// Even seeds use MySQL 5.7.
func TestDifferentialMigrationWithLowerCaseTableNames(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*nameCaseSeedCount; seed++ {
		options, arguments := []string{mysqltest.LowerCaseTableNames}, []string{"--databases", "SHOP"}
		if seed%2 == 0 {
			options, arguments = append(options, mysqltest.MySQL57), append(arguments, "--exclude", "defect:lost-cascades")
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runDifferentialMigration(t, seed, options, arguments) })
	}
}

// listMixedCaseStatements creates and fills objects whose names end with suffix, and an account of that name.
func listMixedCaseStatements(suffix string) (statements []string) {
	for _, format := range []string{
		"CREATE TABLE SHOP.Parent%s (id INT PRIMARY KEY, ratio FLOAT DEFAULT 1.2345678)",
		"CREATE TABLE Draft%s (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES Shop.PARENT%[1]s (id))",
		"RENAME TABLE DRAFT%s TO sHOP.Child%[1]s",
		"CREATE TRIGGER SHOP.AddChild%s AFTER INSERT ON Shop.PARENT%[1]s FOR EACH ROW INSERT INTO CHILD%[1]s VALUES (NEW.id)",
		"CREATE VIEW SHOP.View%s AS SELECT C.* FROM CHILD%[1]s c JOIN SHOP.PARENT%[1]s P ON p.id = C.id",
		"CREATE FUNCTION SHOP.Count%s() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(V.id) FROM VIEW%[1]s v)",
		"CREATE EVENT SHOP.Purge%s ON SCHEDULE EVERY 1 DAY DISABLE DO DELETE FROM CHILD%[1]s",
		"CREATE PROCEDURE SHOP.Fill%s() BEGIN INSERT INTO PARENT%[1]s (id) VALUES (1); CREATE TABLE Selected%[1]s LIKE CHILD%[1]s; END",
		"CALL SHOP.FILL%s()",
		"ALTER TABLE SELECTED%s ADD FOREIGN KEY (id) REFERENCES PARENT%[1]s (id), RENAME TO Selected%[1]s",
		"OPTIMIZE TABLE SHOP.PARENT%s",
		"CREATE USER %s IDENTIFIED BY 'account-password'",
		"GRANT SELECT ON SHOP.VIEW%s TO %[1]s",
		"GRANT EXECUTE ON FUNCTION SHOP.COUNT%s TO %[1]s",
	} {
		statements = append(statements, fmt.Sprintf(format, suffix))
	}
	return statements
}

func requireMixedCaseRows(t *testing.T, address, suffix string, expectedCount int) {
	t.Helper()
	pool := clustertest.Connect(t, sqlclient.Endpoint{Address: address, User: suffix, Password: "account-password"}, "ShoP")
	require.Equal(t, fmt.Sprintf("shop 1 %d %[1]d", expectedCount), queryValue(t, pool,
		fmt.Sprintf("SELECT CONCAT_WS(' ', DATABASE(), @@lower_case_table_names, COUNT(*), sHop.count%s()) FROM vIEW%[1]s", suffix)))
}

func TestLowerCaseTableNamesCutoverAndRollback(t *testing.T) {
	t.Parallel()
	for version, options := range map[string][]string{"8.4": nil, "5.7": {mysqltest.MySQL57}} {
		t.Run(version, func(t *testing.T) {
			k := newMySQLTakeover(t, 3, append(options, mysqltest.LowerCaseTableNames)...)
			k.createLedger()
			k.execute(append(listMixedCaseStatements("Loaded"), "CREATE TABLE Skipped (id INT)", "CREATE DATABASE Other")...)
			selection := []string{"--databases", "Shop,SHOP", "--exclude-tables", "SHOP.SKIPPED"}
			clustertest.Execute(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "CREATE DATABASE Local")
			k.requireRejection("DATABASE `Local`", "migrate", "start", "--source", k.sourceEndpoint.FormatURL())
			clustertest.Execute(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "DROP DATABASE Local")
			k.follow(selection...)
			k.follow(selection...)
			k.execute(append(listMixedCaseStatements("Streamed"), "ALTER TABLE Shop.SKIPPED ADD note TEXT", "CREATE TABLE OTHER.T (id INT)")...)
			k.execute("SET foreign_key_checks = 0", "CREATE TABLE Orphan (id INT, FOREIGN KEY (id) REFERENCES SHOP.Absent (id))")
			k.waitUntilApplied()
			k.RunCLI("migrate", "verify")
			require.Zero(t, k.Status().Migration.RecopyCount)
			requireMixedCaseRows(t, k.Leader().Address, "Streamed", 1)

			require.EqualValues(t, sqlerror.NoSuchTable, sqlclient.GetErrorNumber(sqlclient.Execute(t.Context(), k.connect(k.Leader()), "TABLE skipped")))
			k.execute("DROP TABLE SKIPPED")
			require.ElementsMatch(t, []string{"childstreamed", "parentstreamed"}, k.listRecopiedTables(func() {
				k.execute("SET binlog_format = STATEMENT", "INSERT INTO SHOP.PARENTSTREAMED (id) VALUES (2)")
			}))
			k.RunCLI("migrate", "recopy", "--tables", "SHOP.ChildLoaded")
			k.RunCLI("migrate", "wait")
			k.KillLeader()
			k.StartNodes()
			k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
			for i, node := range k.Nodes {
				clustertest.Execute(t, k.connect(node), fmt.Sprintf("INSERT INTO SHOP.PARENTLOADED (id) VALUES (%d)", i+2))
				requireMixedCaseRows(t, node.Address, "Loaded", i+2)
				requireMixedCaseRows(t, node.Address, "Streamed", 2)
			}
			clustertest.Execute(t, k.connect(k.Leader()), "CREATE TABLE SHOP.Copied LIKE TOTALS", "INSERT INTO COPIED SELECT * FROM Totals", "RENAME TABLE CopieD TO Archive")
			k.RunCLI("member", "check")
			k.RunCLI("migrate", "rollback")
			k.RunCLI("migrate", "verify")
			requireMixedCaseRows(t, k.sourceEndpoint.Address, "Loaded", 4)
			require.Equal(t, "1", queryValue(t, k.source, "SELECT COUNT(*) FROM ARCHIVE"))
			k.RunCLI("migrate", "abort", "--discard")
			require.Equal(t, "0", queryValue(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "SELECT @@lower_case_table_names"))
		})
	}
}

func TestLowerCaseTableNamesInDumpProxyAndBackup(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, mysqltest.LowerCaseTableNames)
	k := newTakeover(t, server.Endpoint, 1)
	k.execute(listMixedCaseStatements("Loaded")...)
	dumpPath, backupDirectory := filepath.Join(t.TempDir(), "dump.sql"), t.TempDir()
	command := exec.CommandContext(t.Context(), mysqltest.GetProgramPath("mysqldump"), "--no-defaults", "-uroot", "-h127.0.0.1", fmt.Sprint("-P", server.Port),
		"--single-transaction", "--source-data=2", "--set-gtid-purged=ON", "--result-file", dumpPath, "--databases", "SHOP")
	command.Env = append(os.Environ(), "MYSQL_PWD="+server.Password)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	k.follow("--dump", dumpPath)
	k.RunCLI("migrate", "verify")
	k.requireRejection("lower_case_table_names", "migrate", "resume", "--source", clustertest.Start(t, 1).Leader().FormatURL())

	k.RunCLI("migrate", "proxy", "--enable")
	session := k.openSession(clustertest.Connect(t, sqlclient.Endpoint{Address: k.Leader().Address, User: "Loaded", Password: "account-password"}, "SHOP"))
	prepared, err := session.PrepareContext(t.Context(), "SELECT V.id FROM VIEWLOADED v WHERE v.id = ?")
	require.NoError(t, err)
	defer prepared.Close()
	k.RunCLI("migrate", "cutover")
	require.NoError(t, prepared.QueryRowContext(t.Context(), 1).Scan(new(int)))

	k.RunCLI("backup", "--output", backupDirectory)
	clustertest.Execute(t, k.connect(k.Leader()), listMixedCaseStatements("Replayed")...)
	restored := clustertest.New(t, 1)
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", backupDirectory, "--replay-from", k.Leader().FormatURL())...)
	restored.StartNodes()
	requireMixedCaseRows(t, restored.Leader().Address, "Replayed", 1)

	k.RunCLI("migrate", "rollback")
	require.NoError(t, prepared.QueryRowContext(t.Context(), 1).Scan(new(int)))
	requireMixedCaseRows(t, server.Address, "Replayed", 1)
}
