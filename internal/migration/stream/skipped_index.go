package stream

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// The stream applies nothing during an index build, so a source that keeps creating and dropping indexes could outrun it. It
// therefore skips a build, and the table's next statement, if the source has already logged that statement and it restores the definition.
// Between the two, the cluster has the source's rows and lacks only an index that the source no longer has.

const (
	// skippedIndexRecordPrefix is followed by the GTID of the second statement. The record exists between the two, and has a skippedIndex.
	skippedIndexRecordPrefix = "migration/skipped_index/"
	// lookaheadDelay spares the source a connection for a short build.
	lookaheadDelay = 20 * time.Millisecond
)

var errIndexDropped = errors.New("the source has already dropped the index")

type skippedIndex struct {
	TableID      uint32 `json:"table_id"`
	TableVersion uint32 `json:"table_version"`
	DropSQL      string `json:"drop_sql"`
}

// findTable returns nil if the table has been copied again or changed since the skipped build.
func (s skippedIndex) findTable(schema *catalog.Catalog) *catalog.Table {
	if table := schema.TableByID(s.TableID); table != nil && table.Version == s.TableVersion {
		return table
	}
	return nil
}

// startDropSearch calls cancelBuild if the build of plan can be skipped. stop ends the search, and returns
// the record to commit with id in that case, or else nil. Later calls of stop have the same result.
func (r *resolver) startDropSearch(ctx context.Context, id gtid.GTID, plan *ddl.Result, cancelBuild func()) (stop func() *logentry.RecordWrite) {
	searchContext, cancelSearch := context.WithCancel(ctx)
	var record *logentry.RecordWrite
	var search sync.WaitGroup
	if work := plan.Work; r.options.replay == nil && work != nil && work.New.GetRowsVersion() == work.Old.GetRowsVersion() {
		schema := r.epoch.State().Catalog
		search.Go(func() {
			next, isFound := r.findNextStatement(searchContext, id, ddl.GetTableName(work.Old))
			if isFound && restoresDefinition(schema, plan, next) && (r.viewRequest == nil || r.viewRequest.first.Contains(next.id)) {
				value, _ := json.Marshal(skippedIndex{work.Old.ID, work.New.Version, next.sql}) // Strings and integers always encode.
				record = &logentry.RecordWrite{Name: skippedIndexRecordPrefix + next.id.String(), Value: value}
				cancelBuild()
			}
		})
	}
	if failpoint.IsArmed("follow-search-before-build") {
		search.Wait()
	}
	return func() *logentry.RecordWrite {
		cancelSearch()
		search.Wait()
		return record
	}
}

// findNextStatement waits for the first statement after id that may name table.
func (r *resolver) findNextStatement(ctx context.Context, id gtid.GTID, table ddl.Name) (next laterStatement, isFound bool) {
	var current gtid.Set
	current.Add(id)
	resolved := r.submitted.Union(current)
	if r.lookahead != nil {
		if next, isFound = r.lookahead.waitForStatement(ctx, resolved, table); isFound {
			return next, true
		}
	}
	if poll.Sleep(ctx, lookaheadDelay) != nil {
		return next, false
	}
	r.lookahead = r.startLookahead()
	return r.lookahead.waitForStatement(ctx, resolved, table)
}

// restoresDefinition reports whether next, executed after plan, leaves the table of plan.Work as it is in schema.
func restoresDefinition(schema *catalog.Catalog, plan *ddl.Result, next laterStatement) bool {
	changed, err := schema.Apply(plan.Change)
	if err != nil || next.sql == "" {
		return false
	}
	result, err := ddl.Plan(changed, next.session, next.sql)
	if err != nil || result.Work != nil || len(plan.Change.PutTables) != 1 || len(result.Change.PutTables) != 1 || len(plan.Counters)+len(result.Counters) > 0 {
		return false
	}
	original, restored := plan.Work.Old, *result.Change.PutTables[0]
	if restored.GetRowsVersion() != original.GetRowsVersion() {
		return false
	}
	restored.Version, restored.IndexChanges, restored.CreateTime = original.Version, original.IndexChanges, original.CreateTime
	expected, expectedError := json.Marshal(original)
	actual, actualError := json.Marshal(&restored)
	return expectedError == nil && actualError == nil && bytes.Equal(expected, actual)
}

// commitSkippedBuild commits transaction with record instead of work. The table's version advances as after the build,
// because that outdates each comparison that has read the source's definition with the index.
func (r *resolver) commitSkippedBuild(ctx context.Context, transaction logentry.Transaction, work *ddl.Work, record logentry.RecordWrite) error {
	table := *work.Old
	table.Version, table.IndexChanges = work.New.Version, work.New.IndexChanges
	transaction.Catalog = &catalog.Change{BaseVersion: r.epoch.State().Catalog.Version, PutTables: []*catalog.Table{&table}}
	transaction.Records = append(transaction.Records, record)
	return r.commitUnderLock(ctx, &transaction)
}

// skipIndexDrop commits transaction if it is the second statement of a skipped pair.
func (r *resolver) skipIndexDrop(ctx context.Context, transaction *binlog.Transaction) (isSkipped bool, err error) {
	name := skippedIndexRecordPrefix + transaction.GTID.String()
	var skipped skippedIndex
	if json.Unmarshal(r.epoch.State().Record(name), &skipped) == nil && skipped.DropSQL == transaction.Statement.SQL && skipped.findTable(r.rows.catalog) != nil {
		r.pending.open.addTransaction(transaction, []logentry.RecordWrite{{Name: name}})
		return true, r.drain(ctx)
	}
	return false, nil
}

// listSkippedDrops returns the GTIDs that have a record, by its name.
func (r *resolver) listSkippedDrops() map[string]gtid.Set {
	drops := map[string]gtid.Set{}
	for name := range r.epoch.State().ScanRecords(skippedIndexRecordPrefix) {
		drops[name], _ = gtid.Parse(strings.TrimPrefix(name, skippedIndexRecordPrefix)) // An empty set counts as applied.
	}
	return drops
}

// lacksSkippedIndex reports whether the committed state is between the statements of a skipped pair.
func (r *resolver) lacksSkippedIndex() bool {
	for _, drop := range r.listSkippedDrops() {
		if !r.submitted.ContainsSet(drop) {
			return true
		}
	}
	return false
}

// invalidateUndroppedIndexes deletes each record whose statement can no longer be skipped, and has its table copied again if that
// still lacks the index. A source can lose the statement in a crash or a failover, which isStart, the start of a connection, follows.
func (r *resolver) invalidateUndroppedIndexes(ctx context.Context, isStart bool) error {
	for name, drop := range r.listSkippedDrops() {
		isObsolete := r.submitted.ContainsSet(drop)
		if isStart && !isObsolete {
			executed, err := source.ReadExecutedGTIDSet(ctx, r.options.Source)
			if err != nil {
				return err
			}
			isObsolete = !executed.ContainsSet(drop)
		}
		if !isObsolete {
			continue
		}
		var skipped skippedIndex
		if err := json.Unmarshal(r.epoch.State().Record(name), &skipped); err != nil {
			return fmt.Errorf("decode record %s: %w", name, err)
		}
		if table := skipped.findTable(r.rows.catalog); table != nil {
			invalid := statement.Invalidation{Tables: []ddl.Name{ddl.GetTableName(table)}, Cause: "an index was not built, and the source has lost the statement that dropped it"}
			if err := r.commitInvalidation(ctx, gtid.GTID{}, invalid); err != nil {
				return err
			}
		}
		if err := r.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: name}}}); err != nil {
			return err
		}
	}
	return nil
}
