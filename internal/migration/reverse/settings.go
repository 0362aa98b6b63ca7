package reverse

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/statemachine"
)

// The binlog carries no SET GLOBAL. A cutover copies the source's settings, and a rollback copies back those that have changed since.

// EventSchedulerVariable is the one setting that CopyChangedSettings omits.
const EventSchedulerVariable = "event_scheduler"

// ListChangedSettings returns, by name, the cluster's global values that differ from those at the cutover.
func ListChangedSettings(r *state.ReverseStream, applied *statemachine.State) map[string]string {
	settings := sessionvar.ExportSettings(applied)
	maps.DeleteFunc(settings, func(name, value string) bool {
		original, exists := r.CutoverSettings[name]
		return exists && original == value
	})
	return settings
}

// planSettingsForSource returns the changed settings that the source has, with another value. ResumeSourceEvents sets its scheduler.
func planSettingsForSource(ctx context.Context, conn *source.Conn, changed map[string]string) (map[string]string, error) {
	if len(changed) == 0 {
		return nil, nil
	}
	globals, err := conn.ReadSettings(ctx)
	planned := maps.Clone(changed)
	for _, imported := range sessionvar.ImportSettings(globals).Records {
		if name := strings.TrimPrefix(imported.Name, sessionvar.RecordPrefix); planned[name] == string(imported.Value) {
			delete(planned, name)
		}
	}
	maps.DeleteFunc(planned, func(name, _ string) bool {
		_, exists := globals[name]
		return !exists || name == EventSchedulerVariable
	})
	if mode, exists := planned["sql_mode"]; exists && conn.Profile().HasAutoCreateUserMode {
		planned["sql_mode"] = strings.TrimPrefix(mode+",NO_AUTO_CREATE_USER", ",") // It is always in effect on the cluster.
	}
	if mode, exists := planned["sql_mode"]; exists && conn.Profile().Settings.TruncatesFractions {
		modes := strings.Split(mode, ",")
		if index := slices.Index(modes, "TIME_TRUNCATE_FRACTIONAL"); index >= 0 {
			planned["sql_mode"] = strings.Join(slices.Delete(modes, index, index+1), ",")
		} else {
			planned["sql_mode"] = mode + ",TIME_ROUND_FRACTIONAL"
		}
	}
	for ownName, name := range conn.Profile().Settings.Renamed {
		if value, exists := planned[name]; exists {
			delete(planned, name)
			planned[ownName] = value
		}
	}
	return planned, err
}

// ValidateSettingsForSource rejects a rollback to a source that cannot have a changed value. It assigns only session variables.
func (s *Stream) ValidateSettingsForSource(ctx context.Context, current state.Record) error {
	changed := ListChangedSettings(current.Reverse, s.store.Machine.State())
	if len(changed) == 0 {
		return nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	planned, err := planSettingsForSource(ctx, conn, changed)
	if err := rejectMigrationBlockingSettings(planned); err != nil {
		return err
	}
	invalidValueErrors := []uint16{mysql.ER_WRONG_VALUE_FOR_VAR, mysql.ER_UNKNOWN_TIME_ZONE, mysql.ER_UNKNOWN_COLLATION}
	for name, value := range planned {
		if err := conn.Execute(ctx, "SET SESSION "+formatAssignment(name, value)); slices.Contains(invalidValueErrors, source.GetErrorNumber(err)) {
			return fmt.Errorf("the source rejects the cluster's global %s; set a value that both accept on the cluster: %w", name, err)
		}
	}
	return err
}

// rejectMigrationBlockingSettings refuses the values under which the migration's own connections to the source would fail.
func rejectMigrationBlockingSettings(planned map[string]string) error {
	const minConnectionLimit = 16
	const format = "the migration could not follow the source with the cluster's global %s; run SET GLOBAL %s on the cluster"
	if limit, _ := strconv.Atoi(planned["max_user_connections"]); limit > 0 && limit < minConnectionLimit {
		return fmt.Errorf(format, fmt.Sprint("max_user_connections = ", limit), fmt.Sprint("max_user_connections = ", minConnectionLimit))
	}
	if value := cmp.Or(planned["transaction_read_only"], planned["tx_read_only"]); value == "1" || value == "ON" {
		return fmt.Errorf(format, "transaction_read_only = ON", "transaction_read_only = OFF")
	}
	return nil
}

// CopyChangedSettings precedes the unfencing. It persists the values, as the cluster does, and returns a warning for each that the source rejects.
func CopyChangedSettings(ctx context.Context, session fence.Session, changed map[string]string) (warnings []string, err error) {
	planned, err := planSettingsForSource(ctx, session.Conn, changed)
	for _, name := range slices.Sorted(maps.Keys(planned)) {
		statement := "SET " + session.Profile().DurableScope + " " + formatAssignment(name, planned[name])
		if err := session.Execute(ctx, statement); source.IsRejection(err) {
			warnings = append(warnings, fmt.Sprintf("The source lacks a setting of the cluster; run %s there (%s).", statement, state.DescribeError(err)))
		} else if err != nil {
			return nil, err
		}
	}
	return warnings, err
}
