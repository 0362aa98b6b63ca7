package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/migration/source"
)

// ErrMariaDBFencePrivileges is wrapped by the result of ValidateMariaDBFencePrivileges.
var ErrMariaDBFencePrivileges = errors.New("the source account cannot fence MariaDB")

// ValidateMariaDBFencePrivileges requires the privileges to set read_only, to take the exemption from it away from other accounts
// without a binlog event, to end their sessions, and to create the fence's role and triggers.
func ValidateMariaDBFencePrivileges(ctx context.Context, conn *source.Conn) error {
	if row, err := conn.QueryRow(ctx, "SELECT CURRENT_ROLE()", 1); err != nil {
		return err
	} else if row[0] != "" && row[0] != mariadb.FenceRole {
		return fmt.Errorf("%w while it has a default role, which the fence's own role would replace; it needs its privileges directly", ErrMariaDBFencePrivileges)
	}
	grants, err := conn.ListOwnMariaDBGrants(ctx)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc([]string{mariadb.ReadOnlyAdmin, "SUPER", "SELECT", "TRIGGER", "RELOAD", "CREATE USER"}, func(privilege string) bool {
		return slices.ContainsFunc(grants, func(grant mariadb.Grant) bool { return grant.HasGlobal(privilege) && grant.Option != "" })
	})
	if len(missing) > 0 {
		return fmt.Errorf("%w without %s ON *.* WITH GRANT OPTION", ErrMariaDBFencePrivileges, strings.Join(missing, ", "))
	}
	return nil
}

func (c *checker) checkMariaDBFence(ctx context.Context) error {
	err := ValidateMariaDBFencePrivileges(ctx, c.conn)
	if errors.Is(err, ErrMariaDBFencePrivileges) {
		c.addWarning("fence", err.Error(), "grant them, or stop all writes yourself and cut over with --external-fence")
		return nil
	}
	return err
}

// CountMariaDBPrimaries returns the number of the source's replication connections.
func CountMariaDBPrimaries(ctx context.Context, conn *source.Conn) (int, error) {
	rows, err := conn.Query(ctx, "SHOW ALL SLAVES STATUS")
	return len(rows), err
}

// checkMariaDBReplication refuses a replica, whose filters and parallel appliers are not checked, and an account that cannot run Profile.ReaderSetup.
func (c *checker) checkMariaDBReplication(ctx context.Context) error {
	if err := c.conn.Execute(ctx, "SET sql_log_bin = @@sql_log_bin"); source.IsAccessDenied(err) {
		c.addError("BINLOG ADMIN", "without this privilege a snapshot keeps its metadata locks, and DDL would block the application during the whole load", c.formatGrant("BINLOG ADMIN", "*.*"))
	} else if err != nil {
		return err
	}
	count, err := CountMariaDBPrimaries(ctx, c.conn)
	if source.IsAccessDenied(err) {
		c.addError("SLAVE MONITOR", "the account needs this privilege to see replication connections", c.formatGrant("SLAVE MONITOR", "*.*"))
		return nil
	} else if count > 0 {
		c.addError("replication", "the source is a replica, which is not supported for MariaDB", "migrate from its primary, or run RESET SLAVE ALL if it has become one")
	}
	return err
}

// validateMariaDBApplier requires the privileges with which the leader executes the reverse stream.
func validateMariaDBApplier(ctx context.Context, conn *source.Conn) error {
	grants, err := conn.ListOwnMariaDBGrants(ctx)
	missing := slices.DeleteFunc([]string{mariadb.ReadOnlyAdmin, "SUPER", "ALTER", "CREATE", "DROP", "INDEX", "INSERT"}, func(privilege string) bool {
		return slices.ContainsFunc(grants, func(grant mariadb.Grant) bool { return grant.HasGlobal(privilege) })
	})
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("the source account cannot apply the cluster's changes without %s ON *.*", strings.Join(missing, ", "))
	}
	return err
}
