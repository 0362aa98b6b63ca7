package dml

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkDocumentID enforces InnoDB's rules for a column FTS_DOC_ID beside a FULLTEXT index: it is not 0, it never decreases, and it
// grows whenever the indexed text changes. before is nil for a new row.
func checkDocumentID(table *catalog.Table, before, after rowcodec.Row) error {
	return cmp.Or(checkDocumentIDForIndexes(table, table.Indexes, before, after), checkDocumentIDForIndexes(table, table.DeclaredIndexes, before, after))
}

func checkDocumentIDForIndexes(table *catalog.Table, indexes []*catalog.Index, before, after rowcodec.Row) error {
	for _, index := range indexes {
		if index.Kind != catalog.IndexFullText || !table.HasTransactionalEngine() {
			continue
		}
		columnIndex := table.FindColumn("FTS_DOC_ID")
		if columnIndex < 0 || table.Columns[columnIndex].Type.Kind != catalog.KindBigInt || table.Columns[columnIndex].Nullable {
			return nil
		}
		column := &table.Columns[columnIndex]
		id := rowcodec.DecodeUint(&column.Type, after[columnIndex])
		isValid := id != 0 || column.AutoIncrement
		if before != nil {
			previousID := rowcodec.DecodeUint(&column.Type, before[columnIndex])
			isValid = id > previousID || id == previousID && rowcodec.EqualParts(index, before, after)
		}
		if !isValid {
			return sqlerror.New(182, "Invalid InnoDB FTS Doc ID")
		}
	}
	return nil
}
