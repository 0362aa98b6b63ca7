package mysqltest

import (
	"context"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// ReadExecutedGTIDSet returns gtid_executed, or the set that a cluster has for the position of MariaDB.
func ReadExecutedGTIDSet(ctx context.Context, queryer sqlclient.Queryer) (gtid.Set, error) {
	set, err := sqlclient.ReadGTIDSet(ctx, queryer, "gtid_executed")
	if sqlclient.GetErrorNumber(err) != sqlerror.UnknownVariable {
		return set, err
	}
	values, err := sqlclient.QueryColumn(ctx, queryer, "SELECT @@gtid_binlog_pos")
	if err != nil {
		return set, err
	}
	return binlog.ParseMariaDBPosition(values[0])
}
