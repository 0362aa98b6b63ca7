package ddl

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

const maxUserLength, maxHostLength = 32, 255

func (p *planner) planProgram() {
	s := p.statement
	switch {
	case s.Action == ActionDrop:
		p.dropPrograms()
	case p.findDatabase(s.Names[0].Database) == nil:
	case s.Object == catalog.ObjectEvent:
		p.putEvent()
	case s.Object == catalog.ObjectView:
		p.putView()
	case s.Object == catalog.ObjectTrigger:
		p.createTrigger()
	case s.Action == ActionCreate:
		p.createRoutine()
	default:
		p.alterRoutine()
	}
}

func (p *planner) dropPrograms() {
	var change catalog.Change
	for i, name := range p.statement.Names {
		kind := p.statement.Object
		switch object := p.catalog.Object(kind, name.Database, name.Name); {
		case !p.session.includes(name):
		case slices.Contains(p.statement.Names[:i], name):
			p.fail(sqlerror.NonUniqueTable, "Not unique table/alias: '%s'", name.Name)
		case object != nil:
			change.DropObjects = append(change.DropObjects, object.Key())
		case kind == catalog.ObjectView && p.hasTableOrView(name):
			p.failForClient(sqlerror.WrongObject, "'%s.%s' is not VIEW", name.Database, name.Name)
			p.failUnlessConditional(sqlerror.WrongObject, "'%s.%s' is not VIEW", name.Database, name.Name)
		case kind == catalog.ObjectView:
			p.failUnlessConditional(sqlerror.BadTable, "Unknown table '%s.%s'", name.Database, name.Name)
		case kind == catalog.ObjectEvent && !p.statement.IsConditional:
			p.failWith(NewUnknownEventError(name.Name))
		case kind == catalog.ObjectTrigger:
			p.failUnlessConditional(sqlerror.TriggerDoesNotExist, "Trigger does not exist")
		default:
			p.failUnlessConditional(sqlerror.RoutineDoesNotExist, "%s %s.%s does not exist", kind, name.Database, name.Name)
		}
	}
	p.apply(change)
}

// newObject returns the object that the statement defines, without its SQL. existing supplies the
// definer that ALTER VIEW keeps.
func (p *planner) newObject(existing *catalog.Object) *catalog.Object {
	s, program := p.statement, &p.statement.Program
	object := &catalog.Object{
		Kind: s.Object, Database: s.Names[0].Database, Name: s.Names[0].Name, DefinerUser: p.session.User, DefinerHost: p.session.Host,
		SecurityInvoker: program.Security == "INVOKER", SQLMode: p.session.SQLMode, Collation: cmp.Or(p.session.Collation, catalog.CollationDefault),
	}
	if program.HasDefiner {
		object.DefinerUser, object.DefinerHost = program.DefinerUser, program.DefinerHost
		if p.session.IsFromCluster && strings.HasPrefix(p.result.BinlogSQL, clusterRootComment) {
			object.DefinerHost = "%"
		}
		if utf8.RuneCountInString(object.DefinerUser) > maxUserLength || len(object.DefinerHost) > maxHostLength {
			p.fail(sqlerror.WrongStringLength, "String '%.70s' is too long for a user or host name", formatDefiner(object))
		}
		return object
	}
	if existing != nil && program.DefinerStart == program.DefinerEnd {
		object.DefinerUser, object.DefinerHost = existing.DefinerUser, existing.DefinerHost
	}
	sql := p.result.BinlogSQL
	p.result.BinlogSQL = sql[:program.DefinerStart] + p.formatLoggedDefiner(object) + " " + sql[program.DefinerEnd:]
	return object
}

// clusterRootComment starts a logged statement whose definer stands for the cluster's root account.
const clusterRootComment = "/* defined by the cluster root */ "

func (p *planner) formatLoggedDefiner(object *catalog.Object) string {
	logged := *object
	if !p.statement.Program.HasDefiner && logged.DefinerUser == "root" && logged.DefinerHost == "%" {
		// The cluster's root account is not replicated, and an object with a missing definer fails with error 1449.
		logged.DefinerHost, p.result.binlogComment = "localhost", clusterRootComment
	}
	return formatDefiner(&logged)
}

func formatDefiner(object *catalog.Object) string {
	return "DEFINER=" + catalog.QuoteIdentifier(object.DefinerUser) + "@" + catalog.QuoteIdentifier(object.DefinerHost)
}

func (p *planner) putObjects(objects ...*catalog.Object) {
	for _, object := range objects {
		if !utf8.ValidString(object.SQL) {
			p.reject("%s %s, whose text is not valid UTF-8", object.Kind, object.Name)
		}
	}
	p.apply(catalog.Change{PutObjects: objects})
}

func (p *planner) putView() {
	s, program, name := p.statement, &p.statement.Program, p.statement.Names[0]
	p.checkName(sqlerror.WrongTableName, "table", name.Name)
	var existing *catalog.Object
	switch mayReplace := program.OrReplace || s.Action == ActionAlter; {
	case p.hasTableOrView(name) && !mayReplace:
		p.failUnlessConditional(sqlerror.TableExists, "Table '%s' already exists", name.Name)
		return
	case p.catalog.Table(name.Database, name.Name) != nil:
		p.fail(sqlerror.WrongObject, "'%s.%s' is not VIEW", name.Database, name.Name)
	case s.Action == ActionAlter:
		if existing = p.getView(name); existing == nil {
			p.fail(sqlerror.NoSuchTable, "Table '%s.%s' doesn't exist", name.Database, name.Name)
		}
	}
	view := p.newObject(existing)
	view.Body, view.ColumnNames, view.CheckOption, view.DefaultDatabase = program.Body, program.ColumnNames, program.CheckOption, p.session.Database
	if existing != nil && program.Security == "" {
		view.SecurityInvoker = existing.SecurityInvoker
	}
	p.checkView(view, program.Algorithm)
	if view.Body = parser.AddWeekModes(view.Body, parser.ParseMode(view.SQLMode, p.session.NameCase), p.session.DefaultWeekFormat); view.Body != program.Body {
		p.result.UsesUnloggedSettings = true
		p.result.BinlogSQL = "CREATE OR REPLACE " + formatView(view, program.Algorithm, p.formatLoggedDefiner(view), catalog.QuoteQualifiedName(view.Database, view.Name))
	}
	if p.session.ExpandWildcards != nil {
		view.Body = p.session.ExpandWildcards(view)
	}
	view.SQL = formatCreateView(view, program.Algorithm)
	p.putObjects(view)
}

func formatCreateView(view *catalog.Object, algorithm string) string {
	return "CREATE " + formatView(view, algorithm, formatDefiner(view), catalog.QuoteIdentifier(view.Name))
}

func formatView(view *catalog.Object, algorithm, definer, quotedName string) string {
	security := "DEFINER"
	if view.SecurityInvoker {
		security = "INVOKER"
	}
	text := "ALGORITHM=" + cmp.Or(algorithm, "UNDEFINED") + " " + definer + " SQL SECURITY " + security + " VIEW " + quotedName
	if len(view.ColumnNames) > 0 {
		text += " (" + catalog.JoinIdentifiers(view.ColumnNames, ",") + ")"
	}
	if text += " AS " + view.Body; view.CheckOption != "" {
		text += " WITH " + view.CheckOption + " CHECK OPTION"
	}
	return text
}

// parseObject parses the SQL of a stored object under the sql_mode of its creation.
func (p *planner) parseObject(object *catalog.Object) *syntax.Program {
	session := Session{Origin: OriginDefinition, Database: object.Database, SQLMode: object.SQLMode}
	statement, _, err := session.parse(object.SQL)
	if err != nil {
		p.failWith(err)
		return &syntax.Program{}
	}
	return &statement.Program
}

func (p *planner) renameView(old *catalog.Object, to Name) {
	if to.Database != old.Database {
		p.fail(sqlerror.ForbidSchemaChange, "Changing schema from '%s' to '%s' is not allowed.", old.Database, to.Database)
	}
	view := *old
	view.Name = to.Name
	view.SQL = formatCreateView(&view, p.parseObject(old).Algorithm)
	p.apply(catalog.Change{DropObjects: []catalog.ObjectKey{old.Key()}, PutObjects: []*catalog.Object{&view}})
}

func (p *planner) createTrigger() {
	program, name := &p.statement.Program, p.statement.Names[0]
	p.checkName(sqlerror.RoutineWrongName, "trigger", name.Name)
	if program.Table.Database != name.Database {
		p.fail(sqlerror.TriggerInWrongSchema, "Trigger in wrong schema")
	}
	table := p.findTable(program.Table)
	if table == nil {
		return
	}
	// A replica requires the definer even if IF NOT EXISTS makes the statement a no-op.
	trigger := p.newObject(nil)
	if p.catalog.Object(catalog.ObjectTrigger, name.Database, name.Name) != nil {
		p.failUnlessConditional(sqlerror.TriggerAlreadyExists, "Trigger already exists")
		return
	}
	p.checkRowReferences(table)
	trigger.Table, trigger.Timing, trigger.Event, trigger.Body = table.Name, program.Timing, program.Event, program.Body
	trigger.SQL = formatCreateTrigger(trigger)
	var group []*catalog.Object
	for _, other := range p.catalog.Triggers(table) {
		if other.Timing == trigger.Timing && other.Event == trigger.Event {
			group = append(group, new(*other))
		}
	}
	index := len(group)
	if anchor := cmp.Or(program.Follows, program.Precedes); anchor != "" {
		if index = slices.IndexFunc(group, func(other *catalog.Object) bool { return strings.EqualFold(other.Name, anchor) }); index < 0 {
			p.fail(sqlerror.ReferencedTriggerDoesNotExist, "Referenced trigger '%s' for the given action time and event type does not exist.", anchor)
			return
		}
		if program.Follows != "" {
			index++
		}
	}
	group = slices.Insert(group, index, trigger)
	for i, member := range group {
		member.Order = i + 1
	}
	p.putObjects(group...)
}

// checkRowReferences checks each NEW.column and OLD.column in the body of a trigger on table.
func (p *planner) checkRowReferences(table *catalog.Table) {
	program, mode := &p.statement.Program, lexer.ParseMode(p.session.SQLMode)
	for c := lexer.NewCursor(program.Body, mode); c.Token.Kind != lexer.End; c.Advance() {
		row := strings.ToUpper(c.Token.Text)
		// After these words, NEW or OLD is the name of a database.
		isName := slices.ContainsFunc([]string{".", "@", "from", "join", "into", "update", "call"}, c.Previous.Is)
		if (row != "NEW" && row != "OLD") || isName || !c.Peek().Is(".") {
			continue
		}
		isAssigned := c.Previous.Is("set")
		c.Advance()
		switch column := c.Peek().Unquote(mode); {
		case c.Peek().Is("*"): // MySQL takes it as the wildcard of a table.
		case (row == "OLD" && program.Event == "INSERT") || (row == "NEW" && program.Event == "DELETE"):
			p.failForClient(sqlerror.TriggerNoSuchRowInTrigger, "There is no %s row in on %s trigger", row, program.Event)
		case isAssigned && row == "OLD":
			p.failForClient(sqlerror.TriggerCannotChangeRow, "Updating of OLD row is not allowed in trigger")
		case isAssigned && program.Timing == "AFTER":
			p.failForClient(sqlerror.TriggerCannotChangeRow, "Updating of NEW row is not allowed in after trigger")
		case table.FindColumn(column) < 0:
			p.failForClient(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", column, row)
		}
	}
}

func formatCreateTrigger(trigger *catalog.Object) string {
	return "CREATE " + formatDefiner(trigger) + " TRIGGER " + catalog.QuoteIdentifier(trigger.Name) + " " + trigger.Timing + " " + trigger.Event +
		" ON " + catalog.QuoteIdentifier(trigger.Table) + " FOR EACH ROW " + trigger.Body
}

func (p *planner) createRoutine() {
	kind, name := p.statement.Object, p.statement.Names[0]
	p.checkName(sqlerror.RoutineWrongName, "routine", name.Name)
	program := &p.statement.Program
	program.Characteristics = p.session.replayContext.getClientCharacteristics(program.Characteristics)
	if sql := p.result.BinlogSQL; kind == catalog.ObjectFunction && !program.IsSafeForBinlog {
		p.result.BinlogSQL, p.result.replayContext.AddsDataAccess = sql[:program.BodyStart]+" "+addedDataAccess+" "+sql[program.BodyStart:], true
	}
	if routine := p.newObject(nil); p.catalog.Object(kind, name.Database, name.Name) != nil {
		p.failUnlessConditional(sqlerror.RoutineAlreadyExists, "%s %s already exists", kind, name.Name)
	} else {
		p.putRoutine(routine, program)
	}
}

func (p *planner) alterRoutine() {
	kind, name, change := p.statement.Object, p.statement.Names[0], &p.statement.Program
	old := p.catalog.Object(kind, name.Database, name.Name)
	if old == nil {
		p.fail(sqlerror.RoutineDoesNotExist, "%s %s.%s does not exist", kind, name.Database, name.Name)
		return
	}
	routine, program := *old, p.parseObject(old)
	if change.Security != "" {
		routine.SecurityInvoker = change.Security == "INVOKER"
	}
	if kind == catalog.ObjectFunction && strings.Contains(strings.ToUpper(change.Characteristics), "SQL") && !change.IsSafeForBinlog && change.Security == "" {
		p.rejectIfReplayed("changing the data access of a function")
	}
	// A later characteristic overrides an earlier one.
	if kind == catalog.ObjectFunction && (hasTokens(change.Characteristics, "contains") || hasTokens(change.Characteristics, "modifies")) {
		p.result.BinlogSQL, p.result.replayContext.AddsDataAccess = p.result.BinlogSQL+"\n"+addedDataAccess, true
	}
	program.Characteristics = strings.TrimSpace(program.Characteristics + " " + p.session.replayContext.getClientCharacteristics(change.Characteristics))
	p.putRoutine(&routine, program)
}

func (p *planner) putRoutine(routine *catalog.Object, program *syntax.Program) {
	routine.SQL = "CREATE " + formatDefiner(routine) + " " + string(routine.Kind) + " " + catalog.QuoteIdentifier(routine.Name) + program.Signature + "\n"
	if program.Characteristics != "" {
		routine.SQL += "    " + program.Characteristics + "\n"
	}
	routine.SQL += program.Body
	p.putObjects(routine)
}
