package preflight

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
)

// checkPrivileges reports whether the account can read the whole schema.
func (c *checker) checkPrivileges(ctx context.Context) (bool, error) {
	access, err := c.conn.ReadOwnAccess(ctx)
	if err != nil {
		return false, err
	}
	canReadSchema := true
	for _, required := range []struct {
		privilege accounts.Privilege
		purpose   string
	}{
		{accounts.ReplicationSlave, "to read the change stream"},
		{accounts.ReplicationClient, "to see binlog filters and replication channels"},
		{accounts.Process, "to see the statements that wait for a snapshot's reads"},
	} {
		if !access.HasGlobal(required.privilege) {
			c.addError(required.privilege.String(), "the account needs this privilege "+required.purpose, c.formatGrant(required.privilege.String(), "*.*"))
		}
	}
	if !access.HasGlobal(accounts.Select) && len(c.options.Databases) == 0 {
		c.addError("SELECT", "without it on *.* the account may not see every database", c.formatGrant("SELECT", "*.*")+", or pass --databases")
	}
	if !access.HasGlobal(accounts.Select, "SHOW_ROUTINE") {
		c.addError("SHOW_ROUTINE", "without it MySQL hides stored routines", c.formatGrant(c.conn.Profile().Privileges.ShowRoutines, "*.*"))
		canReadSchema = false
	}
	for _, database := range c.report.Databases {
		quoted := catalog.QuoteIdentifier(database)
		required := accounts.Select | accounts.ShowView | accounts.Trigger | accounts.Event
		if !access.HasGlobal(accounts.Reload) {
			// Without the global lock, a snapshot locks the tables.
			required |= accounts.LockTables
		}
		if !access.HasOnDatabase(required, database) {
			c.addError("DATABASE "+quoted, "the account needs "+required.String()+" on it; MySQL hides the objects that an account may not use",
				c.formatGrant(required.String(), quoted+".*"))
			canReadSchema = false
		}
	}
	if !access.HasGlobal(accounts.Super, "SYSTEM_VARIABLES_ADMIN") && !c.conn.Profile().HasReadOnlyAdminPrivilege {
		c.addWarning("SYSTEM_VARIABLES_ADMIN", "without it the cutover cannot fence the source",
			c.formatGrant(c.conn.Profile().Privileges.SetVariables, "*.*")+", or stop all writes yourself and cut over with --external-fence")
	}
	if _, err := c.conn.CountPreparedXA(ctx); errors.Is(err, source.ErrXARecoverDenied) {
		c.addWarning("XA_RECOVER_ADMIN", "without it the load cannot wait for prepared XA transactions, and the stream stops if one commits later",
			c.formatGrant("XA_RECOVER_ADMIN", "*.*")+" if the application uses XA")
	} else if err != nil {
		return false, err
	}
	return canReadSchema, nil
}

// checkAccount repeats checkPrivileges for a running migration, which would drop the objects that the account no longer sees.
func (c *checker) checkAccount(ctx context.Context) error {
	_, err := c.checkPrivileges(ctx)
	return err
}

func (c *checker) formatGrant(privileges, object string) string {
	return "GRANT " + privileges + " ON " + object + " TO the account " + catalog.QuoteString(c.options.Source.User)
}

// checkDefiners reports the objects that run as an account which is not migrated. It must follow checkAccounts.
func (c *checker) checkDefiners(schema *catalog.Catalog) {
	if len(c.accountFailures) == 0 || c.options.HasAccount == nil {
		return
	}
	for _, object := range schema.AllObjects() {
		definer := accounts.Name{User: object.DefinerUser, Host: strings.ToLower(object.DefinerHost)}
		if c.accountFailures[definer] != nil && !object.SecurityInvoker && slices.Contains(c.report.Databases, object.Database) && !c.options.HasAccount(definer) {
			c.addOmission(strings.ToLower(string(object.Kind)), object.Database+"."+object.Name, string(object.Kind)+" "+catalog.QuoteQualifiedName(object.Database, object.Name),
				"its definer "+definer.String()+" is not carried, so its use gets error 1449 on the cluster",
				"create it again on the source with another definer, or create that account on the cluster with the privileges that the object needs")
		}
	}
}
