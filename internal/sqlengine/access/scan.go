package access

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/mysqlcompat/sqlvalue"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/txn"
)

// BuildIterator returns the iterator of a node that reads a stored table, or nil for any other node.
func BuildIterator(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outer sql.Row) (sql.RowIter, error) {
	switch node := node.(type) {
	case *plan.IndexedTableAccess:
		if chosen, ok := node.Index().(*path); ok {
			return newScanIterator(ctx, chosen, node.Expressions(), outer)
		}
	case *plan.Filter:
		child, err := builder.Build(ctx, node.Child, outer)
		if err != nil {
			return nil, err
		}
		// A scan that knows the filter decodes less, and unlocks the rows that it rejects.
		if scan, ok := child.(*scanIterator); ok && scan.filter == nil {
			scan.filter = node.Expression
			return scan, nil
		}
		return plan.NewFilterIter(node.Expression, child), nil
	}
	return nil, nil
}

type scanIterator struct {
	*path
	state   *State
	values  *mysqlcompat.State
	options txn.ReadOptions
	spans   []span
	filter  sql.Expression
	cursor  *txn.Cursor
	cells   rowcodec.Row
	// keyValues holds the bytes of cells if the index is covering.
	keyValues []byte
	// row is reused until it is returned.
	row sql.Row
}

func newScanIterator(ctx *sql.Context, chosen *path, operands []sql.Expression, outer sql.Row) (_ sql.RowIter, err error) {
	scan := &scanIterator{path: chosen, state: getState(ctx), values: mysqlcompat.GetState(ctx)}
	scan.options = scan.state.getReadOptions(&chosen.table.Options)
	values, err := evaluateOperands(ctx, make([]any, 0, len(operands)), operands, outer)
	if err != nil {
		return nil, err
	}
	builder := spanBuilder{ctx: ctx, table: chosen.table.Definition, index: chosen.definition, operands: values}
	if scan.spans, err = builder.build(&chosen.condition); err != nil {
		return nil, err
	}
	if chosen.isReverse {
		slices.Reverse(scan.spans)
	}
	return scan, nil
}

func (s *State) getReadOptions(table *mysqlcompat.TableOptions) txn.ReadOptions {
	options := txn.ReadOptions{Lock: s.DefaultLock, ForWrite: s.Writes}
	switch {
	case table.Exclusive:
		options.Lock = txn.LockExclusive
	case table.Shared:
		options.Lock = txn.LockShared
	}
	switch {
	case table.NoWait:
		options.Wait = txn.NoWait
	case table.SkipLocked:
		options.Wait = txn.SkipLocked
	}
	return options
}

func (s *scanIterator) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		primaryKey, encoded, err := s.readNext(ctx)
		if err != nil {
			return nil, err
		}
		isMatch, err := s.match(ctx, encoded)
		if err != nil {
			return nil, err
		}
		if isMatch {
			return s.completeRow(primaryKey)
		}
		if s.cursor != nil {
			s.cursor.UnlockRow()
		}
	}
}

// readNext returns the next row of the spans, or io.EOF. It returns no encoded row if the keys hold the columns needed.
func (s *scanIterator) readNext(ctx *sql.Context) (primaryKey, encoded []byte, err error) {
	table := s.table.Definition
	for {
		if s.cursor != nil {
			if s.cursor.Next(ctx) {
				if s.isCovering && s.cursor.IndexKey() != nil {
					err = s.decodeKeys()
				} else if len(s.table.positions) > 0 {
					encoded, err = s.cursor.Row()
				}
				return s.cursor.PrimaryKey(), encoded, err
			}
			if err := s.closeCursor(s.state); err != nil {
				return nil, nil, err
			}
		}
		if len(s.spans) == 0 {
			return nil, nil, io.EOF
		}
		next := s.spans[0]
		s.spans = s.spans[1:]
		if s.definition == table.Primary && len(next.values) == len(table.Primary.Parts) && !table.HasRowID() {
			if encoded, err = s.state.Transaction.Get(ctx, table, next.lower, s.options); encoded != nil || err != nil {
				return next.lower, encoded, err
			}
			continue
		}
		if err := s.openCursor(ctx, next); err != nil {
			return nil, nil, err
		}
	}
}

func (s *scanIterator) decodeKeys() (err error) {
	table := s.table.Definition
	if s.cells == nil {
		s.cells = make(rowcodec.Row, len(table.Columns))
	}
	s.keyValues, err = rowcodec.DecodeKeyParts(s.keyValues[:0], s.cells, table, rowcodec.ListDecodableParts(table, s.definition), s.cursor.IndexKey())
	if err == nil {
		s.keyValues, err = rowcodec.DecodeKeyParts(s.keyValues, s.cells, table, rowcodec.ListDecodableParts(table, table.Primary), s.cursor.PrimaryKey())
	}
	return err
}

func (s *scanIterator) openCursor(ctx *sql.Context, keys span) (err error) {
	options := txn.ScanOptions{ReadOptions: s.options, Lower: keys.lower, Upper: keys.upper, Reverse: s.isReverse}
	if s.table.Options.IsUpdated && s.filter != nil && s.definition == s.table.Definition.Primary {
		options.IsCandidate = func(encoded []byte) (bool, error) { return s.match(ctx, encoded) }
	}
	if s.cursor, err = s.state.Transaction.Scan(ctx, s.table.Definition, s.definition, options); err == nil {
		s.state.cursors = append(s.state.cursors, s)
	}
	return err
}

func (s *scanIterator) closeCursor(state *State) error {
	if s.cursor == nil {
		return nil
	}
	err := s.cursor.Close()
	s.cursor, state.cursors = nil, slices.DeleteFunc(state.cursors, func(other *scanIterator) bool { return other == s })
	return err
}

// match decodes the columns that the conditions need, and checks the conditions.
func (s *scanIterator) match(ctx *sql.Context, encoded []byte) (_ bool, err error) {
	table := s.table.Definition
	if s.row == nil {
		s.row = make(sql.Row, len(s.table.positions))
	}
	if encoded != nil {
		if s.cells, err = rowcodec.DecodeRow(s.cells, table, encoded); err != nil {
			return false, err
		}
	}
	if s.filter == nil {
		return true, nil
	}
	if err := s.decodeColumns(true); err != nil {
		return false, err
	}
	result, err := s.filter.Eval(ctx, s.row)
	return result == sqlvalue.NewBoolean(true), err
}

// decodeColumns decodes either the columns of the filter or the remaining ones.
func (s *scanIterator) decodeColumns(forFilter bool) (err error) {
	columns := s.table.Definition.Columns
	for i, position := range s.table.positions {
		isForFilter := s.filter != nil && (s.isFilterColumn == nil || s.isFilterColumn[i])
		if isForFilter != forFilter || position == len(columns) || s.isSkipped != nil && s.isSkipped[i] {
			continue
		}
		if s.row[i], err = s.values.Decode(&columns[position].Type, s.cells[position]); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanIterator) completeRow(primaryKey []byte) (sql.Row, error) {
	if err := s.decodeColumns(false); err != nil {
		return nil, err
	}
	row := s.row
	switch {
	case s.table.Options.IsTarget:
		row[len(row)-1] = &StoredRow{Table: s.table.Definition, PrimaryKey: primaryKey, Cells: s.cells}
		s.cells, s.row = nil, nil
	case s.isSkipped != nil:
		s.state.DirectRow = s.cells
	case !s.reusesRow:
		s.row = nil
	}
	return row, nil
}

func (s *scanIterator) Close(*sql.Context) error { return s.closeCursor(s.state) }
