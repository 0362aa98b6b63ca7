package mysqlcompat

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
)

// minSortBatch is the least number of rows collected between two truncations of a limited sort.
const minSortBatch = 64

type sortEntry struct {
	key []byte
	row sql.Row
	// sequence keeps the input order of rows with equal keys.
	sequence int
}

// sortIterator sorts by precomputed keys. With a limit it holds at most about twice that many rows.
type sortIterator struct {
	child    sql.RowIter
	encoder  *keyEncoder
	limit    int
	entries  []sortEntry
	isSorted bool
	memory   reservation
}

// newSortIterator accepts a nil limit.
func newSortIterator(ctx *sql.Context, child sql.RowIter, conditions sql.SortConditions, limit sql.Expression) (sql.RowIter, error) {
	iterator := &sortIterator{child: child, encoder: newSortKeyEncoder(ctx, conditions), limit: math.MaxInt32}
	if limit != nil {
		count, err := EvaluateCount(ctx, limit)
		if err != nil {
			return nil, err
		}
		iterator.limit = int(min(count, math.MaxInt32))
	}
	return iterator, nil
}

func (s *sortIterator) Next(ctx *sql.Context) (sql.Row, error) {
	if !s.isSorted {
		s.isSorted = true
		if err := s.collect(ctx); err != nil {
			return nil, err
		}
	}
	if len(s.entries) == 0 {
		return nil, io.EOF
	}
	row := s.entries[0].row
	s.entries = s.entries[1:]
	return row, nil
}

func (s *sortIterator) collect(ctx *sql.Context) error {
	// Once limit rows are known, no row at or after threshold can be in the result.
	var key, threshold []byte
	sequence := 0
	err := VisitRows(ctx, s.child, func(row sql.Row) (err error) {
		if key, err = s.encoder.appendKey(ctx, key[:0], row); err != nil || threshold != nil && bytes.Compare(key, threshold) >= 0 {
			return err
		}
		sequence++
		s.entries = append(s.entries, sortEntry{key: bytes.Clone(key), row: row, sequence: sequence})
		if len(s.entries) < 2*s.limit+minSortBatch {
			return s.memory.grow(ctx, len(key)+EstimateRowSize(row))
		}
		s.sortAndTruncate()
		s.memory.release(ctx)
		for _, entry := range s.entries {
			threshold, err = entry.key, cmp.Or(err, s.memory.grow(ctx, len(entry.key)+EstimateRowSize(entry.row)))
		}
		return err
	})
	if err == nil {
		s.sortAndTruncate()
	}
	return err
}

func (s *sortIterator) sortAndTruncate() {
	slices.SortFunc(s.entries, func(a, b sortEntry) int { return cmp.Or(bytes.Compare(a.key, b.key), a.sequence-b.sequence) })
	s.entries = s.entries[:min(len(s.entries), s.limit)]
}

func (s *sortIterator) Close(ctx *sql.Context) error {
	s.memory.release(ctx)
	return s.child.Close(ctx)
}
