package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
)

const myISAMEngine = "MyISAM"

// listCrashedTables returns the MyISAM tables that are corrupt on the source. It omits large ones, whose check would delay the reverse stream.
func (t *term) listCrashedTables(ctx context.Context, conn *source.Conn, current record) (crashed []*catalog.Table, err error) {
	const maxTableBytes = 64 << 20
	for _, table := range t.machine.State().Catalog.AllTables() {
		if table.Engine != myISAMEngine || !current.IncludesDatabase(table.Database) {
			continue
		}
		rows, err := conn.Query(ctx, fmt.Sprintf("SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s AND "+
			"IFNULL(DATA_LENGTH + INDEX_LENGTH, 0) <= %d", catalog.QuoteString(table.Database), catalog.QuoteString(table.Name), maxTableBytes))
		if err == nil && len(rows) > 0 {
			rows, err = conn.Query(ctx, "CHECK TABLE "+table.QualifiedName()+" FAST")
		} else {
			rows = nil
		}
		if err != nil && !isRefusal(err) {
			return nil, err
		}
		if slices.ContainsFunc(rows, func(row []string) bool { return strings.EqualFold(row[2], "error") }) {
			crashed = append(crashed, table)
		}
	}
	return crashed, nil
}

// tableRepair lets the applier pass a MyISAM table that is crashed or full. The refill then restores its rows.
type tableRepair struct {
	tableID   uint32
	statement string
	// serverStart is reverseStream.ServerStart. A term tries each repair once.
	serverStart string
}

// planRepair returns nil unless a repair is possible now, and may end the applier's error.
func (r *memoryRefill) planRepair(ctx context.Context, current record) (*tableRepair, error) {
	if current.Fence.IsExternal || current.Fence.Schemas != nil || !r.term.epoch.SupportsEntryFormat(logentry.BinlogFormatVersion) {
		return nil, nil // Those fences refuse the statement, and an earlier release the refill.
	}
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	state, err := r.term.readReverseChannel(ctx, channel{r.session.Conn, reverseChannel})
	if err != nil || state.applierError == "" {
		return nil, err
	}
	for _, table := range r.term.machine.State().Catalog.AllTables() {
		repair := tableRepair{tableID: table.ID, serverStart: current.Reverse.ServerStart}
		if table.Engine == myISAMEngine && strings.Contains(state.applierError, " table "+table.Database+"."+table.Name+";") &&
			strings.Contains(state.applierError, "HA_ERR_RECORD_FILE_FULL") {
			repair.statement = "ALTER TABLE " + table.QualifiedName() + " MAX_ROWS = 0"
		} else if slices.Contains(current.Reverse.CrashedTableIDs, table.ID) {
			repair.statement = "REPAIR TABLE " + table.QualifiedName()
		}
		if repair.statement != "" && !slices.Contains(r.term.reverseSource.attemptedRepairs, repair) {
			if hasWriter, err := hasRecentRefusal(ctx, r.session.Conn); err != nil || hasWriter {
				return nil, err
			}
			return &repair, nil
		}
	}
	return nil, nil
}

// repairTables runs each repair that is due, and returns the record afterward.
func (r *memoryRefill) repairTables(ctx context.Context, expected record) (record, error) {
	for {
		current, err := readRecord(r.term.machine.State())
		if err != nil || current.Reverse == nil {
			return current, err
		}
		repair, err := r.planRepair(ctx, current)
		if repair == nil {
			return current, err
		}
		err = r.term.updateReverseStream(expected, func(reverse *reverseStream, _ *logentry.Transaction) {
			reverse.NeedsRefill = true
			reverse.addCrashedTable(repair.tableID)
		})
		if err != nil {
			return current, err
		}
		r.term.reverseSource.attemptedRepairs = append(r.term.reverseSource.attemptedRepairs, *repair)
		r.term.logger.Warn("a MyISAM table has stopped the old source's applier", "remedy", repair.statement)
		err = r.term.runWithoutSuperReadOnly(ctx, r.session, current, func(ctx context.Context) error {
			return r.session.executeWithSettings(ctx, disableBinlog, repair.statement)
		})
		if err != nil {
			return current, err
		}
	}
}

func (r *reverseStream) addCrashedTable(id uint32) {
	if !slices.Contains(r.CrashedTableIDs, id) {
		r.CrashedTableIDs = append(r.CrashedTableIDs, id)
	}
}
