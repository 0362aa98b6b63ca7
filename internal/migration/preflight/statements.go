package preflight

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/plancache"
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

// RejectedStatement is a statement that the source has recorded and the cluster cannot plan.
type RejectedStatement struct {
	rehearsal.Finding
	// BlocksCutover is false for the statements of administration tools, and for errors that may depend on the session.
	BlocksCutover bool
}

// fallbackSQLModes are tried after the global mode, because the digest table does not show the mode of a session.
var fallbackSQLModes = []string{"", "ANSI_QUOTES,PIPES_AS_CONCAT,IGNORE_SPACE"}

func (c *checker) checkRecordedStatements(ctx context.Context, schema *catalog.Catalog) error {
	if c.options.Statements == nil {
		return nil
	}
	options := c.options
	options.Databases = c.report.Databases
	rejected, plannedCount, err := PlanRecordedStatements(ctx, c.conn, schema, options, false)
	if source.IsAccessDenied(err) {
		c.addWarning("statements", "the source's digest table cannot be read, so they are not checked", "grant SELECT ON performance_schema.* to the source account")
		return nil
	}
	if err != nil {
		return err
	}
	c.report.StatementCount = plannedCount
	for _, statement := range rejected {
		hint := "if an application sends it, change that before the cutover"
		if statement.BlocksCutover {
			hint = "change the application before the cutover, which otherwise needs --accept-refused-statements"
		}
		c.addWarning("statement "+statement.Statement,
			fmt.Sprintf("the cluster refuses it with %s (executions on the source: %d)", statement.Detail, statement.ExecutionCount), hint)
	}
	overflow, err := DescribeDigestOverflow(ctx, c.conn)
	if overflow != "" {
		c.addWarning("statements", overflow, DigestOverflowHint+"; the cutover otherwise needs --accept-refused-statements")
	}
	return err
}

// DigestOverflowHint is the remedy for a result of DescribeDigestOverflow.
const DigestOverflowHint = "run TRUNCATE performance_schema.events_statements_summary_by_digest on the source, or restart it with a larger " +
	"performance_schema_digests_size, and let the applications run"

// DescribeDigestOverflow returns "" unless PlanRecordedStatements misses statements because the digest table is full.
func DescribeDigestOverflow(ctx context.Context, conn *source.Conn) (string, error) {
	if !conn.Profile().HasStatementSamples {
		return "", nil
	}
	rows, err := conn.Query(ctx, "SELECT COUNT_STAR, @@global.performance_schema_digests_size FROM performance_schema.events_statements_summary_by_digest "+
		"WHERE SCHEMA_NAME IS NULL AND DIGEST IS NULL AND COUNT_STAR > 0")
	if len(rows) == 0 {
		return "", err
	}
	return fmt.Sprintf("the source's digest table is full at %s rows, so %s executed statements cannot be checked", rows[0][1], rows[0][0]), nil
}

// PlanRecordedStatements plans, with options.Statements, the statements that the source has executed most often in options.Databases.
// With isCutover, it omits those that cannot block a cutover, and spares the source their preparation.
func PlanRecordedStatements(ctx context.Context, conn *source.Conn, schema *catalog.Catalog, options Options, isCutover bool) (rejected []RejectedStatement, plannedCount int, err error) {
	const maxStatementCount, maxListedSize = 2000, 300
	if !conn.Profile().HasStatementSamples || len(options.Databases) == 0 {
		return nil, 0, nil
	}
	rows, err := conn.Query(ctx, fmt.Sprintf(recordedStatementsQuery, source.FormatStringList(options.Databases), maxStatementCount))
	if err != nil {
		return nil, 0, err
	}
	planner := statementPlanner{options: options, schema: schema}
	defer planner.close()
	for _, row := range rows {
		database, text, isPrepared, sqlMode := row[0], strings.ToValidUTF8(row[1], "_"), row[3] == "1", row[4]
		mode := lexer.Mode{NoBackslashEscapes: lexer.ParseMode(sqlMode).NoBackslashEscapes}
		if !proxy.IsShadowValidated(text, mode) || isCutover && !planner.mayBlockCutover(ctx, database, sqlMode, text) {
			continue
		}
		plannedCount++
		cause := planner.findRejection(ctx, database, sqlMode, text)
		isUnsupported := sqlerror.HasNumber(cause, sqlerror.NotSupportedYet)
		// Parameters are planned as NULL, which can cause other errors.
		if cause == nil || isPrepared && !isUnsupported {
			continue
		}
		executionCount, err := strconv.ParseUint(row[2], 10, 64)
		if err != nil {
			return nil, 0, fmt.Errorf("read the execution count of a recorded statement: %w", err)
		}
		isAdministrative := lexer.NewCursor(text, mode).Token.Is("SET") || rehearsal.NamesSystemSchema(text)
		rejected = append(rejected, RejectedStatement{
			Finding: rehearsal.Finding{
				Kind: rehearsal.KindRejected, Database: database, Statement: lexer.Redact(text, mode, maxListedSize),
				Digest:         fmt.Sprintf("%016x", plancache.ComputeDigest(text, mode)),
				ExecutionCount: executionCount, Detail: rehearsal.DescribeRejection(cause, text, mode),
			},
			BlocksCutover: !isAdministrative && (isUnsupported || sqlerror.HasNumber(cause, mysql.ER_PARSE_ERROR)),
		})
	}
	return rejected, plannedCount, context.Cause(ctx)
}

// statementPlanner compares the errors of the cluster and the source for recorded statements.
type statementPlanner struct {
	options Options
	schema  *catalog.Catalog
	// conn is nil until the source has to prepare a statement.
	conn *source.Conn
}

func (p *statementPlanner) close() {
	if p.conn != nil {
		p.conn.Close()
	}
}

func (p *statementPlanner) prepareOnSource(ctx context.Context, database, sqlMode, text string) (err error) {
	if p.conn == nil {
		if p.conn, err = source.Connect(ctx, p.options.Source); err != nil {
			return err
		}
	}
	return p.conn.PrepareInSQLMode(ctx, database, sqlMode, text)
}

// mayBlockCutover reports whether the cluster parses text in no sql_mode, or does not support it in the first that parses it.
func (p *statementPlanner) mayBlockCutover(ctx context.Context, database, globalMode, text string) bool {
	for _, sqlMode := range append([]string{globalMode}, fallbackSQLModes...) {
		if err := p.options.Statements.CheckStatement(ctx, p.schema, database, sqlMode, text); !sqlerror.HasNumber(err, mysql.ER_PARSE_ERROR) {
			return sqlerror.HasNumber(err, sqlerror.NotSupportedYet)
		}
	}
	return true
}

// findRejection returns the cluster's first error for text that the source does not share, or nil. It tries the next sql_mode
// while both sides fail, and returns nil if the cluster accepts text in that one.
func (p *statementPlanner) findRejection(ctx context.Context, database, globalMode, text string) (rejection error) {
	for _, sqlMode := range append([]string{globalMode}, fallbackSQLModes...) {
		err := p.options.Statements.CheckStatement(ctx, p.schema, database, sqlMode, text)
		if !rehearsal.IsRejection(err, text) {
			return nil
		} else if sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
			return err
		}
		sourceErr := p.prepareOnSource(ctx, database, sqlMode, text)
		if !sqlerror.HasNumber(err, source.GetErrorNumber(sourceErr)) {
			rejection = cmp.Or(rejection, err)
		}
		if sourceErr == nil {
			break
		}
	}
	return rejection
}
