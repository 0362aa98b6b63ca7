package fence

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
)

// Where a database cannot become read-only, each migrated table gets triggers that reject its writes. They are stored in the
// source's data and bind every account, and an applier of row events does not run them. They are created without a binlog event,
// and their names identify them, so the record does not list them.

func formatTriggerFenceEffect(server *profile.Profile) string {
	return "triggers that reject writes after a restart with other options. To undo that without a rollback, " +
		"turn " + server.FenceVariable + " off, and drop the triggers " + source.FenceTriggerPrefix + "* with sql_log_bin = 0."
}

var errMissingTriggerPrivileges = errors.New("the source account needs TRIGGER on the migrated databases, RELOAD, and REPLICATION_SLAVE_ADMIN or SUPER to create the fence triggers")

var fencedEvents = []string{"INSERT", "UPDATE", "DELETE"}

// tableAlteration has the statements that complete or lift the trigger fence of one table.
type tableAlteration struct {
	table      ddl.Name
	statements []string
	isRemoval  bool
}

// listFenceTriggers returns the database, table, event and name of each fence trigger in databases.
func (s Session) listFenceTriggers(ctx context.Context, databases []string) ([][]string, error) {
	if len(databases) == 0 {
		return nil, nil
	}
	rows, err := s.Query(ctx, "SELECT TRIGGER_SCHEMA, EVENT_OBJECT_TABLE, EVENT_MANIPULATION, TRIGGER_NAME FROM information_schema.TRIGGERS "+
		"WHERE EVENT_OBJECT_SCHEMA IN ("+source.FormatStringList(databases)+")")
	// MySQL 5.7 compares the names without regard to case.
	return slices.DeleteFunc(rows, func(row []string) bool { return !source.IsFenceTrigger(row[3]) || !slices.Contains(databases, row[0]) }), err
}

// listTriggerCreations returns what the tables lack that the cluster has in databases.
func (s Session) listTriggerCreations(ctx context.Context, selection source.Selection, databases []string) (alterations []tableAlteration, err error) {
	access, err := s.ReadOwnAccess(ctx)
	if err != nil || len(databases) == 0 {
		return nil, err
	}
	if !preflight.MayExecuteUnderFence(access) || slices.ContainsFunc(databases, func(name string) bool { return !access.HasOnDatabase(accounts.Trigger, name) }) {
		return nil, errMissingTriggerPrivileges
	}
	triggers, err := s.listFenceTriggers(ctx, databases)
	if err != nil || len(databases) == 0 {
		return nil, err
	}
	isFenced := map[[3]string]bool{}
	for _, row := range triggers {
		isFenced[[3]string(row)] = true
	}
	identity, err := s.QueryRow(ctx, "SELECT CURRENT_USER(), "+s.Profile().FormatVariable("server_uuid"), 2)
	if err != nil {
		return nil, err
	}
	tables, err := s.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES WHERE TABLE_TYPE = 'BASE TABLE' AND TABLE_SCHEMA IN ("+source.FormatStringList(databases)+")")
	schema := s.store.Machine.State().Catalog
	for _, row := range tables {
		alteration := tableAlteration{table: ddl.Name{Database: row[0], Name: row[1]}}
		for _, event := range fencedEvents {
			if !isFenced[[3]string{row[0], row[1], event}] && slices.Contains(databases, row[0]) && selection.IncludesTable(alteration.table) && schema.Table(row[0], row[1]) != nil {
				alteration.statements = append(alteration.statements, formatFenceTrigger(alteration.table, event, identity[0], s.Profile().FormatVariable("server_uuid")+" = "+catalog.QuoteString(identity[1])))
			}
		}
		if alteration.statements != nil {
			alterations = append(alterations, alteration)
		}
	}
	return alterations, err
}

// formatFenceTrigger returns a trigger that permits an unlogged repair, and that has no effect on a server that has loaded a dump.
// Its name is random, because a renamed table keeps its triggers.
func formatFenceTrigger(table ddl.Name, event, definer, serverCondition string) string {
	index := strings.LastIndex(definer, "@")
	return fmt.Sprintf("CREATE DEFINER = %s@%s TRIGGER %s BEFORE %s ON %s FOR EACH ROW IF @@sql_log_bin AND %s THEN SIGNAL SQLSTATE 'HY000' "+
		"SET MYSQL_ERRNO = %d, MESSAGE_TEXT = 'The table has moved to a Transload cluster, and its triggers %s* keep it read-only'; END IF",
		catalog.QuoteIdentifier(definer[:max(index, 0)]), catalog.QuoteIdentifier(definer[index+1:]),
		generateFenceName(table.Database), event, catalog.QuoteQualifiedName(table.Database, table.Name),
		serverCondition, mysql.ER_OPTION_PREVENTS_STATEMENT, source.FenceTriggerPrefix)
}

// listTriggerRemovals returns what lifts the trigger fence in databases. An excluded table may have that of another migration.
func (s Session) listTriggerRemovals(ctx context.Context, selection source.Selection, databases []string) (alterations []tableAlteration, err error) {
	triggers, err := s.listFenceTriggers(ctx, databases)
	for _, row := range triggers {
		if table := (ddl.Name{Database: row[0], Name: row[1]}); !selection.IncludesTable(table) {
			continue
		} else if len(alterations) == 0 || alterations[len(alterations)-1].table != table {
			alterations = append(alterations, tableAlteration{table: table, isRemoval: true})
		}
		last := &alterations[len(alterations)-1]
		last.statements = append(last.statements, "DROP TRIGGER IF EXISTS "+catalog.QuoteQualifiedName(row[0], row[3]))
	}
	return alterations, err
}

// listAlterations is listTriggerCreations or listTriggerRemovals.
type listAlterations func(ctx context.Context, selection source.Selection, databases []string) ([]tableAlteration, error)

// alterTables runs the alterations of list in batches, and starts none after timeout. It returns source.ErrRetry if one remains.
func (s Session) alterTables(ctx context.Context, current state.Record, databases []string, list listAlterations, mayEndSessions bool, timeout time.Duration) error {
	const maxBlockedCount = 3 // Each costs MaintenanceLockTimeout.
	alterations, err := list(ctx, current.Selection, databases)
	if err != nil {
		return err
	}
	// In a fixed order, the same blocked tables would end each call.
	mathrand.Shuffle(len(alterations), reflect.Swapper(alterations))
	var blocked []ddl.Name
	initialCount := len(alterations)
	for startTime := time.Now(); len(alterations) > 0 && len(blocked) < maxBlockedCount && time.Since(startTime) < timeout; {
		batch := alterations[:min(len(alterations), MaintenanceBatchSize/len(fencedEvents))]
		unchanged, err := s.alterTableBatch(ctx, current, batch, mayEndSessions)
		if err != nil {
			return err
		}
		if len(unchanged) > 0 { // The failure of the first has ended the batch, and must not keep the later tables unchanged.
			isRepaired, err := s.repairTriggerNames(ctx, current, unchanged[0], mayEndSessions)
			if err != nil {
				return err
			} else if !isRepaired {
				blocked, unchanged = append(blocked, unchanged[0].table), unchanged[1:]
			}
		}
		alterations = append(unchanged, alterations[len(batch):]...)
	}
	if hasAdvanced := len(alterations)+len(blocked) < initialCount; hasAdvanced && len(alterations) > 0 {
		return ErrAlterationsRemain
	} else if len(blocked) > 0 {
		return fmt.Errorf("the fence triggers of %s could not be changed on the old source; end the backup or the sessions that hold metadata locks there: %w",
			catalog.QuoteQualifiedName(blocked[0].Database, blocked[0].Name), source.ErrRetry)
	} else if len(alterations) > 0 {
		return fmt.Errorf("no fence trigger was changed on the old source within %s: %w", timeout, source.ErrRetry)
	}
	return nil
}

// ErrAlterationsRemain means that a call has altered some databases or tables, and that the next one continues.
var ErrAlterationsRemain = fmt.Errorf("some databases or tables of the old source are not yet altered: %w", source.ErrRetry)

// alterTableBatch returns the alterations of batch that have not succeeded.
func (s Session) alterTableBatch(ctx context.Context, current state.Record, batch []tableAlteration, mayEndSessions bool) (unchanged []tableAlteration, err error) {
	var databases, statements, queries []string
	for _, alteration := range batch {
		databases, statements = append(databases, alteration.table.Database), append(statements, alteration.statements...)
		queries = append(queries, formatTriggersQuery(alteration.table))
	}
	if err := s.executeAlterations(ctx, current, slices.Compact(databases), statements, mayEndSessions); err != nil {
		return nil, err
	}
	rowSets, err := s.QueryAll(ctx, queries)
	for index := 0; err == nil && index < len(batch); index++ {
		if count := len(rowSets[index]); batch[index].isRemoval && count > 0 || !batch[index].isRemoval && count < len(fencedEvents) {
			unchanged = append(unchanged, batch[index])
		}
	}
	return unchanged, err
}

// formatTriggersQuery returns a query for the names of the fence triggers of table.
func formatTriggersQuery(table ddl.Name) string {
	return fmt.Sprintf("SELECT TRIGGER_NAME FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = %s AND EVENT_OBJECT_TABLE = %s AND LOCATE(%s, TRIGGER_NAME) = 1",
		catalog.QuoteString(table.Database), catalog.QuoteString(table.Name), catalog.QuoteString(source.FenceTriggerPrefix))
}

// repairTriggerNames reports whether removal can succeed now. MySQL 5.7 deletes the file with a trigger's name before its definition,
// and cannot drop the trigger after a crash in between. Renaming the table writes that file again.
func (s Session) repairTriggerNames(ctx context.Context, current state.Record, removal tableAlteration, mayEndSessions bool) (isRepaired bool, err error) {
	if !removal.isRemoval || !s.Profile().MayLoseTriggerNames {
		return false, nil
	}
	table := removal.table
	hasLostName := func() (bool, error) {
		rows, err := s.Query(ctx, formatTriggersQuery(table))
		for index := 0; err == nil && index < len(rows); index++ {
			_, err = s.Query(ctx, "SHOW CREATE TRIGGER "+catalog.QuoteQualifiedName(table.Database, rows[index][0]))
		}
		if source.GetErrorNumber(err) == mysql.ER_TRG_DOES_NOT_EXIST {
			return true, nil
		}
		return false, err
	}
	if isLost, err := hasLostName(); !isLost {
		return false, err
	}
	rename := fmt.Sprintf("RENAME TABLE %s TO %s, %[2]s TO %[1]s", catalog.QuoteQualifiedName(table.Database, table.Name), generateFenceName(table.Database))
	if err := s.executeAlterations(ctx, current, []string{table.Database}, []string{rename}, mayEndSessions); err != nil {
		return false, err
	}
	isLost, err := hasLostName()
	return !isLost && err == nil, err
}

// generateFenceName returns a new, quoted name in database.
func generateFenceName(database string) string {
	return catalog.QuoteQualifiedName(database, source.FenceTriggerPrefix+strings.ToLower(rand.Text()))
}

// usesTriggerFence reports whether the supplementary fence of the source consists of triggers.
func usesTriggerFence(conn *source.Conn, method state.Fence) bool {
	return !method.IsExternal && conn.Profile().HasReplication && !conn.Profile().HasReadOnlyDatabases
}

// liftTriggerFence does not depend on the source's version, which may have been upgraded since the cutover.
func (s Session) liftTriggerFence(ctx context.Context, current state.Record, mayEndSessions bool, timeout time.Duration) error {
	if current.Fence.IsExternal || !s.Profile().HasReplication {
		return nil
	}
	databases, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	if err != nil {
		return err
	}
	return s.alterTables(ctx, current, databases, s.listTriggerRemovals, mayEndSessions, timeout)
}

// liftTriggerFenceForRename returns an error if it has lifted the fence, because only a new session restarts the applier.
func (s Session) liftTriggerFenceForRename(ctx context.Context, current state.Record) error {
	if statements, err := ListSchemaRestorations(ctx, s.Conn, current); err != nil || len(statements) == 0 {
		return err
	}
	return cmp.Or(s.liftTriggerFence(ctx, current, true, storedFenceTimeout), errors.New("the old source's applier must restart after the removal of the fence triggers"))
}

// storeTriggerFence completes the fence in databases for Finish.
func (s Session) storeTriggerFence(ctx context.Context, current state.Record, databases []string) error {
	return poll.Retry(ctx, isUnfinished, func(ctx context.Context) error {
		return s.alterTables(ctx, current, databases, s.listTriggerCreations, true, storedFenceTimeout)
	})
}

// triggerFence is the state of a SupplementaryFence that consists of triggers.
type triggerFence struct {
	// schema is the cluster's catalog at the last call, and schemaGTIDSet has the DDL that has led to it.
	schema        *catalog.Catalog
	schemaGTIDSet gtid.Set
	// isComplete means that the source has that DDL, and each table its triggers.
	isComplete bool
	// dropCount is the source's Com_drop_trigger before the last search. An administrator or a refused rollback may lift the fence.
	dropCount string
	// renameGTIDSet includes a RENAME TABLE for which the fence is lifted, or is empty.
	renameGTIDSet gtid.Set
}

// extend returns ErrAlterationsRemain after a time that lets the other periodic tasks run.
func (f *triggerFence) extend(ctx context.Context, session Session, current state.Record, mayEndSessions bool) error {
	const maxDuration = 2 * time.Second
	applied := session.store.Machine.State()
	if f.schema == nil || f.schema.Version != applied.Catalog.Version {
		f.schema, f.schemaGTIDSet, f.isComplete = applied.Catalog, applied.ExecutedGTIDSet(), false
	}
	if isBlocked, err := session.isApplierBlockedByTriggers(ctx); err != nil {
		return err
	} else if isBlocked {
		f.isComplete, f.renameGTIDSet = false, f.schemaGTIDSet
		return session.liftTriggerFenceForRename(ctx, current)
	}
	row, err := session.QueryRow(ctx, "SHOW GLOBAL STATUS LIKE 'Com_drop_trigger'", 2)
	if err != nil || f.isComplete && row[1] == f.dropCount {
		return err
	}
	f.isComplete, f.dropCount = false, row[1]
	if found, err := Read(ctx, session.Conn); err != nil || !found.WasSuperReadOnly {
		return err
	}
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil || !executed.ContainsSet(f.renameGTIDSet) {
		return err
	}
	databases, err := source.ListMigratedDatabases(ctx, session.Conn, current.Selection)
	if err == nil {
		err = session.alterTables(ctx, current, databases, session.listTriggerCreations, mayEndSessions, maxDuration)
	}
	f.isComplete = err == nil && (current.Reverse == nil || executed.ContainsSet(f.schemaGTIDSet))
	return err
}

// isApplierBlockedByTriggers detects that the reverse stream moves a table to another database, which MySQL refuses for one with triggers.
func (s Session) isApplierBlockedByTriggers(ctx context.Context) (bool, error) {
	if s.Profile().LacksPerformanceSchema {
		return false, nil
	}
	rows, err := s.Query(ctx, fmt.Sprintf("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE CHANNEL_NAME = %s AND LAST_ERROR_NUMBER = %d",
		catalog.QuoteString(ReverseChannel), mysql.ER_TRG_IN_WRONG_SCHEMA))
	if source.IsAccessDenied(err) {
		return false, nil
	}
	return len(rows) > 0, err
}
