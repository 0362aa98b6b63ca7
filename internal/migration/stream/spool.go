package stream

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Spool keeps the changes of some tables in a file of the leader, so that the stream can advance while one snapshot copies them.
// Those tables must have CoverageNone meanwhile. The file lasts no longer than the copy, which a new leader repeats.
//
// Its methods do nothing for a nil Spool. They must not run concurrently, and so Apply not beside a Follower.
type Spool struct {
	tables []*catalog.Table
	// options are those of the last Follower.
	options Options
	file    *tempfile.File
	// The entries up to committedSize are those of gtids. A transaction is resolved again after a failed attempt.
	size, committedSize, appliedSize int64
	gtids                            gtid.Set
	actions                          []referentialAction
	// cascadedTables lasts across the calls of Apply, which may end within a transaction.
	cascadedTables map[uint32]bool
	// needsConfirmations means that the source is MySQL.
	needsConfirmations bool
}

// spoolHeader precedes two fields. They are a rows event and nothing, or the parent's rows before and after a cascading change.
type spoolHeader struct {
	// ActionIndex is an index of Spool.actions, or rowsEventIndex.
	ActionIndex           int32
	FirstSize, SecondSize uint32
}

const rowsEventIndex = -1

// OpenSpool returns an empty Spool for tables, which the caller must close.
func OpenSpool(epoch *commit.Epoch, tables []*catalog.Table) *Spool {
	return &Spool{tables: tables, file: tempfile.New(epoch.NewFilePath(), tempfile.DefaultBufferSize, nil), cascadedTables: map[uint32]bool{}}
}

// Close discards the file.
func (s *Spool) Close() { s.file.Close() }

func (s *Spool) requireConfirmations() {
	if s != nil {
		s.needsConfirmations = true
	}
}

// Contains reports whether s gets the changes of table.
func (s *Spool) Contains(table *catalog.Table) bool { return s.containsID(table.ID) }

func (s *Spool) containsID(id uint32) bool {
	return s != nil && slices.ContainsFunc(s.tables, func(table *catalog.Table) bool { return table.ID == id })
}

// ErrSpoolIncomplete means that a Spool cannot bring its tables up to date. The transaction that caused it is not committed.
var ErrSpoolIncomplete = errors.New("the copy beside the stream must start over")

// newSpoolError does not wrap cause, which the resolver must not handle.
func newSpoolError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrSpoolIncomplete, cause.Error())
}

// rejectChange keeps DDL from a table whose chunks are being committed.
func (s *Spool) rejectChange(change *catalog.Change) error {
	if change != nil && (slices.ContainsFunc(change.PutTables, s.Contains) || slices.ContainsFunc(change.DropTables, s.containsID)) {
		return newSpoolError(errors.New("DDL changes its table"))
	}
	return nil
}

func (s *Spool) addEntry(actionIndex int, first, second []byte) error {
	content := slices.Concat(first, second)
	header := spoolHeader{int32(actionIndex), uint32(len(first)), uint32(len(second))}
	s.size += int64(binary.Size(header) + len(content))
	headerError := binary.Write(s.file, binary.LittleEndian, header)
	_, err := s.file.Write(content)
	return newSpoolError(cmp.Or(headerError, err))
}

// addRow adds the event of row at its first row.
func (s *Spool) addRow(row *decodedRow) error {
	if row.event == nil || !s.Contains(row.table) {
		return nil
	}
	return s.addEntry(rowsEventIndex, binlog.AppendRowsEvents(nil, []binlog.RowsEvent{*row.event}), nil)
}

// receivesAction reports whether action cascades into the tables of s from another one. Apply repeats those among them.
func (s *Spool) receivesAction(action referentialAction) bool {
	return s.Contains(action.Child) && !s.Contains(action.parent)
}

func (s *Spool) addAction(action referentialAction, before, after rowcodec.Row) error {
	if !s.receivesAction(action) {
		return nil
	}
	index := slices.IndexFunc(s.actions, func(other referentialAction) bool {
		return other.Reference == action.Reference && other.parent == action.parent && other.setsNull == action.setsNull &&
			(other.changedColumns == nil) == (action.changedColumns == nil)
	})
	if index < 0 {
		index, s.actions = len(s.actions), append(s.actions, action)
	}
	var encodedAfter []byte
	if after != nil {
		encodedAfter = rowcodec.AppendRow(nil, action.parent, after)
	}
	return s.addEntry(index, rowcodec.AppendRow(nil, action.parent, before), encodedAfter)
}

// beginTransaction discards the entries of a failed attempt.
func (s *Spool) beginTransaction() error {
	if s == nil || s.size == s.committedSize {
		return nil
	}
	s.size = s.committedSize
	return newSpoolError(s.file.Truncate(s.size))
}

// commitTransaction must precede the submission of id, whose outcome may stay unknown.
func (s *Spool) commitTransaction(id gtid.GTID) {
	if s != nil && !s.gtids.Contains(id) {
		s.gtids.Add(id)
		s.committedSize = s.size
	}
}

// Apply applies the next changes to the copied tables for about duration, and reports whether none remain.
// The last Follower must have ended without an error.
func (s *Spool) Apply(ctx context.Context, epoch *commit.Epoch, duration time.Duration) (isComplete bool, err error) {
	if s.appliedSize == s.committedSize {
		return true, nil
	}
	changes, err := openSpilledRows(epoch, s.options.getSpillMemoryBudget())
	if err != nil {
		return false, err
	}
	defer changes.close()
	rows := newRowResolver(s.options)
	rows.ctx, rows.filter, rows.spool, rows.view = ctx, spoolFilter{spool: s}, nil, epoch.Machine().View()
	defer rows.view.Close()
	rows.startGeneration(changes)
	if rows.cascadedTables = s.cascadedTables; s.needsConfirmations {
		rows.unconfirmed, rows.unlockedWrites = confirm.NewRecorder(rows.view.State), &unlockedWrites{}
	}
	reader := bufio.NewReader(io.NewSectionReader(s.file, s.appliedSize, s.committedSize-s.appliedSize))
	for deadline := time.Now().Add(duration); s.appliedSize < s.committedSize && time.Now().Before(deadline); {
		if err := s.applyEntry(reader, rows); err != nil {
			return false, newSpoolError(err)
		}
	}
	files, err := epoch.WriteFiles(ctx, changes.writeTo)
	if err != nil {
		return false, err
	}
	defer epoch.DiscardFiles(files...)
	rows.unconfirmed.CommitTransaction()
	return s.appliedSize == s.committedSize, epoch.Commit(ctx, &logentry.Transaction{
		Files: files, Counters: append(rows.takeCounters(), changes.indexes.Counters()...), Records: rows.unconfirmed.TakeRecords(rows.view.State),
	})
}

func (s *Spool) applyEntry(reader io.Reader, rows *rowResolver) error {
	var header spoolHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return err
	}
	size := int64(header.FirstSize) + int64(header.SecondSize)
	content := make([]byte, size)
	if _, err := io.ReadFull(reader, content); err != nil {
		return err
	}
	s.appliedSize += int64(binary.Size(header)) + size
	if header.ActionIndex != rowsEventIndex {
		action := s.actions[header.ActionIndex]
		before, after, err := decodeChange(action.parent, content[:header.FirstSize], content[header.FirstSize:])
		if err != nil {
			return err
		}
		return rows.executeAction(action, before, after, 0)
	}
	events, err := binlog.DecodeRowsEvents(content)
	if err != nil {
		return err
	}
	decoded := []decodedTransaction{{Transaction: &binlog.Transaction{RowsEvents: events}}}
	if decodeTransactions(decoded, &s.options, rows.catalog); decoded[0].err != nil {
		return decoded[0].err
	}
	return rows.resolveRows(decoded[0].rows)
}

// spoolFilter covers only the tables of a Spool. A rowResolver calls no other method for those coverages.
type spoolFilter struct {
	Filter
	spool *Spool
}

func (f spoolFilter) Coverage(table *catalog.Table) Coverage {
	if f.spool.Contains(table) {
		return CoverageComplete
	}
	return CoverageNone
}
