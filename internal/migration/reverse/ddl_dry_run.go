package reverse

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/statemachine"
)

// CheckSourceSyntax refuses DDL that the old source cannot parse, or cannot execute on an empty copy of its table.
// A source that does not answer in time refuses nothing, so that the cluster does not depend on it.
func CheckSourceSyntax(ctx context.Context, applied *statemachine.State, dryRun ddl.DryRun) error {
	const timeout = 3 * time.Second
	current, err := state.Read(applied)
	if err != nil || current.Reverse == nil || current.GetPortableSourceName() != "" || current.ServerUUID != gtid.FormatUUID(applied.ServerUUID) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil
	}
	defer conn.Close()
	if cause := findParseError(ctx, conn, dryRun); cause != "" {
		return ddl.NewReplayError("a statement that MySQL cannot parse (%s)", cause)
	}
	if cause := findExecutionError(ctx, conn, dryRun); cause != nil {
		return ddl.NewReplayError("a statement that MySQL rejects (%s)", cause)
	}
	return nil
}

func findParseError(ctx context.Context, conn *source.Conn, dryRun ddl.DryRun) string {
	const errorParseInDigest = 3676
	// The parser needs some default database, and the source may not have created the statement's yet.
	err := conn.Execute(ctx, "USE mysql", "SET sql_mode = "+catalog.QuoteString(dryRun.SQLMode), fmt.Sprintf("SET @digest = STATEMENT_DIGEST(_utf8mb4 x'%x')", dryRun.SQL))
	if source.GetErrorNumber(err) != errorParseInDigest {
		return ""
	}
	_, cause, _ := strings.Cut(err.Error(), "digest function: ")
	isInCause := func(text string) bool { return strings.Contains(strings.ToLower(cause), text) }
	// These errors depend on the default database or the account. Those of a table may also depend on the session's settings.
	mayBeContextual := !dryRun.IsProgram || slices.ContainsFunc([]string{"mysql", "access", "denied", "database", "schema", "table", "character", "collation"}, isInCause)
	if mayBeContextual && !isInCause("error in your sql syntax") && !isInCause("unknown system variable") {
		return ""
	}
	return cause
}

// errorEncryptionClause rejects ENCRYPTION for a temporary table, also with the value 'N'.
const errorEncryptionClause = 3833

// inconclusiveErrors can occur only because the copy is temporary, or because the session is not the applier's.
var inconclusiveErrors = []uint16{
	mysql.ER_ALTER_OPERATION_NOT_SUPPORTED, mysql.ER_ALTER_OPERATION_NOT_SUPPORTED_REASON, mysql.ER_OPTION_PREVENTS_STATEMENT, mysql.ER_TOO_BIG_ROWSIZE,
	mysql.ER_ILLEGAL_HA, mysql.ER_ILLEGAL_HA_CREATE_OPTION, mysql.ER_LOCK_WAIT_TIMEOUT, mysql.ER_QUERY_INTERRUPTED, mysql.ER_SERVER_SHUTDOWN, mysql.ER_RECORD_FILE_FULL,
	mysql.ER_NET_PACKET_TOO_LARGE, mysql.ER_GET_ERRNO, mysql.ER_CANT_CREATE_TABLE, mysql.ER_INVALID_CHARACTER_STRING, mysql.ER_CANT_EXECUTE_IN_READ_ONLY_TRANSACTION,
	mysql.ER_UNSUPPORTED_EXTENSION, errorEncryptionClause,
	sqlerror.CheckConstraintDuplicateName, // The real table has the same names.
}

// findExecutionError runs the statement on a temporary table, which hides the real one from this session and which the fence allows.
func findExecutionError(ctx context.Context, conn *source.Conn, dryRun ddl.DryRun) error {
	if dryRun.Table == nil {
		return nil
	}
	preparation, statement := []string{
		"SET " + source.LogBinVariable + " = 0, sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+00:00', lock_wait_timeout = 1, explicit_defaults_for_timestamp = ON, sql_require_primary_key = OFF",
		"SET /*!80030 sql_generate_invisible_primary_key = OFF, */ default_tmp_storage_engine = InnoDB", "USE " + catalog.QuoteIdentifier(dryRun.Table.Database),
	}, dryRun.TemporarySQL
	if statement == "" {
		preparation, statement = append(preparation, "CREATE TEMPORARY"+strings.TrimPrefix(ddl.FormatCreateTableIn(dryRun.Table, 0, time.UTC), "CREATE")), dryRun.SQL
	}
	if conn.Execute(ctx, append(preparation, "SET sql_mode = "+catalog.QuoteString(dryRun.SQLMode))...) != nil {
		return nil
	}
	if dryRun.TemporarySQL != "" {
		row, err := conn.QueryRow(ctx, "SELECT @@collation_database", 1)
		if err != nil {
			return nil
		}
		// Before MySQL 8.0.30, the names of utf8mb3 start with utf8_.
		if collation, _ := catalog.LookupCollation(row[0]); collation != dryRun.DatabaseCollation {
			return nil
		}
	}
	if err := conn.Execute(ctx, statement); source.IsRejection(err) && !source.IsAccessDenied(err) && !slices.Contains(inconclusiveErrors, source.GetErrorNumber(err)) {
		return err
	}
	return nil
}
