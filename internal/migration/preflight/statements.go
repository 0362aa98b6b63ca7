package preflight

import (
	"context"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/lexer"
)

// StatementChecker plans statements without executing them.
type StatementChecker interface {
	CheckStatement(ctx context.Context, schema *catalog.Catalog, database, sqlMode, text string) error
}

// recordedStatementsQuery adds the open prepared statements, which the digest table lacks. It omits texts that were cut at 1 KiB.
const recordedStatementsQuery = `SELECT *, @@global.sql_mode FROM (
  SELECT SCHEMA_NAME, QUERY_SAMPLE_TEXT, COUNT_STAR, FALSE FROM performance_schema.events_statements_summary_by_digest
    WHERE SUM_ERRORS < COUNT_STAR AND QUERY_SAMPLE_TEXT NOT LIKE '%%...'
  UNION ALL SELECT t.PROCESSLIST_DB, p.SQL_TEXT, SUM(p.COUNT_EXECUTE), TRUE
    FROM performance_schema.prepared_statements_instances p JOIN performance_schema.threads t ON t.THREAD_ID = p.OWNER_THREAD_ID
    WHERE LENGTH(p.SQL_TEXT) <= 1020 GROUP BY 1, 2
) statements (name, text, execution_count, is_prepared) WHERE name IN (%s) ORDER BY execution_count DESC LIMIT %d`

// checkRecordedStatements plans the statements that the source has executed most often.
func (c *checker) checkRecordedStatements(ctx context.Context, schema *catalog.Catalog) error {
	const maxStatementCount, maxListedSize = 2000, 300
	if c.options.Statements == nil || c.conn.Dialect() != source.MySQL8 || len(c.report.Databases) == 0 {
		return nil
	}
	rows, err := c.conn.Query(ctx, fmt.Sprintf(recordedStatementsQuery, source.FormatStringList(c.report.Databases), maxStatementCount))
	if source.IsAccessDenied(err) {
		c.addWarning("statements", "the source's digest table cannot be read, so they are not checked", "grant SELECT ON performance_schema.* to the source account")
		return nil
	}
	for _, row := range rows {
		database, text, executionCount, isPrepared, sqlMode := row[0], strings.ToValidUTF8(row[1], "_"), row[2], row[3] == "1", row[4]
		mode := lexer.Mode{NoBackslashEscapes: lexer.ParseMode(sqlMode).NoBackslashEscapes}
		if !proxy.IsShadowValidated(text, mode) {
			continue
		}
		c.report.StatementCount++
		// Parameters are planned as NULL, which can cause other errors.
		err := c.options.Statements.CheckStatement(ctx, schema, database, sqlMode, text)
		if rehearsal.IsRejection(err, text) && c.needsOtherSQLMode(ctx, database, sqlMode, text, err) {
			err = c.options.Statements.CheckStatement(ctx, schema, database, "", text)
		}
		if rehearsal.IsRejection(err, text) && (!isPrepared || sqlerror.HasNumber(err, sqlerror.NotSupportedYet)) {
			c.addWarning("statement "+lexer.Redact(text, mode, maxListedSize), fmt.Sprintf("the cluster refuses it with %s (executions on the source: %s)",
				rehearsal.DescribeRejection(err, text, mode), executionCount), "change the application before the cutover")
		}
	}
	return err
}

// needsOtherSQLMode reports whether the source, in its global mode, also rejects text with clusterError. It has executed the
// statement, so the session then had another mode, which the digest table does not show.
func (c *checker) needsOtherSQLMode(ctx context.Context, database, globalMode, text string, clusterError error) bool {
	if sqlerror.HasNumber(clusterError, sqlerror.NotSupportedYet) {
		return false
	}
	return sqlerror.HasNumber(clusterError, source.GetErrorNumber(source.PrepareInSQLMode(ctx, c.options.Source, database, globalMode, text)))
}
