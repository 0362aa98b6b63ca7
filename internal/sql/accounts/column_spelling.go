package accounts

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// MySQL finds the stored grant on a column only in the letter case of its first GRANT. The cluster ignores that case,
// and logs each later GRANT and REVOKE with the first spelling, so that a MySQL replica can apply them.

// columnReference is a column of a privilegeClause, with its offsets in the statement.
type columnReference struct {
	name       string
	start, end int
}

func (p *parser) parseColumnReference() columnReference {
	start := p.Token.Offset
	return columnReference{p.parseIdentifier(), start, p.Previous.EndOffset()}
}

// getColumnObject returns the column name of the table o.
func (o Object) getColumnObject(name string) Object {
	o.Level, o.Column = ColumnLevel, name
	return o
}

// foldColumn returns o as it is in a Grant.
func (o Object) foldColumn() Object {
	o.Column = strings.ToLower(o.Column)
	return o
}

// respellColumns gives the columns of a client's clause the spelling of the grants that the accounts names have on them.
func (e *editor) respellColumns(clause privilegeClause, names []Name) (privilegeClause, error) {
	if e.replicated {
		return clause, nil
	}
	clause.references = slices.Clone(clause.references)
	for index, reference := range clause.references {
		spellings := e.listSpellings(clause.object.getColumnObject(reference.name).foldColumn(), names)
		if len(spellings) > 1 {
			return clause, sqlerror.NewUnsupported("one statement on accounts whose grants spell column %s in different letter cases", catalog.QuoteIdentifier(reference.name))
		} else if len(spellings) == 1 && spellings[0] != reference.name {
			e.rewriteLoggedText(reference.start, reference.end, catalog.QuoteIdentifier(spellings[0]))
			clause.references[index].name = spellings[0]
		}
	}
	return clause, nil
}

// listSpellings returns the distinct spellings of column in the grants of the accounts names.
func (e *editor) listSpellings(column Object, names []Name) (spellings []string) {
	for _, name := range names {
		if account := e.lookup(name); account != nil {
			for _, spelled := range account.SpelledColumns {
				if spelled.foldColumn() == column && !slices.Contains(spellings, spelled.Column) {
					spellings = append(spellings, spelled.Column)
				}
			}
		}
	}
	return spellings
}

// recordSpellings precedes the grant of clause.
func (a *Account) recordSpellings(clause privilegeClause) {
	for index, reference := range clause.references {
		spelled := clause.object.getColumnObject(reference.name)
		isRepeated := slices.ContainsFunc(clause.references[:index], func(earlier columnReference) bool { return strings.EqualFold(earlier.name, reference.name) })
		if !isRepeated && a.getPrivileges(spelled.foldColumn()) == 0 {
			a.SpelledColumns = append(a.SpelledColumns, spelled)
		}
	}
}
