package stream

import (
	"bytes"
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// maxSearchStartCount bounds rowResolver.searchStarts.
const maxSearchStartCount = 1 << 16

var (
	errRowFound     = errors.New("row found")
	errRowNotCopied = errors.New("the load has not copied the row")
)

// indexRange is the entries of an index that begin with prefix, from the key start on.
type indexRange struct {
	table         *catalog.Table
	index         *catalog.Index
	prefix, start []byte
	// skipsApplied leaves out the entries of the view, which come before the pending ones in a search.
	skipsApplied bool
}

func (s indexRange) getEnd() []byte { return rowcodec.AppendPrefixEnd(nil, s.prefix) }

// getRowHashPrefix returns the prefix of the row-hash entries of the rows that equal the before image.
func getRowHashPrefix(row *decodedRow) ([]byte, error) {
	if row.search != nil {
		return row.search.prefix, nil
	}
	before, err := decodeImage(row.table, row.before)
	if err != nil {
		return nil, err
	}
	return rowcodec.AppendRowPrefix(nil, row.table, row.table.RowHashIndex(), before), nil
}

// findDuplicate returns one of the rows that equal the before image, in a table without a key. It
// continues after the last one found; otherwise deleting n equal rows would take n² steps.
func (r *rowResolver) findDuplicate(row *decodedRow) (key, stored []byte, err error) {
	// A replay keeps the logged IDs, and they decide the order in which a later ALTER TABLE numbers equal rows.
	var loggedKey []byte
	if r.tracksAutoIncrement && row.rowID != 0 {
		loggedKey = rowcodec.AppendRowIDKey(nil, row.table, row.rowID)
	} else if r.options.ambiguousOrderTableIDs != nil {
		if err := r.recordAmbiguousRow(row); err != nil {
			return nil, nil, err
		}
	}
	if stored, err = r.readIfEqual(loggedKey, row, nil); stored != nil || err != nil {
		return loggedKey, stored, err
	}
	if stored, err = r.readIfEqual(row.getKey(), row, row); stored != nil || err != nil {
		return row.getKey(), stored, err
	}
	prefix, err := getRowHashPrefix(row)
	if err != nil {
		return nil, nil, err
	}
	// The last range is complete, so the others affect only the cost.
	complete := indexRange{table: row.table, index: row.table.RowHashIndex(), prefix: prefix, start: prefix}
	ranges := []indexRange{r.searchStarts[string(prefix)], complete}
	switch {
	case ranges[0].table == row.table:
	case row.search != nil:
		ranges[0] = complete
		ranges[0].skipsApplied = true
	default:
		ranges = ranges[1:]
	}
	for _, searched := range ranges {
		err := r.visitCandidateRows(&searched, func(candidateKey, candidate []byte) error {
			if column, err := findDifference(row.table, row.before, candidate); column != nil || err != nil {
				return err
			}
			key, stored = candidateKey, candidate
			return errRowFound
		})
		if errors.Is(err, errRowFound) {
			if r.searchStarts == nil || len(r.searchStarts) == maxSearchStartCount {
				r.searchStarts = map[string]indexRange{}
			}
			searched.start = slices.Concat(prefix, key[rowcodec.IndexPrefixSize:])
			r.searchStarts[string(prefix)] = searched
			return key, stored, nil
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if r.getCoverage(row.table) == CoveragePartial {
		return nil, nil, errRowNotCopied
	}
	return nil, nil, newDivergenceError(row.table, row.before, "the changed row does not exist")
}

// readIfEqual returns the row at key, which may be nil, if it equals the before image of row. prefetched is the argument of readRow.
func (r *rowResolver) readIfEqual(key []byte, row, prefetched *decodedRow) ([]byte, error) {
	if key == nil || !r.isCopied(row.table, key) {
		return nil, nil
	}
	stored, err := r.readRow(key, prefetched)
	if stored == nil || err != nil {
		return nil, err
	}
	column, err := findDifference(row.table, row.before, stored)
	if column != nil {
		return nil, nil
	}
	return stored, err
}

// visitCandidateRows calls visit with the current version of at least every copied row that has an
// entry in searched. A row may be visited twice, and visit may change rows. searched.skipsApplied
// becomes true when the view's entries are exhausted.
func (r *rowResolver) visitCandidateRows(searched *indexRange, visit func(key, row []byte) error) error {
	if commit.IsStagedIndex(r.view.State, searched.index.ID) {
		return &stagedIndexError{searched.table, searched.index}
	}
	visitKey := func(key []byte) error {
		if !r.isCopied(searched.table, key) {
			return nil
		}
		row, err := r.readRow(key, nil)
		if row == nil {
			return err
		}
		return visit(key, row)
	}
	if !searched.skipsApplied {
		err := visitRange(r.view, searched.start, searched.getEnd(), func(entry storage.Iterator) error {
			return searched.visitRowKey(entry, visitKey)
		})
		if err != nil {
			return err
		}
		searched.start, searched.skipsApplied = searched.prefix, true
	}
	return r.changes.visitCandidates(*searched, visitKey)
}

// visitRange calls visit with an iterator at each key of [lower, upper).
func visitRange(reader storage.Reader, lower, upper []byte, visit func(storage.Iterator) error) error {
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for err == nil && iterator.Next() {
		err = visit(iterator)
	}
	if closeError := iterator.Close(); closeError != nil {
		return closeError
	}
	return err
}

// visitRowKey calls visit with a copy of the storage key of the row that an entry refers to.
func (s indexRange) visitRowKey(entry storage.Iterator, visit func(key []byte) error) error {
	if s.index.ID == s.table.Primary.ID {
		return visit(bytes.Clone(entry.Key()))
	}
	key, err := rowcodec.PrimaryKeyFromIndexEntry(nil, s.table, entry.Key(), entry.Value())
	if err != nil {
		return err
	}
	return visit(key)
}
