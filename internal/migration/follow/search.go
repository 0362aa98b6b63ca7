package follow

import (
	"bytes"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/storage"
)

var errRowFound = errors.New("row found")

// findDuplicate returns one of the rows that equal the before image, in a table without a key.
func (r *rowResolver) findDuplicate(row *decodedRow) (key, stored []byte, err error) {
	before, err := decodeImage(row.table, row.before)
	if err != nil {
		return nil, nil, err
	}
	index := row.table.RowHashIndex()
	err = r.visitCandidateRows(row.table, index, rowcodec.AppendRowPrefix(nil, row.table, index, before), func(candidateKey, candidate []byte) error {
		if column, err := findDifference(row.table, row.before, candidate); column != nil || err != nil {
			return err
		}
		key, stored = candidateKey, candidate
		return errRowFound
	})
	if err == nil {
		return nil, nil, newDivergenceError(row.table, row.before, "the changed row does not exist")
	}
	if errors.Is(err, errRowFound) {
		err = nil
	}
	return key, stored, err
}

// visitCandidateRows calls visit with the current version of at least every copied row whose entry in
// index starts with prefix. A row may be visited twice, and visit may change rows.
func (r *rowResolver) visitCandidateRows(table *catalog.Table, index *catalog.Index, prefix []byte, visit func(key, row []byte) error) error {
	visitKey := func(key []byte) error {
		if !r.isCopied(table, key) {
			return nil
		}
		row, err := r.readRow(key, nil)
		if row == nil {
			return err
		}
		return visit(key, row)
	}
	if err := r.changes.visitCandidates(table, index, prefix, visitKey); err != nil {
		return err
	}
	return visitRange(r.view, prefix, rowcodec.AppendPrefixEnd(nil, prefix), func(entry storage.Iterator) error {
		return visitRowKey(table, index, entry, visitKey)
	})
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

// visitRowKey calls visit with a copy of the storage key of the row that an entry of index refers to.
func visitRowKey(table *catalog.Table, index *catalog.Index, entry storage.Iterator, visit func(key []byte) error) error {
	if index.ID == table.Primary.ID {
		return visit(bytes.Clone(entry.Key()))
	}
	key, err := rowcodec.PrimaryKeyFromIndexEntry(nil, table, entry.Key(), entry.Value())
	if err != nil {
		return err
	}
	return visit(key)
}
