package stream

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// An UPDATE advances no AUTO_INCREMENT counter of MySQL 5.7, but each stored row advances the cluster's. A record marks each counter
// that only updates have taken into the upper half of its range, so that the cluster can continue at the middle without the source.

const inflatedCounterPrefix = "migration/inflated_counter/"

// inflatedCounter is the value of that record. Any DDL or recopy of the table changes TableVersion, and may raise the counter.
type inflatedCounter struct {
	TableVersion uint32 `json:"table_version"`
	// Bound is at least every id that the source has inserted.
	Bound uint64 `json:"bound"`
}

func formatInflatedCounterName(counterID uint32) string {
	return fmt.Sprint(inflatedCounterPrefix, counterID)
}

func readInflatedCounter(state *statemachine.State, counterID uint32) (counter inflatedCounter, isFound bool) {
	encoded := state.Record(formatInflatedCounterName(counterID))
	isFound = encoded != nil && json.Unmarshal(encoded, &counter) == nil
	return counter, isFound
}

// FindInsertedIDBound returns a value that no id exceeds which the source has inserted into table, or 0 if only its counter is one.
func FindInsertedIDBound(state *statemachine.State, table *catalog.Table) uint64 {
	if counter, isFound := readInflatedCounter(state, table.AutoIncrementCounterID); isFound && counter.TableVersion == table.Version {
		return counter.Bound
	}
	return 0
}

// ListInflatedCounterDeletions returns the writes that remove those records, which the cluster's own inserts would outdate.
func ListInflatedCounterDeletions(state *statemachine.State) (deletions []logentry.RecordWrite) {
	for name := range state.ScanRecords(inflatedCounterPrefix) {
		deletions = append(deletions, logentry.RecordWrite{Name: name})
	}
	return deletions
}

// recordUpdatedID notes a complete after image of MySQL 5.7 whose id is in the upper half of its range.
func (r *rowResolver) recordUpdatedID(table *catalog.Table, after image) (err error) {
	columnIndex := table.FindAutoIncrementColumn()
	if columnIndex < 0 || after.encoded == nil || table.IsInvalid() || !table.Columns[columnIndex].Type.Kind.IsInteger() {
		return nil
	}
	if r.decodeBuffer, err = rowcodec.DecodeRow(r.decodeBuffer, table, after.encoded); err != nil {
		return err
	}
	columnType := &table.Columns[columnIndex].Type
	if _, maximum := rowcodec.GetIntegerRange(columnType); commit.GetAutoIncrementValue(columnType, r.decodeBuffer[columnIndex]) > maximum/2 {
		if r.inflatedCounters == nil {
			r.inflatedCounters = map[uint32]inflatedCounter{}
		}
		r.inflatedCounters[table.AutoIncrementCounterID] = inflatedCounter{TableVersion: table.Version, Bound: maximum / 2}
	}
	return nil
}

// counterMarker maintains the records during one connection, whose earlier batches may not be applied yet. Its maps are by counter ID.
type counterMarker struct {
	// largestInsertedIDs and markedBounds cover the batches of the connection.
	largestInsertedIDs, markedBounds map[uint32]uint64
}

// takeInflatedCounterRecords precedes takeCounters.
func (r *resolver) takeInflatedCounterRecords() (records []logentry.RecordWrite) {
	defer clear(r.rows.inflatedCounters)
	marker, state := &r.counterMarker, r.epoch.Machine().State()
	if marker.markedBounds == nil {
		marker.largestInsertedIDs, marker.markedBounds = map[uint32]uint64{}, map[uint32]uint64{}
	}
	for id, value := range r.rows.autoIncrementValues {
		marker.largestInsertedIDs[id] = max(marker.largestInsertedIDs[id], value)
		bound, isMarked := marker.markedBounds[id]
		if !isMarked {
			counter, isFound := readInflatedCounter(state, id)
			bound, isMarked = counter.Bound, isFound
		}
		if isMarked && value > bound {
			records, marker.markedBounds[id] = append(records, logentry.RecordWrite{Name: formatInflatedCounterName(id)}), math.MaxUint64
		}
	}
	for id, counter := range r.rows.inflatedCounters {
		if value, err := r.epoch.Counter(id); err == nil && max(value, marker.largestInsertedIDs[id]) <= counter.Bound {
			encoded, _ := json.Marshal(counter) // Integers always encode.
			records, marker.markedBounds[id] = append(records, logentry.RecordWrite{Name: formatInflatedCounterName(id), Value: encoded}), counter.Bound
		}
	}
	return records
}
