//go:build mysql

// Package enginetest runs the statements of go-mysql-server's query and script suites on Transload's storage and on real
// MySQL. MySQL's answer is the expected one, because the answers recorded in the suites are those of go-mysql-server.
package enginetest

import (
	"slices"

	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
)

// script is a sequence of statements that starts in the empty database mydb.
type script struct {
	name              string
	setup, statements []string
}

func flattenSetup(data ...[]setup.SetupScript) (statements []string) {
	for _, part := range slices.Concat(data...) {
		statements = append(statements, part...)
	}
	return statements
}

func convertQueryTests(data [][]setup.SetupScript, lists ...[]queries.QueryTest) []script {
	converted := script{name: "queries", setup: flattenSetup(data...)}
	for _, test := range slices.Concat(lists...) {
		if test.Bindings == nil {
			converted.statements = append(converted.statements, test.Query)
		}
	}
	return []script{converted}
}

func convertWriteTests(data [][]setup.SetupScript, lists ...[]queries.WriteQueryTest) (scripts []script) {
	for _, test := range slices.Concat(lists...) {
		if test.Bindings == nil {
			scripts = append(scripts, script{name: test.WriteQuery, setup: flattenSetup(data...), statements: []string{test.WriteQuery, test.SelectQuery}})
		}
	}
	return scripts
}

func convertScriptTests(data [][]setup.SetupScript, lists ...[]queries.ScriptTest) (scripts []script) {
	for _, test := range slices.Concat(lists...) {
		if test.Dialect != "" && test.Dialect != "mysql" {
			continue
		}
		converted := script{name: test.Name, setup: flattenSetup(data...), statements: slices.Clone(test.SetUpScript)}
		if test.Query != "" {
			converted.statements = append(converted.statements, test.Query)
		}
		for _, assertion := range test.Assertions {
			if assertion.Bindings == nil {
				converted.statements = append(converted.statements, assertion.Query)
			}
		}
		scripts = append(scripts, converted)
	}
	return scripts
}

func listSuites() map[string][]script {
	type data = [][]setup.SetupScript
	writable := data{setup.MytableData, setup.Mytable_del_idxData, setup.KeylessData, setup.NiltableData, setup.TypestableData,
		setup.EmptytableData, setup.AutoincrementData, setup.OthertableData, setup.FloattableData, setup.TabletestData}
	return map[string][]script{
		"queries":   convertQueryTests(setup.SimpleSetup, queries.QueryTests, queries.KeylessQueries),
		"functions": convertQueryTests(setup.SimpleSetup, queries.FunctionQueryTests, queries.DateParseQueries),
		"joins": slices.Concat(
			convertQueryTests(data{setup.MytableData, setup.Pk_tablesData, setup.OthertableData, setup.NiltableData, setup.XyData, setup.FooData}, queries.JoinQueryTests),
			convertScriptTests(nil, queries.JoinScriptTests, queries.LateralJoinScriptTests, queries.SQLLogicJoinTests, queries.SQLLogicSubqueryTests,
				queries.DerivedTableOuterScopeVisibilityQueries)),
		"indexes": slices.Concat(
			convertQueryTests(data{setup.Comp_index_tablesData}, queries.ComplexIndexQueries), convertQueryTests(data{setup.Null_rangesData}, queries.NullRangeTests),
			convertScriptTests(nil, queries.IndexQueries, queries.IndexPrefixQueries)),
		"insert":  slices.Concat(convertWriteTests(writable, queries.InsertQueries), convertWriteTests(writable, queries.ReplaceQueries)),
		"update":  convertWriteTests(writable, queries.UpdateWriteQueryTests, queries.UpdateIgnoreTests, queries.DeleteTests, queries.DeleteJoinTests),
		"scripts": convertScriptTests(nil, queries.ScriptTests),
		"writes": convertScriptTests(nil, queries.InsertScripts, queries.InsertErrorScripts, queries.InsertIgnoreScripts, queries.InsertDuplicateKeyKeyless,
			queries.IgnoreWithDuplicateUniqueKeyKeylessScripts, queries.UpdateScriptTests, queries.UpdateIgnoreScripts, queries.UpdateErrorScripts,
			queries.ChecksOnInsertScripts, queries.ChecksOnUpdateScriptTests, queries.ColumnDefaultTests, queries.GeneratedColumnTests),
		"foreign keys": convertScriptTests(data{setup.Parent_childData}, queries.ForeignKeyTests),
		"programs": convertScriptTests(nil, queries.TriggerTests, queries.RollbackTriggerTests, queries.ProcedureLogicTests, queries.ProcedureCallTests,
			queries.ViewScripts, queries.PreparedScriptTests),
		"ordering": slices.Concat(convertScriptTests(data{setup.XyData}, queries.ColumnAliasQueries), convertScriptTests(nil, queries.OrderByGroupByScriptTests,
			queries.RowLimitTests, queries.WindowFunctionsScriptTests, queries.WindowRowFramesScriptTests, queries.WindowRangeFramesScriptTests,
			queries.NamedWindowsScriptTests)),
		"json": convertScriptTests(nil, queries.JsonScripts, queries.JSONTableScriptTests),
	}
}
