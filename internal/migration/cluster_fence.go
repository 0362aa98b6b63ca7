package migration

import (
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// CheckReadOnlyChange refuses SET GLOBAL read_only and super_read_only while a rollback fences the cluster. The returned
// conditions make the change fail if a migration or a rollback begins between applied and its commit.
func CheckReadOnlyChange(applied *statemachine.State) (logentry.Conditions, error) {
	current, err := state.Read(applied)
	if err == nil && current.HasRollbackFence() {
		err = sqlerror.New(sqlerror.OptionPrevents, "The migration is in phase %s, so the cluster stays read-only; "+
			"if the source is lost, run `transload migrate promote`", current.Phase)
	}
	return logentry.Conditions{Records: []logentry.RecordWrite{{Name: state.RecordName, Value: applied.Record(state.RecordName)}}}, err
}
