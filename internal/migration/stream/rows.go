package stream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// partialCopyError is the error of a change that cannot be resolved from the rows that a load has
// copied. The transaction is resolved again after Filter.Invalidate.
type partialCopyError struct{ table *catalog.Table }

func (e *partialCopyError) Error() string {
	return "rows of " + e.table.QualifiedName() + " must be copied again"
}

// rowResolver turns logged rows into changes of stored rows.
type rowResolver struct {
	// ctx is that of the connection. One logged row can cascade to any number of stored ones.
	ctx     context.Context
	options *Options
	catalog *catalog.Catalog
	filter  Filter
	spool   *Spool
	changes writeSet
	// view shows at least every change that is not in changes.
	view *statemachine.View
	// lastRowIDs has the largest row ID assigned, by primary index ID.
	lastRowIDs          map[uint32]uint64
	tracksAutoIncrement bool
	// server has logged the current transaction.
	server *profile.Profile
	// autoIncrementValues has the largest value since takeCounters, by counter ID.
	autoIncrementValues map[uint32]uint64
	// inflatedCounters has the results of recordUpdatedID since takeInflatedCounterRecords, by counter ID.
	inflatedCounters map[uint32]inflatedCounter
	// decodeBuffer belongs to recordAutoIncrement and recordUpdatedID.
	decodeBuffer rowcodec.Row
	// searchStarts has, by row-hash prefix, where the last search for that row ended.
	searchStarts map[string]indexRange
	// unloggedSize is the size of the stored rows that the partial images of the current group have changed.
	unloggedSize int
	// cascadedTables has the ID of each table that the current transaction has cascaded into, and whether that has updated a row.
	cascadedTables map[uint32]bool
	// cascadeRecords commit with the current transaction, and recordedForeignKeys need no further one; see recordFirstCascade.
	cascadeRecords      []logentry.RecordWrite
	recordedForeignKeys map[recordedForeignKey]bool
	// commitTime is that of the current transaction, or zero for a Spool. serverStartTime is that of serverProcess.
	commitTime      time.Time
	serverStartTime int64
	// unconfirmed and unlockedWrites are nil unless the source is MySQL. A cluster logs every row that it changes.
	unconfirmed    *confirm.Recorder
	unlockedWrites *unlockedWrites
	// unorderedForeignKeys caches, by parent and kind of change, the pairs that checkActionOrder refuses.
	unorderedForeignKeys map[parentChange][][2]*catalog.ForeignKey
	// programEffects caches findProgramEffects for catalog, or is nil.
	programEffects *programEffects
	// currentEvent is that of the row being resolved, and rowFlags describe that row.
	currentEvent *binlog.RowsEvent
	rowFlags     unconfirmedRowFlags
	// lockingForeignKeys caches referencesUniqueKey.
	lockingForeignKeys map[*catalog.ForeignKey]bool
	// virtualObjects caches the results of compileVirtualObjects.
	virtualObjects map[*catalog.Table]*virtualObjects
	// dependentExpressions caches the results of compileDependentExpressions.
	dependentExpressions map[*catalog.ForeignKey]*dependentExpressions
}

// newRowResolver returns a rowResolver that still needs ctx, view and a call of startGeneration.
func newRowResolver(options Options) *rowResolver {
	r := &rowResolver{options: &options, server: profile.ForBinlog(0), filter: options.Filter, tracksAutoIncrement: options.replay != nil, cascadedTables: map[uint32]bool{}}
	if r.filter != nil {
		r.spool = r.filter.GetSpool()
	}
	if r.spool != nil {
		r.spool.options = options
	}
	return r
}

// startGeneration takes the catalog of view, and forgets what depends on the previous one.
func (r *rowResolver) startGeneration(changes writeSet) {
	r.changes, r.catalog, r.lastRowIDs = changes, r.view.Catalog, map[uint32]uint64{}
	r.autoIncrementValues = map[uint32]uint64{}
	r.dependentExpressions, r.programEffects = map[*catalog.ForeignKey]*dependentExpressions{}, nil
	r.lockingForeignKeys, r.virtualObjects = map[*catalog.ForeignKey]bool{}, map[*catalog.Table]*virtualObjects{}
	r.recordedForeignKeys, r.unorderedForeignKeys = map[recordedForeignKey]bool{}, map[parentChange][][2]*catalog.ForeignKey{}
}

// beginTransaction precedes each attempt to resolve a transaction.
func (r *rowResolver) beginTransaction() error {
	clear(r.cascadedTables)
	r.cascadeRecords = nil
	r.unconfirmed.BeginTransaction()
	return r.spool.beginTransaction()
}

// takeCounters returns the counters that must commit with the rows resolved since its last call.
func (r *rowResolver) takeCounters() (counters []logentry.CounterAdvance) {
	for id, value := range r.autoIncrementValues {
		counters = append(counters, logentry.CounterAdvance{ID: id, Value: value})
	}
	clear(r.autoIncrementValues)
	for id, rowID := range r.lastRowIDs {
		counters = append(counters, logentry.CounterAdvance{ID: id, Value: rowID})
	}
	return counters
}

var errIncompleteReplacement = errors.New("a session without binlog_row_image=FULL has changed a row, and the source omits the defaults that REPLACE assigns")

func (r *rowResolver) resolveRows(rows []decodedRow) error {
	for index := range rows {
		row := &rows[index]
		err := cmp.Or(r.assessRow(row), r.spool.addRow(row))
		switch {
		case err != nil:
		case !row.before.exists():
			err = r.resolveInsert(row)
		case r.server.LogsIncompleteReplacements && row.after.partial != nil && r.getCoverage(row.table) != CoverageNone:
			err = newReplayFailure(row.table, errIncompleteReplacement)
		case r.isCopied(row.table, row.before.key):
			err = r.resolveCopiedRow(row)
		case row.table.HasRowID() && r.getCoverage(row.table) == CoveragePartial:
			if err = r.resolveCopiedRow(row); errors.Is(err, errRowNotCopied) {
				err = r.resolveUncopiedRow(row)
			}
		default:
			err = r.resolveUncopiedRow(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isCopied reports whether the cluster holds the source's row at key. The key is nil for a row ID.
func (r *rowResolver) isCopied(table *catalog.Table, key []byte) bool {
	coverage := r.getCoverage(table)
	return coverage == CoverageComplete || (coverage == CoveragePartial && r.filter.Contains(table, key))
}

func (r *rowResolver) getCoverage(table *catalog.Table) Coverage {
	if table.IsInvalid() {
		return CoverageNone
	}
	if r.filter == nil {
		return CoverageComplete
	}
	return r.filter.Coverage(table)
}

// readRow returns the current row at key, or nil. logged may be nil.
func (r *rowResolver) readRow(key []byte, logged *decodedRow) ([]byte, error) {
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	if row, isPending, err := r.changes.find(key); isPending || err != nil {
		return row, err
	}
	if logged != nil && logged.isPrefetched {
		return logged.stored, nil
	}
	row, _, err := r.view.Get(nil, key)
	return row, err
}

func (r *rowResolver) resolveInsert(row *decodedRow) error {
	after := row.after
	if after.partial != nil {
		defaults, err := listDefaults(row.table, after.partial)
		if err != nil {
			return err
		}
		if after, err = completeImage(row.table, after, defaults); err != nil {
			return err
		}
	}
	return cmp.Or(r.recordLoggedChange(row.table, nil, after.encoded), r.insertRow(row.table, after, row), r.recordAutoIncrement(row.table, after))
}

// recordAutoIncrement keeps the value of a complete image even if the same batch deletes its row again.
func (r *rowResolver) recordAutoIncrement(table *catalog.Table, after image) (err error) {
	columnIndex := table.FindAutoIncrementColumn()
	if columnIndex < 0 || after.encoded == nil || table.IsInvalid() {
		return nil
	}
	if r.decodeBuffer, err = rowcodec.DecodeRow(r.decodeBuffer, table, after.encoded); err != nil {
		return err
	}
	id := table.AutoIncrementCounterID
	r.autoIncrementValues[id] = max(r.autoIncrementValues[id], commit.GetAutoIncrementValue(&table.Columns[columnIndex].Type, r.decodeBuffer[columnIndex]))
	return nil
}

// listDefaults returns the values of the columns that a minimal insert image omits. MySQL logs the
// value of every default that is not constant.
func listDefaults(table *catalog.Table, inserted *binlog.Image) (rowcodec.Row, error) {
	defaults := make(rowcodec.Row, len(table.Columns))
	for columnIndex := range table.Columns {
		switch column := &table.Columns[columnIndex]; {
		case inserted.IsPresent(columnIndex):
		case !table.HasStoredValue(columnIndex):
			defaults[columnIndex] = rowcodec.GetImplicitDefault(column)
		case column.Generated != nil || (column.Default != nil && (column.Default.CurrentTimestamp || column.Default.Expression != "")):
			return nil, newReplayFailure(table, fmt.Errorf("the inserted row lacks the computed column %s", catalog.QuoteIdentifier(column.Name)))
		case column.Default != nil:
			defaults[columnIndex] = column.Default.Value
		case !column.Nullable:
			defaults[columnIndex] = rowcodec.AppendZero(nil, &column.Type)
		}
	}
	return defaults, nil
}

// completeImage fills the columns that a partial after image omits from base.
func completeImage(table *catalog.Table, after image, base rowcodec.Row) (image, error) {
	// The transaction may be resolved again, so the decoded image stays as it is.
	completed := after.partial.Clone()
	if err := completed.Resolve(base); err != nil {
		return image{}, newDivergence(table, fmt.Sprintf("table %s, key %s: %v", table.QualifiedName(), formatKey(table, base), err))
	}
	return encodeImage(table, completed.Row), nil
}

func encodeImage(table *catalog.Table, row rowcodec.Row) image {
	// An estimate with 3 bytes of header and 2 for each length avoids the spare capacity of a growing slice.
	size := 3
	for _, value := range row {
		size += len(value) + 2
	}
	encoded := image{encoded: rowcodec.AppendRow(make([]byte, 0, size), table, row)}
	if !table.HasRowID() {
		encoded.key = rowcodec.AppendPrimaryKey(nil, table, row)
	}
	return encoded
}

// insertRow stores a complete image, if its key is copied. logged is the insert that it came from, or nil.
func (r *rowResolver) insertRow(table *catalog.Table, after image, logged *decodedRow) error {
	if !r.isCopied(table, after.key) {
		return nil
	}
	if table.HasRowID() {
		rowID, err := r.allocateRowID(table, logged)
		if err != nil {
			return err
		}
		return r.changes.put(table, rowcodec.AppendRowIDKey(nil, table, rowID), nil, after.encoded)
	}
	existing, err := r.readRow(after.key, logged)
	if err != nil {
		return err
	}
	if existing != nil {
		return newDivergenceError(table, after, "the inserted row already exists")
	}
	if after, err = r.correctVirtualObjects(table, after); err != nil {
		return err
	}
	return r.changes.put(table, after.key, nil, after.encoded)
}

// allocateRowID returns the next ID. A replay keeps the logged one, which decides the order in which a later ALTER TABLE numbers the rows.
func (r *rowResolver) allocateRowID(table *catalog.Table, logged *decodedRow) (rowID uint64, err error) {
	last := r.lastRowIDs[table.Primary.ID]
	if last == 0 {
		last, err = r.view.Counter(table.Primary.ID)
	}
	if rowID = last + 1; r.tracksAutoIncrement && logged != nil && logged.rowID != 0 && err == nil {
		// The preceding delete may have removed an identical row instead of the one with this ID.
		var existing []byte
		if existing, err = r.readRow(rowcodec.AppendRowIDKey(nil, table, logged.rowID), nil); existing == nil {
			rowID = logged.rowID
		}
	}
	r.lastRowIDs[table.Primary.ID] = max(last, rowID)
	return rowID, err
}

// resolveCopiedRow resolves an update or delete of a row that the cluster must have.
func (r *rowResolver) resolveCopiedRow(row *decodedRow) error {
	if row.hasLoggedCascade && !row.after.exists() && row.before.key != nil {
		// When the cascade of a delete comes back to its own row, MySQL 9.6 logs that delete or update
		// first, and then the delete with the outdated before image.
		if stored, isPending, err := r.changes.find(row.before.key); err != nil {
			return err
		} else if isPending {
			return r.changes.put(row.table, row.before.key, stored, nil)
		}
	}
	key, stored, err := r.findLoggedRow(row)
	if err != nil {
		return r.resolveCascadedRow(row, err)
	}
	after := row.after
	if row.mayBeCascade {
		r.cascadedTables[row.table.ID] = r.cascadedTables[row.table.ID] || after.exists()
	}
	if row.before.partial != nil || after.partial != nil {
		r.unloggedSize += len(stored)
	}
	if after.partial != nil {
		base, err := rowcodec.DecodeRow(nil, row.table, stored)
		if err != nil {
			return err
		}
		if after, err = completeImage(row.table, after, base); err != nil {
			return err
		}
	}
	if after, err = keepIndexedValues(row.table, row.before, after, stored); err != nil {
		return err
	}
	if !r.server.UpdateKeepsCounter || !row.table.HasTransactionalEngine() {
		err = r.recordAutoIncrement(row.table, after)
	} else {
		err = r.recordUpdatedID(row.table, after)
	}
	if err != nil {
		return err
	}
	if row.before.partial != nil && after.key != nil && !bytes.Equal(after.key, key) {
		r.recordMovedRows(row.table)
	}
	if err := cmp.Or(r.recordLoggedChange(row.table, stored, after.encoded), r.replaceRow(row.table, key, stored, after)); err != nil {
		return err
	}
	if !row.needsCascade {
		return r.recordSkippedActions(row, stored, after.encoded)
	}
	return r.cascadeEncoded(row.table, stored, after.encoded)
}

// replaceRow changes the stored row at key to a complete image, or deletes it if the image is absent.
func (r *rowResolver) replaceRow(table *catalog.Table, key, stored []byte, after image) error {
	if after.key == nil || bytes.Equal(after.key, key) {
		return r.changes.put(table, key, stored, after.encoded)
	}
	if err := r.changes.put(table, key, stored, nil); err != nil {
		return err
	}
	return r.insertRow(table, after, nil)
}

// findLoggedRow returns the stored row that equals the before image.
func (r *rowResolver) findLoggedRow(row *decodedRow) (key, stored []byte, err error) {
	if row.table.HasRowID() {
		return r.findDuplicate(row)
	}
	if stored, err = r.readRow(row.before.key, row); err != nil {
		return nil, nil, err
	}
	if stored == nil {
		return nil, nil, newDivergenceError(row.table, row.before, "the changed row does not exist")
	}
	column, err := findDifference(row.table, row.before, stored)
	if column != nil {
		err = newDivergenceError(row.table, row.before, "column "+catalog.QuoteIdentifier(column.Name)+" differs from the before image")
	}
	return row.before.key, stored, err
}

// resolveUncopiedRow resolves an update or delete of a row that the load has yet to copy. It still
// affects copied rows if it changes the key, or through a cascade.
func (r *rowResolver) resolveUncopiedRow(row *decodedRow) (err error) {
	table, after := row.table, row.after
	if r.rowFlags.hasUncertainKeyChecks {
		var changed columnSet
		if after.exists() {
			changed = func(int) bool { return true }
		}
		if err := r.checkUnknownChange(table, changed, nil); err != nil {
			return err
		}
	}
	if after.partial != nil && row.before.partial != nil {
		if err := r.checkKeyChange(row); err != nil || !row.needsCascade {
			return err
		}
		return r.checkUnknownChange(table, after.partial.IsPresent, nil)
	}
	if after.partial != nil {
		before, err := decodeImage(table, row.before)
		if err != nil {
			return err
		}
		if after, err = completeImage(table, after, before); err != nil {
			return err
		}
	}
	if after.exists() {
		err = r.insertRow(table, after, nil)
	}
	switch {
	case err != nil || !row.needsCascade:
		return err
	case row.before.partial == nil:
		return r.cascadeEncoded(table, row.before.encoded, after.encoded)
	case after.exists():
		return r.checkUnknownChange(table, func(int) bool { return true }, nil)
	default:
		return r.checkUnknownChange(table, nil, nil)
	}
}

// checkKeyChange invalidates the table if two partial images move a row into a copied range.
func (r *rowResolver) checkKeyChange(row *decodedRow) error {
	if row.table.HasRowID() {
		return nil
	}
	keyColumns := make(rowcodec.Row, len(row.table.Columns))
	for _, part := range row.table.Primary.Parts {
		if keyColumns[part.Column] = row.before.partial.Row[part.Column]; row.after.partial.IsPresent(part.Column) {
			keyColumns[part.Column] = row.after.partial.Row[part.Column]
		}
	}
	if key := rowcodec.AppendPrimaryKey(nil, row.table, keyColumns); r.isCopied(row.table, key) {
		return &partialCopyError{row.table}
	}
	return nil
}

// decodeImage returns the values of logged. Those that a partial image omits are unspecified.
func decodeImage(table *catalog.Table, logged image) (rowcodec.Row, error) {
	if logged.partial != nil {
		return logged.partial.Row, nil
	}
	return rowcodec.DecodeRow(nil, table, logged.encoded)
}

// findDifference returns a column of the before image whose stored value differs, or nil. Virtual
// columns are exempt: they follow from the others, and MySQL does not always compute them.
func findDifference(table *catalog.Table, before image, stored []byte) (*catalog.Column, error) {
	if bytes.Equal(before.encoded, stored) {
		return nil, nil
	}
	expected, err := decodeImage(table, before)
	if err != nil {
		return nil, err
	}
	actual, err := rowcodec.DecodeRow(nil, table, stored)
	if err != nil {
		return nil, err
	}
	for columnIndex := range table.Columns {
		column := &table.Columns[columnIndex]
		isLogged := before.partial == nil || before.partial.IsPresent(columnIndex)
		if isLogged && (column.Generated == nil || column.Generated.Stored) && !rowcodec.Equal(&column.Type, expected[columnIndex], actual[columnIndex]) {
			return column, nil
		}
	}
	return nil, nil
}

func newDivergenceError(table *catalog.Table, logged image, cause string) error {
	row, err := decodeImage(table, logged)
	if err != nil {
		return err
	}
	return newDivergence(table, fmt.Sprintf("%v: table %s, key %s: %s (a write with sql_log_bin=0 causes this)",
		ErrDiverged, table.QualifiedName(), formatKey(table, row), cause))
}

// formatKey returns the columns that identify row, as text for a message.
func formatKey(table *catalog.Table, row rowcodec.Row) string {
	index := table.Primary
	if table.HasRowID() {
		index = table.RowHashIndex()
	}
	values := make([]string, len(index.Parts))
	for i, part := range index.Parts {
		column := &table.Columns[part.Column]
		values[i] = column.Name + "=NULL"
		if value := row[part.Column]; value != nil {
			text, _ := rowcodec.AppendText(nil, &column.Type, value) // An invalid value shows as empty.
			values[i] = fmt.Sprintf("%s=%.64q", column.Name, text)
		}
	}
	return "(" + strings.Join(values, ", ") + ")"
}
