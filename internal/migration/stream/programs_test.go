package stream

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
)

func TestTargetsOfStatementWrites(t *testing.T) {
	programs := programTexts{}
	add := func(kind catalog.ObjectKind, name, sql string) {
		programs.add(kind, "d", name, statement.ProgramText{Sql: sql, DefaultDatabase: "d"})
	}
	add(catalog.ObjectTrigger, "triggering", "BEGIN SELECT 1 INTO @x FROM c FOR UPDATE; IF @x THEN INSERT a SELECT * FROM c; END IF; CALL purge_rows; END")
	add(catalog.ObjectProcedure, "purge_rows", "BEGIN DELETE FROM b WHERE id IN (SELECT id FROM c); CALL purge_rows(); END")
	add(catalog.ObjectFunction, "add_row", "BEGIN REPLACE INTO b VALUES (1); RETURN REPLACE((SELECT x FROM c), 'x', 'y'); END")
	add(catalog.ObjectTrigger, "1e5x", "DELETE FROM a")
	add(catalog.ObjectView, "alias", "SELECT ADD_ROW() FROM `d`.`a`")
	for sql, expected := range map[string]string{
		"INSERT IGNORE INTO a SELECT * FROM b ON DUPLICATE KEY UPDATE x = (SELECT x FROM c)": "a",
		"UPDATE (a JOIN d.b) SET x = (SELECT x FROM c)":                                      "ab",
		"WITH r AS (SELECT x FROM c) DELETE a FROM a, b WHERE x IN (TABLE c)":                "ab",
		"LOAD DATA INFILE 'f' REPLACE INTO TABLE `b`":                                        "b",
		"/* INSERT c */ /*!50000 UPDATE other.c, a SET x = 1 */":                             "a",
		"INSERT triggering VALUES (1)":                                                       "ab",
		"INSERT INTO c SELECT * FROM alias":                                                  "bc",
		"INSERT INTO d.1e5x VALUES (1)":                                                      "a",
		"UPDATE alias SET x = 1":                                                             "ab",
		"SELECT `d`.`add_row`()":                                                             "b",
		"CREATE TEMPORARY TABLE t SELECT * FROM a":                                           "",
	} {
		names, isComplete := programs.expandNames(effects.ParseNames(sql, "d", lexer.Mode{}, catalog.NameCaseSensitive), catalog.NameCaseSensitive)
		actual := slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return !slices.Contains(names.Targets, ddl.Name{Database: "d", Name: name}) })
		require.Equal(t, expected, strings.Join(actual, ""), sql)
		require.True(t, isComplete, sql)
	}
}

func TestObjectsOfUnparsableDDL(t *testing.T) {
	for sql, expected := range map[string]*statement.Invalidation{
		"ALTER TABLE a FUTURE CLAUSE, RENAME e.b": {Tables: []ddl.Name{{Database: "d", Name: "a"}, {Database: "e", Name: "b"}}, MayCascade: true},
		"create future index i on a (x)":          {Tables: []ddl.Name{{Database: "d", Name: "i"}, {Database: "d", Name: "a"}}, MayCascade: true},
		"CREATE FUTURE FUNCTION F() AS x":         {Programs: []catalog.ObjectKey{{Kind: catalog.ObjectFunction, Database: "d", Name: "f"}}},
		"ALTER DATABASE d FUTURE CLAUSE":          nil,
		"DROP FUTURE TABLE a, b":                  nil,
	} {
		require.Equal(t, expected, statement.FindNamedObjects(&binlog.Statement{SQL: sql, Database: "d"}, lexer.Mode{}, catalog.New()), sql)
	}
}
