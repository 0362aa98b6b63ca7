package scan

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL computes a virtual column in the reader's session, but its index has the value of the writer's session, and only that value
// decides searches and uniqueness. Rows arrive in the order of the primary key, so each row's entry is looked up under the values
// that writerSettings give. See journal/indexed-virtual-values.md.

// maximumPendingRowCount and maximumDeferredBytes bound the rows that wait for their lookups.
const maximumPendingRowCount = 4096

// listSettingDependentIndexes returns the indexes of table that have a column for which dependsOnSettings.
func listSettingDependentIndexes(table *catalog.Table) (indexes []*catalog.Index) {
	for _, index := range table.Indexes {
		if !index.IsHidden() && index.Kind != catalog.IndexFunctional &&
			slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return dependsOnSettings(table, part.Column) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// isCovering reports whether the source can compare the columns of index and the primary key without computing them from the row.
func isCovering(table *catalog.Table, index *catalog.Index) bool {
	return IsOrdered(table) && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return part.PrefixLength > 0 })
}

// ListComparableColumns returns the indexes of the columns for which RangeQuery.Read gives the values that an equal cluster has.
// It is never empty.
func ListComparableColumns(table *catalog.Table) []int {
	isExact, isInferred, isUnique := map[int]bool{}, map[int]bool{}, map[int]bool{}
	for _, index := range listSettingDependentIndexes(table) {
		for _, part := range index.Parts {
			isExact[part.Column] = isExact[part.Column] || isCovering(table, index)
			isInferred[part.Column] = dependsOnSettings(table, part.Column) && !isExact[part.Column]
			isUnique[part.Column] = isUnique[part.Column] || index.Unique && isCovering(table, index) &&
				!slices.ContainsFunc(index.Parts, func(other catalog.IndexPart) bool {
					return other.Column != part.Column && table.Columns[other.Column].Nullable
				})
		}
	}
	var columnIndexes []int
	for columnIndex := range table.Columns {
		if isUnique[columnIndex] || !table.IsComputedOnRead(columnIndex) && !isInferred[columnIndex] {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	if columnIndexes == nil {
		return []int{0}
	}
	return columnIndexes
}

// virtualIndex gives rows the values that one index of the source has.
type virtualIndex struct {
	indexLookup
	// resolvedColumns are the indexes of the columns that this index decides. computedColumns adds their virtual inputs.
	resolvedColumns, computedColumns []int
	// settings are the candidates. A nil element stands for the values that the source has sent.
	settings []*writerSettings
	// matchedSettings are those that have resolved a row in the last call of resolveRows.
	matchedSettings []*writerSettings
	// defaultSettings apply to a row whose entry cannot be identified. They have the source's global time zone, or are nil.
	defaultSettings *writerSettings
}

// pendingRow is a row whose entry has not been found.
type pendingRow struct {
	key []byte
	row rowcodec.Row
	// triedValues has the encoded resolvedColumns of each candidate that was looked up.
	triedValues []string
}

// readWithIndexedValues calls readRows, and passes its rows to visit with the values of the source's indexes.
func (p *RangeQuery) readWithIndexedValues(ctx context.Context, conn *source.Conn, readRows func(context.Context, *source.Conn, rowVisitor) error, visit rowVisitor) error {
	virtualIndexes := assignColumns(p.Table)
	if len(virtualIndexes) == 0 || p.evaluator == nil {
		return readRows(ctx, conn, visit)
	}
	lookupConn := conn
	// readRange visits deferred rows when conn is idle, and readWholeTable occupies it throughout. Outside the snapshot, only
	// the entries differ that the stream is going to replace.
	if p.hasDeferredRows = IsOrdered(p.Table); !p.hasDeferredRows {
		var err error
		if lookupConn, err = p.snapshot.ConnectOutside(ctx); err != nil {
			return err
		}
		defer lookupConn.Close()
	}
	if err := p.prepareLookups(lookupConn, virtualIndexes); err != nil {
		return err
	}
	var rows []*pendingRow
	byteCount := 0
	flushRows := func() error {
		for _, index := range virtualIndexes {
			if err := index.resolveRows(ctx, slices.Clone(rows)); err != nil {
				return err
			}
		}
		for _, pending := range rows {
			if err := visit(pending.key, pending.row); err != nil {
				return err
			}
		}
		rows, byteCount = nil, 0
		return nil
	}
	err := readRows(ctx, conn, func(key []byte, row rowcodec.Row) error {
		rows = append(rows, &pendingRow{key: bytes.Clone(key), row: row.Clone()})
		for _, value := range row {
			byteCount += len(value) + valueOverheadBytes
		}
		if len(rows) < maximumPendingRowCount && byteCount < maximumDeferredBytes {
			return nil
		}
		return flushRows()
	})
	if err != nil {
		return err
	}
	return flushRows()
}

// assignColumns returns indexes with the columns that they decide. Each column for which dependsOnSettings goes to the index
// in which most entries can be identified.
func assignColumns(table *catalog.Table) (virtualIndexes []*virtualIndex) {
	indexes, isResolved := listSettingDependentIndexes(table), map[int]bool{}
	getRank := func(index *catalog.Index) int {
		return slices.Index([]bool{isCovering(table, index) && (!index.Unique || len(index.Parts) == 1), isCovering(table, index), index.Unique, true}, true)
	}
	slices.SortStableFunc(indexes, func(a, b *catalog.Index) int { return getRank(a) - getRank(b) })
	for _, index := range indexes {
		v := &virtualIndex{indexLookup: indexLookup{index: index, hasEntryByCondition: map[string]bool{}}}
		for _, part := range index.Parts {
			if dependsOnSettings(table, part.Column) && !isResolved[part.Column] {
				v.resolvedColumns, isResolved[part.Column] = append(v.resolvedColumns, part.Column), true
			}
		}
		if len(v.resolvedColumns) > 0 {
			virtualIndexes = append(virtualIndexes, v)
		}
	}
	return virtualIndexes
}

// prepareLookups completes the result of assignColumns for lookups through conn.
func (p *RangeQuery) prepareLookups(conn *source.Conn, virtualIndexes []*virtualIndex) error {
	table := p.Table
	for _, v := range virtualIndexes {
		v.rangeQuery, v.conn = p, conn
		if v.computedColumns = table.AddVirtualInputs(v.resolvedColumns); conn.Profile().ComputesIndexedColumns {
			v.settings = append([]*writerSettings{nil}, listWriterSettings(table, v.computedColumns, conn.Profile())...)
		}
		if slices.ContainsFunc(v.resolvedColumns, table.DependsOnTimeZone) {
			zone, err := p.getGlobalTimeZone()
			if err != nil {
				return err
			}
			if !sqlvalue.IsUTC(zone) {
				v.defaultSettings = &writerSettings{session: ddl.Session{TimeZone: zone}}
			}
		}
	}
	return nil
}

// resolveRows sets v.resolvedColumns in each of rows, which it reorders.
func (v *virtualIndex) resolveRows(ctx context.Context, rows []*pendingRow) (err error) {
	if len(rows) == 0 {
		return nil
	}
	v.batchEnds = [2]rowcodec.Row{rows[0].row, rows[len(rows)-1].row}
	for _, pending := range rows {
		pending.triedValues = nil
	}
	if rows, err = v.lookUpRows(ctx, rows); err != nil {
		return err
	}
	if rows = slices.DeleteFunc(rows, func(pending *pendingRow) bool { return v.inferValues(ctx, pending) }); len(rows) == 0 {
		return nil
	}
	// The writer had settings that listWriterSettings lacks, such as another lc_time_names.
	return v.scanEntries(ctx, func(key []byte, entry rowcodec.Row) error {
		if index, isFound := slices.BinarySearchFunc(rows, key, func(pending *pendingRow, key []byte) int { return bytes.Compare(pending.key, key) }); isFound {
			v.copyValues(rows[index], entry.Clone())
		}
		return nil
	})
}

// lookUpRows completes the rows whose entry has the values of any of v.settings, and returns the others in their order.
// Only a sample is looked up under all settings, and the other rows under those that match.
func (v *virtualIndex) lookUpRows(ctx context.Context, rows []*pendingRow) (unresolved []*pendingRow, err error) {
	if rows, v.matchedSettings, err = v.resolveWithEach(ctx, rows, v.matchedSettings); err != nil {
		return nil, err
	}
	for sampleSize := 1; len(rows) > 0; {
		count := min(sampleSize, len(rows))
		sample, matched, err := v.resolveWithEach(ctx, slices.Clone(rows[:count]), v.settings)
		if err != nil {
			return nil, err
		}
		if rows, _, err = v.resolveWithEach(ctx, rows[count:], matched); err != nil {
			return nil, err
		}
		unresolved, v.matchedSettings = append(unresolved, sample...), append(v.matchedSettings, matched...)
		sampleSize = min(sampleSize+len(sample), lookupBatchSize)
	}
	return unresolved, nil
}

// resolveWithEach calls resolveWithSettings for candidates in order. matched omits those for which findsOnlyValues, which must not precede the source's values.
func (v *virtualIndex) resolveWithEach(ctx context.Context, rows []*pendingRow, candidates []*writerSettings) (_ []*pendingRow, matched []*writerSettings, err error) {
	for _, settings := range candidates {
		rowCount := len(rows)
		if rows, err = v.resolveWithSettings(ctx, rows, settings); err != nil {
			return nil, nil, err
		}
		if len(rows) < rowCount && !v.findsOnlyValues(settings) {
			matched = append(matched, settings)
		}
	}
	return rows, matched, nil
}

// findsOnlyValues reports whether a lookup for settings cannot tell whose entry it has found. The source would compute the row under other settings.
func (v *virtualIndex) findsOnlyValues(settings *writerSettings) bool {
	return settings != nil && settings.session.TimeZone == nil && !isCovering(v.rangeQuery.Table, v.index)
}

// resolveWithSettings completes the rows whose entry has the values of settings, and returns the others in their order.
func (v *virtualIndex) resolveWithSettings(ctx context.Context, rows []*pendingRow, settings *writerSettings) ([]*pendingRow, error) {
	zone := time.UTC
	if settings != nil && settings.session.TimeZone != nil {
		zone = settings.session.TimeZone
	}
	if !v.identifiesRows() && (settings == nil || !settings.changesDateModes) {
		return rows, nil
	}
	var triedRows []*pendingRow
	var candidates []rowcodec.Row
	isResolved := map[*pendingRow]bool{}
	for _, pending := range rows {
		candidate := v.computeCandidate(ctx, settings, pending.row)
		values := v.encodeValues(candidate)
		if slices.Contains(pending.triedValues, values) {
			continue
		}
		pending.triedValues = append(pending.triedValues, values)
		if v.findsOnlyValues(settings) {
			// Rows with any settings have NULL. If no lookup has excluded the source's value, another row may well have a rounded one.
			if slices.ContainsFunc(v.resolvedColumns, func(columnIndex int) bool { return candidate[columnIndex] == nil }) ||
				!settings.changesDateModes && !v.canFindRow(candidate) {
				continue
			}
			if hasEntry, err := v.hasEntry(ctx, candidate); err != nil {
				return nil, err
			} else if isResolved[pending] = hasEntry; hasEntry {
				v.copyValues(pending, candidate)
			}
		} else if v.canFindRow(candidate) {
			triedRows, candidates = append(triedRows, pending), append(candidates, candidate)
		}
	}
	err := v.findRows(ctx, zone, candidates, func(candidateIndex int) {
		v.copyValues(triedRows[candidateIndex], candidates[candidateIndex])
		isResolved[triedRows[candidateIndex]] = true
	})
	if settings == nil && !isCovering(v.rangeQuery.Table, v.index) {
		for _, pending := range triedRows {
			// The lookup has computed the row again, so it has excluded nothing if its table object has another scale than the scan's.
			if !isResolved[pending] && v.dependsOnDivisionScale(ctx, pending.row) {
				pending.triedValues = pending.triedValues[:len(pending.triedValues)-1]
			}
		}
	}
	return slices.DeleteFunc(rows, func(pending *pendingRow) bool { return isResolved[pending] }), err
}

// dependsOnDivisionScale reports whether any div_precision_increment gives row other values. MySQL 8.4 keeps that of its opener in each table object.
func (v *virtualIndex) dependsOnDivisionScale(ctx context.Context, row rowcodec.Row) bool {
	values := v.encodeValues(row)
	return slices.ContainsFunc(v.settings, func(settings *writerSettings) bool {
		return settings != nil && settings.session.DivisionScaleIncrement != nil && v.encodeValues(v.computeCandidate(ctx, settings, row)) != values
	})
}

// inferValues gives pending the first values that no lookup has excluded, and reports whether there are any.
// InnoDB hides the entry of a row that has changed since the snapshot, unless the reader computes the same value. A lookup can have any time zone, but no other setting.
func (v *virtualIndex) inferValues(ctx context.Context, pending *pendingRow) bool {
	candidate := v.computeCandidate(ctx, v.defaultSettings, pending.row)
	if len(v.settings) == 0 || !v.canFindRow(candidate) {
		v.copyValues(pending, candidate)
		return true
	}
	for _, settings := range v.settings {
		other := v.computeCandidate(ctx, settings, pending.row)
		if v.encodeValues(other) != v.encodeValues(pending.row) && (settings.session.TimeZone == nil || !v.canFindRow(other)) {
			v.copyValues(pending, other)
			return true
		}
	}
	return !isCovering(v.rangeQuery.Table, v.index)
}

// computeCandidate returns row itself if settings is nil.
func (v *virtualIndex) computeCandidate(ctx context.Context, settings *writerSettings, row rowcodec.Row) rowcodec.Row {
	if settings == nil {
		return row
	}
	return settings.computeRow(ctx, v.rangeQuery.evaluator, v.rangeQuery.Table, v.computedColumns, row)
}

func (v *virtualIndex) encodeValues(row rowcodec.Row) string {
	var encoded []byte
	for _, columnIndex := range v.resolvedColumns {
		if value := row[columnIndex]; value == nil {
			encoded = append(encoded, 0)
		} else {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(value))+1), value...)
		}
	}
	return string(encoded)
}

func (v *virtualIndex) copyValues(pending *pendingRow, entry rowcodec.Row) {
	for _, columnIndex := range v.resolvedColumns {
		pending.row[columnIndex] = entry[columnIndex]
	}
}
