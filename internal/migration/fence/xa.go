package fence

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// drainXATransactions closes a gap in the fence: super_read_only stops neither XA PREPARE nor XA
// COMMIT of a transaction that has already written. It ends the sessions of open write transactions,
// and waits for the prepared ones, which outlive their sessions.
func (s Session) drainXATransactions(ctx context.Context) error {
	row, err := s.QueryRow(ctx, "SHOW GLOBAL STATUS LIKE 'Com_xa_start'", 2)
	if err != nil {
		return err
	} else if row[1] == "0" {
		return s.waitForRecoveredXATransactions(ctx)
	}
	// INNODB_TRX is current if it shows this session's transaction executing this very query.
	if err := s.Execute(ctx, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"); err != nil {
		return err
	}
	for {
		rows, err := s.Query(ctx, fmt.Sprintf("SELECT trx_mysql_thread_id, trx_rows_modified > 0 FROM information_schema.INNODB_TRX WHERE "+
			"trx_rows_modified > 0 OR (trx_mysql_thread_id = CONNECTION_ID() AND trx_query LIKE '%%%d%%')", time.Now().UnixNano()))
		if source.IsAccessDenied(err) {
			return fmt.Errorf("%w; the source runs XA transactions, so grant PROCESS and CONNECTION_ADMIN to the source account", err)
		} else if err != nil && source.GetErrorNumber(err) != sqlerror.CannotConvertString { // INNODB_TRX gives that while any statement has a supplementary character.
			return err
		}
		if err == nil && len(rows) == 1 && rows[0][1] == "0" {
			return s.Execute(ctx, "COMMIT")
		}
		for _, row := range rows {
			if id, _ := strconv.ParseUint(row[0], 10, 64); id != 0 && row[1] == "1" {
				if err := KillSession(ctx, s.Conn, id); err != nil {
					return err
				}
			}
		}
		if err := poll.Sleep(ctx, TransactionCacheIdleTime); err != nil {
			return fmt.Errorf("%w: XA transactions on the source are still open or prepared (see XA RECOVER)", context.Cause(ctx))
		}
	}
}

// waitForRecoveredXATransactions waits for those that were prepared before the source's last restart.
func (s Session) waitForRecoveredXATransactions(ctx context.Context) error {
	for {
		count, err := s.CountPreparedXA(ctx)
		if errors.Is(err, source.ErrXARecoverDenied) {
			var rows [][]string
			rows, err = s.Query(ctx, "SELECT 1 FROM information_schema.INNODB_TRX WHERE trx_mysql_thread_id = 0 AND trx_rows_modified > 0")
			if count = len(rows); source.IsAccessDenied(err) {
				return nil // The cutover still finds those that the stream has seen.
			} else if source.GetErrorNumber(err) == sqlerror.CannotConvertString {
				count, err = 1, nil
			}
		}
		if err != nil || count == 0 {
			return err
		}
		if err := poll.Sleep(ctx, TransactionCacheIdleTime); err != nil {
			return fmt.Errorf("%w: XA transactions on the source are still prepared (see XA RECOVER)", context.Cause(ctx))
		}
	}
}
