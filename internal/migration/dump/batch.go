package dump

import (
	"fmt"
	"slices"
)

// batchBytes is the size of INSERT text at which a Batch is handed over.
const batchBytes = 32 << 20

// Batch is consecutive INSERT statements on one table. Batches can be decoded in parallel.
type Batch struct {
	Database, Table string
	// Columns is nil if the statements list none.
	Columns []string

	stringKind CellKind
	path       string
	text       []byte
	statements []batchedStatement
}

type batchedStatement struct{ line, end int }

func (b *Batch) accepts(target insertTarget, stringKind CellKind) bool {
	return b.Database == target.database && b.Table == target.table && slices.Equal(b.Columns, target.columns) &&
		b.stringKind == stringKind && len(b.text) < batchBytes
}

// VisitRows calls visit with each row. It may be called once, and cells are valid only during the
// call. Errors name the file, the line of the statement and the row.
func (b *Batch) VisitRows(visit func(cells []Cell) error) error {
	var cells []Cell
	start := 0
	for _, statement := range b.statements {
		parser := insertParser{text: b.text[start:statement.end], stringKind: b.stringKind}
		start = statement.end
		for rowNumber, hasMore := 1, true; hasMore; rowNumber++ {
			var err error
			if cells, err = parser.parseRow(cells[:0]); err == nil {
				err = visit(cells)
			}
			if hasMore = parser.acceptByte(','); err == nil && !hasMore && len(parser.text) > 0 {
				err = parser.newError(", or the end of the statement")
			}
			if err != nil {
				return fmt.Errorf("%s, line %d, row %d of the INSERT: %w", b.path, statement.line, rowNumber, err)
			}
		}
	}
	return nil
}
