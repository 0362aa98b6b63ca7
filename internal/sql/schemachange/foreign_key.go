package schemachange

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// validateForeignKeys checks that every row has the parents that the new foreign keys require. It
// reads the new table, whose indexes are built but not published, since it may be its own parent.
func (e *execution) validateForeignKeys(ctx context.Context, p plan) error {
	if len(p.Work.ForeignKeys) == 0 {
		return nil
	}
	view, err := e.openView(ctx, p.Work.Old)
	if err != nil {
		return err
	}
	defer view.Close()
	for _, foreignKey := range p.Work.ForeignKeys {
		parent := view.Catalog.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)
		if parent == nil {
			return errRestart
		}
		if parent.ID == p.Work.New.ID {
			parent = p.Work.New
		}
		if err := validateForeignKey(ctx, view, p.Work.New, parent, foreignKey); err != nil {
			return err
		}
	}
	return nil
}

func validateForeignKey(ctx context.Context, view *statemachine.View, child, parent *catalog.Table, foreignKey *catalog.ForeignKey) error {
	columnIndexes, isFound := parent.FindColumns(foreignKey.ReferencedColumns)
	index := parent.FindIndexStartingWith(columnIndexes)
	if !isFound || index == nil {
		return errRestart
	}
	var row, values rowcodec.Row
	var prefix []byte
	return visitSpan(ctx, view, getIndexSpan(child.Primary), func(_, encoded []byte) (err error) {
		if row, err = rowcodec.DecodeRow(row, child, encoded); err != nil {
			return err
		}
		values = values[:0]
		for _, columnIndex := range foreignKey.Columns {
			if row[columnIndex] == nil {
				return nil
			}
			values = append(values, row[columnIndex])
		}
		prefix = rowcodec.AppendIndexPrefix(prefix[:0], parent, index, values...)
		if hasParent, err := hasPrefix(view, prefix); err != nil || hasParent {
			return err
		}
		return sqlerror.New(sqlerror.NoReferencedRow, "Cannot add or update a child row: a foreign key constraint fails (%s, %s)",
			child.QualifiedName(), ddl.FormatForeignKey(child, foreignKey))
	})
}
