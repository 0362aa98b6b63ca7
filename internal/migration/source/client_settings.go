package source

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// LogBinVariable is how the migration's own sessions spell sql_log_bin. A digest keeps the case of an identifier, so
// ReadLogBinAssignments can tell their statements from those of other clients.
const LogBinVariable = "SQL_Log_bin"

const (
	// The digest of CREATE or ALTER has the start of a program's body, which outlasts a DROP.
	logBinAssignmentsQuery = "SELECT SUM(COUNT_STAR - SUM_ERRORS), UNIX_TIMESTAMP(MAX(LAST_SEEN)) FROM performance_schema.events_statements_summary_by_digest " +
		"WHERE SUBSTRING_INDEX(DIGEST_TEXT, ' ', 1) IN ('SET', 'CREATE', 'ALTER') AND SUM_ERRORS < COUNT_STAR AND LOCATE('sql_log_bin', " +
		"LOWER(REPLACE(DIGEST_TEXT, '" + LogBinVariable + "', '')))"
	// The procedures of sys turn the variable off only for their own temporary tables and settings.
	executedProgramsQuery = "SELECT OBJECT_TYPE, LOWER(OBJECT_SCHEMA), LOWER(OBJECT_NAME), COUNT_STAR + COUNT_STATEMENTS FROM performance_schema.events_statements_summary_by_program " +
		"WHERE OBJECT_TYPE IN ('PROCEDURE', 'EVENT') AND OBJECT_SCHEMA NOT IN ('sys', 'mysql') AND COUNT_STAR + COUNT_STATEMENTS > 0"
	logBinProgramsQuery = "SELECT 'PROCEDURE', LOWER(ROUTINE_SCHEMA), LOWER(ROUTINE_NAME) FROM information_schema.ROUTINES WHERE LOCATE('sql_log_bin', LOWER(ROUTINE_DEFINITION)) " +
		"UNION ALL SELECT 'EVENT', LOWER(EVENT_SCHEMA), LOWER(EVENT_NAME) FROM information_schema.EVENTS WHERE LOCATE('sql_log_bin', LOWER(EVENT_DEFINITION))"
	// sessionsByVariableQuery omits background threads, which have no connection type.
	sessionsByVariableQuery = "SELECT t.PROCESSLIST_ID, t.PROCESSLIST_USER, t.PROCESSLIST_HOST FROM performance_schema.variables_by_thread v " +
		"JOIN performance_schema.threads t USING (THREAD_ID) WHERE t.CONNECTION_TYPE IS NOT NULL AND v.VARIABLE_NAME = '%s' AND %s"
)

// ReadLogBinAssignments returns a text that changes whenever another client assigns to sql_log_bin, or a procedure or event that names it runs.
// It is empty if performance_schema shows neither, or the account cannot read it.
func (c *Conn) ReadLogBinAssignments(ctx context.Context) (string, error) {
	rows, err := c.Query(ctx, logBinAssignmentsQuery)
	if len(rows) == 0 {
		return "", ignoreRejection(err)
	}
	statementCount, err := c.countLogBinProgramStatements(ctx)
	if statementCount > 0 {
		rows[0] = append(rows[0], strconv.FormatUint(statementCount, 10))
	}
	return strings.TrimSpace(strings.Join(rows[0], " ")), ignoreRejection(err)
}

// countLogBinProgramStatements covers the statements of programs, which have no digest. Only procedures and events can make the assignment.
func (c *Conn) countLogBinProgramStatements(ctx context.Context) (statementCount uint64, err error) {
	executed, err := c.Query(ctx, executedProgramsQuery)
	if len(executed) == 0 {
		return 0, err
	}
	programs, err := c.Query(ctx, logBinProgramsQuery)
	for _, row := range executed {
		if slices.ContainsFunc(programs, func(program []string) bool { return slices.Equal(program, row[:3]) }) {
			count, _ := strconv.ParseUint(row[3], 10, 64)
			statementCount += count
		}
	}
	return statementCount, err
}

// ListUnloggedSessions describes the sessions of other clients that have sql_log_bin off, if the account can see them.
func (c *Conn) ListUnloggedSessions(ctx context.Context) ([]string, error) {
	return c.listSessionsByVariable(ctx, "sql_log_bin", "v.VARIABLE_VALUE = 'OFF'")
}

// ListSessionsInOtherZones is ListUnloggedSessions for a time_zone whose offset differs from the global one's in January or July.
func (c *Conn) ListSessionsInOtherZones(ctx context.Context) ([]string, error) {
	const hasOtherOffset = "CONVERT_TZ(CONCAT(YEAR(NOW()), '%s'), v.VARIABLE_VALUE, @@global.time_zone) <> CONCAT(YEAR(NOW()), '%[1]s')"
	return c.listSessionsByVariable(ctx, "time_zone", "("+fmt.Sprintf(hasOtherOffset, "-01-15 12:00:00")+" OR "+fmt.Sprintf(hasOtherOffset, "-07-15 12:00:00")+")")
}

// listSessionsByVariable makes the server build all variables of all sessions, so it is too slow for a freeze.
func (c *Conn) listSessionsByVariable(ctx context.Context, name, condition string) (sessions []string, err error) {
	rows, err := c.Query(ctx, fmt.Sprintf(sessionsByVariableQuery, name, condition))
	for _, row := range rows {
		if id, _ := strconv.ParseUint(row[0], 10, 64); !c.usage.ownsSession(row[0]) && !c.HasClosedSession(id) {
			sessions = append(sessions, fmt.Sprintf("connection %s of %s@%s", row[0], row[1], row[2]))
		}
	}
	return sessions, ignoreRejection(err)
}

func ignoreRejection(err error) error {
	if IsRejection(err) {
		return nil
	}
	return err
}
