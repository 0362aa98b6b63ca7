package reverse

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
)

const myISAMEngine = "MyISAM"

// listMyISAMTables returns the migrated MyISAM tables by their names on the source, which may lag.
func listMyISAMTables(ctx context.Context, conn *source.Conn, current state.Record) (source.TableNames, error) {
	engines, err := source.ReadNontransactionalEngines(ctx, conn, current.Selection)
	var names []ddl.Name
	for name, engine := range engines {
		if engine == myISAMEngine {
			names = append(names, name)
		}
	}
	return source.TableNames{}.Union(names...), err
}

// listCounterpartIDs returns the cluster's MyISAM tables that the source's table name may be. Since the backlog may rename it,
// they include each whose name onSource lacks.
func (s *Stream) listCounterpartIDs(current state.Record, name ddl.Name, onSource source.TableNames) (ids []uint32) {
	for _, table := range s.store.Machine.State().Catalog.AllTables() {
		if own := ddl.GetTableName(table); table.Engine == myISAMEngine && current.IncludesDatabase(table.Database) && (own == name || !onSource.Contains(own)) {
			ids = append(ids, table.ID)
		}
	}
	return ids
}

// listCrashedTableIDs returns the MyISAM tables that may be corrupt on the source. It omits large ones, whose check would delay the reverse stream.
// planRepair finds those when they stop the applier.
func (s *Stream) listCrashedTableIDs(ctx context.Context, conn *source.Conn, current state.Record) (ids []uint32, err error) {
	const maxTableBytes = 64 << 20
	onSource, err := listMyISAMTables(ctx, conn, current)
	for _, name := range onSource {
		// A table that the applier has just renamed counts as corrupt.
		rows, err := conn.Query(ctx, fmt.Sprintf("SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s AND "+
			"DATA_LENGTH + INDEX_LENGTH > %d", catalog.QuoteString(name.Database), catalog.QuoteString(name.Name), maxTableBytes))
		if len(rows) > 0 {
			continue
		} else if err == nil {
			rows, err = conn.Query(ctx, "CHECK TABLE "+catalog.QuoteQualifiedName(name.Database, name.Name)+" FAST")
		}
		if err != nil && !source.IsRejection(err) {
			return nil, err
		}
		// A table whose header lacks its last rows gets only warnings.
		if slices.ContainsFunc(rows, func(row []string) bool {
			return strings.EqualFold(row[2], "error") || strings.EqualFold(row[2], "warning")
		}) {
			ids = append(ids, s.listCounterpartIDs(current, name, onSource)...)
		}
	}
	return ids, err
}

// tableRepair lets the applier pass a MyISAM table that is crashed or full. The resync then restores its rows.
type tableRepair struct {
	statement string
	// serverStart is ReverseStream.ServerStart. A term tries each repair once.
	serverStart string
}

// planRepair returns a repair and the tables to resync after it, or nil unless one is possible now, and may end the applier's error.
func (r *memoryResync) planRepair(ctx context.Context, current state.Record) (*tableRepair, []uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	threads, err := r.stream.readReverseChannel(ctx, r.session.GetReverseChannel())
	if err != nil || threads.ApplierError == "" || current.Fence.ChannelControl.IsManaged() {
		return nil, nil, err
	}
	isFull := strings.Contains(threads.ApplierError, "HA_ERR_RECORD_FILE_FULL")
	isCrashed := strings.Contains(threads.ApplierError, "is marked as crashed") || strings.Contains(threads.ApplierError, "Incorrect key file")
	if !isFull && !isCrashed && len(current.Reverse.CrashedTableIDs) == 0 {
		return nil, nil, nil
	}
	onSource, err := listMyISAMTables(ctx, r.session.Conn, current)
	for _, name := range onSource {
		repair, ids := tableRepair{serverStart: current.Reverse.ServerStart}, r.stream.listCounterpartIDs(current, name, onSource)
		if quoted := catalog.QuoteQualifiedName(name.Database, name.Name); isFull && strings.Contains(threads.ApplierError, " table "+name.Database+"."+name.Name+";") {
			repair.statement = "ALTER TABLE " + quoted + " MAX_ROWS = 0"
		} else if len(ids) > 0 && (isCrashed && namesTableFile(threads.ApplierError, name) ||
			!slices.ContainsFunc(ids, func(id uint32) bool { return !slices.Contains(current.Reverse.CrashedTableIDs, id) })) {
			repair.statement = "REPAIR TABLE " + quoted
		}
		if repair.statement != "" && !slices.Contains(r.stream.reverseSource.attemptedRepairs, repair) {
			return &repair, ids, nil
		}
	}
	return nil, nil, err
}

// namesTableFile reports whether message has the path of the table's files. It misses a name that MySQL encodes there.
func namesTableFile(message string, name ddl.Name) bool {
	path := "/" + name.Database + "/" + name.Name
	return strings.Contains(message, path+"'") || strings.Contains(message, path+".MYI'")
}

// repairTables runs each repair that is due, and returns the record afterward.
func (r *memoryResync) repairTables(ctx context.Context, expected state.Record) (state.Record, error) {
	for {
		current, err := r.stream.store.Read()
		if err != nil || current.Reverse == nil {
			return current, err
		}
		repair, tableIDs, err := r.planRepair(ctx, current)
		if repair == nil {
			return current, err
		}
		err = r.stream.store.CommitEvent(&expected, state.TableRepairPlanned{TableIDs: tableIDs})
		if err != nil {
			return current, err
		}
		r.stream.reverseSource.attemptedRepairs = append(r.stream.reverseSource.attemptedRepairs, *repair)
		r.stream.store.Logger.Warn("a MyISAM table has stopped the old source's applier", "remedy", repair.statement)
		if err = r.stream.stopApplier(ctx, r.session.GetReverseChannel()); err == nil {
			err = r.session.ExecuteUnderFence(ctx, repair.statement)
		}
		// After --external-fence the account may lack the privileges. The applier's own error then stays in the status.
		if err != nil && (!current.Fence.IsExternal || !source.IsAccessDenied(err)) {
			return current, err
		}
	}
}
