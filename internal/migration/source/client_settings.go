package source

import (
	"context"
	"fmt"
	"strconv"
	"strings"
)

// LogBinVariable is how the migration's own sessions spell sql_log_bin. A digest keeps the case of an identifier, so
// ReadLogBinAssignments can tell their statements from those of other clients.
const LogBinVariable = "SQL_Log_bin"

const (
	logBinAssignmentsQuery = "SELECT SUM(COUNT_STAR - SUM_ERRORS), UNIX_TIMESTAMP(MAX(LAST_SEEN)) FROM performance_schema.events_statements_summary_by_digest " +
		"WHERE LEFT(DIGEST_TEXT, 4) = 'SET ' AND LOCATE('sql_log_bin', LOWER(REPLACE(DIGEST_TEXT, '" + LogBinVariable + "', ''))) AND SUM_ERRORS < COUNT_STAR"
	// sessionsByVariableQuery omits background threads, which have no connection type.
	sessionsByVariableQuery = "SELECT t.PROCESSLIST_ID, t.PROCESSLIST_USER, t.PROCESSLIST_HOST FROM performance_schema.variables_by_thread v " +
		"JOIN performance_schema.threads t USING (THREAD_ID) WHERE t.CONNECTION_TYPE IS NOT NULL AND v.VARIABLE_NAME = '%s' AND %s"
)

// ReadLogBinAssignments returns a text that changes whenever another client assigns to sql_log_bin. It is empty if the
// digest table has no such statement, or the account cannot read that table.
func (c *Conn) ReadLogBinAssignments(ctx context.Context) (string, error) {
	rows, err := c.Query(ctx, logBinAssignmentsQuery)
	if len(rows) == 0 {
		return "", ignoreRejection(err)
	}
	return strings.TrimSpace(strings.Join(rows[0], " ")), nil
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
