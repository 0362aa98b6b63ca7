package systemtable

import (
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// systemTableDefinition describes a table whose rows are computed.
type systemTableDefinition struct {
	// columns is the input of ParseColumnList.
	columns string
	// list returns the rows. A value may be a lazyValue.
	list func(ctx *expression.Context, s *source) ([]expression.Row, error)
}

// lazyValue is computed only if the query uses its column.
type lazyValue func() (uint64, error)

// systemTables maps the lowercase names of a system database and table to the table's definition.
var systemTables = map[string]map[string]systemTableDefinition{}

func init() {
	systemTables[binder.InformationSchema] = newInformationSchema()
	systemTables["performance_schema"] = newPerformanceSchema()
	systemTables["mysql"] = map[string]systemTableDefinition{
		"user":             {accountColumns, listAccounts(true, describeAccount)},
		"password_history": {"Host,User=,Password_timestamp@,Password=", listAccounts(true, describePasswordHistory)},
		"time_zone_name": {"Name,Time_zone_id#", func(*expression.Context, *source) ([]expression.Row, error) {
			return []expression.Row{{"UTC", 1}}, nil
		}},
	}
	registerDiagnosisTables()
}

// rejectedSystemTables are the other tables of the database mysql.
var rejectedSystemTables = strings.Fields(`columns_priv component db default_roles engine_cost func general_log global_grants gtid_executed help_category help_keyword
	help_relation help_topic innodb_index_stats innodb_table_stats ndb_binlog_index plugin procs_priv proxies_priv
	replication_asynchronous_connection_failover replication_asynchronous_connection_failover_managed
	replication_group_configuration_version replication_group_member_actions role_edges server_cost servers slave_master_info
	slave_relay_log_info slave_worker_info slow_log tables_priv time_zone time_zone_leap_second time_zone_transition
	time_zone_transition_type`)

// rejectedInformationTables has, with the names that start with innodb_, the other tables of information_schema.
var rejectedInformationTables = strings.Fields(`administrable_role_authorizations applicable_roles columns_extensions enabled_roles optimizer_trace
	profiling resource_groups role_column_grants role_routine_grants role_table_grants schemata_extensions table_constraints_extensions
	tables_extensions tablespaces_extensions view_routine_usage view_table_usage`)

// IsSystemDatabase reports whether the tables of the database with a lowercase name are computed.
func IsSystemDatabase(name string) bool { return systemTables[name] != nil }

// Find requires the lowercase name of a system database.
func Find(databaseName, name string, nameCase catalog.NameCase) (*binder.SystemTable, error) {
	lowercase := strings.ToLower(name)
	switch definition, exists := systemTables[databaseName][lowercase]; {
	case exists:
		table := definition.bindTable(lowercase)
		if nameCase == catalog.NameCaseLower && databaseName == binder.InformationSchema {
			setCaseInsensitiveNames(table.Columns)
		}
		return table, nil
	case databaseName == "performance_schema", databaseName == "mysql" && slices.Contains(rejectedSystemTables, lowercase):
		return nil, sqlerror.NewUnsupported("%s.%s", databaseName, name)
	case databaseName != binder.InformationSchema:
		return nil, sqlerror.NewNoSuchTable(databaseName, name)
	case strings.HasPrefix(lowercase, "innodb_"), slices.Contains(rejectedInformationTables, lowercase):
		return nil, sqlerror.NewUnsupported("information_schema.%s", strings.ToUpper(name))
	}
	return nil, sqlerror.New(sqlerror.UnknownTable, "Unknown table '%s' in information_schema", strings.ToUpper(name))
}

// nameColumnPattern matches the columns of information_schema that hold the name of a database or table.
var nameColumnPattern = regexp.MustCompile(`(_SCHEMA|SCHEMA_NAME|TABLE_NAME|OBJECT_TABLE)$`)

// setCaseInsensitiveNames uses utf8mb3_general_ci in place of MySQL's utf8mb3_tolower_ci, which is not supported.
func setCaseInsensitiveNames(columns []binder.Column) {
	for i := range columns {
		if nameColumnPattern.MatchString(columns[i].Name) {
			columns[i].Type = expression.GetTextType(catalog.CollationUTF8MB3General, sqlvalue.CoercibilityImplicit)
		}
	}
}

func (d systemTableDefinition) bindTable(name string) *binder.SystemTable {
	table := systemTable{d, ParseColumnList(name, d.columns)}
	bound := &binder.SystemTable{Columns: table.columns, List: table.listRows}
	for i, column := range table.columns {
		switch {
		case column.Type.Collation != catalog.CollationUTF8MB3Binary:
		case slices.Contains(databaseColumnNames, column.Name):
			bound.DatabaseColumns = append(bound.DatabaseColumns, i)
		case slices.Contains(tableColumnNames, column.Name):
			bound.TableColumns = append(bound.TableColumns, i)
		}
	}
	return bound
}

// The case-sensitive columns with these names have the database and the table that a row describes.
var (
	databaseColumnNames = strings.Fields("TABLE_SCHEMA INDEX_SCHEMA CONSTRAINT_SCHEMA TRIGGER_SCHEMA EVENT_OBJECT_SCHEMA ROUTINE_SCHEMA SPECIFIC_SCHEMA")
	tableColumnNames    = strings.Fields("TABLE_NAME EVENT_OBJECT_TABLE")
)

type systemTable struct {
	definition systemTableDefinition
	columns    []binder.Column
}

func (t systemTable) listRows(ctx *expression.Context, request plan.SystemRequest) ([]expression.Row, error) {
	session := &source{Environment: ctx.Session.(Session).BeginSystemTableRead(), acceptsName: request.AcceptsName}
	// Frameworks query each of their tables in turn, which would take quadratic time without this restriction. That of a SHOW
	// statement has precedence.
	if session.listed = session.ShownName; session.listed == (ast.Name{}) {
		foldName := session.GetNameCase().FoldName
		session.listed = ast.Name{Database: foldName(request.Database), Name: foldName(request.Table)}
		session.listsStoredTables = true
	}
	rows, err := t.definition.list(ctx, session)
	for _, row := range rows {
		for i := 0; i < len(t.columns) && err == nil; i++ {
			switch value := row[i].(type) {
			case lazyValue:
				if row[i] = nil; request.IsUsed[i] {
					row[i], err = value()
				}
			case int:
				row[i] = generic.IfElse[sqlvalue.Datum](t.columns[i].Type.Unsigned, uint64(value), int64(value))
			}
		}
	}
	return rows, err
}
