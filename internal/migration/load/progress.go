package load

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	recordPrefix      = "load/"
	stageRecordName   = recordPrefix + "stage"
	tableRecordPrefix = recordPrefix + "table/"
	// recordVersion is the format of all records of this package. Storage provides their checksum.
	recordVersion = 1
)

// stage is the step that a load has reached.
type stage string

const (
	// stageNone has no record: nothing is created, and there is no load position.
	stageNone stage = ""
	// stageSchema: some batches of a large schema are created, and there is no load position yet.
	stageSchema stage = "schema"
	// stageDump: a dump is being read, and there is no load position yet.
	stageDump stage = "dump"
	// stageReconcile: a dump is loaded, and what it lacks has yet to be created from the source.
	stageReconcile stage = "reconcile"
	// stageResynchronize: the tables have the rows of a position that was given up, and there is no load position yet.
	stageResynchronize stage = "resynchronize"
	stageCopy          stage = "copy"
)

type stageRecord struct {
	Version int   `json:"version"`
	Stage   stage `json:"stage"`
	// CreatedDatabases are those that the batches of stageSchema have added.
	CreatedDatabases []string `json:"created_databases,omitempty"`
	// MinimumPosition has the statements that replace the unstable views. The load is not published before it.
	MinimumPosition gtid.Set `json:"minimum_position,omitzero"`
}

// tableRecord is the progress of one table. It is named after the ID of the primary index, so a
// table that the stream creates or truncates has none and counts as not copied.
type tableRecord struct {
	// NeedsLockedCopy marks a MyISAM or MEMORY table of the first snapshot.
	NeedsLockedCopy bool          `json:"needs_locked_copy,omitempty"`
	Version         int           `json:"version"`
	Copied          scan.RangeSet `json:"copied,omitempty"`
	// Prefix is set only while Copied is empty.
	Prefix *prefixRecord `json:"prefix,omitempty"`
	// HasStaleRows means that the primary index may have rows outside Copied; see keepStaleRows.
	HasStaleRows bool `json:"has_stale_rows,omitempty"`
	// NeedsSingleSnapshot is set once the stream has failed to maintain a part of the table.
	NeedsSingleSnapshot bool `json:"needs_single_snapshot,omitempty"`
	// NeedsRowCount marks a table from a dump that may lack rows; see discardIncompleteTables.
	NeedsRowCount bool `json:"needs_row_count,omitempty"`
	// CountedBound is the end of the keys whose rows have been counted.
	CountedBound scan.Bound `json:"counted_bound,omitempty"`
	// ExecutedAfterCopy is the source's GTID set after the last read of a copy without a snapshot.
	ExecutedAfterCopy *gtid.Set `json:"executed_after_copy,omitempty"`

	CopiedRows     int64 `json:"copied_rows"`
	CopiedBytes    int64 `json:"copied_bytes"`
	EstimatedRows  int64 `json:"estimated_rows"`
	EstimatedBytes int64 `json:"estimated_bytes"`
}

type storedRecord interface {
	stageRecord | tableRecord | stagedIndexRecord | migratedAccountsRecord | stream.AccountDigests
}

// isLoaded reports whether the load owns a database. Clients may use the others meanwhile.
func isLoaded(state *statemachine.State, database string) bool {
	return source.IsSelected(state.AccessPolicy.Databases, database)
}

// listTables returns the tables that the load owns.
func listTables(state *statemachine.State) []*catalog.Table {
	return slices.DeleteFunc(state.Catalog.AllTables(), func(table *catalog.Table) bool { return !ownsTable(state, table) })
}

func getTableRecordName(table *catalog.Table) string {
	return tableRecordPrefix + strconv.FormatUint(uint64(table.Primary.ID), 10)
}

func encodeRecord[T storedRecord](name string, record T) logentry.RecordWrite {
	value, err := json.Marshal(record)
	if err != nil {
		panic(err) // The types consist of numbers, strings and byte slices.
	}
	return logentry.RecordWrite{Name: name, Value: value}
}

// decodeRecord leaves record unchanged if it is absent. version points into record.
func decodeRecord[T storedRecord](state *statemachine.State, name string, record *T, version *int) error {
	value := state.Record(name)
	if value == nil {
		return nil
	}
	if err := json.Unmarshal(value, record); err != nil {
		return fmt.Errorf("decode record %s: %w", name, err)
	}
	if *version != recordVersion {
		return fmt.Errorf("record %s has version %d; this build reads version %d", name, *version, recordVersion)
	}
	return nil
}

func readStage(state *statemachine.State) (stage, error) {
	if state.AccessPolicy.Mode != logentry.AccessLoading {
		return stageCopy, nil
	}
	var record stageRecord
	err := decodeRecord(state, stageRecordName, &record, &record.Version)
	return record.Stage, err
}

func encodeStage(value stage) logentry.RecordWrite {
	return encodeRecord(stageRecordName, stageRecord{Version: recordVersion, Stage: value})
}

func readTableRecord(state *statemachine.State, table *catalog.Table) (tableRecord, error) {
	var record tableRecord
	err := decodeRecord(state, getTableRecordName(table), &record, &record.Version)
	return record, err
}

func (r tableRecord) encode(table *catalog.Table) logentry.RecordWrite {
	r.Version = recordVersion
	return encodeRecord(getTableRecordName(table), r)
}

func (r tableRecord) isComplete() bool { return r.Copied.IsComplete() }

// TableProgress is the progress of one table's copy.
type TableProgress struct {
	Database, Name string
	// IndexCount is the number of keys that each row has in storage.
	IndexCount              int
	CopiedRows, CopiedBytes int64
	// ReadRows and ReadBytes include what is not committed yet.
	ReadRows, ReadBytes int64
	// The estimates are the source's, raised to the amounts read, and equal them once IsComplete.
	EstimatedRows, EstimatedBytes int64
	IsComplete                    bool
}

// ReadProgress returns the progress of every table of a running load, on any node. readCounts may be nil.
func ReadProgress(state *statemachine.State, readCounts *ReadCounts) ([]TableProgress, error) {
	var tables []TableProgress
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		if err != nil {
			return nil, err
		}
		read, extent := readCounts.getTable(table)
		progress := TableProgress{
			Database: table.Database, Name: table.Name, IndexCount: 1 + len(table.Indexes), IsComplete: record.isComplete(),
			CopiedRows: record.CopiedRows, CopiedBytes: record.CopiedBytes,
			ReadRows: max(record.CopiedRows, read.rowCount), ReadBytes: max(record.CopiedBytes, read.byteCount),
		}
		progress.EstimatedRows, progress.EstimatedBytes = progress.ReadRows, progress.ReadBytes
		if !progress.IsComplete {
			progress.EstimatedRows = max(progress.ReadRows, extent.estimateRows(table, record))
			progress.EstimatedBytes = record.EstimatedBytes
			// The source's size includes free space in its pages, which can double it.
			if progress.ReadRows > 0 {
				progress.EstimatedBytes = int64(float64(progress.ReadBytes) * (float64(progress.EstimatedRows) / float64(progress.ReadRows)))
			}
		}
		tables = append(tables, progress)
	}
	return tables, nil
}

// DeleteRecords returns the writes that make the cluster forget a load, for discarding it.
func DeleteRecords(state *statemachine.State) []logentry.RecordWrite {
	var writes []logentry.RecordWrite
	for name := range state.ScanRecords(recordPrefix) {
		writes = append(writes, logentry.RecordWrite{Name: name})
	}
	return writes
}
