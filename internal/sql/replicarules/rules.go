// Package replicarules decides how a client's row change is logged, so that a MySQL replica computes the same generated values.
// It rejects a change that the old source could not apply.
package replicarules

import (
	"bytes"
	"cmp"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Host is the session that writes the rows.
type Host interface {
	SQLMode() string
	GetGlobalSQLMode() string
	GetGlobalTimeZone() *time.Location
	// GetState returns the latest replicated state.
	GetState() *statemachine.State
	// GetRowDependencies returns the cached result of ddl.FindRowDependencies.
	GetRowDependencies(table *catalog.Table) *ddl.RowDependencies
	NewEvaluator() Evaluator
}

// Evaluator evaluates the expressions of tables without any effect on the session of its Host.
type Evaluator interface {
	// NewContext starts an evaluation under settings, and ends the previous one.
	NewContext(settings sqlvalue.Settings) *expression.Context
	ComputeVirtualColumn(ctx *expression.Context, table *catalog.Table, columnIndex int, row rowcodec.Row) (rowcodec.Value, error)
	// CompileExpression caches its result for the settings of ctx.
	CompileExpression(ctx *expression.Context, table *catalog.Table, text string) (*dml.RowExpression, error)
}

// Rules implements txn.ReplicaRules for one session.
type Rules struct {
	host     Host
	settings *sqlvalue.Settings
	// evaluator is nil until its first use.
	evaluator Evaluator
	// checkTimeZone is set during checkConvertedZones.
	checkTimeZone func(name string) error
	// lastOffset is the last fixed zone that findTimeZone returned, or nil.
	lastOffset *time.Location
	// writerSettings has the results of findWriterSettings, the newest first.
	writerSettings []logentry.RowSettings
	// failedSearchCount is the number of consecutive rows of failedSearchTable for which findWriterSettings found nothing.
	failedSearchTable *catalog.Table
	failedSearchCount int
	// scope is decoded from encodedScope.
	scope        *schemachange.Scope
	encodedScope []byte
	// loggedMode is derived from sessionMode.
	sessionMode, loggedMode string
	// globalMode is parsed from globalModeText.
	globalModeText string
	globalMode     sqlvalue.Mode
}

// New returns the rules of host, whose current settings are always at settings.
func New(host Host, settings *sqlvalue.Settings) *Rules {
	return &Rules{host: host, settings: settings}
}

// GetSourceLimits returns nil unless the old source follows the cluster.
func (r *Rules) GetSourceLimits() (*ddl.SourceLimits, error) {
	encoded := r.host.GetState().Record(schemachange.ScopeRecordName)
	if encoded == nil {
		return nil, nil
	}
	if !bytes.Equal(encoded, r.encodedScope) {
		scope, err := schemachange.DecodeScope(encoded)
		if err != nil {
			return nil, err
		}
		r.scope, r.encodedScope = scope, encoded
	}
	return &r.scope.SourceLimits, nil
}

// CheckRow implements txn.ReplicaRules.
func (r *Rules) CheckRow(table *catalog.Table, before, after rowcodec.Row) (logging txn.RowLogging, err error) {
	dependencies, isKeylessUpdate := r.host.GetRowDependencies(table), table.HasRowID() && before != nil && after != nil
	// MySQL takes rows for equal that differ only in the type of a JSON number, and deletes the first that it finds.
	hasAmbiguousImage := table.HasRowID() && before != nil && isIdentifiedByJSON(table, before)
	if !hasAmbiguousImage && !dependencies.HasExpressions && !dependencies.MayExceedPage && !dependencies.IsInsertOnly && !isKeylessUpdate {
		return logging, nil
	}
	limits, err := r.GetSourceLimits()
	if dependencies.HasExpressions {
		r.updateLoggedMode()
		mode := r.selectLoggedMode(table, dependencies, before, after)
		logging.Before.SQLMode, logging.After.SQLMode = mode, mode
		beforeZone, afterZone := r.selectTimeZones(table, dependencies, before, after)
		logging.Before.TimeZone, logging.After.TimeZone = formatLoggedZone(beforeZone), formatLoggedZone(afterZone)
		if before != nil && dependencies.EvaluatesBeforeImage && !r.reproducesRow(table, before, beforeZone) {
			if logging.Before = cmp.Or(r.findWriterSettings(table, before, limits), logging.Before); after == nil {
				logging.After = logging.Before
			}
		}
	}
	if limits != nil && dependencies.HasExpressions && before != nil && after != nil && hasCascadingForeignKey(table) {
		if logging.After, err = r.findCascadeSettings(table, after, logging.After, limits); err != nil {
			return logging, err
		}
		if !dependencies.EvaluatesBeforeImage {
			logging.Before = logging.After
		}
	}
	// Without a key, MySQL updates the first row whose 32-bit hash equals that of the before image. For a delete it compares the rows.
	logging.SplitsUpdate = logging.Before != logging.After || isKeylessUpdate && limits != nil
	if limits != nil {
		err = cmp.Or(limits.CheckRow(dependencies, r.settings, before, after), limits.CheckTimeZone(logging.Before.TimeZone), limits.CheckTimeZone(logging.After.TimeZone))
	}
	if limits != nil && err == nil && logging.SplitsUpdate && before != nil && after != nil {
		err = cmp.Or(limits.CheckRow(dependencies, r.settings, before, nil), limits.CheckRow(dependencies, r.settings, nil, after))
	}
	if limits != nil && err == nil && after != nil && dependencies.ConvertsTimeZone && limits.TimeZones != nil {
		err = r.checkConvertedZones(table, after, limits)
	}
	if limits != nil && err == nil && (after != nil && r.dependsOnTableCache(table, dependencies, after) ||
		before != nil && dependencies.FindsRowByGeneratedValue && r.dependsOnTableCache(table, dependencies, before)) {
		err = ddl.NewReplayError("a zero or invalid date for which an expression of %s depends on sql_mode", table.QualifiedName())
	}
	if limits != nil && err == nil && (hasAmbiguousImage || after != nil && r.needsTableComparison(table, dependencies, after)) {
		logging.Record = new(comparisonstate.RequestComparison(table, comparisonstate.Request{Reason: "a row that the old source may compute or find differently"}))
	}
	return logging, err
}

func (r *Rules) updateLoggedMode() {
	if sqlMode := r.host.SQLMode(); r.sessionMode != sqlMode {
		// The row may have been written with IGNORE, which a binlog does not carry. A replica parses the table's expressions in this mode.
		r.sessionMode, r.loggedMode = sqlMode, ddl.RemoveModes(ddl.RemoveStrictModes(sqlMode), "NO_BACKSLASH_ESCAPES")
	}
}

// FindStoredRowSettings returns the settings for logging an insert of row, whose writer is unknown.
func (r *Rules) FindStoredRowSettings(table *catalog.Table, row rowcodec.Row) (logentry.RowSettings, error) {
	dependencies := r.host.GetRowDependencies(table)
	if !dependencies.HasExpressions {
		return logentry.RowSettings{}, nil
	}
	limits, err := r.GetSourceLimits()
	if err != nil {
		return logentry.RowSettings{}, err
	}
	r.updateLoggedMode()
	var zone *time.Location
	if hasZoneDependentKey(table) {
		zone = r.searchTimeZones(table, row, r.host.GetGlobalTimeZone())
	} else {
		zone = r.findTimeZone(table, row)
	}
	settings := logentry.RowSettings{TimeZone: formatLoggedZone(zone), SQLMode: r.selectLoggedMode(table, dependencies, row)}
	if !r.reproducesRow(table, row, zone) {
		settings = cmp.Or(r.findWriterSettings(table, row, limits), settings)
	}
	return settings, nil
}

// GetMaxRowCount implements txn.ReplicaRules.
func (r *Rules) GetMaxRowCount(table *catalog.Table) (int64, error) {
	limits, err := r.GetSourceLimits()
	if limits == nil {
		return 0, err
	}
	return limits.GetMaxRowCount(table), nil
}
