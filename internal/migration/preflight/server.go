package preflight

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
)

// checkVersion reports whether the other checks can run.
func (c *checker) checkVersion() bool {
	rejection := c.conn.Profile().Rejection
	if rejection != nil {
		c.addError("version", "the source is "+c.report.SourceVersion+rejection.Problem, rejection.Hint)
	}
	return rejection == nil
}

type requiredVariable struct {
	name string
	// accepted has each form in which the required value is printed.
	accepted []string
	severity Severity
	// A hint that starts with SET gets the scope of the source.
	consequence, hint string
}

var requiredVariables = []requiredVariable{
	{"log_bin", []string{"1", "ON"}, SeverityError, "there is no change stream", "restart the source with --log-bin"},
	{"gtid_mode", []string{"ON"}, SeverityError, "transactions have no GTID",
		"SET enforce_gtid_consistency = ON, then in the same way gtid_mode to OFF_PERMISSIVE, ON_PERMISSIVE and ON in turn, " +
			"completing each step on its replicas too; before ON, wait until Ongoing_anonymous_transaction_count is 0 and the replicas have caught up"},
	{"binlog_format", []string{"ROW"}, SeverityError, "the stream has statements in place of rows",
		"SET binlog_format = ROW, and reconnect the application"},
	{"sync_binlog", []string{"1"}, SeverityError, "after a power loss the source may lose streamed transactions and reuse their GTIDs",
		"SET sync_binlog = 1"},
	{"innodb_flush_log_at_trx_commit", []string{"1"}, SeverityWarning,
		"after a power loss the source may lack rows that the cluster has, and the migration must then start over",
		"SET innodb_flush_log_at_trx_commit = 1"},
	{"lower_case_table_names", []string{"0", "1"}, SeverityError, "the source keeps the case of table names but ignores it, which is not supported",
		"migrate from a replica that was initialized with lower_case_table_names=1"},
	{"show_gipk_in_create_table_and_information_schema", []string{"1", "ON"}, SeverityError, "generated primary keys are hidden",
		"SET show_gipk_in_create_table_and_information_schema = ON"},
}

func (c *checker) checkVariables(ctx context.Context) error {
	variables := slices.Clone(requiredVariables)
	for _, own := range c.conn.Profile().Settings.Required {
		variables = append(variables, requiredVariable{own.Name, []string{own.Value}, SeverityError, own.Consequence, own.Hint})
	}
	for _, variable := range variables {
		value, err := c.conn.ReadVariable(ctx, variable.name)
		if source.GetErrorNumber(err) == mysql.ER_UNKNOWN_SYSTEM_VARIABLE {
			// A version without the variable behaves as required.
			continue
		}
		if err != nil {
			return err
		}
		if !slices.Contains(variable.accepted, strings.ToUpper(value)) {
			if assignments, isSetting := strings.CutPrefix(variable.hint, "SET "); isSetting {
				variable.hint = c.conn.Profile().FormatSettingHint(assignments)
			}
			c.report.Findings = append(c.report.Findings,
				Finding{Severity: variable.severity, Subject: variable.name, Problem: "it is " + value + ", so " + variable.consequence, Hint: variable.hint})
		}
	}
	return nil
}

// checkNameCase requires the server to have the value that the migration started with.
func (c *checker) checkNameCase(ctx context.Context) error {
	actual, err := c.conn.ReadNameCase(ctx)
	if err == nil && actual != c.report.NameCase {
		c.addError("lower_case_table_names", fmt.Sprintf("it differs from the migration's value, %d", c.report.NameCase), "use a server with the same value")
	}
	return err
}

// queryEither runs the current form of a statement, or the form of older versions. It returns no rows
// without the privilege, which checkPrivileges reports.
func (c *checker) queryEither(ctx context.Context, current, older string) ([][]string, error) {
	rows, err := c.conn.Query(ctx, current)
	if source.GetErrorNumber(err) == mysql.ER_PARSE_ERROR {
		rows, err = c.conn.Query(ctx, older)
	}
	if source.IsAccessDenied(err) {
		return nil, nil
	}
	return rows, err
}

func (c *checker) checkBinlogFilters(ctx context.Context) error {
	const includedColumn, ignoredColumn = 2, 3
	if !c.conn.Profile().HasReplication {
		return nil
	}
	rows, err := c.queryEither(ctx, "SHOW BINARY LOG STATUS", "SHOW MASTER STATUS")
	if err != nil || len(rows) == 0 {
		return err
	}
	// A filter applies to DDL by the session's default database, so any filter can hide DDL on any table.
	if included, ignored := rows[0][includedColumn], rows[0][ignoredColumn]; included != "" || ignored != "" {
		c.addError("binlog filter", fmt.Sprintf("binlog-do-db is %q and binlog-ignore-db is %q, so the stream may lack changes", included, ignored),
			"restart the source without these options")
	}
	return nil
}

func (c *checker) checkReplication(ctx context.Context) error {
	if !c.conn.Profile().HasReplication {
		return nil
	} else if c.conn.Profile().HasGTIDDomains {
		return c.checkMariaDBReplication(ctx)
	}
	channels, err := c.queryEither(ctx, "SHOW REPLICA STATUS", "SHOW SLAVE STATUS")
	if err != nil || len(channels) == 0 {
		return err
	}
	logsUpdates, err := c.conn.ReadVariable(ctx, "log_replica_updates")
	if source.GetErrorNumber(err) == mysql.ER_UNKNOWN_SYSTEM_VARIABLE {
		logsUpdates, err = c.conn.ReadVariable(ctx, "log_slave_updates")
	}
	if err != nil {
		return err
	}
	if logsUpdates != "1" {
		c.addError("log_replica_updates", "the source is a replica and does not log the changes that it receives",
			"restart it with "+c.conn.Profile().LogReplicaUpdatesOption+", or migrate from its primary")
	}
	c.addWarning("replication", "the source is a replica, and a running applier bypasses the fence, so the proxy and the cutover refuse it",
		"before the proxy and the cutover, point the migration at the primary with `transload migrate resume --source URL`")
	return nil
}

func (c *checker) checkConnectionLimit(ctx context.Context) error {
	limit, err := c.conn.ReadConnectionLimit(ctx)
	if err != nil {
		return err
	}
	if requiredCount := scan.GetDefaultConnectionCount() + source.OtherConnectionCount; limit < requiredCount {
		c.addError("connections", fmt.Sprintf("the load needs %d, and the account may open %d", requiredCount, limit),
			"raise max_connections, max_user_connections or the account's MAX_USER_CONNECTIONS")
	}
	return nil
}

func (c *checker) checkClientCapacity(ctx context.Context) error {
	text, err := c.conn.ReadVariable(ctx, "max_connections")
	if limit, _ := strconv.Atoi(text); c.options.MaxConnections > 0 && limit > c.options.MaxConnections {
		c.addWarning("max_connections", fmt.Sprintf("it is %d, and a node accepts %d connections", limit, c.options.MaxConnections),
			"start the nodes with a higher --max-connections, or spread the clients over them")
	}
	return err
}
