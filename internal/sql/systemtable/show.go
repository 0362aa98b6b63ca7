package systemtable

import (
	"fmt"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/parser"
)

// ShowQuery is the query behind a SHOW statement.
type ShowQuery struct {
	// columns has "expression AS name" pairs separated by commas. Those marked with + appear only with FULL.
	columns string
	// source is the rest of the query, and likeColumn the column that LIKE matches.
	source, likeColumn string
	// IsPerDatabase restricts the listing to one database or table.
	IsPerDatabase bool
}

const routineStatusColumns = `routine_schema AS Db, routine_name AS Name, routine_type AS Type, external_language AS Language, definer AS Definer,
	last_altered AS Modified, created AS Created, security_type AS Security_type, routine_comment AS Comment,
	character_set_client AS character_set_client, collation_connection AS collation_connection, database_collation AS Database Collation`

var showQueries = map[string]ShowQuery{
	"databases": {"schema_name AS Database", "information_schema.schemata", "Database", false},
	"tables":    {"table_name AS Tables_in_, +table_type AS Table_type", "information_schema.tables ORDER BY table_name COLLATE utf8mb3_bin", "Tables_in_", true},
	"table status": {`table_name AS Name, engine AS Engine, version AS Version, row_format AS Row_format, table_rows AS Rows,
		avg_row_length AS Avg_row_length, data_length AS Data_length, max_data_length AS Max_data_length, index_length AS Index_length,
		data_free AS Data_free, auto_increment AS Auto_increment, create_time AS Create_time, update_time AS Update_time,
		check_time AS Check_time, table_collation AS Collation, checksum AS Checksum, create_options AS Create_options,
		table_comment AS Comment`, "information_schema.tables ORDER BY table_name COLLATE utf8mb3_bin", "Name", true},
	"columns": {`column_name AS Field, column_type AS Type, +collation_name AS Collation, is_nullable AS Null, column_key AS Key,
		column_default AS Default, extra AS Extra, +privileges AS Privileges, +column_comment AS Comment`, "information_schema.columns", "Field", true},
	"index": {`table_name AS Table, non_unique AS Non_unique, index_name AS Key_name, seq_in_index AS Seq_in_index, column_name AS Column_name,
		collation AS Collation, cardinality AS Cardinality, sub_part AS Sub_part, packed AS Packed, nullable AS Null, index_type AS Index_type,
		comment AS Comment, index_comment AS Index_comment, is_visible AS Visible, expression AS Expression`, "information_schema.statistics", "Table", true},
	"triggers": {`trigger_name AS Trigger, event_manipulation AS Event, event_object_table AS Table, action_statement AS Statement,
		action_timing AS Timing, created AS Created, sql_mode AS sql_mode, definer AS Definer, character_set_client AS character_set_client,
		collation_connection AS collation_connection, database_collation AS Database Collation`, "information_schema.triggers", "Table", true},
	"events": {`event_schema AS Db, event_name AS Name, definer AS Definer, time_zone AS Time zone, event_type AS Type, execute_at AS Execute at,
		interval_value AS Interval value, interval_field AS Interval field, starts AS Starts, ends AS Ends, status AS Status, originator AS Originator,
		character_set_client AS character_set_client, collation_connection AS collation_connection, database_collation AS Database Collation`,
		"information_schema.events", "Name", true},
	"procedure status": {routineStatusColumns, "information_schema.routines WHERE routine_type = 'PROCEDURE'", "Name", false},
	"function status":  {routineStatusColumns, "information_schema.routines WHERE routine_type = 'FUNCTION'", "Name", false},
	"variables":        {"variable_name AS Variable_name, variable_value AS Value", "performance_schema.session_variables", "Variable_name", false},
	"status":           {"variable_name AS Variable_name, variable_value AS Value", "performance_schema.session_status", "Variable_name", false},
	"collation": {`collation_name AS Collation, character_set_name AS Charset, id AS Id, is_default AS Default, is_compiled AS Compiled,
		sortlen AS Sortlen, pad_attribute AS Pad_attribute`, "information_schema.collations ORDER BY collation_name", "Collation", false},
	"character set": {"character_set_name AS Charset, description AS Description, default_collate_name AS Default collation, maxlen AS Maxlen",
		"information_schema.character_sets ORDER BY character_set_name", "Charset", false},
	"engines": {"engine AS Engine, support AS Support, comment AS Comment, transactions AS Transactions, xa AS XA, savepoints AS Savepoints",
		"information_schema.engines", "Engine", false},
	"plugins": {"plugin_name AS Name, plugin_status AS Status, plugin_type AS Type, plugin_library AS Library, plugin_license AS License",
		"information_schema.plugins", "Name", false},
}

// ReadsDataDictionary reports whether MySQL reads the listing from InnoDB tables, and so in a transaction.
func (q ShowQuery) ReadsDataDictionary() bool {
	return strings.HasPrefix(q.source, "information_schema.") && q.source != "information_schema.engines" && q.source != "information_schema.plugins"
}

// Build returns the query for show in databaseName.
func (q ShowQuery) Build(show *ast.Show, databaseName string) (*ast.Query, error) {
	completeName := func(name string) string {
		if show.Like != nil && (name == "Tables_in_" || name == "Database") {
			name += " (" + show.Like.Value + ")"
		}
		return strings.Replace(name, "Tables_in_", "Tables_in_"+databaseName, 1)
	}
	source := q.source
	if show.Global {
		source = strings.Replace(source, ".session_", ".global_", 1)
	}
	// Qualified names are never taken for the variables of a stored program.
	tableName, _, _ := strings.Cut(source, " ")
	source = strings.NewReplacer("ORDER BY ", "ORDER BY "+tableName+".", "WHERE ", "WHERE "+tableName+".").Replace(source)
	var columns []string
	for column := range strings.SplitSeq(q.columns, ",") {
		if column, isOptional := strings.CutPrefix(strings.TrimSpace(column), "+"); show.Full || !isOptional {
			source, name, _ := strings.Cut(column, " AS ")
			columns = append(columns, tableName+"."+catalog.QuoteIdentifier(source)+" AS "+catalog.QuoteIdentifier(completeName(name)))
		}
	}
	listing, err := parser.ParseQuery(fmt.Sprintf("SELECT %s FROM %s", strings.Join(columns, ", "), source), parser.Mode{})
	if err != nil {
		return nil, err
	}
	query, block := *show.Filter, *show.Filter.Tree.(*ast.Select)
	derived := &ast.DerivedTable{Query: listing.Tree.(*ast.Select), Alias: "listing"}
	query.Tree, block.Items, block.From = &block, []ast.SelectItem{{}}, []ast.TableExpression{derived}
	if show.Like != nil {
		column := &ast.ColumnName{Table: ast.Name{Name: derived.Alias}, Name: completeName(q.likeColumn)}
		block.Where = &ast.Operation{Name: ast.OperatorLike, Operands: []ast.Expression{column, show.Like}}
	}
	return &query, nil
}

// FindShowQuery returns the query for an ast.Show.Kind.
func FindShowQuery(kind string) (query ShowQuery, isFound bool) {
	query, isFound = showQueries[kind]
	return query, isFound
}
