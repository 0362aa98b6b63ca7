package stream

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// rejectUnloggedOptions asks the source for the options that its variables and tablespaces may have given the table of statement.
func (r *resolver) rejectUnloggedOptions(ctx context.Context, classified *statement.Classified, plan *ddl.Result) error {
	classification := classified.Classification
	if r.options.replay != nil || classification.Object != ddl.ObjectTable || plan.Change == nil || len(plan.Change.PutTables) == 0 {
		return nil
	}
	words := statement.ListUnqualifiedNames(classified.SQL, r.getLexerMode(classified.Statement))
	maySubstitute := !plan.Change.PutTables[0].HasTransactionalEngine() && !strings.Contains(classified.Session.SQLMode, "NO_ENGINE_SUBSTITUTION")
	if classification.Action != ddl.ActionCreate && !maySubstitute && !statement.ContainsAny(words, []string{"encryption", "tablespace"}) {
		return nil
	}
	if r.options.Progress.skipsSourceChecks() {
		return r.rejectEncryption(source.DeclaresEncryption(classified.SQL))
	}
	conn, err := r.connectToSource(ctx)
	if err != nil || !conn.Profile().HasStorageEngines {
		return err
	}
	engine, isEncrypted, err := conn.ReadStorageOptions(ctx, classification.Targets[len(classification.Targets)-1])
	if rejection := r.rejectEncryption(isEncrypted || source.DeclaresEncryption(classified.SQL)); rejection != nil {
		return rejection
	}
	switch {
	case strings.EqualFold(engine, "InnoDB") && !plan.Change.PutTables[0].HasTransactionalEngine():
		return sqlerror.NewUnsupported("a table for whose engine the source has substituted InnoDB")
	case engine != "" && !strings.EqualFold(engine, "InnoDB") && !classification.IsLike && !slices.Contains(words, "engine") &&
		len(classification.References)+len(statement.ListReferences(r.rows.catalog, classification.Targets[0])) > 0:
		return sqlerror.NewUnsupported("a foreign key that the source's default_storage_engine may have ignored")
	default:
		return err
	}
}

// invalidateSubstitutedParents has each parent copied again, with its children, that only the catalog has outside InnoDB, so that its
// cascades would not run. rejectUnloggedOptions does not find a table that the source has renamed, and earlier releases did not ask.
// id is the last transaction, or zero.
func (r *resolver) invalidateSubstitutedParents(ctx context.Context, id gtid.GTID) error {
	schema := r.rows.catalog
	for _, table := range schema.AllTables() {
		if r.options.replay != nil || table.HasTransactionalEngine() || table.Recopy != nil || len(schema.ReferencingForeignKeys(table)) == 0 ||
			!r.options.IncludesTable(ddl.GetTableName(table)) || r.options.Progress.skipsSourceChecks() {
			continue
		}
		conn, err := r.connectToSource(ctx)
		if err != nil || !conn.Profile().HasStorageEngines {
			return err
		}
		engine, _, err := conn.ReadStorageOptions(ctx, ddl.GetTableName(table))
		if strings.EqualFold(engine, "InnoDB") {
			err = r.commitInvalidation(ctx, id, *newReplayFailure(table, errors.New("the source has substituted InnoDB for its engine")))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
