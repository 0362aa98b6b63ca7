package verify

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

func defineObject(t *testing.T, definition string) *catalog.Object {
	schema := catalog.New()
	for _, statement := range []string{"CREATE DATABASE shop", definition} {
		result, err := ddl.Plan(schema, ddl.Session{Origin: ddl.OriginDefinition, Database: "shop"}, statement)
		require.NoError(t, err, statement)
		schema, err = schema.Apply(result.Change)
		require.NoError(t, err)
	}
	return schema.AllObjects()[0]
}

func TestOnlyWhatMySQLCannotHaveRewrittenIsADifference(t *testing.T) {
	const function = "CREATE DEFINER = clerk@localhost FUNCTION greet(name TEXT) RETURNS VARCHAR(10) RETURN CONCAT('é', name)"
	const event = "CREATE DEFINER = clerk@localhost EVENT nightly ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01 00:00:00' ON COMPLETION PRESERVE DO DO 1"
	for _, test := range []struct{ definition, inCluster, onSource, expectedDiffering, expectedInconclusive string }{
		{function, "RETURN CONCAT", "return /* comment */ concat", "", ""},
		{function, "VARCHAR(10)", "varchar(10) CHARSET utf8mb4", "", ""},
		{function, "VARCHAR(10)", "varchar(10) CHARSET latin1", "", "result type"},
		{function, "VARCHAR(10)", "varchar(11)", "result type", ""},
		{function, "'é'", "'?'", "", "body"},
		{function, "CONCAT", "IFNULL", "body", ""},
		{function, "name TEXT", "name BLOB", "parameters", ""},
		{function, "clerk", "other", "definer", ""},
		{function, " RETURN ", " SQL SECURITY INVOKER RETURN ", "SQL SECURITY", ""},
		{event, "1 DAY", "2 DAY", "schedule", ""},
		{event, "00:00:00", "01:00:00", "", "schedule"},
	} {
		onSource := source.Definition{SQL: strings.Replace(test.definition, test.inCluster, test.onSource, 1)}
		actual, err := compareObject(t.Context(), nil, onSource, defineObject(t, test.definition), catalog.CollationDefault)
		require.NoError(t, err)
		assert.Equal(t, test.expectedDiffering, strings.Join(actual.differingParts, ", "), onSource.SQL)
		assert.Equal(t, test.expectedInconclusive, strings.Join(actual.inconclusiveParts, ", "), onSource.SQL)
	}
}

func TestComparisonOfPrintedQueries(t *testing.T) {
	view := &catalog.Object{Database: "shop", Collation: catalog.CollationDefault}
	const query = "select (`t`.`a` - `t`.`b`) AS `c` from `t` where (`t`.`a` in (select max(`u`.`a`) from `u`) and (`t`.`s` = 'x'))"
	for _, test := range []struct{ inCluster, onSource, expected string }{
		{"from `t`", "from `shop`.`t`", "equal"},
		{"'x'", "_utf8mb4'x'", "equal"},
		{"`c`", "`Name_exp_1`", "equal"},
		{" from `u`", " AS `MAX(a)` from `u`", "equal"},
		{"max", "min", "other terms"},
		{"'x'", "'y'", "other terms"},
		{"`a` - `t`.`b`", "`b` - `t`.`a`", "rearranged"},
		{"(`t`.`s` = 'x')", "`t`.`s` = 'x'", "inconclusive"},
	} {
		inCluster, onSource := listQueryTokens([]string{query}, view), listQueryTokens([]string{strings.Replace(query, test.inCluster, test.onSource, 1)}, view)
		actual := "inconclusive"
		switch {
		case areQueriesEqual(onSource, inCluster):
			actual = "equal"
		case !assert.ObjectsAreEqual(listInvariantTokens(onSource, false), listInvariantTokens(inCluster, false)):
			actual = "other terms"
		case isRearranged(onSource, inCluster):
			actual = "rearranged"
		}
		assert.Equal(t, test.expected, actual, test.onSource)
	}
}

func TestSubqueriesGetTheirFinalText(t *testing.T) {
	const subquery = "/* select#2 */ select (1) from `u` join `v`"
	actual := inlineFinalBlocks([]string{subquery, "select (/* select#2 */ select (1) from (`u` join `v`)), (select 1 union select 2)"})
	assert.Equal(t, []string{subquery, "select (" + subquery + "), (select 1 union select 2)"}, actual)
	assert.Equal(t, "SELECT EXISTS (SELECT  1 FROM u), EXISTS (SELECT MAX(a) FROM u)", replaceExistsColumns("SELECT EXISTS (SELECT u.a, `b` FROM u), EXISTS (SELECT MAX(a) FROM u)", ""))
}
