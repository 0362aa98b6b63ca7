package ddl

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// Name is a database-qualified name. For a database itself, Name is empty.
type Name = syntax.Name

// FoldNames returns the stored forms of the names of tables or views.
func FoldNames(names []Name, nameCase catalog.NameCase) (folded []Name) {
	for _, name := range names {
		folded = append(folded, name.FoldCase(nameCase))
	}
	return folded
}

// Action is the verb of a statement.
type Action = syntax.Action

// The actions. ActionNone marks a statement that is not DDL, such as GRANT or ANALYZE TABLE.
const (
	ActionNone     = syntax.ActionNone
	ActionCreate   = syntax.ActionCreate
	ActionAlter    = syntax.ActionAlter
	ActionDrop     = syntax.ActionDrop
	ActionRename   = syntax.ActionRename
	ActionTruncate = syntax.ActionTruncate
)

// The kinds of objects that a statement may name besides those of package catalog.
const (
	ObjectDatabase = syntax.ObjectDatabase
	ObjectTable    = syntax.ObjectTable
	// ObjectIndex marks CREATE INDEX and DROP INDEX, whose target is the table.
	ObjectIndex = syntax.ObjectIndex
)

// Classification tells what a statement does, without reference to a catalog.
type Classification struct {
	Action Action
	Object catalog.ObjectKind
	// IsConditional is IF EXISTS or IF NOT EXISTS, and IsLike is true for CREATE TABLE ... LIKE.
	IsTemporary, IsConditional, IsLike bool
	// Targets are the objects that change. For a rename, in ALTER TABLE too, they are pairs of an old
	// and a new name.
	Targets []Name
	// References are the parents of new foreign keys, the source of LIKE, or the table of a new trigger.
	References []Name
	// Select is the query of a view or of CREATE TABLE ... SELECT.
	Select string
	// OrReplace is true for CREATE OR REPLACE VIEW, and RemovesRows for DROP and TRUNCATE PARTITION.
	OrReplace, RemovesRows bool
	// TruncatesPartitions is true for TRUNCATE PARTITION.
	TruncatesPartitions bool
	// IsExchange is true for EXCHANGE PARTITION, whose Targets are the two tables.
	IsExchange bool
	// RenamesColumns is true for RENAME COLUMN, and for CHANGE COLUMN with a new name.
	RenamesColumns bool
	// DefinerUser and DefinerHost are set if HasDefiner.
	HasDefiner               bool
	DefinerUser, DefinerHost string
}

// NamesTables reports whether the targets are tables or views.
func (c Classification) NamesTables() bool {
	return c.Object == ObjectTable || c.Object == ObjectIndex || c.Object == catalog.ObjectView
}

// Classify parses sql. It fails only if sql starts as DDL and is not valid.
func Classify(session Session, sql string) (Classification, error) {
	s, _, err := session.parse(sql)
	if err != nil {
		return Classification{}, err
	}
	c := Classification{
		Action: s.Action, Object: s.Object, IsTemporary: s.IsTemporary, Targets: s.Names, Select: s.Select, OrReplace: s.Program.OrReplace,
		IsConditional: s.IsConditional, IsLike: s.Like != nil,
		HasDefiner: s.Program.HasDefiner, DefinerUser: s.Program.DefinerUser, DefinerHost: s.Program.DefinerHost,
	}
	if s.Table.RenameTo != nil {
		c.Targets = append(c.Targets, *s.Table.RenameTo)
	}
	c.RenamesColumns = slices.ContainsFunc(s.Table.ColumnEdits, func(edit syntax.ColumnEdit) bool { return edit.NewName != "" }) ||
		slices.ContainsFunc(s.Table.Columns, func(column *syntax.Column) bool { return column.OldName != "" && column.OldName != column.Name })
	if change := s.Table.PartitionChange; change != nil {
		c.RemovesRows, c.IsExchange = change.Verb == "drop" || change.Verb == "truncate", change.Verb == "exchange"
		c.TruncatesPartitions = change.Verb == "truncate"
	}
	for _, foreignKey := range s.Table.ForeignKeys {
		c.References = append(c.References, Name{Database: cmp.Or(foreignKey.Parent.Database, s.Names[0].Database), Name: foreignKey.Parent.Name})
	}
	switch {
	case s.Like != nil:
		c.References = append(c.References, *s.Like)
	case s.Object == catalog.ObjectTrigger && s.Action == ActionCreate:
		c.References = append(c.References, s.Program.Table)
	case s.Object == catalog.ObjectView:
		c.Select = s.Program.Body
	}
	return c, nil
}
