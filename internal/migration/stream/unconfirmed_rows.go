package stream

import (
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Every row that the binlog does not show as the source has it is recorded for package confirm. A transaction is also ambiguous
// if the stream has a sign that the source may have another result. Clients then cannot read its tables until the confirmation.

var (
	cascadeInference  = confirm.Inference{Reason: "a cascade; if that recurs, the source may be skipping cascades until ALTER TABLE ... FORCE on this table"}
	rollbackInference = confirm.Inference{
		Reason: "a statement that may have failed after a stored program had created or dropped a temporary table, or a failed bulk insert", AffectsAllColumns: true, IsNeverAmbiguous: true,
	}
)

// recordAction records the child rows that the source may have found, or left, for a change of a parent row.
func (r *rowResolver) recordAction(action referentialAction, before, after rowcodec.Row) {
	if r.unconfirmed == nil || !r.options.IncludesTable(ddl.GetTableName(action.Child)) {
		return
	}
	if r.rowFlags.hasUncertainKeyChecks {
		r.unconfirmed.MarkAmbiguous()
	}
	r.unconfirmed.AddValues(action.Child, action.ForeignKey.Columns, before, action.parentColumns, cascadeInference)
	if after != nil && !action.setsNull && !slices.ContainsFunc(action.parentColumns, func(columnIndex int) bool { return after[columnIndex] == nil }) {
		r.unconfirmed.AddValues(action.Child, action.ForeignKey.Columns, after, action.parentColumns, cascadeInference)
	}
}

// recordCascadedRow records a child row that action has changed, or deleted if after is nil. A later cascade on the source may
// move a row that the source has kept, after which only its primary key finds it.
func (r *rowResolver) recordCascadedRow(action referentialAction, before, after rowcodec.Row) {
	child := action.Child
	if r.unconfirmed == nil || !r.options.IncludesTable(ddl.GetTableName(child)) {
		return
	}
	if r.recordFirstCascade(action); r.unlockedWrites.contains(child, action.ForeignKey, before) {
		r.unconfirmed.MarkAmbiguous()
	}
	if child.HasRowID() {
		return
	}
	if r.unconfirmed.AddRow(child, before, cascadeInference); after != nil && !rowcodec.EqualParts(child.Primary, before, after) {
		r.unconfirmed.AddRow(child, after, cascadeInference)
	}
}

// recordSkippedActions records the children of a parent row that has changed with the flag for foreign_key_checks=0.
func (r *rowResolver) recordSkippedActions(row *decodedRow, stored, after []byte) error {
	if r.unconfirmed == nil || !row.hasLoggedCascade || r.currentEvent.HasLoggedCascades() {
		return nil
	}
	beforeRow, afterRow, err := decodeChange(row.table, stored, after)
	if err != nil {
		return err
	}
	for _, action := range r.listDueActions(row.table, beforeRow, afterRow) {
		if r.getCoverage(action.Child) != CoverageNone {
			r.recordAction(action, beforeRow, nil)
		}
	}
	return nil
}

// recordLoggedChange is called for a logged change of the row stored to the complete row after. Either may be nil.
func (r *rowResolver) recordLoggedChange(table *catalog.Table, stored, after []byte) error {
	// No rollback undoes a change outside InnoDB, and no snapshot of the source could confirm it.
	mayBeRolledBack := r.rowFlags.mayBeRolledBack && table.HasTransactionalEngine()
	if r.unconfirmed == nil || !mayBeRolledBack && (after == nil || !slices.ContainsFunc(table.ForeignKeys, r.skipsParentLock)) {
		return nil
	}
	var rows [2]rowcodec.Row
	for i, encoded := range [][]byte{stored, after} {
		if encoded == nil {
			continue
		}
		var err error
		if rows[i], err = rowcodec.DecodeRow(nil, table, encoded); err != nil {
			return err
		}
		if mayBeRolledBack {
			r.unconfirmed.AddRow(table, rows[i], rollbackInference)
		}
	}
	for _, foreignKey := range table.ForeignKeys {
		if after != nil && r.skipsParentLock(foreignKey) {
			r.unlockedWrites.add(table, foreignKey, rows[0], rows[1])
		}
	}
	return nil
}

// recordMovedRows adds the verify.NewMovedRowsRecord of table to the current transaction.
func (r *rowResolver) recordMovedRows(table *catalog.Table) {
	record := verify.NewMovedRowsRecord(table)
	if r.unconfirmed != nil && !slices.ContainsFunc(r.cascadeRecords, func(other logentry.RecordWrite) bool { return other.Name == record.Name }) {
		r.cascadeRecords = append(r.cascadeRecords, record)
	}
}

// hasUnconfirmedRows also counts the transaction whose resolution has just failed. Nothing else may be pending.
func (r *resolver) hasUnconfirmedRows(name ddl.Name) bool {
	state := r.epoch.State()
	table := state.Catalog.Table(name.Database, name.Name)
	return table != nil && (r.rows.unconfirmed.HasTable(table) || confirm.HasRecords(state, table))
}

// startConfirmations confirms rows until stop is called, which must end each connection: the next may reach another server.
// A load leaves that to confirm.StartDuringRecopy, and to the Follower after it.
func (f *Follower) startConfirmations(ctx context.Context) (stop func()) {
	if f.options.Until != nil || f.options.replay != nil {
		return func() {}
	}
	return confirm.Start(ctx, f.epoch, confirm.Options{
		Source: f.options.Source, Snapshot: source.SnapshotOptions{Databases: f.options.Databases, Feed: f.options.Feed},
		ViewAt: f.ViewAt, Invalidate: f.requestInvalidation, Logger: f.options.Logger,
	})
}

type invalidationRequest struct {
	tableID uint32
	cause   string
	result  chan<- error
}

// requestInvalidation has the resolver invalidate a table, since only it may change the catalog that it has cached.
func (f *Follower) requestInvalidation(ctx context.Context, tableID uint32, cause string) error {
	result := make(chan error, 1)
	select {
	case f.invalidationRequests <- invalidationRequest{tableID, cause, result}:
		return <-result
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (r *resolver) serveInvalidationRequest(ctx context.Context, request invalidationRequest) (err error) {
	if table := r.epoch.State().Catalog.TableByID(request.tableID); table != nil {
		err = r.commitInvalidation(ctx, gtid.GTID{}, *newReplayFailure(table, errors.New(request.cause)))
	}
	request.result <- err
	return err
}
