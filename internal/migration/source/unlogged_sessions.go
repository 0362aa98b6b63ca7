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
	// unloggedSessionsQuery omits background threads, which have no connection type.
	unloggedSessionsQuery = "SELECT t.PROCESSLIST_ID, t.PROCESSLIST_USER, t.PROCESSLIST_HOST FROM performance_schema.variables_by_thread v " +
		"JOIN performance_schema.threads t USING (THREAD_ID) WHERE v.VARIABLE_NAME = 'sql_log_bin' AND v.VARIABLE_VALUE = 'OFF' AND t.CONNECTION_TYPE IS NOT NULL"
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
// The server builds all variables of all sessions for it, so it is too slow for a freeze.
func (c *Conn) ListUnloggedSessions(ctx context.Context) (sessions []string, err error) {
	rows, err := c.Query(ctx, unloggedSessionsQuery)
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
