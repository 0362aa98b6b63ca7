package engine

import (
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/systemtable"
)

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
	query, _ := systemtable.FindShowQuery(show.Kind)
	defer func() {
		// Under autocommit, such a listing is the transaction that SET TRANSACTION describes.
		if err == nil && query.ReadsDataDictionary() && s.settings.Autocommit && s.transaction == nil && !s.statement.isRunning {
			s.clearNextCharacteristics()
		}
	}()
	return s.runWithoutTransaction(ctx, func() error {
		defer func() { s.listed = ast.Name{} }()
		if query.IsPerDatabase {
			if s.listed, err = s.findListed(ctx, show.Object); err != nil {
				return err
			}
		}
		if show.Kind == "events" && !systemtable.IsSystemDatabase(strings.ToLower(s.listed.Database)) {
			if err := s.checkEventAccess(s.listed.Database); err != nil {
				return err
			}
		}
		listing, err := query.Build(show, s.listed.Database)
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
	if s.locks.FindTemporaryDefinition(name.Database, name.Name) != nil {
		return name, nil
	}
	for _, table := range systemtable.ListDefinitions() {
		if strings.EqualFold(table.Database, name.Database) && strings.EqualFold(table.Name, name.Name) {
			return ast.Name{Database: table.Database, Name: table.Name}, nil
		}
	}
	if _, err = s.findDatabase(ctx, name.Database); err == nil {
		err = s.checkAccess(func(access *accounts.Access) error {
			if name.Name != "" && !access.CanSeeTable(name.Database, name.Name) {
				return access.CheckTable(accounts.Select, name.Database, name.Name)
			}
			return access.CheckShowTables(name.Database)
		})
	}
	if err == nil && name.Name != "" {
		_, err = s.findTables(ctx, 0, name)
	}
	return name, err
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
	schema, err := s.getCatalog(ctx)
	if err != nil {
		return "", nil, err
	}
	access, err := s.getAccess()
	if err != nil {
		return "", nil, err
	}
	if kind == catalog.ObjectEvent {
		return s.describeEventDefinition(schema, found, show.Object.Name)
	}
	if table := s.findTable(schema, name); table != nil {
		if kind == catalog.ObjectView {
			return "", nil, sqlerror.New(sqlerror.WrongObject, "'%s.%s' is not VIEW", name.Database, name.Name)
		}
		if access != nil && !table.IsTemporary() {
			if err := access.CheckShowTable(name.Database, name.Name); err != nil {
				return "", nil, err
			}
		}
		s.engine.recordQueriedTables([]*catalog.Table{table})
		next, err := s.getNextAutoIncrement(table)
		return "Table,Create Table", expression.Row{table.Name, s.adaptDefinition(ddl.FormatCreateTableIn(table, next, s.values.TimeZone))}, err
	}
	object := schema.Object(generic.IfElse(isRelation, catalog.ObjectView, kind), name.Database, show.Object.Name)
	isRoutine := accounts.GetRoutineLevel(kind) != ""
	switch {
	case object == nil && isRelation:
		return "", nil, sqlerror.NewUnsupported("SHOW CREATE of a system table")
	case object == nil && kind == catalog.ObjectTrigger:
		return "", nil, sqlerror.New(sqlerror.TriggerDoesNotExist, "Trigger does not exist")
	case object == nil, isRoutine && !systemtable.CanSeeRoutine(access, object):
		return "", nil, sqlerror.New(sqlerror.RoutineDoesNotExist, "%s %s does not exist", kind, show.Object.Name)
	case !isRoutine && !systemtable.CanReadDefinition(access, object):
		return "", nil, sqlerror.New(sqlerror.SpecificAccessDenied, "Access denied; you need the SHOW VIEW, TRIGGER or SHOW_ROUTINE privilege for this operation")
	case isRelation:
		return "View,Create View,character_set_client,collation_connection", expression.Row{object.Name, formatPortableView(schema, object, s.database), "utf8mb4", object.Collation.Name()}, nil
	}
	const commonNames = ",character_set_client,collation_connection,Database Collation"
	row = expression.Row{object.Name, object.SQLMode, generic.IfElse[any](systemtable.CanReadDefinition(access, object), object.SQL, nil), "utf8mb4", object.Collation.Name(), schema.GetProgramCollation(object).Name()}
	if kind == catalog.ObjectTrigger {
		return "Trigger,sql_mode,SQL Original Statement" + commonNames + ",Created@", append(slices.Clip(row), systemtable.ConvertCreateTime(object.CreateTime, s.values.TimeZone)), nil
	}
	title := show.Kind[:1] + strings.ToLower(show.Kind[1:])
	return title + ",sql_mode,Create " + title + commonNames, row, nil
}

// adaptDefinition gives the text of SHOW CREATE TABLE the form that it has under ANSI_QUOTES and ANSI.
func (s *Session) adaptDefinition(text string) string {
	if !s.settings.SyntaxMode.ANSIQuotes {
		return text
	}
	if start := strings.LastIndex(text, "\n) "); start >= 0 && slices.Contains(strings.Split(s.settings.SQLMode, ","), "ANSI") {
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
