package stream

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/types/rowcodec"
)

// An action of InnoDB locks the child rows that it finds, but not the gaps before them. Only the lock on the parent row keeps
// further children out. A write takes no such lock with foreign_key_checks=0, or if another parent row has the same key. It can then
// follow the action and still commit first, so that the stream cascades to a row that the source has left alone.
//
// The binlog does not show the order, so an action that reaches the value of such a write is ambiguous, until the stream has
// applied every transaction that was open at the write. A write that is not remembered only leaves the table readable until the
// confirmation. See journal/concurrent-cascades.md.

// maxUnlockedWriteCount bounds each set of unlockedWrites.
const maxUnlockedWriteCount = 100_000

// unlockedWrites has the hashes of the foreign key values that the latest such writes have set. The zero value is ready for use.
type unlockedWrites struct {
	recent, earlier map[uint64]struct{}
	// openIDs are the source's transactions that may precede a write of earlier, and have not ended. It is nil until it is read.
	openIDs []string
	// endSet has all of those that have committed. It is nil until openIDs is empty.
	endSet *gtid.Set
}

// rotate forgets u.earlier.
func (u *unlockedWrites) rotate() { *u = unlockedWrites{earlier: u.recent} }

// expireUnlockedWrites takes the next step toward forgetting the earlier writes. After a failure they are only kept longer.
func (r *resolver) expireUnlockedWrites(ctx context.Context) {
	u := r.rows.unlockedWrites
	if u == nil || len(u.earlier)+len(u.recent) == 0 {
		return
	}
	if u.earlier == nil || u.endSet != nil && r.submitted.ContainsSet(*u.endSet) {
		u.rotate()
	}
	if u.earlier == nil || u.endSet != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gapCheckInterval)
	defer cancel()
	conn, err := r.connectToSource(ctx)
	if err == nil {
		err = u.readOpenTransactions(ctx, conn)
	}
	if err != nil && source.GetErrorNumber(err) == 0 && r.conn != nil {
		r.conn.Close()
		r.conn = nil
	}
}

func (u *unlockedWrites) readOpenTransactions(ctx context.Context, conn *source.Conn) error {
	// This waits for a later call, because a transaction leaves InnoDB's list before it enters gtid_executed.
	if u.openIDs != nil && len(u.openIDs) == 0 {
		executed, err := conn.ReadExecutedGTIDSet(ctx)
		if err == nil {
			u.endSet = &executed
		}
		return err
	}
	rows, err := conn.Query(ctx, "SELECT trx_id FROM information_schema.INNODB_TRX WHERE trx_rows_modified > 0")
	if err != nil {
		return err
	}
	remainingIDs := []string{}
	for _, row := range rows {
		if u.openIDs == nil || slices.Contains(u.openIDs, row[0]) {
			remainingIDs = append(remainingIDs, row[0])
		}
	}
	u.openIDs = remainingIDs
	return nil
}

func hashReference(child *catalog.Table, foreignKey *catalog.ForeignKey, row rowcodec.Row) uint64 {
	encoded := binary.BigEndian.AppendUint32(nil, child.ID)
	for _, columnIndex := range foreignKey.Columns {
		encoded = append(binary.AppendUvarint(append(encoded, child.Columns[columnIndex].Name...), uint64(len(row[columnIndex]))), row[columnIndex]...)
	}
	return xxhash.Sum64(encoded)
}

// add is called for a change of the row before, which is nil for an insert.
func (u *unlockedWrites) add(child *catalog.Table, foreignKey *catalog.ForeignKey, before, after rowcodec.Row) {
	hash := hashReference(child, foreignKey, after)
	if before != nil && hash == hashReference(child, foreignKey, before) {
		return
	}
	if len(u.recent) == maxUnlockedWriteCount {
		u.rotate()
	}
	if u.recent == nil {
		u.recent = map[uint64]struct{}{}
	}
	u.recent[hash] = struct{}{}
}

func (u *unlockedWrites) contains(child *catalog.Table, foreignKey *catalog.ForeignKey, row rowcodec.Row) bool {
	if len(u.earlier)+len(u.recent) == 0 {
		return false
	}
	hash := hashReference(child, foreignKey, row)
	_, isRecent := u.recent[hash]
	_, isEarlier := u.earlier[hash]
	return isRecent || isEarlier
}

// skipsParentLock reports whether the current row can get a value of foreignKey while a parent row with that value is being changed.
func (r *rowResolver) skipsParentLock(foreignKey *catalog.ForeignKey) bool {
	if !foreignKey.ChangesChild() || r.currentEvent.HasLoggedCascades() {
		return false
	}
	isLocking, isCached := r.lockingForeignKeys[foreignKey]
	if !isCached {
		isLocking = referencesUniqueKey(r.catalog, foreignKey)
		r.lockingForeignKeys[foreignKey] = isLocking
	}
	return !isLocking || !r.currentEvent.NeedsCascade() || r.rowFlags.hasUncertainKeyChecks
}

func referencesUniqueKey(schema *catalog.Catalog, foreignKey *catalog.ForeignKey) bool {
	parent := schema.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)
	if parent == nil {
		return true // The stream executes no action then.
	}
	columns, _ := parent.FindColumns(foreignKey.ReferencedColumns)
	return slices.ContainsFunc(parent.ListUserIndexes(), func(index *catalog.Index) bool {
		return index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" || !slices.Contains(columns, part.Column)
		})
	})
}
