package verify

import (
	"crypto/rand"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// A range that was equal at one snapshot stays equal, because the stream checks the before image of each row that enters it.
// A cascade or a partial image has none, and can move a differing row there from a range that is not compared yet.

// movedRowsRecordPrefix is followed by a catalog.Table.ID. The value changes with each such move.
const movedRowsRecordPrefix = "migration/moved_rows/"

func getMovedRowsRecordName(table *catalog.Table) string {
	return movedRowsRecordPrefix + strconv.FormatUint(uint64(table.ID), 10)
}

// NewMovedRowsRecord returns the write for a transaction that changes a primary key of table without a complete before image.
func NewMovedRowsRecord(table *catalog.Table) logentry.RecordWrite {
	return logentry.RecordWrite{Name: getMovedRowsRecordName(table), Value: []byte(rand.Text())}
}

// restartIfRowsMoved discards an unfinished comparison if rows have moved since its last snapshot. It then takes one snapshot for all rows.
func (c *tableComparison) restartIfRowsMoved(view *statemachine.View) {
	mark := string(view.Record(getMovedRowsRecordName(c.table)))
	if mark != c.MovedRowsMark && c.hasProgress() && !c.compared.IsComplete() {
		c.tableProgress = tableProgress{Revision: c.Revision, NeedsSingleSnapshot: true}
		c.beginSnapshot(view, c.table, c.estimatedBytes)
	}
	c.MovedRowsMark = mark
}
