package engine

import (
	"bytes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// replicaRules implements txn.ReplicaRules.
type replicaRules struct {
	session *Session
	// scope is decoded from encodedScope.
	scope        *schemachange.Scope
	encodedScope []byte
	// loggedMode is derived from sessionMode.
	sessionMode, loggedMode string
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

func (r *replicaRules) CheckRow(table *catalog.Table, before, after rowcodec.Row) (settings logentry.RowSettings, err error) {
	s := r.session
	compiled := s.getCompiledTable(table)
	if compiled.rowDependencies == nil {
		compiled.rowDependencies = ddl.FindRowDependencies(table)
	}
	dependencies := compiled.rowDependencies
	if !dependencies.HasExpressions && !dependencies.MayExceedPage && !dependencies.IsInsertOnly {
		return settings, nil
	}
	if dependencies.HasExpressions {
		if r.sessionMode != s.settings.sqlMode {
			// The row may have been written with IGNORE, which a binlog does not carry.
			r.sessionMode, r.loggedMode = s.settings.sqlMode, ddl.RemoveStrictModes(s.settings.sqlMode)
		}
		settings = logentry.RowSettings{TimeZone: dependencies.FormatTimeZone(s.values.TimeZone, before, after), SQLMode: r.loggedMode}
	}
	limits, err := r.getSourceLimits()
	if limits != nil {
		err = limits.CheckRow(dependencies, &s.values.Settings, settings.TimeZone, before, after)
	}
	return settings, err
}

func (r *replicaRules) GetMaxRowCount(table *catalog.Table) (int64, error) {
	limits, err := r.getSourceLimits()
	if limits == nil {
		return 0, err
	}
	return limits.GetMaxRowCount(table), nil
}
