package ddl_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
)

func executeAll(t *testing.T, server *planServer, statements ...string) {
	for _, sql := range statements {
		require.Zero(t, server.execute(t, sql), sql)
	}
}

func TestInexactStatementsAreRefused(t *testing.T) {
	server := newPlanServer(t)
	executeAll(t, server, "CREATE TABLE h (a int) PARTITION BY KEY (a) PARTITIONS 2", "CREATE TABLE t (a int)")
	for _, sql := range []string{
		"ALTER TABLE h TRUNCATE PARTITION p0", "ALTER TABLE h EXCHANGE PARTITION p0 WITH TABLE t", "ALTER TABLE t DISCARD TABLESPACE",
		"CREATE UNIQUE INDEX u ON t ((a+1))", "CREATE TABLE e (a char(1) CHARSET gbk)", "CREATE TABLE e (a char(1) COLLATE gb18030_chinese_ci)",
		"CREATE TABLE e (a int) ENGINE=BLACKHOLE",
		"CREATE TABLE e (a int) ENCRYPTION='Y'", "CREATE TEMPORARY TABLE e (a int)", "CREATE EVENT e ON SCHEDULE EVERY 1 MICROSECOND DO SELECT 1",
		"CREATE TABLE e (a int DEFAULT " + strings.Repeat("(", 1e6) + "1", "CREATE TABLE e (a int DEFAULT (1" + strings.Repeat("+1", 1e6) + "))",
		"GRANT ALL ON *.* TO u",
	} {
		require.EqualValues(t, sqlerror.NotSupportedYet, server.execute(t, sql), "%.60s", sql)
	}
}

func TestStreamIgnoresOtherDatabases(t *testing.T) {
	server := newPlanServer(t)
	executeAll(t, server, "CREATE TABLE a (id int primary key)", "CREATE TABLE b (id int primary key)", "CREATE TABLE c (id int, foreign key (id) references b (id))")
	server.session.Origin, server.session.Includes = ddl.OriginStream, func(name ddl.Name) bool { return name.Database == "test" }
	executeAll(t, server, "CREATE TABLE other.x (a char(1) CHARSET gbk)", "DROP TABLE other.x, a", "RENAME TABLE b TO other.b", "DROP DATABASE other")
	require.Equal(t, 1, server.catalog.TableCount())
	require.Equal(t, "other", server.catalog.Table("test", "c").ForeignKeys[0].ReferencedDatabase)
	require.EqualValues(t, sqlerror.NotSupportedYet, server.execute(t, "RENAME TABLE other.b TO b"))
}

// SHOW CREATE TABLE does not tell whether MySQL created an index for a foreign key, and so would drop it.
func TestStreamWithAnIndexThatMayBeImplicit(t *testing.T) {
	server := newPlanServer(t)
	server.session.Origin = ddl.OriginDefinition
	executeAll(t, server, "CREATE TABLE c (a int, b int, KEY a (a), CONSTRAINT c_ibfk_1 FOREIGN KEY (a) REFERENCES p (id))")
	server.session.Origin = ddl.OriginStream
	executeAll(t, server, "ALTER TABLE c ADD UNIQUE u (a, b)", "ALTER TABLE c ADD KEY a (b)")
	require.Contains(t, server.listDefinitions(t)["test.c"], "UNIQUE KEY `u` (`a`,`b`),\n  KEY `a` (`b`),\n  CONSTRAINT")
}

func TestStatementInLatin1(t *testing.T) {
	server := newPlanServer(t)
	latin1, _ := catalog.LookupCollation("latin1_swedish_ci")
	server.session.ClientCollation, server.session.Collation = latin1, latin1
	executeAll(t, server, "CREATE TABLE t (\xe9 char(1) DEFAULT '\xe9', b binary(1) DEFAULT '\xe9', e enum('\xe9'))")
	columns := server.catalog.Table("test", "t").Columns
	require.Equal(t, []string{"é", "é", "\xe9", "é"},
		[]string{columns[0].Name, string(columns[0].Default.Value), string(columns[1].Default.Value), columns[2].Type.Labels[0]})
}

func TestBinlogStatementIsSelfContained(t *testing.T) {
	server := newPlanServer(t)
	executeAll(t, server, "CREATE TABLE u (a INT)")
	server.session.SelectColumns = []catalog.Column{{Name: "a", Type: catalog.Type{Kind: catalog.KindInt}}}
	for sql, expected := range map[string]string{
		"CREATE ALGORITHM=MERGE VIEW v AS SELECT 1":                 "CREATE ALGORITHM=MERGE DEFINER=`root`@`localhost` VIEW v AS SELECT 1",
		"CREATE DEFINER=CURRENT_USER() PROCEDURE p() SELECT 1":      "CREATE DEFINER=`root`@`localhost`  PROCEDURE p() SELECT 1",
		"CREATE FUNCTION f() RETURNS INT RETURN 1":                  "CREATE DEFINER=`root`@`localhost` FUNCTION f() RETURNS INT  READS SQL DATA RETURN 1",
		"CREATE FUNCTION f() RETURNS INT NO SQL RETURN 1":           "CREATE DEFINER=`root`@`localhost` FUNCTION f() RETURNS INT NO SQL RETURN 1",
		"ALTER TABLE u ADD INDEX (a), ALGORITHM=INPLACE, LOCK NONE": "ALTER TABLE u ADD INDEX (a), ALGORITHM=DEFAULT, LOCK DEFAULT",
		"CREATE TABLE t (KEY (a)) SELECT 1 AS a":                    "CREATE TABLE `test`.`t` (\n  `a` int NOT NULL,\n  KEY `a` (`a`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci",
	} {
		result, err := ddl.Plan(server.catalog, server.session, sql)
		require.NoError(t, err)
		require.Equal(t, expected, result.BinlogSQL)
	}
}

func TestTriggersFireInDeclaredOrder(t *testing.T) {
	server := newPlanServer(t)
	executeAll(t, server, "CREATE TABLE t (a int)", "CREATE TRIGGER z BEFORE INSERT ON t FOR EACH ROW SET @a = 1",
		"CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW SET @a = 1", "CREATE TRIGGER m BEFORE INSERT ON t FOR EACH ROW FOLLOWS z SET @a = 1",
		"CREATE TRIGGER y BEFORE INSERT ON t FOR EACH ROW PRECEDES z SET @a = 1")
	var names string
	for _, trigger := range server.catalog.Triggers(server.catalog.Table("test", "t")) {
		names += trigger.Name
	}
	require.Equal(t, "yzma", names)
}

func TestClassifyNamesTargetsAndReferences(t *testing.T) {
	session := ddl.Session{Database: "d"}
	actual, err := ddl.Classify(session, "ALTER TABLE x.t ADD FOREIGN KEY (a) REFERENCES p (id), RENAME u")
	require.NoError(t, err)
	require.Equal(t, ddl.Classification{
		Action: ddl.ActionAlter, Object: ddl.ObjectTable,
		Targets: []ddl.Name{{Database: "x", Name: "t"}, {Database: "d", Name: "u"}}, References: []ddl.Name{{Database: "x", Name: "p"}},
	}, actual)
	for _, sql := range []string{"", "CREATE USER u", "DROP ROLE r", "ALTER INSTANCE RELOAD TLS", "RENAME USER a TO b", "ANALYZE TABLE t", "CREATE SPATIAL REFERENCE SYSTEM 1"} {
		actual, err := ddl.Classify(session, sql)
		require.NoError(t, err)
		require.Equal(t, ddl.ActionNone, actual.Action, sql)
	}
}

// FuzzPlan requires that any two statements give a MySQL error, or tables whose SHOW CREATE TABLE can be loaded.
func FuzzPlan(f *testing.F) {
	for _, path := range listScripts(f) {
		statements := readStatements(f, path)
		for _, sql := range statements {
			f.Add(statements[0], sql, false)
			f.Add(statements[1], sql, true)
		}
	}
	f.Fuzz(func(t *testing.T, first, second string, isStream bool) {
		if strings.HasPrefix(first, "SET ") || strings.HasPrefix(second, "SET ") {
			return
		}
		server := newPlanServer(t)
		server.execute(t, first)
		if isStream {
			server.session.Origin = ddl.OriginStream
		}
		require.NotEqualValues(t, sqlerror.UnknownError, server.execute(t, second))
		for _, table := range server.catalog.AllTables() {
			definition := ddl.FormatCreateTableIn(table, 1, time.UTC)
			_, err := ddl.Classify(ddl.Session{Origin: ddl.OriginDefinition, Database: "test"}, definition)
			require.NoError(t, err, definition)
		}
	})
}

func TestAlterTableRoundsFloatDefaults(t *testing.T) {
	server := newPlanServer(t)
	getDefault := func(name string) float32 {
		return float32(rowcodec.DecodeFloat(server.catalog.Table("test", name).Columns[0].Default.Value))
	}
	executeAll(t, server, "CREATE TABLE t (f float DEFAULT 1.2345678)", "CREATE TABLE copy LIKE t", "TRUNCATE t", "ALTER TABLE t RENAME u")
	require.Equal(t, []float32{1.2345678, 1.23457}, []float32{getDefault("u"), getDefault("copy")})
	executeAll(t, server, "CREATE INDEX k ON u (f)")
	require.Equal(t, float32(1.23457), getDefault("u"))
}
