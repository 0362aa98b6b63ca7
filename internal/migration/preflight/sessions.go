package preflight

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
)

// statementSessionsQuery omits background threads, which have no connection type.
const statementSessionsQuery = `SELECT t.PROCESSLIST_USER, t.PROCESSLIST_HOST, v.VARIABLE_VALUE, COUNT(*), MIN(t.PROCESSLIST_ID)
  FROM performance_schema.variables_by_thread v JOIN performance_schema.threads t USING (THREAD_ID)
  WHERE v.VARIABLE_NAME = 'binlog_format' AND v.VARIABLE_VALUE <> 'ROW' AND t.CONNECTION_TYPE IS NOT NULL AND @@global.binlog_format = 'ROW'
  GROUP BY 1, 2, 3 ORDER BY 1, 2, 3`

// checkStatementSessions finds the clients that have set binlog_format, or that connected before its global value became ROW.
func (c *checker) checkStatementSessions(ctx context.Context) error {
	if !c.conn.Profile().HasActivityStatistics || c.conn.Profile().LacksPerformanceSchema {
		return nil
	}
	rows, err := c.conn.Query(ctx, statementSessionsQuery)
	if source.IsAccessDenied(err) {
		c.addWarning("sessions", "their binlog_format cannot be read, so it is not checked", "grant SELECT ON performance_schema.* to the source account")
		return nil
	}
	for _, row := range rows {
		c.addWarning("sessions of "+row[0]+"@"+row[1],
			fmt.Sprintf("binlog_format is %s in %s of them, such as connection %s, so each table that they write may have to be copied again", row[2], row[3], row[4]),
			"reconnect them, and remove SET binlog_format from that client")
	}
	return err
}
