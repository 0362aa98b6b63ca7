package schemachange

import (
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A new foreign key to another table is checked in the view in which a row gets its entries. The change log also has the parents'
// rows, so a parent that disappears later finds those entries. A key to the table itself is checked after the build, without writers.

// reference is a new foreign key with the indexes that serve it.
type reference struct {
	*catalog.ForeignKey
	child, parent           *catalog.Table
	childIndex, parentIndex *catalog.Index
	parentColumns           []int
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

// lacksParent reports whether columnIndexes of row, which belongs to origin, need a parent that view does not have.
func (r *reference) lacksParent(view *statemachine.View, origin *catalog.Table, row rowcodec.Row, columnIndexes []int) (_ bool, err error) {
	if slices.ContainsFunc(columnIndexes, func(columnIndex int) bool { return row[columnIndex] == nil }) {
		return false, nil
	}
	search, hasParent := rowcodec.NewKeySearch(r.parent, r.parentIndex, origin, columnIndexes, row), false
	for index := 0; index < len(search.Prefixes) && !hasParent && err == nil; index++ {
		if search.IsExact() {
			hasParent, err = hasPrefix(view, search.Prefixes[index])
		} else {
			hasParent, err = r.hasMatchingParent(view, search, search.Prefixes[index])
		}
	}
	return !hasParent && err == nil, err
}

func (r *reference) hasMatchingParent(view *statemachine.View, search rowcodec.KeySearch, prefix []byte) (isFound bool, _ error) {
	span := logentry.Span{Start: prefix, End: rowcodec.AppendPrefixEnd(nil, prefix)}
	err := visitSpan(context.Background(), view, span, func(key, encoded []byte) (err error) {
		if r.parentIndex != r.parent.Primary {
			if key, err = rowcodec.PrimaryKeyFromIndexEntry(nil, r.parent, key, encoded); err == nil {
				encoded, _, err = view.Get(nil, key)
			}
		}
		var row rowcodec.Row
		if err == nil {
			row, err = rowcodec.DecodeRow(nil, r.parent, encoded)
		}
		if isFound = err == nil && search.Matches(row); isFound {
			return errLimitReached
		}
		return err
	})
	return isFound, err
}

func (r *reference) newViolationError() error {
	return sqlerror.New(sqlerror.NoReferencedRow, "Cannot add or update a child row: a foreign key constraint fails (%s, %s)",
		r.child.QualifiedName(), ddl.FormatForeignKey(r.child, r.ForeignKey))
}

// checkParents fails unless view has the parents that references require for row.
func checkParents(view *statemachine.View, references []*reference, row rowcodec.Row) error {
	for _, r := range references {
		if isOrphan, err := r.lacksParent(view, r.child, row, r.Columns); err != nil {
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
		isRemoved, err := reference.lacksParent(r.view, reference.parent, row, reference.parentColumns)
		if isRemoved {
			for _, prefix := range rowcodec.NewKeySearch(reference.child, reference.childIndex, reference.parent, reference.parentColumns, row).Prefixes {
				err = cmp.Or(err, r.rejectChildren(reference, prefix))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rejectChildren fails if a row has an entry with prefix in reference.childIndex.
func (r rowReader) rejectChildren(reference *reference, prefix []byte) error {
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
