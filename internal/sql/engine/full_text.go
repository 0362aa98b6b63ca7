package engine

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/fulltext"
)

// EstimateRowCount implements executor.Session.
func (s *Session) EstimateRowCount(table *catalog.Table) (uint64, error) {
	return s.engine.statistics.EstimateRowCount(table)
}

func (e *Engine) readFullTextSettings() fulltext.Settings {
	return schemachange.ReadFullTextSettings(e.config.Pipeline.Machine().State())
}

// BuildDeclaredIndexes gives entries to the FULLTEXT indexes that were defined while a member lacked logentry.FeatureFullTextEntries,
// or under other settings.
// A table that follows a source gets them after its cutover. It returns when ctx ends.
func (e *Engine) BuildDeclaredIndexes(ctx context.Context, epoch *commit.Epoch) {
	var checked *catalog.Catalog
	var checkedSettings fulltext.Settings
	hasFailed := map[*catalog.Table]bool{}
	for ; ctx.Err() == nil; _ = poll.Sleep(ctx, computedKeysCheckInterval) {
		schema, settings := epoch.State().Catalog, e.readFullTextSettings()
		if schema == checked && settings == checkedSettings || !epoch.SupportsFeature(logentry.FeatureFullTextEntries) {
			continue
		}
		checked, checkedSettings = schema, settings
		for _, table := range schema.AllTables() {
			if hasFailed[table] || !ddl.LacksIndexEntries(table, &settings) {
				continue
			}
			if checked = nil; epoch.State().AccessPolicy.GetMode(table.Database) != logentry.AccessOpen || table.Recopy != nil {
				continue
			}
			err := e.buildDeclaredIndexes(ctx, epoch, table)
			if _, isRejected := sqlerror.As(err); err == nil {
				e.config.Logger.Info("built the entries of FULLTEXT indexes", "table", table.QualifiedName())
			} else if isRejected && ctx.Err() == nil && !errors.Is(err, txn.ErrLockWaitTimeout) && !errors.Is(err, txn.ErrDeadlock) {
				hasFailed[table] = true
				e.config.Logger.Error("a FULLTEXT index has no entries, so searches scan its table; drop and add the index", "table", table.QualifiedName(), "error_number", toSQLError(err).Number)
			}
		}
	}
}

func (e *Engine) buildDeclaredIndexes(ctx context.Context, epoch *commit.Epoch, table *catalog.Table) error {
	s := e.NewSession(SessionOptions{})
	defer s.Close()
	// Writers queue behind a waiting lock request.
	s.settings.MetadataLockTimeout = 10 * time.Second
	request := s.newKeyRebuildRequest()
	request.Locks, request.SQL = s.getSchemaLocks(), "ALTER TABLE "+table.QualifiedName()
	request.Session.Origin, request.Session.BuildsDeclaredIndexes = ddl.OriginStream, true
	return epoch.RunWithAuthority(ctx, []string{table.Database}, func(ctx context.Context) error {
		_, err := schemachange.Execute(ctx, epoch, request)
		return err
	})
}
