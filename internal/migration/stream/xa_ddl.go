package stream

import (
	"bytes"
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
)

// MySQL 5.7 releases the metadata locks of a prepared XA transaction when its client disconnects. DDL can then give the names
// in its rows events to other tables, or change the foreign keys that its cascades have followed.

// preparedDDLRecordPrefix is followed by an XID. The value has the tables that the transaction may have under another name or definition.
const preparedDDLRecordPrefix = "migration/xa_ddl/"

// recordDDLBesidePrepared precedes the commit of a statement.
func (r *resolver) recordDDLBesidePrepared(ctx context.Context, classified *statement.Classified) error {
	if len(r.prepared) == 0 || !classified.IsDDL() || !classified.Classification.NamesTables() {
		return nil
	}
	if err := r.drain(ctx); err != nil {
		return err
	}
	targets := classified.Classification.Targets
	for preparedName, encoded := range r.prepared {
		recordName := preparedDDLRecordPrefix + preparedName[len(preparedRecordPrefix):]
		var changed []ddl.Name
		if err := decodeRecord(r.epoch.State(), recordName, &changed); err != nil {
			return err
		}
		// The tables of a transaction that is read again are not known.
		isAffected := r.getProfile().CommitsXAWithoutLocks
		if !bytes.HasPrefix(encoded, []byte(referencePrefix)) {
			events, err := binlog.DecodeRowsEvents(encoded)
			if err != nil {
				return err
			}
			isAffected = slices.ContainsFunc(targets, func(name ddl.Name) bool {
				return slices.Contains(changed, name) || slices.ContainsFunc(events, func(event binlog.RowsEvent) bool { return getEventTableName(&event) == name })
			})
		}
		if !isAffected {
			continue
		}
		if err := r.updateRecord(ctx, recordName, source.TableNames(changed).Union(targets...)); err != nil {
			return err
		}
	}
	return nil
}

// invalidateChangedBesidePrepared precedes the commit of the prepared transaction xid.
func (r *resolver) invalidateChangedBesidePrepared(xid string) error {
	var changed []ddl.Name
	if err := decodeRecord(r.epoch.State(), preparedDDLRecordPrefix+xid, &changed); err != nil || len(changed) == 0 {
		return err
	}
	return r.requireInvalidation(&statement.Invalidation{
		Tables: r.newPolicy().SelectExistingTables(changed), MayCascade: true, Cause: "DDL has named the table between XA PREPARE and XA COMMIT",
	})
}
