package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/commit"
)

// ValidateOmissions returns an error that names each setting, account and object of the source that the cluster would lack,
// unless it is in options.Exclusions. options.Databases must list every migrated database.
func ValidateOmissions(ctx context.Context, conn *source.Conn, server *load.ServerState, schema *catalog.Catalog, options Options) error {
	c := &checker{options: options, conn: conn, report: Report{Databases: options.Databases}}
	if err := c.checkOmissions(ctx, server); err != nil {
		return err
	}
	if err := cmp.Or(c.checkBinlogFilters(ctx), c.checkAccount(ctx)); err != nil {
		return err
	}
	c.checkDefinitions(ctx, schema)
	return c.report.Err()
}

func (c *checker) checkServerState(ctx context.Context) error {
	server, err := load.ReadServerState(ctx, c.conn)
	if err != nil {
		return err
	}
	return c.checkOmissions(ctx, server)
}

func (c *checker) checkOmissions(ctx context.Context, server *load.ServerState) error {
	c.checkSettings(server)
	c.checkAccounts(server)
	if !c.conn.Profile().HasServerOptions {
		return nil
	}
	if err := c.checkEvents(ctx); err != nil {
		return err
	}
	return cmp.Or(c.checkExtensions(ctx), c.checkLibraries(ctx))
}

func (c *checker) checkLibraries(ctx context.Context) error {
	if !c.conn.Profile().HasLibraries || len(c.report.Databases) == 0 {
		return nil
	}
	rows, err := c.conn.Query(ctx, "SELECT LIBRARY_SCHEMA, LIBRARY_NAME FROM information_schema.LIBRARIES WHERE LIBRARY_SCHEMA IN ("+
		source.FormatStringList(c.report.Databases)+")")
	for _, row := range rows {
		c.addOmission(kindLibrary, row[0]+"."+row[1], "LIBRARY "+catalog.QuoteQualifiedName(row[0], row[1]),
			"it is not carried, because the cluster runs only SQL programs", "drop it on the source")
	}
	return err
}

func (c *checker) checkSettings(server *load.ServerState) {
	for _, setting := range server.Settings.Unsupported {
		hint := "make the application independent of it, and change it on the source"
		if setting.Name == "time_zone" {
			hint = "name the same zone, as in " + c.conn.Profile().FormatSettingHint("time_zone = 'Europe/Berlin' (load the zone tables with mysql_tzinfo_to_sql first)")
		}
		c.addOmission(kindSetting, setting.Name, setting.Name, setting.Reason, hint)
	}
	names := slices.DeleteFunc(slices.Clone(server.Settings.Unclassified), func(name string) bool {
		known := c.conn.Profile().Settings
		_, isNotable := known.CoveredDefaults[name]
		return known.ListsAllNotable && !isNotable
	})
	if len(names) > 0 {
		c.addWarning(strings.Join(names, ", "), "these variables are not part of MySQL 8.0 or 8.4, and are not carried", "check that the application does not depend on them")
	}
}

func (c *checker) checkAccounts(server *load.ServerState) {
	if len(server.AccountNames) == 0 {
		c.addOmission(kindSchema, "mysql", "accounts", "the account cannot read the mysql database, so no account is carried, "+
			"and components and loadable functions are not checked", "GRANT SELECT ON mysql.*, or create the accounts on the cluster")
	}
	// The cutover commits the counters and the migration's record with them.
	const limit = commit.MaxTransactionSize * 7 / 8
	if c.accountsSize = server.GetAccountsSize(); c.accountsSize > limit {
		c.addError("accounts", fmt.Sprintf("they take %d MiB with their grants, and the limit is %d MiB", c.accountsSize>>20, limit>>20),
			"drop unused accounts, or grant privileges through roles")
	}
	c.accountFailures = server.AccountFailures
	var administrators []string
	for _, name := range server.AccountNames {
		item, subject := name.User+"@"+name.Host, "account "+name.String()
		switch cause := server.AccountFailures[name]; {
		case strings.HasPrefix(name.User, "mysql."):
		case name.IsReserved():
			administrators = append(administrators, name.String())
		case cause != nil:
			c.addOmission(kindAccount, item, subject, "it is not carried: "+cause.Error(),
				"change it on the source, or create it on the cluster; an earlier copy of it is dropped")
		case name.NeedsNameResolution():
			c.addOmission(kindAccount, item, subject, "the cluster does not resolve host names, so no connection matches it",
				"RENAME USER to an address or an address pattern")
		}
	}
	if len(administrators) > 0 {
		c.addWarning("account "+strings.Join(administrators, ", "), "it is not carried, because the cluster keeps its own root",
			"if an application connects as root, give it its own account or the cluster's password")
	}
}

// extensionQueries list the code that was loaded into the source. The omitted types of plugins either serve only that server, or
// matter only through an account, table or index, which has its own check.
var extensionQueries = []struct{ kind, query string }{
	{kindPlugin, "SELECT PLUGIN_NAME FROM information_schema.PLUGINS WHERE PLUGIN_LIBRARY IS NOT NULL AND PLUGIN_STATUS = 'ACTIVE' AND PLUGIN_TYPE NOT IN " +
		"('AUTHENTICATION', 'CLONE', 'FTPARSER', 'GROUP REPLICATION', 'INFORMATION SCHEMA', 'KEYRING', 'REPLICATION', 'STORAGE ENGINE')"},
	{kindComponent, "SELECT REPLACE(component_urn, 'file://', '') FROM mysql.component"},
	{kindUDF, "SELECT name FROM mysql.func"},
}

func (c *checker) checkExtensions(ctx context.Context) error {
	for _, extension := range extensionQueries {
		if extension.kind == kindComponent && !c.conn.Profile().HasComponents {
			continue
		}
		// checkAccounts reports that the mysql database is unreadable.
		rows, err := c.conn.Query(ctx, extension.query)
		if err != nil && !source.IsAccessDenied(err) {
			return err
		}
		for _, row := range rows {
			c.addOmission(extension.kind, row[0], extension.kind+" "+row[0], "it is not carried, because the cluster loads no extensions",
				"make the application independent of it, and uninstall it")
		}
	}
	return nil
}
