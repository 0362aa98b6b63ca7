package commit

import (
	"bytes"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// RowResolver derives from row changes the changes of index entries and of AUTO_INCREMENT counters.
// The zero value is ready. It is not safe for concurrent use.
type RowResolver struct {
	// State tells which indexes are staged. It may be nil for the rows of clients, which cannot write to those.
	State *statemachine.State

	before, after          rowcodec.Row
	oldEncoder, newEncoder rowcodec.EntryEncoder
	// table and autoIncrementColumn cache the last lookup.
	table               *catalog.Table
	autoIncrementColumn int
	counters            []logentry.CounterAdvance
}

// WriteIndexChanges passes to output the changes of secondary index entries that change implies.
// It reads only the indexed columns of change.Before.
func (r *RowResolver) WriteIndexChanges(output storage.Writer, table *catalog.Table, change *logentry.RowChange) (err error) {
	if table != r.table {
		r.table, r.autoIncrementColumn = table, table.FindAutoIncrementColumn()
	}
	if id, _ := rowcodec.DecodeIndexID(change.Key); id != table.Primary.ID {
		return fmt.Errorf("%w: key %x is not a primary key of table %s", ErrInvalid, change.Key, table.QualifiedName())
	}
	hasBefore, hasAfter := change.Before != nil, change.After != nil
	if hasBefore && len(table.Indexes) > 0 {
		if r.before, err = rowcodec.DecodeRow(r.before, table, change.Before); err != nil {
			return err
		}
	}
	if hasAfter && (len(table.Indexes) > 0 || r.autoIncrementColumn >= 0) {
		if r.after, err = rowcodec.DecodeRow(r.after, table, change.After); err != nil {
			return err
		}
		if r.autoIncrementColumn >= 0 {
			r.advanceCounter(table.AutoIncrementCounterID, GetAutoIncrementValue(&table.Columns[r.autoIncrementColumn].Type, r.after[r.autoIncrementColumn]))
		}
	}
	for _, index := range table.Indexes {
		if hasBefore && hasAfter && rowcodec.EqualParts(index, r.before, r.after) {
			continue
		}
		var oldEntries, newEntries []rowcodec.Entry
		if hasBefore {
			oldEntries = r.oldEncoder.Encode(table, index, r.before, change.Key)
		}
		if hasAfter {
			newEntries = r.newEncoder.Encode(table, index, r.after, change.Key)
		}
		output := output
		if IsStagedIndex(r.State, index.ID) {
			output = stagedChangeWriter{output, rowcodec.StagedChangePrefix(index.ID)}
		}
		if err := writeEntryChanges(output, oldEntries, newEntries); err != nil {
			return err
		}
	}
	return nil
}

// writeEntryChanges requires both lists in ascending order.
func writeEntryChanges(output storage.Writer, oldEntries, newEntries []rowcodec.Entry) (err error) {
	for len(oldEntries)+len(newEntries) > 0 && err == nil {
		switch {
		case len(newEntries) == 0 || len(oldEntries) > 0 && bytes.Compare(oldEntries[0].Key, newEntries[0].Key) < 0:
			err, oldEntries = output.Delete(oldEntries[0].Key), oldEntries[1:]
		case len(oldEntries) == 0 || !bytes.Equal(oldEntries[0].Key, newEntries[0].Key):
			err, newEntries = output.Set(newEntries[0].Key, newEntries[0].Value), newEntries[1:]
		default:
			if !bytes.Equal(oldEntries[0].Value, newEntries[0].Value) {
				err = output.Set(newEntries[0].Key, newEntries[0].Value)
			}
			oldEntries, newEntries = oldEntries[1:], newEntries[1:]
		}
	}
	return err
}

// Counters returns the largest AUTO_INCREMENT value of each table that WriteIndexChanges has seen.
func (r *RowResolver) Counters() []logentry.CounterAdvance { return r.counters }

func (r *RowResolver) advanceCounter(id uint32, value uint64) {
	for i := range r.counters {
		if r.counters[i].ID == id {
			r.counters[i].Value = max(r.counters[i].Value, value)
			return
		}
	}
	r.counters = append(r.counters, logentry.CounterAdvance{ID: id, Value: value})
}

// GetAutoIncrementValue returns the counter value that a value of an AUTO_INCREMENT column uses up:
// 0 for NULL and for negative numbers.
func GetAutoIncrementValue(t *catalog.Type, value rowcodec.Value) uint64 {
	switch {
	case value == nil:
		return 0
	case !t.Kind.IsInteger():
		return uint64(min(max(rowcodec.DecodeFloat(value), 0), 1<<53))
	case t.Unsigned:
		return rowcodec.DecodeUint(t, value)
	default:
		return uint64(max(rowcodec.DecodeInt(t, value), 0))
	}
}
