package source

import (
	"errors"
	"io"
	"net"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// ErrRetry marks a condition of the source that passes by itself.
var ErrRetry = errors.New("the operation can be retried")

// GetErrorNumber returns the MySQL error number in the chain of err, or 0.
func GetErrorNumber(err error) uint16 {
	if serverError, ok := errors.AsType[*mysql.MyError](err); ok {
		return serverError.Code
	}
	return 0
}

// IsAccessDenied reports whether the source refused a statement for lack of a privilege.
func IsAccessDenied(err error) bool {
	switch GetErrorNumber(err) {
	case mysql.ER_DBACCESS_DENIED_ERROR, mysql.ER_ACCESS_DENIED_ERROR, mysql.ER_TABLEACCESS_DENIED_ERROR,
		mysql.ER_COLUMNACCESS_DENIED_ERROR, mysql.ER_SPECIFIC_ACCESS_DENIED_ERROR, mysql.ER_PROCACCESS_DENIED_ERROR:
		return true
	default:
		return false
	}
}

// IsConnectionLimit reports whether a login failed because the source or the account has too many connections.
func IsConnectionLimit(err error) bool {
	number := GetErrorNumber(err)
	return number == mysql.ER_CON_COUNT_ERROR || number == mysql.ER_TOO_MANY_USER_CONNECTIONS || number == mysql.ER_USER_LIMIT_REACHED
}

// IsQueryTimeout reports whether a query exceeded its MAX_EXECUTION_TIME, which leaves its transaction open.
func IsQueryTimeout(err error) bool { return GetErrorNumber(err) == sqlerror.QueryTimeout }

// IsTablespaceDiscarded reports whether a read followed DISCARD TABLESPACE.
func IsTablespaceDiscarded(err error) bool {
	return GetErrorNumber(err) == mysql.ER_TABLESPACE_DISCARDED
}

// IsCausedByDDL reports whether a read of a snapshot failed because of later DDL.
func IsCausedByDDL(err error) bool {
	return errors.Is(err, ErrDefinitionChanged) || GetErrorNumber(err) == sqlerror.TableDefinitionStale
}

// IsTransient reports whether the operation that returned err may succeed on a new connection
// without an operator's action.
func IsTransient(err error) bool {
	if number := GetErrorNumber(err); number != 0 {
		switch number {
		case mysql.ER_CON_COUNT_ERROR, mysql.ER_SERVER_SHUTDOWN, mysql.ER_ABORTING_CONNECTION, mysql.ER_NET_READ_ERROR,
			mysql.ER_NET_READ_INTERRUPTED, mysql.ER_NET_ERROR_ON_WRITE, mysql.ER_NET_WRITE_INTERRUPTED,
			mysql.ER_TOO_MANY_USER_CONNECTIONS, mysql.ER_USER_LIMIT_REACHED, sqlerror.LockWaitTimeout, sqlerror.Deadlock,
			sqlerror.QueryInterrupted, sqlerror.OptionPrevents, sqlerror.TableDefinitionStale,
			sqlerror.QueryTimeout, sqlerror.SessionWasKilled, sqlerror.ClientInteractionTimeout, errorMariaDBConnectionKilled:
			return true
		}
		return false
	}
	if _, ok := errors.AsType[*net.OpError](err); ok {
		return true
	}
	return errors.Is(err, ErrRetry) || errors.Is(err, mysql.ErrBadConn) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// IsRejection reports whether the source has answered a statement with an error that a retry would get too.
func IsRejection(err error) bool {
	number := GetErrorNumber(err)
	return number == sqlerror.OptionPrevents || number != 0 && !IsTransient(err)
}

const errorMariaDBConnectionKilled = 1927
