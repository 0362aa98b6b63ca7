//go:build mysql

package load_test

import (
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func (f *fixture) createObjects() {
	f.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT)",
		"INSERT INTO t VALUES (1, 1), (100, 2)", "DELETE FROM t WHERE id = 100",
		"CREATE TABLE rounded (a FLOAT NOT NULL DEFAULT 1.2345678, b FLOAT UNSIGNED DEFAULT 16777215, c VARCHAR(2) DEFAULT '😀')",
		"CREATE FUNCTION twice(x INT) RETURNS INT DETERMINISTIC RETURN x * 2",
		"CREATE VIEW z_base AS SELECT id, twice(a) AS b, '😀' AS c FROM t", "CREATE VIEW a_top AS SELECT b FROM z_base",
		"CREATE TRIGGER a_second BEFORE INSERT ON t FOR EACH ROW SET NEW.a = NEW.a + 1",
		"CREATE TRIGGER z_first BEFORE INSERT ON t FOR EACH ROW PRECEDES a_second BEGIN SET NEW.a = NEW.a * 2; END",
		"CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DELETE FROM t",
		"SET sql_mode = 'ANSI_QUOTES,NO_BACKSLASH_ESCAPES'", "CREATE PROCEDURE p() BEGIN -- it's\n SELECT \"id\", 'é😀\\' FROM t; END", "SET sql_mode = DEFAULT")
}

func (f *fixture) requireObjects() {
	view := f.node.Machine.View()
	defer view.Close()
	table := view.Catalog.Table(f.database, "t")
	counter, err := view.Counter(table.AutoIncrementCounterID)
	require.NoError(f.t, err)
	require.EqualValues(f.t, 100, counter)
	triggers := view.Catalog.Triggers(table)
	require.Equal(f.t, []string{"z_first", "a_second"}, []string{triggers[0].Name, triggers[1].Name})
	procedure := view.Catalog.Object(catalog.ObjectProcedure, f.database, "p")
	require.Contains(f.t, procedure.SQL, `'é😀\'`)
	require.Equal(f.t, "ANSI_QUOTES,NO_BACKSLASH_ESCAPES", procedure.SQLMode)
	require.Contains(f.t, view.Catalog.Object(catalog.ObjectView, f.database, "z_base").Body, "😀")
}

func (f *fixture) requireExactDefaults() {
	columns := f.node.Machine.State().Catalog.Table(f.database, "rounded").Columns
	require.Equal(f.t, float64(float32(1.2345678)), rowcodec.DecodeFloat(columns[0].Default.Value))
	require.Equal(f.t, 16777215.0, rowcodec.DecodeFloat(columns[1].Default.Value))
	require.Equal(f.t, "😀", string(columns[2].Default.Value))
}

func testObjectsCountersAccountsAndSettings(f *fixture) {
	f.createObjects()
	f.execute("CREATE USER app@'127.0.0.%' IDENTIFIED BY 'secret'", "CREATE ROLE writer", "GRANT INSERT ON "+f.database+".* TO writer",
		"GRANT writer TO app@'127.0.0.%'", "SET DEFAULT ROLE ALL TO app@'127.0.0.%'", "GRANT SELECT (a) ON t TO app@'127.0.0.%'", "CREATE USER leaving")
	initial, err := accounts.NewBootstrapSet("cluster password")
	require.NoError(f.t, err)
	bootstrap := &logentry.Transaction{}
	initial.AddToTransaction(bootstrap)
	require.NoError(f.t, f.getEpoch().Commit(f.ctx, bootstrap))

	f.load(load.Options{})
	f.requireEqual()
	f.requireObjects()
	f.requireExactDefaults()
	require.Equal(f.t, "+05:30", string(f.node.Machine.State().Record(sessionvar.RecordPrefix+"time_zone")))
	require.Contains(f.t, string(f.node.Machine.State().Record(sessionvar.RecordPrefix+"sql_mode")), "STRICT_TRANS_TABLES")
	registry := accounts.NewRegistry(f.node.Machine)
	set, err := registry.Current()
	require.NoError(f.t, err)
	name, leaving := accounts.Name{User: "app", Host: "127.0.0.%"}, accounts.Name{User: "leaving", Host: "%"}
	require.True(f.t, registry.VerifyPassword(set.Lookup(name), "secret"))
	require.True(f.t, registry.VerifyPassword(set.Lookup(accounts.Root), "cluster password"))
	access := set.GetAccess(name)
	require.NoError(f.t, access.CheckTable(accounts.Insert, f.database, "t"))
	require.NoError(f.t, access.CheckColumns(accounts.Select, f.database, "t", "a"))
	require.Error(f.t, access.CheckColumns(accounts.Select, f.database, "t", "id"))
	require.NotNil(f.t, set.Lookup(leaving))

	// The cutover copies the accounts again.
	f.execute("DROP USER leaving", "REVOKE writer FROM app@'127.0.0.%'")
	conn, err := source.Connect(f.ctx, f.config)
	require.NoError(f.t, err)
	defer conn.Close()
	transaction := &logentry.Transaction{}
	require.NoError(f.t, load.AddAccountsAndSettings(f.ctx, conn, f.node.Machine.State(), transaction))
	require.NoError(f.t, f.getEpoch().Commit(f.ctx, transaction))
	set, err = registry.Current()
	require.NoError(f.t, err)
	require.Nil(f.t, set.Lookup(leaving))
	require.Error(f.t, set.GetAccess(name).CheckTable(accounts.Insert, f.database, "t"))
}

func testVerifyNamesDifferences(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, note VARBINARY(200), j JSON, KEY by_note (note))", "CREATE TABLE keyless (a INT, b CHAR(3))")
	f.insertSeries("t", "n, REPEAT('x', 200), JSON_ARRAY(1.5)", 30_000)
	f.insertSeries("keyless", "n % 500, 'abc'", 1000)
	f.load(load.Options{})
	f.requireEqual()

	f.execute("SET sql_log_bin = 0",
		"UPDATE t SET note = INSERT(note, 100, 1, 'y') WHERE id = 12345", "REPLACE INTO t VALUES (2, REPEAT('x', 200), JSON_ARRAY(1.5e0))",
		"INSERT INTO t VALUES (0, '', NULL)", "DELETE FROM t WHERE id = 30000",
		"DELETE FROM keyless WHERE a = 7 LIMIT 1", "INSERT INTO keyless VALUES (8, 'abC')", "CREATE VIEW unlogged AS SELECT 1", "SET sql_log_bin = 1")
	table := f.node.Machine.State().Catalog.Table(f.database, "t")
	strayEntry := logentry.Write{Key: append(rowcodec.IndexPrefix(table.Indexes[0].ID), 1), Value: []byte{0}}
	require.NoError(f.t, f.getEpoch().Commit(f.ctx, &logentry.Transaction{Writes: []logentry.Write{strayEntry}}))

	report, prefix := f.verify(), "`"+f.database+"`."
	require.False(f.t, report.IsEqual)
	require.ElementsMatch(f.t, []string{
		"VIEW " + prefix + "`unlogged` is missing in the cluster",
		prefix + "`t`: row (id=12345) differs in note",
		prefix + "`t`: row (id=2) differs in j",
		prefix + "`t`: row (id=0) is missing in the cluster",
		prefix + "`t`: row (id=30000) is only in the cluster",
		prefix + "`t`: index `by_note` does not match the cluster's rows",
		prefix + "`keyless`: row (a=7, b='abc') is only in the cluster",
		prefix + "`keyless`: row (a=8, b='abC') is missing in the cluster",
	}, report.ListDifferences())
}

func testPreflightNamesEachProblem(f *fixture) {
	run := func(options preflight.Options) (*preflight.Report, string) {
		options.Source, options.Databases = f.config, []string{f.database}
		report, err := preflight.Run(f.ctx, options)
		require.NoError(f.t, err)
		var text string
		for _, finding := range report.Findings {
			require.NotEmpty(f.t, finding.Hint)
			text += finding.String() + "\n"
		}
		require.NotContains(f.t, text, f.config.Password)
		return report, text
	}
	f.createObjects()
	f.execute("CREATE TABLE answers (a ENUM('yes', '?'))", "INSERT INTO answers VALUES ('?')")
	report, text := run(preflight.Options{Exclusions: []string{"event:" + f.database + ".e"}})
	require.NoError(f.t, report.Err())
	require.Equal(f.t, 3, report.TableCount)
	require.Regexp(f.t, "warning: EVENT .*`e`", text)
	require.Regexp(f.t, "warning: account .*root", text)
	require.NotContains(f.t, text, "answers")

	f.execute("CREATE TABLE fresh (id INT PRIMARY KEY, filler TEXT) STATS_AUTO_RECALC=0")
	f.insertSeries("fresh", "n, REPEAT('x', 1000)", 5000)
	report, _ = run(preflight.Options{})
	require.InEpsilon(f.t, 5e6, report.EstimatedBytes, 0.5, "size of a table whose statistics are stale")

	f.execute("CREATE TABLE plain (a INT NOT NULL) ENGINE=CSV", "CREATE TABLE words (a TEXT, FULLTEXT (a) WITH PARSER ngram)", "CREATE TABLE thai (a CHAR(1) CHARACTER SET tis620)",
		"CREATE DATABASE elsewhere", "CREATE TABLE elsewhere.parent (id INT PRIMARY KEY)",
		"CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES elsewhere.parent (id) ON DELETE CASCADE)",
		"CREATE USER certified REQUIRE SUBJECT '/CN=x'", "CREATE USER named@'app.example'",
		"SET GLOBAL binlog_format = MIXED, GLOBAL sync_binlog = 0, GLOBAL binlog_expire_logs_seconds = 600")
	defer f.execute("DROP USER certified, named@'app.example'")
	defer f.execute("SET GLOBAL binlog_format = ROW, GLOBAL sync_binlog = 1, GLOBAL binlog_expire_logs_seconds = DEFAULT")
	report, text = run(preflight.Options{DumpPath: f.t.TempDir(), MaxBytesPerSecond: 1})
	require.Error(f.t, report.Err())
	for _, pattern := range []string{
		"error: binlog_format: it is MIXED", "error: sync_binlog", "error: TABLE .*`plain`.*ENGINE=InnoDB", "warning: TABLE .*`words`.*FULLTEXT",
		"error: TABLE .*`thai`", "error: TABLE .*`child`.*`elsewhere`", "error: account .*certified.*not carried",
		"error: account .*app.example", "warning: binlog_expire_logs_seconds", "warning: TABLE .*`answers`.*one snapshot", "error: dump: .*metadata",
	} {
		require.Regexp(f.t, pattern, text)
	}

	f.execute("CREATE USER limited IDENTIFIED BY 'limited password' WITH MAX_USER_CONNECTIONS 5", "GRANT SELECT ON "+f.database+".* TO limited")
	f.config.User, f.config.Password = "limited", "limited password"
	_, text = run(preflight.Options{})
	for _, pattern := range []string{
		"error: connections: .*may open 5",
		"error: REPLICATION SLAVE", "error: SHOW_ROUTINE", "error: DATABASE .*TRIGGER", "error: accounts", "warning: SYSTEM_VARIABLES_ADMIN", "warning: XA_RECOVER_ADMIN",
	} {
		require.Regexp(f.t, pattern, text)
	}
}

func testVerifyNamesColumnsThatOnlyTheSourceHas(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, `Größe` INT INVISIBLE, KEY ((id + 1)))", "INSERT INTO t VALUES (1)", "CREATE TABLE later LIKE t")
	f.load(load.Options{})
	f.execute("SET sql_log_bin = 0", "ALTER TABLE t ADD unlogged INT DEFAULT 7", "SET sql_log_bin = 1")
	report, err := f.tryVerify(verify.Options{}, sync.OnceFunc(func() { f.execute("ALTER TABLE later ADD logged INT") }))
	require.NoError(f.t, err)
	require.Equal(f.t, []string{"`" + f.database + "`.`t`: only the source has `unlogged` int DEFAULT '7'"}, report.ListDifferences())
	require.False(f.t, report.IsEqual)
}
