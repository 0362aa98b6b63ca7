package dml

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkDocumentID enforces InnoDB's rules for a column FTS_DOC_ID beside a FULLTEXT index: it is not 0, it never decreases, and it
// grows whenever the indexed text changes. before is nil for a new row.
func checkDocumentID(table *catalog.Table, before, after rowcodec.Row) error {
	for _, index := range table.DeclaredIndexes {
		if index.Kind != catalog.IndexFullText || !table.HasTransactionalEngine() {
			continue
		}
		position := table.FindColumn("FTS_DOC_ID")
		if position < 0 || table.Columns[position].Type.Kind != catalog.KindBigInt || table.Columns[position].Nullable {
			return nil
		}
		column := &table.Columns[position]
		id := rowcodec.DecodeUint(&column.Type, after[position])
		isValid := id != 0 || column.AutoIncrement
		if before != nil {
			previousID := rowcodec.DecodeUint(&column.Type, before[position])
			isValid = id > previousID || id == previousID && rowcodec.EqualParts(index, before, after)
		}
		if !isValid {
			return sqlerror.New(182, "Invalid InnoDB FTS Doc ID")
		}
	}
	return nil
}
