package ddl

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

func TestAddDeclarationCollations(t *testing.T) {
	// A caret marks each position of an expected COLLATE clause.
	for _, text := range []string{
		"CREATE FUNCTION f(a CHAR(1) CHARSET utf8mb4^) RETURNS TEXT CHARACTER SET 'UTF8MB4'^ RETURN CHARSET(a)",
		"DECLARE a TEXT CHARSET utf8mb4 COLLATE utf8mb4_bin; DECLARE b TEXT BINARY CHARSET utf8mb4; DECLARE c TEXT CHARSET latin1",
		"SELECT (SELECT MAX(b) FROM t) a, @v := 1 b, CONVERT(c USING utf8mb4~) c FROM t",
		"SELECT CAST(f(a) AS CHAR(1) CHARSET utf8mb4~) a, 'CHARSET utf8mb4'; DECLARE a TEXT CHAR SET utf8mb4^",
	} {
		actual := addDefaultCollations(strings.NewReplacer("^", "", "~", "").Replace(text), lexer.Mode{}, true)
		require.Equal(t, strings.NewReplacer("^", " COLLATE utf8mb4_general_ci", "~", "/*general_ci*/").Replace(text), actual)
	}
}

func TestIsPortableToMySQL57(t *testing.T) {
	for sql, expected := range map[string]bool{
		"create unique index `a b` on d.t(a, `b`(10));": true,
		"RENAME TABLE a TO b,\nc TO a":                  true,
		"CREATE INDEX i ON t (a DESC)":                  false,
		"CREATE INDEX i ON t ((a + 1))":                 false,
		"CREATE INDEX i ON t (a) /*!80000 INVISIBLE */": false,
		"DROP TABLE parent, child":                      false,
	} {
		require.Equal(t, expected, IsPortableToMySQL57(sql), sql)
	}
}

func TestOnlyMySQL57CopiesATableForANewCollation(t *testing.T) {
	schema := catalog.New()
	for _, sql := range []string{"CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, code TEXT)"} {
		result, err := Plan(schema, Session{}, sql)
		require.NoError(t, err)
		schema, err = schema.Apply(result.Change)
		require.NoError(t, err)
	}
	for _, definition := range []string{"TEXT COLLATE utf8mb4_bin", "BLOB"} {
		for _, version := range []int{50720, 80402} {
			result, err := Plan(schema, Session{Origin: OriginStream, ServerVersion: version}, "ALTER TABLE d.t MODIFY code "+definition)
			require.NoError(t, err)
			require.Equal(t, IsMySQL57(version), result.CopiedTableID != 0, "%s on %d", definition, version)
		}
	}
}
