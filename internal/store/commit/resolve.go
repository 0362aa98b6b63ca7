package commit

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// resolvedTransaction is the part of a transaction's encoding that does not depend on its position.
type resolvedTransaction struct {
	body []byte
	// writes are the final changes of all keys, sorted, or nil if they bypass the overlay.
	writes []logentry.Write
}

// rowsPerWorker is the least number of rows for which a goroutine of its own saves time.
const rowsPerWorker = 1024

// resolveTransaction derives index entries, sorts and coalesces the changes, encodes them, and
// advances the counters. Followers then only copy keys and values, in an order that memtables favor.
func (e *Epoch) resolveTransaction(basis *statemachine.State, t *logentry.Transaction, changeLogWrites []logentry.Write) (resolved resolvedTransaction, err error) {
	if err := checkKeys(t); err != nil {
		return resolved, err
	}
	schema := basis.Catalog
	if t.Catalog != nil && len(t.Rows) > 0 {
		if schema, err = schema.Apply(t.Catalog); err != nil {
			return resolved, fmt.Errorf("%w: %w", statemachine.ErrConditionFailed, err)
		}
	}
	var writes []logentry.Write
	if workerCount := min(len(t.Rows)/rowsPerWorker, runtime.GOMAXPROCS(0), 4); workerCount < 2 {
		writes, err = e.resolveRows(schema, t.Rows)
	} else {
		writes, err = e.resolveRowsInParallel(schema, t.Rows, workerCount)
	}
	if err != nil {
		return resolved, err
	}
	if len(t.Writes) > 0 {
		writes = mergeWrites(writes, logentry.SortWrites(slices.Clone(t.Writes)))
	}
	// Loading the counters here keeps enqueueTransaction from reading storage under the mutex.
	for _, counter := range t.Counters {
		if _, err := e.Counter(counter.ID); err != nil {
			return resolved, err
		}
	}

	var loggedRows []logentry.RowChange
	loggedWrites := writes
	if t.Origin == logentry.OriginClient && len(t.Rows) > 0 {
		// The binlog needs the rows in execution order, and apply takes their values from there.
		loggedRows = t.Rows
		if len(t.Writes) == 0 {
			loggedWrites = removeRowWrites(schema, t.Rows, writes)
		}
	}
	if t.Origin == logentry.OriginSource && t.HasExactBeforeImages && len(t.Writes) == 0 {
		loggedRows, loggedWrites = extractWideUpdates(t.Rows, writes)
	}
	if t.Origin == logentry.OriginSource && t.HasExactBeforeImages {
		loggedWrites = append(loggedWrites, listLargeCellDeletions(t.Rows)...)
	}
	if len(changeLogWrites) > 0 {
		loggedWrites = mergeWrites(loggedWrites, changeLogWrites)
	}
	resolved.body = logentry.AppendBody(make([]byte, 0, logentry.EstimateBodySize(loggedRows, loggedWrites)), loggedRows, loggedWrites)
	if t.Origin != logentry.OriginSource {
		resolved.writes = writes
	}
	return resolved, nil
}

// checkKeys refuses a transaction that would change metadata keys or that apply could not execute.
func checkKeys(t *logentry.Transaction) error {
	if len(t.Files) > 0 && len(t.Rows)+len(t.Writes) > 0 {
		return fmt.Errorf("%w: it has both Files and Rows or Writes", ErrInvalid)
	}
	for i := range t.Writes {
		if !isDataKey(t.Writes[i].Key) {
			return fmt.Errorf("%w: key %x is not a row or index key", ErrInvalid, t.Writes[i].Key)
		}
	}
	for _, span := range t.DeleteSpans {
		if !isDataKey(span.Start) || bytes.Compare(span.Start, span.End) >= 0 {
			return fmt.Errorf("%w: span [%x, %x) is empty or covers metadata", ErrInvalid, span.Start, span.End)
		}
	}
	return nil
}

func isDataKey(key []byte) bool { return len(key) > 0 && key[0] >= storage.FirstDataByte }

// resolveRows returns the final change of every key that rows touch, sorted.
func (e *Epoch) resolveRows(schema *catalog.Catalog, rows []logentry.RowChange) ([]logentry.Write, error) {
	resolver := RowResolver{State: e.State()}
	var table *catalog.Table
	list := logentry.WriteList{Writes: make([]logentry.Write, 0, 2*len(rows))}
	for i := range rows {
		row := &rows[i]
		if table == nil || table.ID != row.TableID {
			if table = schema.TableByID(row.TableID); table == nil {
				return nil, fmt.Errorf("%w: ID %d", statemachine.ErrUnknownTable, row.TableID)
			}
		}
		list.Writes = append(list.Writes, logentry.Write{Key: row.Key, Value: row.After, Delete: row.After == nil})
		if err := resolver.WriteIndexChanges(&list, table, row); err != nil {
			return nil, err
		}
	}
	for _, counter := range resolver.counters {
		if err := e.AdvanceCounter(counter.ID, counter.Value); err != nil {
			return nil, err
		}
	}
	return logentry.SortWrites(list.Writes), nil
}

func (e *Epoch) resolveRowsInParallel(schema *catalog.Catalog, rows []logentry.RowChange, workerCount int) ([]logentry.Write, error) {
	if workerCount == 1 {
		return e.resolveRows(schema, rows)
	}
	var older []logentry.Write
	var worker errgroup.Group
	worker.Go(func() (err error) {
		older, err = e.resolveRowsInParallel(schema, rows[:len(rows)/2], workerCount/2)
		return err
	})
	newer, err := e.resolveRowsInParallel(schema, rows[len(rows)/2:], workerCount/2)
	if err := cmp.Or(worker.Wait(), err); err != nil {
		return nil, err
	}
	return mergeWrites(older, newer), nil
}

// extractWideUpdates returns the updates among rows that may keep their large cells, and writes without them. Apply needs their
// before images to omit those cells. rows has each key once, and writes is sorted.
func extractWideUpdates(rows []logentry.RowChange, writes []logentry.Write) (updates []logentry.RowChange, remaining []logentry.Write) {
	for _, row := range rows {
		if min(len(row.Before), len(row.After)) >= rowcodec.MinLargeCellSize {
			updates = append(updates, row)
		}
	}
	slices.SortFunc(updates, func(a, b logentry.RowChange) int { return bytes.Compare(a.Key, b.Key) })
	extractedCount := 0
	return updates, slices.DeleteFunc(writes, func(write logentry.Write) bool {
		if extractedCount == len(updates) || !bytes.Equal(write.Key, updates[extractedCount].Key) {
			return false
		}
		extractedCount++
		return true
	})
}

// listLargeCellDeletions returns the sorted deletions that rows need if they are logged without their before images. rows has each key once.
func listLargeCellDeletions(rows []logentry.RowChange) (deletions []logentry.Write) {
	for _, row := range rows {
		if rowcodec.IsSeparable(row.Before) && !rowcodec.IsSeparable(row.After) {
			deletions = append(deletions, logentry.Write{Key: storage.GetLargeCellBound(row.Key), Delete: true})
		}
	}
	return logentry.SortWrites(deletions)
}

// removeRowWrites returns the index entries among writes, which were resolved from rows alone.
func removeRowWrites(schema *catalog.Catalog, rows []logentry.RowChange, writes []logentry.Write) []logentry.Write {
	primaryIDs := make([]uint32, 0, 8)
	for i := range rows {
		if i == 0 || rows[i].TableID != rows[i-1].TableID {
			if id := schema.TableByID(rows[i].TableID).Primary.ID; !slices.Contains(primaryIDs, id) {
				primaryIDs = append(primaryIDs, id)
			}
		}
	}
	var entries []logentry.Write
	for _, write := range writes {
		if id, _ := rowcodec.DecodeIndexID(write.Key); !slices.Contains(primaryIDs, id) {
			entries = append(entries, write)
		}
	}
	return entries
}
