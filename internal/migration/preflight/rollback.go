package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
)

// Rollback says whether the source can follow the cluster after a cutover, as it is configured now.
type Rollback struct {
	IsPossible bool `json:"is_possible"`
	// Detail is a sentence with the cause or the conditions. It is empty for a rollback without conditions.
	Detail string `json:"detail,omitempty"`
}

func (r Rollback) String() string {
	if r.IsPossible {
		return strings.TrimSpace("A rollback will be possible. " + r.Detail)
	}
	return "A rollback will not be possible. " + r.Detail
}

// SelectChannelControl returns the way in which the account can make the source follow the cluster after an external fence.
func SelectChannelControl(ctx context.Context, conn *source.Conn) (profile.ChannelControl, error) {
	access, err := conn.ReadOwnAccess(ctx)
	if err != nil || MayExecuteUnderFence(access) {
		return profile.ControlByStatements, err
	}
	procedures, err := conn.ReadProcedures(ctx)
	if procedures != nil && access.HasOnDatabase(accounts.Execute, "mysql") {
		return profile.ControlByProcedures, err
	}
	return profile.ControlByOperator, err
}

func (c *checker) checkRollback(ctx context.Context) error {
	server := c.conn.Profile()
	if server.ReverseStreamRejection != "" {
		c.report.Rollback = &Rollback{Detail: "The source cannot follow the cluster: " + server.ReverseStreamRejection + "."}
		return nil
	}
	control, err := SelectChannelControl(ctx, c.conn)
	if err != nil {
		return err
	}
	if control == profile.ControlByProcedures {
		c.addWarning("binlog retention hours", "RDS and Aurora purge the binlog as soon as they can unless this is set, and a pause then forces a new load",
			"CALL mysql.rds_set_configuration('binlog retention hours', 24)")
	}
	if control.IsManaged() && (server.NeedsLegacyReverseStream || server.NeedsReplay) {
		c.report.Rollback = &Rollback{Detail: "On " + server.Name + ", the reverse stream needs an account with SUPER and RELOAD."}
		return nil
	}
	if err = ValidateApplierSettings(ctx, c.conn, control); err == nil && c.plannedCatalog != nil {
		err = RejectZoneDependentIndexes(ctx, c.conn, c.plannedCatalog)
	}
	if source.IsTransient(err) {
		return err
	} else if err != nil {
		c.report.Rollback = &Rollback{Detail: "The source cannot follow the cluster until this is fixed: " + strings.ReplaceAll(err.Error(), "\n", ", and ") + "."}
		return nil
	}
	c.report.Rollback = &Rollback{IsPossible: true, Detail: map[profile.ChannelControl]string{
		profile.ControlByProcedures: "It needs a cutover with --external-fence, which makes the source follow the cluster with its procedures mysql.rds_*.",
		profile.ControlByOperator: "It needs a cutover with --external-fence, after which an administrator runs the printed replication statements on the source. " +
			"With " + server.Privileges.ControlReplication + " and RELOAD, the source account would do that by itself.",
	}[control]}
	return nil
}

// applierRequirement is a global variable that a replication applier obeys and that neither the binlog nor the channel overrides.
type applierRequirement struct{ variable, operator, value, consequence string }

// With other values than those of applierRequirements, the source would refuse or alter what the cluster has accepted.
// Each value is MySQL's default, and can be set without a restart.
var applierRequirements = []applierRequirement{
	{"replica_max_allowed_packet", ">=", "1073741824", "refuse large rows"},
	{"max_binlog_cache_size", ">=", "18446744073709547520", "refuse large transactions"},
	{"max_binlog_stmt_cache_size", ">=", "1073741824", "refuse long statements"},
	{"innodb_default_row_format", "=", "'dynamic'", "refuse long index keys"},
	{"default_storage_engine", "=", "'InnoDB'", "create tables without transactions and foreign keys"},
	{"replica_exec_mode", "=", "'STRICT'", "skip the changes that fail"},
}

// ValidateApplierSettings returns the variables with which the source cannot follow the cluster.
func ValidateApplierSettings(ctx context.Context, conn *source.Conn, control profile.ChannelControl) error {
	var violations []error
	requirements := applierRequirements
	if control == profile.ControlByProcedures { // They cannot override it for the channel.
		requirements = append(slices.Clip(requirements), applierRequirement{"sql_require_primary_key", "=", "0", "refuse tables without a primary key"})
	}
	if conn.Profile().NeedsReplay { // The first concerns only a replica.
		requirements = append(slices.Clone(requirements[1:]), applierRequirement{"slave_run_triggers_for_rbr", "=", "'NO'", "run triggers a second time"})
	}
	for _, required := range requirements {
		required.variable = strings.Replace(required.variable, "replica_", conn.Profile().ReplicaVariablePrefix, 1)
		row, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT @@global.%s, @@global.%[1]s %s %s", required.variable, required.operator, required.value), 2)
		switch {
		case source.GetErrorNumber(err) == sqlerror.UnknownVariable: // The replica_ names exist from MySQL 8.0.26.
		case err != nil:
			return err
		case row[1] != "1":
			violations = append(violations, fmt.Errorf("with %s=%s it would %s; %s", required.variable, row[0], required.consequence,
				"run "+conn.Profile().FormatSettingHint(required.variable+" = "+required.value+" on it")))
		}
	}
	if conn.Profile().NeedsReplay {
		return errors.Join(append(violations, validateMariaDBApplier(ctx, conn))...)
	} else if conn.Profile().NeedsLegacyReverseStream {
		finding, err := CheckMySQL57Replication(ctx, conn)
		if finding != nil {
			err = errors.New(finding.Problem)
		}
		return errors.Join(append(violations, err)...)
	}
	row, err := conn.QueryRow(ctx, "SELECT @@global.default_table_encryption AND NOT EXISTS (SELECT 1 FROM performance_schema.keyring_keys)", 1)
	if err == nil && row[0] == "1" {
		err = errors.New("with default_table_encryption=ON and no key in a keyring it would refuse the tables of new databases; " +
			"run SET PERSIST default_table_encryption = OFF on it")
	}
	return errors.Join(append(violations, err)...)
}
