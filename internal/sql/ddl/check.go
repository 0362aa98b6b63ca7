package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// MySQL names an unnamed constraint with the table's name, one of these infixes, and an unsigned 32-bit number.
const (
	checkInfix      = "_chk_"
	foreignKeyInfix = "_ibfk_"
)

func formatGeneratedName(table, infix string, number int) string {
	return table + infix + strconv.Itoa(int(uint32(number)))
}

// parseGeneratedNumber returns the number of a generated constraint name, or 0.
func parseGeneratedNumber(name, table, infix string) int {
	suffix, isGenerated := strings.CutPrefix(name, table+infix)
	number, err := strconv.Atoi(suffix)
	if !isGenerated || err != nil {
		return 0
	}
	return int(uint32(number))
}

func compareNames(a, b string) int { return strings.Compare(strings.ToUpper(a), strings.ToUpper(b)) }

func sortChecks(checks []catalog.Check) {
	slices.SortFunc(checks, func(a, b catalog.Check) int { return compareNames(a.Name, b.Name) })
}

func findCheck(checks []catalog.Check, name string) int {
	return slices.IndexFunc(checks, func(check catalog.Check) bool { return catalog.EqualNames(check.Name, name) })
}

// resolveDropConstraints moves each DROP CONSTRAINT of a unique index to change.DropIndexes, and gives
// the others their keyword.
func (b *tableBuilder) resolveDropConstraints() {
	var resolved []syntax.ConstraintName
	for _, constraint := range b.change.DropConstraints {
		if constraint.Keyword == "constraint" {
			constraint.Keyword = b.getConstraintKeyword(constraint.Name)
		}
		if constraint.Keyword == "unique" {
			b.change.DropIndexes = append(b.change.DropIndexes, constraint.Name)
		} else {
			resolved = append(resolved, constraint)
		}
	}
	b.change.DropConstraints = resolved
}

func (b *tableBuilder) getConstraintKeyword(name string) string {
	var keywords []string
	indexes := b.old.ListUserIndexes()
	if i := findIndex(indexes, name); i >= 0 && indexes[i].Unique {
		keywords = append(keywords, "unique")
	}
	if findForeignKey(b.old.ForeignKeys, name) >= 0 {
		keywords = append(keywords, "foreign key")
	}
	if findCheck(b.old.Checks, name) >= 0 {
		keywords = append(keywords, "check")
	}
	if len(keywords) == 0 {
		b.fail(sqlerror.ConstraintNotFound, "Constraint '%s' does not exist.", name)
		return ""
	}
	if len(keywords) > 1 {
		b.fail(sqlerror.MultipleConstraintsWithSameName, "Table has multiple constraints with the name '%s'. Use constraint specific 'DROP' clause.", name)
	}
	return keywords[0]
}

func (b *tableBuilder) buildChecks() {
	checks := slices.Clone(b.old.Checks)
	findExisting := func(name string) int {
		i := findCheck(checks, name)
		if i < 0 {
			b.fail(sqlerror.CheckConstraintNotFound, "Check constraint '%s' is not found in the table.", name)
		}
		return i
	}
	for index, constraint := range b.change.DropConstraints {
		if constraint.Keyword != "check" || slices.Index(b.change.DropConstraints, constraint) < index {
			continue
		}
		if i := findExisting(constraint.Name); i >= 0 {
			checks = slices.Delete(checks, i, i+1)
		}
	}
	// Dropping a column drops the checks that refer to it alone.
	checks = slices.DeleteFunc(checks, func(check catalog.Check) bool {
		columns := b.parseStored(check.Expression).Columns
		return len(columns) > 0 && containsName(b.change.DropColumns, columns[0]) &&
			!slices.ContainsFunc(columns, func(name string) bool { return !catalog.EqualNames(name, columns[0]) })
	})
	lastNumber := 0
	for _, check := range checks {
		b.checkExpression(checkContext, check.Name, b.parseStored(check.Expression), true)
		lastNumber = max(lastNumber, parseGeneratedNumber(check.Name, b.old.Name, checkInfix))
	}
	for _, definition := range b.change.Checks {
		check := catalog.Check{Name: definition.Name, Expression: definition.Expression.Text, Enforced: definition.Enforced}
		if check.Name == "" {
			lastNumber++
			check.Name = b.checkGeneratedName(formatGeneratedName(b.old.Name, checkInfix, lastNumber))
		}
		b.checkNewCheck(check.Name, definition)
		checks = append(checks, check)
	}
	for _, enforcement := range b.change.CheckEnforcements {
		if enforcement.Keyword == "constraint" && b.getConstraintKeyword(enforcement.Name) != "check" {
			b.fail(sqlerror.OutOfMemory, "Altering constraint enforcement is not supported for the constraint '%s'.", enforcement.Name)
		} else if i := findExisting(enforcement.Name); i >= 0 {
			checks[i].Enforced = enforcement.Enforced
		}
	}
	sortChecks(checks)
	b.table.Checks = checks
}

func (b *tableBuilder) checkNewCheck(name string, definition *syntax.Check) {
	expression := definition.Expression
	if definition.Column != "" && slices.ContainsFunc(expression.Columns, func(column string) bool { return !catalog.EqualNames(column, definition.Column) }) {
		b.fail(sqlerror.ColumnCheckConstraintReferencesOtherColumn, "Column check constraint '%s' references other column.", name)
	}
	if !expression.IsBoolean {
		b.failForClient(sqlerror.NonBooleanExpressionForCheckConstraint, "An expression of non-boolean type specified to a check constraint '%s'.", name)
	}
	b.checkExpression(checkContext, name, expression, false)
}

// checkConstraintNames enforces that the names of checks, and those of foreign keys, are unique in a database.
func (p *planner) checkConstraintNames(table *catalog.Table) {
	if len(table.Checks)+len(table.ForeignKeys) == 0 || !p.session.isClient() {
		return
	}
	for _, other := range p.catalog.Tables(table.Database) {
		for i, check := range table.Checks {
			if found := findCheck(other.Checks, check.Name); found >= 0 && (other.ID != table.ID || found != i) {
				p.fail(sqlerror.CheckConstraintDuplicateName, "Duplicate check constraint name '%s'.", check.Name)
			}
		}
		for i, foreignKey := range table.ForeignKeys {
			collides := func(candidate *catalog.ForeignKey) bool {
				return catalog.EqualDictionaryKeys(candidate.Name, foreignKey.Name)
			}
			if found := slices.IndexFunc(other.ForeignKeys, collides); found >= 0 && (other.ID != table.ID || found != i) {
				p.fail(sqlerror.ForeignKeyDuplicateName, "Duplicate foreign key constraint name '%s'", foreignKey.Name)
			}
		}
	}
}
