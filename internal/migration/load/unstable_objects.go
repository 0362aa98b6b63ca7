package load

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// If DDL keeps changing some objects, the load starts without their definitions. Such a table or program is invalid, and gets its definition
// at a later snapshot. A view needs none, because the stream replaces it before the load is published.

// maximumExactSchemaAttemptCount is the number of readings that DDL may invalidate before the load does so.
const maximumExactSchemaAttemptCount = 3

// readSchema returns the definitions at snapshot, except those of the unstable objects.
func (l *loader) readSchema(ctx context.Context, snapshot *source.Snapshot, currentStage stage) (*source.Schema, source.UnstableObjects, error) {
	// A dump's tables are complete, so they must not become invalid.
	if l.schemaAttemptCount < maximumExactSchemaAttemptCount || currentStage == stageReconcile || !l.epoch.SupportsFeature(logentry.FeatureUnstableObjects) {
		schema, err := snapshot.ReadSchema(ctx, l.options.Selection, l.redefinedObjects)
		if snapshot.CollectRedefinedObjects(l.redefinedObjects); source.IsCausedByDDL(err) {
			l.schemaAttemptCount++
		}
		return schema, source.UnstableObjects{}, err
	}
	schema, unstable, err := snapshot.ReadStableSchema(ctx, l.options.Selection, func(source.Definition) bool { return true }, nil)
	for name, mustExist := range unstable.Views {
		if err == nil && mustExist {
			schema.Definitions = append(schema.Definitions, source.Definition{
				Kind: string(catalog.ObjectView), Database: name.Database, Name: name.Name, SQL: "CREATE VIEW " + catalog.QuoteIdentifier(name.Name) + " AS SELECT 1",
			})
		}
	}
	return schema, unstable, err
}

// invalidateUnstableObjects returns planned with the placeholders of unstable, and adds the other writes for those to transaction.
func (l *loader) invalidateUnstableObjects(planned *catalog.Catalog, unstable source.UnstableObjects, transaction *logentry.Transaction) (*catalog.Catalog, error) {
	invalid := statement.Invalidation{Tables: unstable.Tables, Programs: unstable.Programs, Cause: "DDL changed it while the definitions were read", MayCascade: true}
	var marks logentry.Transaction
	if err := invalid.AddToTransaction(&marks, planned, l.options.Selection); err != nil || marks.Catalog == nil {
		return planned, err
	}
	transaction.Records = append(transaction.Records, marks.Records...)
	return planned.Apply(marks.Catalog)
}

// readRedefinitions returns the definitions that the pending tables of current need, and, without their SQL, the views.
// DDL on other objects does not disturb it.
func (l *loader) readRedefinitions(ctx context.Context, snapshot *source.Snapshot, state *statemachine.State) (_ *source.Schema, views []source.Definition, err error) {
	current := state.Catalog
	pending := current.ListRecopiedTables(catalog.RecopyPending)
	dependentViews := statement.ListDependentViews(current, pending)
	schema, unstable, err := snapshot.ReadStableSchema(ctx, l.options.Selection, func(definition source.Definition) bool {
		if isView(definition) && (isRedefined(definition, current) || slices.Contains(dependentViews, definition.GetTableName())) {
			views = append(views, definition)
		}
		return isRedefined(definition, current) && !isView(definition)
	}, l.redefinedObjects)
	if err != nil {
		return nil, nil, err
	}
	for _, table := range pending {
		if unstable.Contains(source.Definition{Kind: source.KindTable, Database: table.Database, Name: table.Name}) {
			l.redefinedObjects[ddl.GetTableName(table)] = true
			return nil, nil, fmt.Errorf("table %s: %w", table.QualifiedName(), source.ErrDefinitionChanged)
		}
	}
	// Such a program may have existed at the snapshot, although the catalog lacks it.
	if state.Record(statement.MissingProgramsRecordName) != nil && slices.ContainsFunc(unstable.Programs, func(key catalog.ObjectKey) bool {
		return current.Object(key.Kind, key.Database, key.Name) == nil
	}) {
		return nil, nil, fmt.Errorf("stored programs: %w", source.ErrDefinitionChanged)
	}
	return schema, slices.DeleteFunc(views, unstable.Contains), nil
}
