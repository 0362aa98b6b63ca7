package reverse

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

// ignoreTableFilter keeps the changes of the stale tables from the applier, and lets it apply the rest of their transactions.
const ignoreTableFilter = "REPLICATE_IGNORE_TABLE"

var (
	failedGTIDPattern = regexp.MustCompile(`failed executing transaction '([0-9a-f-]+:\d+)'`)
	// MySQL 5.7 omits the table's name.
	primaryKeyDuplicatePattern = regexp.MustCompile(`for key '([^']*\.)?PRIMARY'`)
	// resourceErrors do not depend on a definition, so a rebuild would not end them.
	resourceErrors = []uint16{
		mysql.ER_LOCK_WAIT_TIMEOUT, mysql.ER_LOCK_DEADLOCK, mysql.ER_DISK_FULL, mysql.ER_RECORD_FILE_FULL, mysql.ER_ERROR_ON_WRITE, mysql.ER_OUTOFMEMORY,
		mysql.ER_OUT_OF_RESOURCES, mysql.ER_TRANS_CACHE_FULL, mysql.ER_QUERY_INTERRUPTED, mysql.ER_SERVER_SHUTDOWN,
	}
	// conflictErrors may mean that someone has changed the source's rows.
	conflictErrors = []uint16{mysql.ER_KEY_NOT_FOUND, mysql.ER_DUP_ENTRY}
)

// rejection is a transaction of the cluster at which the applier has stopped.
type rejection struct {
	id      gtid.GTID
	message string
	// isConflict says that the error is one of conflictErrors.
	isConflict bool
	// isPrimaryKeyDuplicate is a kind of conflict. isExistingTable says that the new name of a table or view is in use.
	isPrimaryKeyDuplicate, isExistingTable bool
}

// readRejection returns nil unless the applier has stopped at a transaction of this cluster, and not for one of resourceErrors.
func (s *Stream) readRejection(ctx context.Context, channel fence.Channel) (*rejection, error) {
	threads, err := s.readReverseChannel(ctx, channel)
	if err != nil || threads.ApplierError == "" || threads.IsApplying {
		return nil, err
	}
	rows, err := channel.Conn.Query(ctx, "SELECT LAST_ERROR_NUMBER, LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker WHERE CHANNEL_NAME = "+catalog.QuoteString(channel.Name))
	hasError := func(numbers []uint16) bool {
		return slices.ContainsFunc(numbers, func(number uint16) bool { return slices.Contains(slices.Concat(rows...), fmt.Sprint(number)) })
	}
	// The fence's own triggers cause ER_TRG_IN_WRONG_SCHEMA, and it lifts them.
	if err != nil || hasError(resourceErrors) || hasError([]uint16{mysql.ER_TRG_IN_WRONG_SCHEMA}) {
		return nil, err
	}
	executed, err := channel.Conn.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return nil, err
	}
	applied := s.store.Machine.State()
	missing := applied.ExecutedGTIDSet().Subtract(executed).FilterByUUID(applied.ServerUUID)
	// Parallel workers name the transaction, which need not be the first that is missing.
	if match := failedGTIDPattern.FindStringSubmatch(threads.ApplierError); match != nil {
		if named, err := gtid.Parse(match[1]); err == nil && missing.ContainsSet(named) {
			missing = named
		}
	}
	for origin, interval := range missing.Intervals() {
		return &rejection{
			id: gtid.GTID{Source: origin, Number: interval.First}, message: threads.ApplierError, isConflict: hasError(conflictErrors),
			isPrimaryKeyDuplicate: slices.ContainsFunc(slices.Concat(rows...), primaryKeyDuplicatePattern.MatchString),
			isExistingTable:       hasError([]uint16{mysql.ER_TABLE_EXISTS_ERROR}),
		}, nil
	}
	return nil, nil
}

// passRejection prepares the channel to pass the transaction at which its applier has stopped, and reports whether startChannel must follow.
// A transaction first gets another try for each request, since an administrator may have removed the cause.
func (r *rebuilder) passRejection(ctx context.Context, expected state.Record) (needsStart bool, err error) {
	s, channel := r.stream, r.getChannel()
	current, err := s.store.Read()
	// The source's own writes may be in the tables, and exist nowhere else.
	if err != nil || current.Reverse == nil || channel.Control.IsManaged() || current.Fence.IsMariaDB || current.SourceOnlyGTIDSet != "" || !s.rebuilds.isAllowed() && !current.HasStaleObjects() {
		return false, err
	}
	rejected, err := s.readRejection(ctx, channel)
	if rejected == nil {
		return false, err
	}
	if s.rebuilds.isRetryDue.Swap(false) || s.rebuilds.retriedID != rejected.id {
		s.rebuilds.retriedID = rejected.id
		return true, nil
	}
	keys, statement, err := s.listRejectedObjects(ctx, current, rejected)
	var event state.Event = state.StaleObjectsFound{Keys: keys, GTIDNumber: rejected.id.Number, Cause: rejected.message}
	applied := s.store.Machine.State()
	if err == nil && statement != nil && statement.altersAccounts {
		err = s.extendChangeLog(ctx, current, &s.rebuilds.accountLog, rejected.id.Number+1, applied.LastClientGTID().Number)
	}
	if err == nil && statement != nil && statement.isComparableAccountChange(applied, s.rebuilds.accountLog.changes) {
		event = state.AccountStatementSkipped{}
	} else if err != nil || len(keys) == 0 {
		return false, err
	} else if err := r.checkRebuildLosesNoRows(ctx, current, rejected, keys); errors.Is(err, errSourceMayHaveOwnRows) {
		s.rebuilds.refusal.Store(&err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.rebuilds.refusal.Store(nil)
	if err := s.store.CommitEvent(&expected, event); err != nil {
		return false, err
	}
	s.store.Logger.Warn("the old source skips a transaction that it has rejected", "gtid", rejected.id, "objects", describeObjects(keys))
	// MySQL parses a statement in its relay log even if it has the GTID.
	if err := channel.DiscardRelayLog(ctx); err != nil {
		return false, err
	}
	if statement != nil {
		if err := markExecuted(ctx, r.session, current.Source, gtid.NewSet(rejected.id)); err != nil {
			return false, err
		}
	}
	return true, setIgnoredTables(ctx, channel, slices.Concat(current.Reverse.Stale.Keys, keys))
}

// listRejectedObjects returns what becomes stale without the rejected transaction, and its statement, if any. It returns nothing if a rebuild cannot replace that.
func (s *Stream) listRejectedObjects(ctx context.Context, current state.Record, rejected *rejection) (keys []catalog.ObjectKey, statement *loggedChange, err error) {
	schema := s.store.Machine.State().Catalog
	var changedKeys []catalog.ObjectKey
	err = s.visitOwnBinlog(ctx, current, rejected.id.Number, rejected.id.Number, func(part *binlog.Transaction) {
		if part.Statement != nil {
			statement = new(newLoggedChange(part.Statement, schema.NameCase))
			changedKeys = statement.targets
		}
		for _, event := range part.RowsEvents {
			if key := newTableKey(ddl.Name{Database: event.Table.Database, Name: event.Table.Name}); !slices.Contains(changedKeys, key) {
				changedKeys = append(changedKeys, key)
			}
		}
	})
	if err != nil || statement != nil {
		return changedKeys, statement, err
	}
	keys = slices.DeleteFunc(slices.Clone(changedKeys), func(key catalog.ObjectKey) bool {
		name := key.Database + "." + key.Name
		return !strings.Contains(rejected.message, " "+name+";") && !strings.Contains(rejected.message, "'"+name+"'")
	})
	if len(keys) == 0 {
		keys = changedKeys
	}
	return keys, nil, nil
}

// setIgnoredTables replaces ignoreTableFilter with the tables among keys. The applier must be stopped. MySQL 5.7 has one filter for all channels.
func setIgnoredTables(ctx context.Context, channel fence.Channel, keys []catalog.ObjectKey) error {
	var names []string
	for _, key := range keys {
		if key.Kind == ddl.ObjectTable {
			names = append(names, catalog.QuoteQualifiedName(key.Database, key.Name))
		}
	}
	statement := "CHANGE REPLICATION FILTER " + ignoreTableFilter + " = (" + strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ") + ")"
	if !channel.Conn.Profile().HasChannelFilters {
		return channel.Conn.Execute(ctx, statement)
	}
	return channel.Execute(ctx, statement)
}

// ClearIgnoredTables follows EndReverseStream if objects were still stale. From MySQL 8 on, the filter has ended with its channel.
func ClearIgnoredTables(ctx context.Context, conn *source.Conn) error {
	if conn.Profile().HasChannelFilters {
		return nil
	}
	return setIgnoredTables(ctx, fence.Channel{Conn: conn}, nil)
}
