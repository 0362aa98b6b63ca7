package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/fulltext"
)

// SchemaPlan is a catalog with the objects of a source.
type SchemaPlan struct {
	Catalog  *catalog.Catalog
	Counters []logentry.CounterAdvance
	// Failures are the objects that could not be created.
	Failures []DefinitionFailure
	// fullText is ddl.Session.FullText.
	fullText *fulltext.Settings
}

// DefinitionFailure is an object that the cluster cannot hold, and the reason.
type DefinitionFailure struct {
	Definition source.Definition
	Err        error
}

// PlanSchema adds to base the objects of schema that it lacks. The databases always take the source's definition.
func PlanSchema(base *catalog.Catalog, schema *source.Schema) *SchemaPlan {
	return planSchema(base, schema, &fulltext.DefaultSettings)
}

// planStoredSchema is PlanSchema for a catalog that all members of the cluster of l must support.
func (l *loader) planStoredSchema(base *catalog.Catalog, schema *source.Schema) *SchemaPlan {
	return planSchema(base, schema, schemachange.GetStoredFullTextSettings(l.epoch))
}

func planSchema(base *catalog.Catalog, schema *source.Schema, fullText *fulltext.Settings) *SchemaPlan {
	plan := &SchemaPlan{Catalog: base, fullText: fullText}
	definitions := slices.DeleteFunc(slices.Clone(schema.Definitions), func(definition source.Definition) bool {
		return definition.Kind != source.KindDatabase && definition.ExistsIn(base)
	})
	for len(definitions) > 0 {
		count := 1
		if definitions[0].Kind != source.KindTable {
			plan.recordFailure(definitions[0], plan.add(definitions[0]))
		} else {
			for count < len(definitions) && definitions[count].Kind == source.KindTable {
				count++
			}
			plan.addTables(definitions[:count])
		}
		definitions = definitions[count:]
	}
	return plan
}

func (p *SchemaPlan) recordFailure(definition source.Definition, err error) {
	if err != nil {
		p.Failures = append(p.Failures, DefinitionFailure{definition, err})
	}
}

// addTables plans each table in a catalog of its own and adds them together, because each change copies
// its catalog. The source has checked the foreign keys between them.
func (p *SchemaPlan) addTables(definitions []source.Definition) {
	change := &catalog.Change{BaseVersion: p.Catalog.Version, LastID: p.Catalog.LastID}
	for _, definition := range definitions {
		isolated := &catalog.Change{LastID: change.LastID, NameCase: &p.Catalog.NameCase}
		if database := p.Catalog.Database(definition.Database); database != nil {
			isolated.PutDatabases = []*catalog.Database{database}
		}
		single := &SchemaPlan{fullText: p.fullText}
		var err error
		if single.Catalog, err = catalog.New().Apply(isolated); err == nil {
			err = single.add(definition)
		}
		if p.recordFailure(definition, err); err == nil {
			change.PutTables, change.LastID = append(change.PutTables, single.Catalog.AllTables()...), single.Catalog.LastID
			p.Counters = append(p.Counters, single.Counters...)
		}
	}
	next, err := p.Catalog.Apply(change)
	if p.recordFailure(definitions[0], err); err == nil {
		p.Catalog = next
	}
}

func (p *SchemaPlan) add(definition source.Definition) error {
	if definition.UnsupportedFeature != "" {
		return sqlerror.NewUnsupported("%s", definition.UnsupportedFeature)
	}
	basis := p.Catalog
	if definition.Kind == source.KindDatabase {
		basis = catalog.New()
	}
	session := ddl.Session{
		Database: definition.Database, SQLMode: definition.SQLMode, StatementSettings: catalog.StatementSettings{DisableForeignKeyChecks: true}, Origin: ddl.OriginDefinition,
		HiddenDefaults: definition.HiddenDefaults, KeyTypes: definition.KeyTypes,
		ServerVersion: definition.ServerVersion, TimeZoneName: definition.TimeZone, FullText: p.fullText,
	}
	if definition.Collation != "" {
		var isSupported bool
		if session.Collation, isSupported = catalog.LookupCollation(definition.Collation); !isSupported {
			return fmt.Errorf("collation_connection %s is not supported", definition.Collation)
		}
	}
	result, err := ddl.Plan(basis, session, definition.SQL)
	if err != nil {
		return err
	}
	change := *result.Change
	change.BaseVersion = p.Catalog.Version
	if collation, isSupported := catalog.LookupCollation(definition.DatabaseCollation); definition.DatabaseCollation != "" {
		if !isSupported {
			return fmt.Errorf("database collation %s, which it was created under, is not supported", definition.DatabaseCollation)
		}
		for _, object := range change.PutObjects {
			if object.Name == definition.Name && collation != p.Catalog.GetProgramCollation(object) {
				object.DatabaseCollation = collation
			}
		}
	}
	next, err := p.Catalog.Apply(&change)
	if err != nil {
		return err
	}
	p.Catalog, p.Counters = next, appendCounters(p.Counters, result)
	return nil
}

func appendCounters(counters []logentry.CounterAdvance, result *ddl.Result) []logentry.CounterAdvance {
	for _, counter := range result.Counters {
		counters = append(counters, logentry.CounterAdvance(counter))
	}
	return counters
}

// keepCompleteTables removes everything else of the migrated databases, so that it gets the source's
// definition. A dump rounds FLOAT defaults, and may lack routines or their sql_mode.
func keepCompleteTables(state *statemachine.State) (*catalog.Catalog, error) {
	change := &catalog.Change{BaseVersion: state.Catalog.Version}
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		if err != nil {
			return nil, err
		}
		if !record.isComplete() {
			change.DropTables = append(change.DropTables, table.ID)
		}
	}
	for _, object := range state.Catalog.AllObjects() {
		if isLoaded(state, object.Database) {
			change.DropObjects = append(change.DropObjects, object.Key())
		}
	}
	return state.Catalog.Apply(change)
}

// dropTablesWithOtherColumns removes the tables of dumped that schema defines with other columns. A dump omits
// hidden defaults and ddl.KeyTypes, and may omit a generated invisible primary key.
func dropTablesWithOtherColumns(dumped *catalog.Catalog, schema *source.Schema) (*catalog.Catalog, error) {
	empty, err := catalog.New().Apply(&catalog.Change{NameCase: &dumped.NameCase})
	if err != nil {
		return nil, err
	}
	change := &catalog.Change{BaseVersion: dumped.Version}
	for _, expected := range PlanSchema(empty, schema).Catalog.AllTables() {
		if table := dumped.Table(expected.Database, expected.Name); table != nil && (!slices.EqualFunc(table.Columns, expected.Columns, func(a, b catalog.Column) bool {
			return a.Name == b.Name && (a.HasHiddenDefault || !b.HasHiddenDefault)
		}) || !maps.Equal(ddl.ListKeyTypes(table), ddl.ListKeyTypes(expected))) {
			change.DropTables = append(change.DropTables, table.ID)
		}
	}
	return dumped.Apply(change)
}

// dropReplacedObjects removes the views and programs of current that schema also has.
func dropReplacedObjects(current *catalog.Catalog, schema *source.Schema) (*catalog.Catalog, error) {
	change := &catalog.Change{BaseVersion: current.Version}
	for _, definition := range schema.Definitions {
		if object := current.Object(catalog.ObjectKind(definition.Kind), definition.Database, definition.Name); object != nil {
			change.DropObjects = append(change.DropObjects, object.Key())
		}
	}
	return current.Apply(change)
}

// ReplaceObject returns current with the source's definition of a view or stored program. A trigger keeps its firing order.
func ReplaceObject(current *catalog.Catalog, definition source.Definition) (*catalog.Catalog, error) {
	base, err := dropReplacedObjects(current, &source.Schema{Definitions: []source.Definition{definition}})
	if err != nil {
		return nil, err
	}
	plan, kind := &SchemaPlan{Catalog: base}, catalog.ObjectKind(definition.Kind)
	if err := plan.add(definition); err != nil {
		return nil, err
	}
	if previous := current.Object(kind, definition.Database, definition.Name); previous != nil {
		// No other goroutine has the new object yet.
		object := plan.Catalog.Object(kind, definition.Database, definition.Name)
		object.Order, object.CreateTime = previous.Order, previous.CreateTime
	}
	return plan.Catalog, nil
}

// createSchema creates what the catalog lacks of the snapshot's objects,
// takes over the accounts and settings of sourceConn, and makes the snapshot's set the load position. conn is to the snapshot's server.
func (l *loader) createSchema(ctx context.Context, conn, sourceConn *source.Conn, snapshot *source.Snapshot, currentStage stage) error {
	schema, unstable, err := l.readSchema(ctx, snapshot, currentStage)
	if err != nil {
		return err
	}
	if err := conn.ProbeHiddenDefaults(ctx, schema); err != nil {
		return err
	}
	nextStage := stageRecord{Version: recordVersion, Stage: stageCopy}
	if len(unstable.Views) > 0 {
		nextStage.MinimumPosition = unstable.GTIDSet
	}
	transaction := &logentry.Transaction{ResetGTIDs: &snapshot.GTIDSet, Records: []logentry.RecordWrite{encodeRecord(stageRecordName, nextStage)}}
	if err := AddAccountsAndSettings(ctx, sourceConn, l.epoch.State(), transaction); err != nil {
		return err
	}
	state := l.epoch.State()
	base, err := dropReplacedObjects(state.Catalog, schema)
	switch currentStage {
	case stageReconcile:
		if base, err = keepCompleteTables(state); err == nil {
			base, err = dropTablesWithOtherColumns(base, schema)
		}
	case stageResynchronize:
		if base, err = keepCompleteTables(state); err == nil { // No table has a record yet.
			base, err = dropAbsentDatabases(state, base, schema.Databases)
		}
	default:
	}
	if err != nil {
		return err
	}
	fullText := schemachange.GetStoredFullTextSettings(l.epoch)
	if fullText != nil { // The cluster gets the source's settings only after its definitions.
		globals, err := conn.ReadSettings(ctx)
		if err != nil {
			return err
		}
		*fullText = fulltext.ParseSettings(globals)
	}
	plan := planSchema(base, schema, fullText)
	if len(plan.Failures) > 0 {
		failure := plan.Failures[0]
		return fmt.Errorf("create %s: %w; `transload migrate check` lists every such object", failure.Definition.Describe(), failure.Err)
	}
	if plan.Catalog, err = l.invalidateUnstableObjects(plan.Catalog, unstable, transaction); err != nil {
		return err
	}
	transaction.Catalog, transaction.Counters = catalog.Diff(state.Catalog, plan.Catalog), plan.Counters
	if err := conn.MarkImplicitIndexes(ctx, transaction.Catalog.PutTables); err != nil {
		return err
	}
	var keptIndexIDs map[uint32]bool
	if currentStage == stageResynchronize {
		keptIndexIDs = l.keepAllStaleRows(transaction.Catalog, state.Catalog)
	}
	for _, summary := range schema.Tables {
		if table := plan.Catalog.Table(summary.Database, summary.Name); table != nil {
			record, err := readTableRecord(state, table)
			if err != nil {
				return err
			}
			record.EstimatedRows, record.EstimatedBytes, record.HasStaleRows = summary.RowCount, summary.DataBytes, keptIndexIDs[table.Primary.ID]
			if !table.HasTransactionalEngine() && conn.Profile().HasStorageEngines && base.TableByID(table.ID) == nil {
				record.NeedsLockedCopy = true
			}
			transaction.Records = append(transaction.Records, record.encode(table))
		}
	}
	// The load may continue from the source, and keep the replica's rows.
	l.markUncomparedTables(transaction, transaction.Catalog.PutTables)
	if currentStage != stageReconcile && l.epoch.SupportsFeature(logentry.FeatureSchemaBatches) {
		if err := l.commitSchemaBatches(ctx, transaction.Catalog, schemaBatchSize); err != nil {
			return err
		}
	}
	return l.commitSchema(ctx, transaction)
}

// markUncomparedTables keeps clients from reading rows that may never have been the source's. No dump supplies a table outside InnoDB.
func (l *loader) markUncomparedTables(transaction *logentry.Transaction, tables []*catalog.Table) (isNeeded bool) {
	if l.options.Replica == nil && l.options.DumpPath == "" || l.epoch.State().AccessPolicy.Mode != logentry.AccessLoading {
		return false
	}
	for _, table := range tables {
		if table.HasTransactionalEngine() || l.options.Replica != nil {
			transaction.Records = append(transaction.Records, comparisonstate.RequestComparison(table, comparisonstate.Request{Reason: "a copy from a dump or a replica", Access: comparisonstate.Uncompared}))
		}
	}
	return true
}

// markGuessedTables keeps clients from reading indexed virtual values that no comparison has confirmed. It omits the
// tables outside InnoDB, which would stay unreadable until the freeze.
func (l *loader) markGuessedTables(transaction *logentry.Transaction, tables []*catalog.Table) {
	for _, table := range tables {
		if l.computesIndexedColumns && table.HasTransactionalEngine() && scan.MayHaveGuessedValues(table) {
			transaction.Records = append(transaction.Records, comparisonstate.RequestComparison(table, comparisonstate.Request{Reason: "computed values of an indexed virtual column", Access: comparisonstate.Unconfirmed}))
		}
	}
}

// selectLockedCopies returns source.SnapshotOptions.NeedsLockedCopy: the tables that were outside InnoDB when the load began
// and are not copied yet. It is nil if there are none, which spares the source a scan of its dictionary.
func (l *loader) selectLockedCopies(currentStage stage) func(ddl.Name) bool {
	if currentStage == stageNone || currentStage == stageResynchronize {
		return l.options.IncludesTable
	}
	state := l.epoch.State()
	var names source.TableNames
	for _, table := range slices.DeleteFunc(slices.Clone(listTables(state)), (*catalog.Table).HasTransactionalEngine) {
		// planJobs reports an invalid record.
		if record, err := readTableRecord(state, table); err == nil && record.NeedsLockedCopy && !record.isComplete() {
			names = names.Union(ddl.GetTableName(table))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return names.Contains
}

// commitSchema marks as retriable the refusal that a client causes by changing an account or another
// database after the transaction was planned.
func (l *loader) commitSchema(ctx context.Context, transaction *logentry.Transaction) error {
	schemachange.SetCreateTime(l.epoch, transaction.Catalog, time.Now())
	err := l.epoch.Commit(ctx, transaction)
	if errors.Is(err, statemachine.ErrConditionFailed) {
		return fmt.Errorf("%w: %w", err, source.ErrRetry)
	}
	return err
}
