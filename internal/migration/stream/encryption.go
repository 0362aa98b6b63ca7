package stream

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// invalidateEncryptedTables follows statement, and finds the encryption that refuseUnloggedOptions cannot: that of a tablespace, and that
// of a table which the source had renamed when it was asked. The copy then blocks those tables.
func (r *resolver) invalidateEncryptedTables(ctx context.Context, id gtid.GTID, statement *classifiedStatement) error {
	classification, cursor := statement.classification, lexer.NewCursor(statement.SQL, r.getLexerMode(statement.Statement))
	encryptsTablespace := cursor.Accept("ALTER", "TABLESPACE") && source.DeclaresEncryption(statement.SQL)
	isRename := classification.Object == ddl.ObjectTable && classification.Action != ddl.ActionDrop && len(classification.Targets) > 1
	if r.options.replay != nil || r.options.StoresUnencrypted || ddl.IsMySQL57(r.serverVersion) ||
		(!encryptsTablespace && (!isRename || !r.options.IncludesStatement(classification))) {
		return nil
	}
	conn, err := r.connectToSource(ctx)
	if err != nil || !conn.Capabilities().HasStorageEngines {
		return err
	}
	names, err := conn.ListEncryptedTables(ctx, classification.Targets)
	names = slices.DeleteFunc(names, func(name ddl.Name) bool { return r.rows.catalog.Table(name.Database, name.Name) == nil })
	if len(names) == 0 {
		return err
	}
	return r.commitInvalidation(ctx, id, Invalidation{Tables: names, Cause: "the source encrypts the table"})
}
