package executor

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// isNulledByOwnTable reports whether deleting a row of table can move other rows within index, through ON DELETE SET NULL.
func isNulledByOwnTable(table *catalog.Table, index *catalog.Index) bool {
	return !index.HasComputedKey() && slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool {
		return key.OnDelete == catalog.ActionSetNull && key.ReferencedDatabase == table.Database && key.ReferencedTable == table.Name &&
			slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return slices.Contains(key.Columns, part.Column) })
	})
}

// readChangingSpan is readSpan for a DELETE that must, as in InnoDB, also meet the entries that its earlier rows have added ahead of
// it. A cursor does not, so a new one continues after each row that led to a write.
func (s *scanRun) readChangingSpan(ctx *expression.Context, keys keyrange.Span) error {
	table, index, transaction := s.Source.Table, s.pass.Index, s.state.Transaction
	for {
		cursor, err := transaction.Scan(ctx, table, index, txn.ScanOptions{ReadOptions: s.options, Lower: keys.Lower, Upper: keys.Upper, Reverse: s.pass.IsReverse})
		if err != nil {
			return err
		}
		var entry []byte
		for mark := transaction.Mark(); err == nil && entry == nil && cursor.Next(ctx); {
			var isMatch bool
			if isMatch, err = s.visitEntry(ctx, cursor); isMatch && err == nil && mark != transaction.Mark() {
				entry, _ = rowcodec.AppendIndexEntry(nil, table, index, s.getVisibleCells(), cursor.PrimaryKey())
			}
		}
		if err = cmp.Or(err, cursor.Close()); err != nil || entry == nil {
			return err
		}
		if s.pass.IsReverse {
			keys.Upper = entry
		} else {
			keys.Lower = append(entry, 0)
		}
	}
}
