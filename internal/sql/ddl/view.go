package ddl

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

// materializingKeywords keep MySQL from merging a view, unless they are in a subquery of its WHERE clause.
var materializingKeywords = strings.Fields("distinct distinctrow group having limit union except intersect over")

// checkView makes the checks that need only the text of a client's view.
func (p *planner) checkView(view *catalog.Object, algorithm string) {
	if !p.session.isClient() {
		return
	}
	for i, name := range view.ColumnNames {
		if p.checkName(sqlerror.WrongColumnName, "column", name); containsName(view.ColumnNames[:i], name) {
			p.fail(sqlerror.DuplicateFieldName, "Duplicate column name '%s'", name)
		}
	}
	var isMaterialized, hasTable, isInWhere, mayBeRejected bool
	depth := 0
	for c := lexer.NewCursor(view.Body, lexer.ParseMode(view.SQLMode)); c.Token.Kind != lexer.End; c.Advance() {
		isAggregate := c.Peek().Is("(") && c.IsAt(aggregateFunctions...)
		switch {
		case c.Previous.Is("."):
		case c.IsAt("into"):
			p.fail(sqlerror.ViewSelectClause, "View's SELECT contains a 'INTO' clause")
		case c.IsAt("@", "?"):
			p.fail(sqlerror.ViewSelectVariable, "View's SELECT contains a variable or parameter")
		case c.IsAt("default") && c.Peek().Is("("):
			p.rejectIfReplayed("DEFAULT(column) in a view")
		case c.Token.Text == "``":
			p.rejectIfReplayed("an empty name in a view")
		case c.IsAt("("):
			depth++
		case c.IsAt(")"):
			depth--
		case depth > 0:
			mayBeRejected = mayBeRejected || isAggregate && !isInWhere || c.IsAt("select", "left", "right") && !c.Peek().Is("(")
		case isAggregate || slices.ContainsFunc(materializingKeywords, c.Token.Is):
			isMaterialized = true
		default:
			hasTable, isInWhere = hasTable || c.IsAt("from", "table"), isInWhere || c.IsAt("where")
			mayBeRejected = mayBeRejected || c.IsAt("left", "right") && !c.Peek().Is("(") || p.isAtView(c, view)
		}
	}
	switch {
	case view.CheckOption == "":
	case isMaterialized || algorithm == "TEMPTABLE" || !hasTable && !mayBeRejected:
		p.fail(sqlerror.ViewNonUpdatableCheck, "CHECK OPTION on non-updatable view '%s.%s'", view.Database, view.Name)
	case mayBeRejected:
		p.rejectIfReplayed("CHECK OPTION on a view with a subquery, an outer join or another view")
	}
}

// isAtView reports whether the token at c may name a view in the body of enclosing.
func (p *planner) isAtView(c lexer.Cursor, enclosing *catalog.Object) bool {
	mode := lexer.ParseMode(enclosing.SQLMode)
	name := Name{Database: enclosing.DefaultDatabase, Name: c.Advance().Unquote(mode)}
	if c.Accept(".") {
		name = Name{Database: name.Name, Name: c.Token.Unquote(mode)}
	}
	return p.getView(name.FoldCase(p.session.NameCase)) != nil
}
