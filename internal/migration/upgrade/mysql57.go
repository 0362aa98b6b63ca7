// Package upgrade converts what earlier releases have stored about a migration.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// MarkMySQL57Definitions adds catalog.MySQL57CollationMark, once, to the definitions that release 637b8e9 has cut over from MySQL 5.7.
// Nothing reaches the binlog.
func MarkMySQL57Definitions(ctx context.Context, epoch *commit.Epoch, logger *slog.Logger) error {
	for {
		applied := epoch.State()
		current, err := state.Read(applied)
		if err != nil || !current.SourceIsMySQL57 || current.Phase != state.PhaseCompleted || applied.Record(recordstore.MarkedDefinitionsRecord.Name) != nil {
			return err
		}
		transaction := newMarkingTransaction(applied, current)
		if err := epoch.Commit(ctx, transaction); errors.Is(err, catalog.ErrVersionMismatch) || errors.Is(err, statemachine.ErrConditionFailed) {
			continue
		} else if err != nil {
			return err
		}
		const message = "utf8mb4 in this definition now has utf8mb4_general_ci, as on MySQL 5.7"
		for _, table := range transaction.Catalog.PutTables {
			logger.Info(message, "kind", "TABLE", "name", table.QualifiedName())
		}
		for _, object := range transaction.Catalog.PutObjects {
			logger.Info(message, "kind", object.Kind, "name", catalog.QuoteQualifiedName(object.Database, object.Name))
		}
		return nil
	}
}

func newMarkingTransaction(applied *statemachine.State, current state.Record) *logentry.Transaction {
	change := &catalog.Change{BaseVersion: applied.Catalog.Version}
	transaction := &logentry.Transaction{Catalog: change, Records: []logentry.RecordWrite{recordstore.MarkedDefinitionsRecord}}
	transaction.Conditions.Records = []logentry.RecordWrite{{Name: state.RecordName, Value: applied.Record(state.RecordName)}}
	if hasMarkedDefinition(applied.Catalog) { // A later release than 637b8e9 has made the cutover.
		return transaction
	}
	// While the reverse stream to MySQL 5.7 exists, clients can define no expression. Afterward, only the source's tables have
	// check records, and only a client's object can have a collation_connection that is new in MySQL 8.
	for _, object := range applied.Catalog.AllObjects() {
		if current.IncludesDatabase(object.Database) && (current.Reverse != nil || object.Collation < catalog.CollationDefault) {
			if marked := ddl.MarkMySQL57Object(object); marked.SQL != object.SQL {
				change.PutObjects = append(change.PutObjects, marked)
			}
		}
	}
	for _, table := range applied.Catalog.AllTables() {
		if !current.IncludesDatabase(table.Database) || current.Reverse == nil && applied.Record(fmt.Sprint(state.RecordPrefix, "check/", table.ID)) == nil {
			continue
		}
		if marked, isChanged := ddl.MarkMySQL57Columns(table, verify.DependsOnCollation); isChanged {
			change.PutTables = append(change.PutTables, marked)
			if slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression) {
				transaction.Records = append(transaction.Records, applied.NewKeyRecheckRecords(table.ID)...)
			}
		}
	}
	return transaction
}

func hasMarkedDefinition(schema *catalog.Catalog) bool {
	isMarked := func(text *string) bool { return strings.Contains(*text, catalog.MySQL57CollationMark) }
	return slices.ContainsFunc(schema.AllObjects(), func(object *catalog.Object) bool { return isMarked(&object.SQL) }) ||
		slices.ContainsFunc(schema.AllTables(), func(table *catalog.Table) bool { return slices.ContainsFunc(table.ListExpressions(), isMarked) })
}
