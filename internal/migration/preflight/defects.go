package preflight

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// checkDifferences reports what the source's profile says about its application, and the options that the source does not support.
func (c *checker) checkDifferences(ctx context.Context) error {
	server := c.conn.Profile()
	for _, difference := range server.Differences {
		c.addWarning(server.Name+": "+difference.Subject, difference.Problem, difference.Hint)
	}
	if c.options.DumpPath != "" && !server.SupportsDumps {
		c.addError("dump", "a dump of "+server.Name+" cannot be loaded", "load without --dump")
	}
	if !server.NeedsLegacyReverseStream {
		return nil
	}
	finding, err := CheckMySQL57Replication(ctx, c.conn)
	if finding != nil {
		c.report.Findings = append(c.report.Findings, *finding)
	}
	return err
}

func (c *checker) checkLockInstrument(ctx context.Context) error {
	if !c.conn.Profile().HidesMetadataLocks || c.conn.Profile().LacksPerformanceSchema {
		return nil
	}
	// The statement changes no row.
	if err := c.conn.Execute(ctx, "UPDATE performance_schema.setup_instruments SET ENABLED = ENABLED WHERE FALSE"); source.IsAccessDenied(err) {
		c.addWarning(c.conn.Profile().Name+": named locks", "after the cutover, the leader cannot find the source's sessions that hold a named lock of the cluster",
			c.formatGrant("UPDATE", "performance_schema.setup_instruments"))
	} else if source.IsTransient(err) && !source.IsRejection(err) {
		return err
	}
	return nil
}

// checkSessionCollations reports values that the cluster cannot repeat. In an index, the reverse stream would corrupt the source with them.
func (c *checker) checkSessionCollations(ctx context.Context, schema *catalog.Catalog) {
	server, problem := c.conn.Profile(), "it compares strings in the collation of the session that opened the table"
	if !server.ComparesInSessionCollation {
		problem = "MySQL before 8.0.28 compares its strings in another collation than later versions"
	}
	tables := slices.DeleteFunc(slices.Clone(schema.AllTables()), func(table *catalog.Table) bool {
		collation := table.GetExpressionCollation()
		mayDiffer := server.ComparesInSessionCollation || server.MayCompareInOtherCollation && collation.CharsetName() != "utf8mb4" && !strings.HasSuffix(collation.Name(), "_ci")
		return !mayDiffer || !slices.Contains(c.report.Databases, table.Database) || !c.options.IncludesTable(ddl.GetTableName(table))
	})
	columnNames := c.options.Definitions.ListColumnsComparingByDefaultCollation(ctx, schema, tables)
	for _, table := range tables {
		tableName := table.Database + "." + table.Name
		for _, columnName := range columnNames[table] {
			c.addError("generated column "+tableName+"."+columnName,
				problem+", so the cluster can compute other values",
				"add COLLATE to an operand of that comparison on the source; if release 637b8e9 loaded the table, first try `transload migrate recopy --tables "+tableName+"`")
		}
	}
}

// checkVersionedVirtualColumns reports values that would change at the cutover, because the cluster computes a virtual column as MySQL 8.4 does.
func (c *checker) checkVersionedVirtualColumns(ctx context.Context, schema *catalog.Catalog) {
	tables := slices.DeleteFunc(slices.Clone(schema.AllTables()), func(table *catalog.Table) bool {
		return !slices.Contains(c.report.Databases, table.Database) || !c.options.IncludesTable(ddl.GetTableName(table))
	})
	columnNames := c.options.Definitions.ListVirtualColumnsDifferingInVersion(ctx, schema, tables, c.conn.Profile().SQLVersion)
	for _, table := range tables {
		for _, columnName := range columnNames[table] {
			c.addError("generated column "+table.Database+"."+table.Name+"."+columnName,
				"its ROUND, TRUNCATE, GREATEST or LEAST has other values in MySQL 8.4, which the cluster follows",
				"on the source, CAST the rounded value to a DECIMAL with the requested scale, or the text of GREATEST and LEAST to a number")
		}
	}
}

// checkLostCascades refuses a defect that the binlog does not show, so that the stream would execute a cascade that the source has skipped.
func (c *checker) checkLostCascades(schema *catalog.Catalog) {
	if !c.conn.Profile().MayLoseCascades {
		return
	}
	for _, table := range schema.AllTables() {
		if slices.Contains(c.report.Databases, table.Database) && slices.ContainsFunc(table.ForeignKeys, (*catalog.ForeignKey).ChangesChild) {
			c.addOmission(kindDefect, "lost-cascades", "foreign keys", "a version before 5.7.37 may skip CASCADE and SET NULL if the change of the parent row waits for a lock, "+
				"and the cluster does not, so tables such as "+table.QualifiedName()+" may differ", "upgrade the source to the last release of MySQL 5.7")
			return
		}
	}
}

// CheckMySQL57Replication returns the options that keep a MySQL 5.7 source from following the cluster, or nil. A named
// channel needs the repositories, and a comparison after the cutover needs the applied DDL in the source's binlog.
func CheckMySQL57Replication(ctx context.Context, conn *source.Conn) (*Finding, error) {
	row, err := conn.QueryRow(ctx, "SELECT @@master_info_repository, @@relay_log_info_repository, @@log_slave_updates", 3)
	if err != nil || slices.Equal(row, []string{"TABLE", "TABLE", "1"}) {
		return nil, err
	}
	return &Finding{
		Severity: SeverityWarning, Subject: "reverse stream",
		Problem: "it needs master_info_repository=TABLE, relay_log_info_repository=TABLE and log_slave_updates=ON in the source's option file",
		Hint:    "restart the source with these options, or give up rollback with --no-reverse-stream",
	}, nil
}

// checkOldTemporalColumns finds the storage format from before MySQL 5.6.4, whose rows events the stream cannot decode.
func (c *checker) checkOldTemporalColumns(ctx context.Context) error {
	if !c.conn.Profile().MayHaveOldTemporalColumns {
		return nil
	}
	if err := c.conn.Execute(ctx, "SET SESSION show_old_temporals = ON"); err != nil || len(c.report.Databases) == 0 {
		return err
	}
	rows, err := c.conn.Query(ctx, "SELECT DISTINCT TABLE_SCHEMA, TABLE_NAME FROM information_schema.COLUMNS "+
		"WHERE COLUMN_TYPE LIKE '%5.5 binary format */' AND TABLE_SCHEMA IN ("+source.FormatStringList(c.report.Databases)+")")
	for _, row := range rows {
		if name := catalog.QuoteQualifiedName(row[0], row[1]); c.options.IncludesTable(ddl.Name{Database: row[0], Name: row[1]}) {
			c.addError("TABLE "+name, "it has a temporal column in the format of MySQL 5.5", "ALTER TABLE "+name+" FORCE")
		}
	}
	return err
}

// listMySQL57Filters returns the name and the rule of each replication filter. They are global, but visible only while a channel exists.
func listMySQL57Filters(ctx context.Context, conn *source.Conn) (filters [][]string, err error) {
	channels, err := conn.Query(ctx, "SHOW SLAVE STATUS")
	if err != nil || len(channels) == 0 {
		return nil, err
	}
	for column, name := range []string{
		12: "REPLICATE_DO_DB", "REPLICATE_IGNORE_DB", "REPLICATE_DO_TABLE", "REPLICATE_IGNORE_TABLE", "REPLICATE_WILD_DO_TABLE",
		"REPLICATE_WILD_IGNORE_TABLE", 54: "REPLICATE_REWRITE_DB",
	} {
		if name != "" {
			filters = append(filters, []string{name, channels[0][column]})
		}
	}
	return filters, nil
}
