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

func flatten(data ...[]setup.SetupScript) (statements []string) {
	for _, part := range slices.Concat(data...) {
		statements = append(statements, part...)
	}
	return statements
}

func fromQueries(data [][]setup.SetupScript, lists ...[]queries.QueryTest) []script {
	converted := script{name: "queries", setup: flatten(data...)}
	for _, test := range slices.Concat(lists...) {
		if test.Bindings == nil {
			converted.statements = append(converted.statements, test.Query)
		}
	}
	return []script{converted}
}

func fromWrites(data [][]setup.SetupScript, lists ...[]queries.WriteQueryTest) (scripts []script) {
	for _, test := range slices.Concat(lists...) {
		if test.Bindings == nil {
			scripts = append(scripts, script{name: test.WriteQuery, setup: flatten(data...), statements: []string{test.WriteQuery, test.SelectQuery}})
		}
	}
	return scripts
}

func fromScripts(data [][]setup.SetupScript, lists ...[]queries.ScriptTest) (scripts []script) {
	for _, test := range slices.Concat(lists...) {
		if test.Dialect != "" && test.Dialect != "mysql" {
			continue
		}
		converted := script{name: test.Name, setup: flatten(data...), statements: slices.Clone(test.SetUpScript)}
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
		"queries":   fromQueries(setup.SimpleSetup, queries.QueryTests, queries.KeylessQueries),
		"functions": fromQueries(setup.SimpleSetup, queries.FunctionQueryTests, queries.DateParseQueries),
		"joins": slices.Concat(
			fromQueries(data{setup.MytableData, setup.Pk_tablesData, setup.OthertableData, setup.NiltableData, setup.XyData, setup.FooData}, queries.JoinQueryTests),
			fromScripts(nil, queries.JoinScriptTests, queries.LateralJoinScriptTests, queries.SQLLogicJoinTests, queries.SQLLogicSubqueryTests,
				queries.DerivedTableOuterScopeVisibilityQueries)),
		"indexes": slices.Concat(
			fromQueries(data{setup.Comp_index_tablesData}, queries.ComplexIndexQueries), fromQueries(data{setup.Null_rangesData}, queries.NullRangeTests),
			fromScripts(nil, queries.IndexQueries, queries.IndexPrefixQueries)),
		"insert":  slices.Concat(fromWrites(writable, queries.InsertQueries), fromWrites(writable, queries.ReplaceQueries)),
		"update":  fromWrites(writable, queries.UpdateWriteQueryTests, queries.UpdateIgnoreTests, queries.DeleteTests, queries.DeleteJoinTests),
		"scripts": fromScripts(nil, queries.ScriptTests),
		"writes": fromScripts(nil, queries.InsertScripts, queries.InsertErrorScripts, queries.InsertIgnoreScripts, queries.InsertDuplicateKeyKeyless,
			queries.IgnoreWithDuplicateUniqueKeyKeylessScripts, queries.UpdateScriptTests, queries.UpdateIgnoreScripts, queries.UpdateErrorScripts,
			queries.ChecksOnInsertScripts, queries.ChecksOnUpdateScriptTests, queries.ColumnDefaultTests, queries.GeneratedColumnTests),
		"foreign keys": fromScripts(data{setup.Parent_childData}, queries.ForeignKeyTests),
		"programs": fromScripts(nil, queries.TriggerTests, queries.RollbackTriggerTests, queries.ProcedureLogicTests, queries.ProcedureCallTests,
			queries.ViewScripts, queries.PreparedScriptTests),
		"ordering": slices.Concat(fromScripts(data{setup.XyData}, queries.ColumnAliasQueries), fromScripts(nil, queries.OrderByGroupByScriptTests,
			queries.RowLimitTests, queries.WindowFunctionsScriptTests, queries.WindowRowFramesScriptTests, queries.WindowRangeFramesScriptTests,
			queries.NamedWindowsScriptTests)),
		"json": fromScripts(nil, queries.JsonScripts, queries.JSONTableScriptTests),
	}
}
