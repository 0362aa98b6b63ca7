package stream

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// spilledRows is the writeSet of a large transaction: a temporary database with its rows and index
// entries. An empty value is a delete, because no row or index entry has one.
type spilledRows struct {
	db       *storage.Scratch
	indexes  commit.RowResolver
	tableIDs tableIDSet
}

func openSpilledRows(epoch *commit.Epoch, memoryBudget int64) (*spilledRows, error) {
	db, err := storage.OpenScratch(epoch.NewFilePath(), memoryBudget)
	return &spilledRows{db: db, indexes: commit.RowResolver{State: epoch.State()}, tableIDs: tableIDSet{}}, err
}

// close discards the data, so errors do not matter.
func (s *spilledRows) close() { _ = s.db.Close() }

func (s *spilledRows) find(key []byte) ([]byte, bool, error) {
	row, isPending, err := s.db.Get(nil, key)
	if len(row) == 0 {
		row = nil
	}
	return row, isPending, err
}

// markerWriter stores a delete as an empty value.
type markerWriter struct{ *storage.Scratch }

func (w markerWriter) Delete(key []byte) error { return w.Set(key, nil) }

func (s *spilledRows) put(table *catalog.Table, key, before, after []byte) error {
	s.tableIDs[table.ID] = true
	if err := s.db.Set(key, after); err != nil {
		return err
	}
	return s.indexes.WriteIndexChanges(markerWriter{s.db}, table, &logentry.RowChange{TableID: table.ID, Key: key, Before: before, After: after})
}

func (s *spilledRows) visitCandidates(searched indexRange, visit func(key []byte) error) error {
	return visitRange(s.db, searched.start, searched.getEnd(), func(entry storage.Iterator) error {
		if len(entry.Value()) == 0 {
			return nil
		}
		return searched.visitRowKey(entry, visit)
	})
}

// writeTo writes every change in key order.
func (s *spilledRows) writeTo(output storage.Writer) error {
	return visitRange(s.db, nil, nil, func(entry storage.Iterator) error {
		if value := entry.Value(); len(value) > 0 {
			return output.Set(entry.Key(), value)
		}
		return output.Delete(entry.Key())
	})
}
