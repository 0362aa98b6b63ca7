package engine

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

// showQuery is the query behind a SHOW statement.
type showQuery struct {
	// columns has "expression AS name" pairs separated by commas. Those marked with + appear only with FULL.
	columns string
	// source is the rest of the query, and likeColumn the column that LIKE matches.
	source, likeColumn string
	// isPerDatabase restricts the listing to one database or table.
	isPerDatabase bool
}

const routineStatusColumns = `routine_schema AS Db, routine_name AS Name, routine_type AS Type, external_language AS Language, definer AS Definer,
	last_altered AS Modified, created AS Created, security_type AS Security_type, routine_comment AS Comment,
	character_set_client AS character_set_client, collation_connection AS collation_connection, database_collation AS Database Collation`

var showQueries = map[string]showQuery{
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

func (s *Session) listConditions(onlyErrors bool) (rows []expression.Row) {
	for _, warning := range s.diagnostics.Warnings {
		if !onlyErrors || warning.Level == "Error" {
			rows = append(rows, expression.Row{warning.Level, uint64(warning.Code), warning.Message})
		}
	}
	return rows
}

// showConditions executes SHOW WARNINGS or SHOW ERRORS.
func (s *Session) showConditions(f *frame, show *ast.Show) error {
	rows, filter := s.listConditions(show.Kind == "errors"), show.Filter.Tree.(*ast.Select)
	isSupported := filter.Where == nil && filter.OrderBy == nil
	getRowCount := func(value ast.Expression) (count int) {
		if literal, isLiteral := value.(*ast.Literal); isLiteral {
			count, _ = strconv.Atoi(literal.Value) // An overflow yields the largest int.
		} else if value != nil {
			isSupported = false
		}
		return min(count, len(rows))
	}
	if filter.Limit != nil {
		rows = rows[getRowCount(filter.Limit.Offset):]
		rows = rows[:getRowCount(filter.Limit.Count)]
	}
	if !isSupported {
		return sqlerror.NewUnsupported("SHOW WARNINGS %s", show.Filter.Text)
	}
	return s.sendListing(f, "Level,Code#,Message", rows...)
}

func (s *Session) executeShow(ctx *expression.Context, f *frame, show *ast.Show) (err error) {
	if show.Kind == "warnings" || show.Kind == "errors" {
		return s.showConditions(f, show)
	}
	query := showQueries[show.Kind]
	return s.runWithoutTransaction(ctx, func() error {
		defer func() { s.listed = ast.Name{} }()
		if query.isPerDatabase {
			if s.listed, err = s.findListed(ctx, show.Object); err != nil {
				return err
			}
		}
		if show.Kind == "events" && systemTables[strings.ToLower(s.listed.Database)] == nil {
			if err := s.checkEventAccess(s.listed.Database); err != nil {
				return err
			}
		}
		listing, err := query.build(show, s.listed.Database)
		if err == nil {
			inner := *f
			inner.reusesPlans, inner.history = false, nil
			_, err = s.executeCommand(ctx, &inner, listing)
		}
		return err
	})
}

// findListed checks the database, or the table, that a SHOW statement is about.
func (s *Session) findListed(ctx *expression.Context, name ast.Name) (_ ast.Name, err error) {
	if name, err = s.qualify(name); err != nil {
		return name, err
	}
	if s.findTemporaryTable(name.Database, name.Name) != nil {
		return name, nil
	}
	for _, table := range systemCatalog() {
		if strings.EqualFold(table.Database, name.Database) && strings.EqualFold(table.Name, name.Name) {
			return ast.Name{Database: table.Database, Name: table.Name}, nil
		}
	}
	if _, err = s.findDatabase(ctx, name.Database); err == nil {
		err = s.checkAccess(func(access *accounts.Access) error {
			if name.Name != "" && !access.CanSeeTable(name.Database, name.Name) {
				return access.CheckTable(accounts.Select, name.Database, name.Name)
			}
			return access.CheckUse(name.Database)
		})
	}
	if err == nil && name.Name != "" {
		_, err = s.findTables(ctx, 0, name)
	}
	return name, err
}

func (q showQuery) build(show *ast.Show, databaseName string) (*ast.Query, error) {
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

func (s *Session) executeShowCreate(ctx *expression.Context, f *frame, show *ast.ShowCreate) error {
	var names string
	var row expression.Row
	err := s.runWithoutTransaction(ctx, func() (err error) {
		names, row, err = s.describeDefinition(ctx, show)
		return err
	})
	if err != nil {
		return err
	}
	return s.sendListing(f, names, row)
}

func (s *Session) describeDefinition(ctx *expression.Context, show *ast.ShowCreate) (names string, row expression.Row, err error) {
	name, kind := show.Object, catalog.ObjectKind(show.Kind)
	isRelation := kind == ddl.ObjectTable || kind == catalog.ObjectView
	if !isRelation {
		name.Name = ""
	}
	if name, err = s.findListed(ctx, name); err != nil {
		return "", nil, err
	}
	found, err := s.findDatabase(ctx, name.Database)
	if err != nil {
		return "", nil, err
	}
	if kind == ddl.ObjectDatabase {
		text := ddl.FormatCreateDatabase(found)
		if show.IfNotExists {
			text = strings.Replace(text, "DATABASE ", "DATABASE /*!32312 IF NOT EXISTS*/ ", 1)
		}
		return "Database,Create Database", expression.Row{found.Name, text}, nil
	}
	l, err := s.newListing(ctx)
	if err != nil {
		return "", nil, err
	}
	if kind == catalog.ObjectEvent {
		return l.describeEventDefinition(found, show.Object.Name)
	}
	if table := s.findTable(l.schema, name); table != nil {
		if kind == catalog.ObjectView {
			return "", nil, sqlerror.New(1347, "'%s.%s' is not VIEW", name.Database, name.Name)
		}
		if l.access != nil && !table.IsTemporary() {
			if err := l.access.CheckShowTable(name.Database, name.Name); err != nil {
				return "", nil, err
			}
		}
		s.engine.recordQueriedTables([]*catalog.Table{table})
		next, err := s.getNextAutoIncrement(table)
		return "Table,Create Table", expression.Row{table.Name, s.adaptDefinition(ddl.FormatCreateTableIn(table, next, s.values.TimeZone))}, err
	}
	object := l.schema.Object(choose(isRelation, catalog.ObjectView, kind), name.Database, show.Object.Name)
	isRoutine := accounts.GetRoutineLevel(kind) != ""
	switch {
	case object == nil && isRelation:
		return "", nil, sqlerror.NewUnsupported("SHOW CREATE of a system table")
	case object == nil && kind == catalog.ObjectTrigger:
		return "", nil, sqlerror.New(1360, "Trigger does not exist")
	case object == nil, isRoutine && !canSeeRoutine(l.access, object):
		return "", nil, sqlerror.New(1305, "%s %s does not exist", kind, show.Object.Name)
	case !isRoutine && !canReadDefinition(l.access, object):
		return "", nil, sqlerror.New(sqlerror.SpecificAccessDenied, "Access denied; you need the SHOW VIEW, TRIGGER or SHOW_ROUTINE privilege for this operation")
	case isRelation:
		return "View,Create View,character_set_client,collation_connection", expression.Row{object.Name, formatPortableView(l.schema, object), "utf8mb4", object.Collation.Name()}, nil
	}
	const commonNames = ",character_set_client,collation_connection,Database Collation"
	row = expression.Row{object.Name, object.SQLMode, choose[any](canReadDefinition(l.access, object), object.SQL, nil), "utf8mb4", object.Collation.Name(), l.schema.GetProgramCollation(object).Name()}
	if kind == catalog.ObjectTrigger {
		return "Trigger,sql_mode,SQL Original Statement" + commonNames + ",Created@", append(slices.Clip(row), s.convertCreateTime(object.CreateTime)), nil
	}
	title := show.Kind[:1] + strings.ToLower(show.Kind[1:])
	return title + ",sql_mode,Create " + title + commonNames, row, nil
}

// adaptDefinition gives the text of SHOW CREATE TABLE the form that it has under ANSI_QUOTES and ANSI.
func (s *Session) adaptDefinition(text string) string {
	if !s.settings.syntaxMode.ANSIQuotes {
		return text
	}
	if start := strings.LastIndex(text, "\n) "); start >= 0 && slices.Contains(strings.Split(s.settings.sqlMode, ","), "ANSI") {
		text = text[:start+len("\n)")]
	}
	var adapted strings.Builder
	end := 0
	for c := lexer.NewCursor(text, lexer.Mode{}); c.Token.Kind != lexer.End; c.Advance() {
		if c.Token.Kind == lexer.QuotedIdentifier {
			adapted.WriteString(text[end:c.Token.Offset] + `"` + strings.ReplaceAll(c.Token.Unquote(lexer.Mode{}), `"`, `""`) + `"`)
			end = c.Token.EndOffset()
		}
	}
	return adapted.String() + text[end:]
}
