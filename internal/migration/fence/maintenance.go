package fence

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/source"
)

// super_read_only also refuses the leader's own maintenance of the old source. It must stay on, because a privileged client
// could otherwise commit a write that the cluster lacks. A replication applier is exempt from it, and executes a global variable
// when it starts. The leader therefore puts its statements there, and starts the applier of a channel that has no source.

const applierInitVariable = "init_slave" // MySQL has init_replica only from 8.0.26.

// maintenancePattern matches applierInitVariable until endMaintenance. Its group is the source's own value, in hexadecimal.
var maintenancePattern = regexp.MustCompile(`^/\* transload ([0-9a-f]*) \*/`)

// MaintenanceBatchSize is the number of DDL statements that a slow source runs well within StepTimeout.
const MaintenanceBatchSize = 50

// MaintenanceLockTimeout is the lock_wait_timeout of ExecuteUnderFence.
const MaintenanceLockTimeout = time.Second

// ExecuteUnderFence runs statements without a binlog event. The first that fails ends them, and MySQL does not report that.
func (s Session) ExecuteUnderFence(ctx context.Context, statements ...string) error {
	// Only a failure leaves endMaintenance to the next session.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), StepTimeout)
	defer cancel()
	if s.Profile().HasReadOnlyAdminPrivilege {
		return s.executeAsExemptAccount(ctx, statements)
	}
	original, err := s.ReadVariable(ctx, applierInitVariable)
	if err != nil {
		return err
	}
	// Without this variable, which each commit resets, ALTER TABLE in an applier drops the table's CHECK constraints.
	setVersion := fmt.Sprintf("SET /*!80014 original_server_version = %d, */ %s = 0; ", s.Profile().SQLVersion, source.LogBinVariable)
	// The script first removes itself from the variable, so that no other applier runs it, however long it lasts.
	marker := fmt.Sprintf("/* transload %x */ ", original)
	script := fmt.Sprintf("%sSET GLOBAL %s = X'%x'; SET NAMES utf8mb4; SET gtid_next = AUTOMATIC; SET "+source.LogBinVariable+" = 0, sql_mode = '', time_zone = '+00:00', "+
		"lock_wait_timeout = %.0f; %s", marker, applierInitVariable, marker+original, MaintenanceLockTimeout.Seconds(), setVersion+strings.Join(statements, "; "+setVersion))
	if err := s.Execute(ctx, fmt.Sprintf("SET GLOBAL %s = X'%x'", applierInitVariable, script)); err != nil {
		return err
	}
	err = s.startMaintenanceApplier(ctx)
	failpoint.Trigger("during-maintenance")
	return cmp.Or(err, s.endMaintenance(ctx))
}

// ExecuteScriptUnderFence is ExecuteUnderFence for statements that depend on each other's session settings, or form a transaction.
func (s Session) ExecuteScriptUnderFence(ctx context.Context, statements []string) error {
	if !s.Profile().HasReadOnlyAdminPrivilege {
		statements = []string{strings.Join(statements, "; ")}
	}
	return s.ExecuteUnderFence(ctx, statements...)
}

// startMaintenanceApplier starts an applier without workers. A worker that starts locks the rows of all workers
// in mysql.slave_worker_info, which deadlocks with the commit order of the reverse channel. MySQL 8.4 was not seen to do that.
func (s Session) startMaintenanceApplier(ctx context.Context) error {
	channel, err := s.selectMaintenanceChannel(ctx)
	if err == nil {
		err = channel.changeOptions(ctx, "SOURCE_CONNECT_RETRY = 1")
	}
	if err != nil {
		return err
	} else if s.Profile().HasWorkersWithUntil {
		return channel.Start(ctx, Applier)
	}
	// This condition, which is never met, disables the workers.
	return channel.StartApplierUntil(ctx, "SQL_AFTER_GTIDS = '00000000-0000-0000-0000-000000000001:9223372036854775806'")
}

// endMaintenance waits for the statements of ExecuteUnderFence, also those of an earlier session, and undoes its settings.
func (s Session) endMaintenance(ctx context.Context) error {
	row, err := s.QueryRow(ctx, "SELECT @@global."+applierInitVariable, 1)
	if err != nil {
		return err
	}
	match := maintenancePattern.FindStringSubmatch(row[0])
	if match == nil {
		return nil
	}
	channel, err := s.selectMaintenanceChannel(ctx)
	if err == nil {
		err = channel.Remove(ctx)
	}
	if err != nil && !source.IsAccessDenied(err) {
		return err
	}
	return s.Execute(ctx, fmt.Sprintf("SET GLOBAL %s = X'%s'", applierInitVariable, match[1]))
}

// selectMaintenanceChannel returns ProbeChannel, unless the source keeps its replication state in files. It then supports only
// the default channel, which serves instead if it has no source.
func (s Session) selectMaintenanceChannel(ctx context.Context) (Channel, error) {
	probe := Channel{Conn: s.Conn, Name: ProbeChannel}
	if !s.Profile().HasFileRepositories {
		return probe, nil
	}
	rows, err := s.Query(ctx, "SELECT 1 FROM DUAL WHERE 'FILE' IN (@@global.master_info_repository, @@global.relay_log_info_repository)")
	if err != nil || len(rows) == 0 {
		return probe, err
	}
	if rows, err = s.Query(ctx, "SHOW SLAVE STATUS"); err != nil || len(rows) > 0 {
		return probe, err
	}
	return Channel{Conn: s.Conn}, nil
}
