package engine

import (
	"bytes"
	"cmp"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// replicaRules implements txn.ReplicaRules.
type replicaRules struct {
	session *Session
	// trial evaluates expressions in other zones than that of session. It is nil until then.
	trial *Session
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

// getSourceLimits returns nil unless the old source follows the cluster.
func (r *replicaRules) getSourceLimits() (*ddl.SourceLimits, error) {
	encoded := r.session.engine.config.Pipeline.Machine().State().Record(schemachange.ScopeRecordName)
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

func (r *replicaRules) CheckRow(table *catalog.Table, before, after rowcodec.Row) (logging txn.RowLogging, err error) {
	s := r.session
	compiled := s.getCompiledTable(table)
	if compiled.rowDependencies == nil {
		compiled.rowDependencies = ddl.FindRowDependencies(table)
	}
	dependencies, isKeylessUpdate := compiled.rowDependencies, table.HasRowID() && before != nil && after != nil
	if !dependencies.HasExpressions && !dependencies.MayExceedPage && !dependencies.IsInsertOnly && !isKeylessUpdate {
		return logging, nil
	}
	limits, err := r.getSourceLimits()
	if dependencies.HasExpressions {
		if r.sessionMode != s.settings.sqlMode {
			// The row may have been written with IGNORE, which a binlog does not carry. A replica parses the table's expressions in this mode.
			r.sessionMode, r.loggedMode = s.settings.sqlMode, ddl.RemoveModes(ddl.RemoveStrictModes(s.settings.sqlMode), "NO_BACKSLASH_ESCAPES")
		}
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
	// Without a key, MySQL updates the first row whose 32-bit hash equals that of the before image. For a delete it compares the rows.
	logging.SplitsUpdate = logging.Before != logging.After || isKeylessUpdate && limits != nil
	if limits != nil {
		err = cmp.Or(limits.CheckRow(dependencies, &s.values.Settings, before, after), limits.CheckTimeZone(logging.Before.TimeZone), limits.CheckTimeZone(logging.After.TimeZone))
	}
	if limits != nil && err == nil && after != nil && dependencies.ConvertsTimeZone && limits.TimeZones != nil {
		err = r.checkConvertedZones(table, after, limits)
	}
	if limits != nil && err == nil && (after != nil && r.dependsOnTableCache(table, dependencies, after) ||
		before != nil && dependencies.FindsRowByGeneratedValue && r.dependsOnTableCache(table, dependencies, before)) {
		err = ddl.NewReplayError("a zero or invalid date for which an expression of %s depends on sql_mode", table.QualifiedName())
	}
	return logging, err
}

func (r *replicaRules) GetMaxRowCount(table *catalog.Table) (int64, error) {
	limits, err := r.getSourceLimits()
	if limits == nil {
		return 0, err
	}
	return limits.GetMaxRowCount(table), nil
}
