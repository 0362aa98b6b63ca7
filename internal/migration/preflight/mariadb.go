package preflight

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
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

// ErrExemptProcedure is wrapped by the result of RejectExemptProcedures.
var ErrExemptProcedure = errors.New("any caller could write despite read_only")

// ExemptProcedureHint is the remedy for ErrExemptProcedure.
const ExemptProcedureHint = "give the migration an account of its own, or stop all writes yourself and cut over with --external-fence"

// RejectExemptProcedures fails if a procedure runs as the source account, which keeps its exemption from read_only under the fence.
// The tables of a function, trigger or view are locked with the privileges of the statement that uses it.
func RejectExemptProcedures(ctx context.Context, conn *source.Conn) error {
	rows, err := conn.Query(ctx, "SELECT ROUTINE_SCHEMA, ROUTINE_NAME FROM information_schema.ROUTINES "+
		"WHERE ROUTINE_TYPE IN ('PROCEDURE', 'PACKAGE BODY') AND SECURITY_TYPE = 'DEFINER' AND BINARY DEFINER = BINARY CURRENT_USER() LIMIT 1")
	if err != nil || len(rows) == 0 {
		return err
	}
	return fmt.Errorf("the source account is the definer of procedure %s.%s, so %w", catalog.QuoteIdentifier(rows[0][0]), catalog.QuoteIdentifier(rows[0][1]), ErrExemptProcedure)
}

func (c *checker) checkMariaDBFence(ctx context.Context) error {
	if err := RejectExemptProcedures(ctx, c.conn); errors.Is(err, ErrExemptProcedure) {
		c.addWarning("fence", err.Error(), ExemptProcedureHint)
	} else if err != nil {
		return err
	}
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
