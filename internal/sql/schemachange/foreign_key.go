package schemachange

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A new foreign key to another table is checked in the view in which a row gets its entries. The change log also has the parents'
// rows, so a parent that disappears later finds those entries. A key to the table itself is checked after the build, without writers.

// reference is a new foreign key with the indexes that serve it. It serves one goroutine.
type reference struct {
	*catalog.ForeignKey
	child, parent           *catalog.Table
	childIndex, parentIndex *catalog.Index
	parentColumns           []int
	values                  rowcodec.Row
	prefix                  []byte
}

func newReference(foreignKey *catalog.ForeignKey, child, parent *catalog.Table) (*reference, error) {
	r := &reference{ForeignKey: foreignKey, child: child, parent: parent, childIndex: child.FindIndexStartingWith(foreignKey.Columns)}
	var isFound bool
	r.parentColumns, isFound = parent.FindColumns(foreignKey.ReferencedColumns)
	if r.parentIndex = parent.FindIndexStartingWith(r.parentColumns); !isFound || r.parentIndex == nil {
		return nil, errRestart
	}
	return r, nil
}

// findOtherParent returns nil for a key of the table to itself, also under a new name.
func (p plan) findOtherParent(foreignKey *catalog.ForeignKey) *catalog.Table {
	if parent := p.base.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable); parent != nil && parent.ID != p.Work.Old.ID {
		return parent
	}
	return nil
}

// listReadTables returns the tables on whose rows the work of p depends.
func (p plan) listReadTables() []*catalog.Table {
	tables := p.Work.ListOldTables()
	for _, foreignKey := range p.Work.ForeignKeys {
		if parent := p.findOtherParent(foreignKey); parent != nil && !slices.Contains(tables, parent) {
			tables = append(tables, parent)
		}
	}
	return tables
}

// listReferences returns the new foreign keys to other tables.
func (p plan) listReferences() (references []*reference, _ error) {
	for _, foreignKey := range p.Work.ForeignKeys {
		if parent := p.findOtherParent(foreignKey); parent != nil {
			r, err := newReference(foreignKey, p.Work.New, parent)
			if err != nil {
				return nil, err
			}
			references = append(references, r)
		}
	}
	return references, nil
}

// lacksParent sets r.values to the columns of row, and reports whether they need a parent that view does not have.
func (r *reference) lacksParent(view *statemachine.View, row rowcodec.Row, columnIndexes []int) (bool, error) {
	r.values = r.values[:0]
	for _, columnIndex := range columnIndexes {
		if row[columnIndex] == nil {
			return false, nil
		}
		r.values = append(r.values, row[columnIndex])
	}
	r.prefix = rowcodec.AppendIndexPrefix(r.prefix[:0], r.parent, r.parentIndex, r.values...)
	hasParent, err := hasPrefix(view, r.prefix)
	return !hasParent && err == nil, err
}

func (r *reference) newViolationError() error {
	return sqlerror.New(sqlerror.NoReferencedRow, "Cannot add or update a child row: a foreign key constraint fails (%s, %s)",
		r.child.QualifiedName(), ddl.FormatForeignKey(r.child, r.ForeignKey))
}

// checkParents fails unless view has the parents that references require for row.
func checkParents(view *statemachine.View, references []*reference, row rowcodec.Row) error {
	for _, r := range references {
		if isOrphan, err := r.lacksParent(view, row, r.Columns); err != nil {
			return err
		} else if isOrphan {
			return r.newViolationError()
		}
	}
	return nil
}

// checkChildren fails if a scanned row refers only to before, the former version of a row in the primary index indexID of a parent.
func (r rowReader) checkChildren(indexID uint32, before []byte) error {
	for _, reference := range r.transformer.references {
		if before == nil || reference.parent.Primary.ID != indexID {
			continue
		}
		row, err := rowcodec.DecodeRow(nil, reference.parent, before)
		if err != nil {
			return err
		}
		isRemoved, err := reference.lacksParent(r.view, row, reference.parentColumns)
		if isRemoved {
			err = r.rejectChildren(reference)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rejectChildren fails if a row with an entry in reference.childIndex has reference.values.
func (r rowReader) rejectChildren(reference *reference) error {
	prefix := rowcodec.AppendIndexPrefix(nil, reference.child, reference.childIndex, reference.values...)
	if slices.ContainsFunc(r.plan.Work.Indexes, func(index *catalog.Index) bool { return index.ID == reference.childIndex.ID }) {
		return r.visitOwners(prefix, func([]byte, []rowEntry, rowEntry) error { return reference.newViolationError() })
	}
	if hasChild, err := hasPrefix(r.view, prefix); err != nil || !hasChild {
		return err
	}
	return reference.newViolationError()
}

// validateSelfReferences checks the new foreign keys of a table to itself. It reads the new indexes, which are built but not published.
func (e *execution) validateSelfReferences(ctx context.Context, p plan) error {
	var references []*reference
	for _, foreignKey := range p.Work.ForeignKeys {
		if p.findOtherParent(foreignKey) == nil {
			r, err := newReference(foreignKey, p.Work.New, p.Work.New)
			if err != nil {
				return err
			}
			references = append(references, r)
		}
	}
	if len(references) == 0 {
		return nil
	}
	view, err := e.openView(ctx, p.Work.Old)
	if err != nil {
		return err
	}
	defer view.Close()
	var row rowcodec.Row
	return visitSpan(ctx, view, getIndexSpan(p.Work.New.Primary), func(_, encoded []byte) (err error) {
		if row, err = rowcodec.DecodeRow(row, p.Work.New, encoded); err != nil {
			return err
		}
		return checkParents(view, references, row)
	})
}
