package recordstore

import (
	"encoding/json"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

func addEffectsToTransaction(effects state.Effects, transaction *logentry.Transaction, applied *statemachine.State) error {
	transaction.AccessPolicy, transaction.ResetGTIDs = effects.AccessPolicy, effects.ResetGTIDSet
	if effects.AccessPolicy != nil && effects.AccessPolicy.Mode != applied.AccessPolicy.Mode && applied.Record(engine.FenceOwnerRecordName) != nil {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: engine.FenceOwnerRecordName})
	}
	conditions := &transaction.Conditions
	conditions.SourceGTIDs, conditions.CatalogVersion, conditions.NoTables = effects.RequiredSourceGTIDSet, effects.RequiredCatalogVersion, effects.RequiresNoTables
	if effects.ComparisonCause != "" {
		transaction.Records = append(transaction.Records, comparisonstate.RequestFullComparison(effects.ComparisonCause))
	}
	if effects.RefusesReverseChannel {
		transaction.Records = append(transaction.Records, binlogserver.ReverseStreamEnd)
	}
	if effects.DropsReverseAccount {
		return ChangeAccounts(transaction, applied, FormatDropUser(binlogserver.ReverseUser))
	}
	return nil
}

// AddRecordToTransaction makes transaction store r, on the condition that the record is still as in applied.
func AddRecordToTransaction(r *state.Record, transaction *logentry.Transaction, applied *statemachine.State) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	scope := logentry.RecordWrite{Name: schemachange.ScopeRecordName}
	if r.Reverse != nil {
		limits := schemachange.Scope{
			Allowed: r.Databases, Denied: catalog.ListSystemDatabases(), ExcludedTables: r.ExcludedTables, DisabledEngines: r.Reverse.Restrictions.DisabledEngines,
			IsMySQL57: r.SourceIsMySQL57, IsMariaDB: r.Fence.IsMariaDB, SourceLimits: r.Reverse.Restrictions.SourceLimits,
		}
		if scope.Value, err = limits.Encode(); err != nil {
			return err
		}
	}
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: state.RecordName, Value: encoded}, scope)
	if r.Phase == state.PhaseCuttingOver && r.SourceIsMySQL57 { // The cutover compares the definitions with the source's.
		transaction.Records = append(transaction.Records, MarkedDefinitionsRecord)
	}
	if r.IsFinished {
		transaction.Records = append(transaction.Records, comparisonstate.Reset())
	}
	// The record stays through an aborted second cutover.
	switch r.Phase {
	case state.PhaseRestoringSource, state.PhaseRolledBack:
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: txn.NamedLockFenceRecordName, Value: []byte(state.PhaseRolledBack)})
	case state.PhaseCompleted:
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: txn.NamedLockFenceRecordName})
	}
	transaction.Conditions.Records = append(transaction.Conditions.Records, logentry.RecordWrite{Name: state.RecordName, Value: applied.Record(state.RecordName)})
	return nil
}

// MarkedDefinitionsRecord exists once the definitions from a MySQL 5.7 source have catalog.MySQL57CollationMark.
var MarkedDefinitionsRecord = logentry.RecordWrite{Name: state.RecordPrefix + "mysql57_definitions_marked", Value: []byte("true")}
