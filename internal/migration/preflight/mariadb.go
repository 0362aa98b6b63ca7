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
// without a binlog event, to end their sessions, and to create the fence triggers.
func ValidateMariaDBFencePrivileges(ctx context.Context, conn *source.Conn) error {
	grants, err := conn.ListOwnMariaDBGrants(ctx)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc([]string{mariadb.ReadOnlyAdmin, "SUPER", "SELECT", "TRIGGER", "RELOAD"}, func(privilege string) bool {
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

// checkMariaDBReplication refuses a replica, whose filters and parallel appliers are not checked.
func (c *checker) checkMariaDBReplication(ctx context.Context) error {
	count, err := CountMariaDBPrimaries(ctx, c.conn)
	if source.IsAccessDenied(err) {
		c.addError("SLAVE MONITOR", "the account needs this privilege to see replication connections", c.formatGrant("SLAVE MONITOR", "*.*"))
		return nil
	} else if count > 0 {
		c.addError("replication", "the source is a replica, which is not supported for MariaDB", "migrate from its primary, or run RESET SLAVE ALL if it has become one")
	}
	return err
}
