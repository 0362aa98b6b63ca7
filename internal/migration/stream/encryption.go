package stream

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// These functions find the encryption that rejectUnloggedOptions cannot: that of a tablespace, and that of a table which the source had
// renamed when it was asked. The copy then blocks those tables. No later connection repeats the checks, so their result
// commits before the statement's GTID, or with it.

const encryptionCause = "the source encrypts the table"

func (r *resolver) rejectEncryption(isEncrypted bool) error {
	if isEncrypted && !r.options.StoresUnencrypted {
		return sqlerror.NewUnsupported("an encrypted table")
	}
	return nil
}

// invalidateEncryptedTablespace returns an Invalidation if statement encrypts a tablespace, until its tables are invalid.
func (r *resolver) invalidateEncryptedTablespace(ctx context.Context, classified *statement.Classified) error {
	if cursor := lexer.NewCursor(classified.SQL, r.getLexerMode(classified.Statement)); !cursor.Accept("ALTER", "TABLESPACE") || !source.DeclaresEncryption(classified.SQL) {
		return nil
	}
	names, err := r.listEncryptedTables(ctx, nil)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name ddl.Name) bool { return r.rows.catalog.Table(name.Database, name.Name) == nil })
	return r.requireInvalidation(&statement.Invalidation{Tables: names, Cause: encryptionCause})
}

// listEncryptedRenameTargets returns the names for markEncryptedTables.
func (r *resolver) listEncryptedRenameTargets(ctx context.Context, classification ddl.Classification) ([]ddl.Name, error) {
	if classification.Object != ddl.ObjectTable || classification.Action == ddl.ActionDrop || len(classification.Targets) < 2 {
		return nil, nil
	}
	return r.listEncryptedTables(ctx, classification.Targets)
}

// listEncryptedTables is source.Conn.ListEncryptedTables, but returns nothing if encryption needs no check.
func (r *resolver) listEncryptedTables(ctx context.Context, candidates []ddl.Name) ([]ddl.Name, error) {
	if r.options.replay != nil || r.options.StoresUnencrypted || !r.getProfile().HasDefaultEncryption || r.options.Progress.skipsSourceChecks() {
		return nil, nil
	}
	conn, err := r.connectToSource(ctx)
	if err != nil || !conn.Profile().HasStorageEngines {
		return nil, err
	}
	return conn.ListEncryptedTables(ctx, candidates)
}

// markEncryptedTables makes change, which is that of the transaction id and may be nil, invalidate its tables with one of names.
func markEncryptedTables(change *catalog.Change, id gtid.GTID, names []ddl.Name) {
	if change == nil {
		return
	}
	for index, table := range change.PutTables {
		if slices.Contains(names, ddl.GetTableName(table)) {
			invalid := statement.Invalidation{Cause: fmt.Sprintf("transaction %s: %s", id, encryptionCause)}
			change.PutTables[index] = table.WithRecopy(invalid.AdvanceMark(table.Recopy))
		}
	}
}
