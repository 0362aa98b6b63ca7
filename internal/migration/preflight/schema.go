package preflight

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
)

func (c *checker) checkPrivilegesAndSchema(ctx context.Context) error {
	if canReadSchema, err := c.checkPrivileges(ctx); err != nil || !canReadSchema {
		return err
	}
	schema, err := c.readSchema(ctx)
	if unreadable, isUnreadable := errors.AsType[*source.UnreadableLabelsError](err); isUnreadable {
		c.addError(unreadable.Table.Describe(), unreadable.DescribeCause(), source.LabelPrivilegesHint)
		return nil
	} else if err != nil {
		return err
	}
	if c.lockedCopy, err = c.planLockedCopy(ctx); err != nil {
		return err
	}
	plan := load.PlanSchema(&catalog.Catalog{NameCase: c.report.NameCase}, schema)
	c.plannedCatalog = plan.Catalog
	for _, failure := range plan.Failures {
		c.addError(failure.Definition.Describe(), "it cannot be created: "+failure.Err.Error(),
			"change or drop it on the source, or leave it out with --exclude-tables or --databases")
	}
	for _, definition := range schema.Definitions {
		c.checkUnmigratedDefinition(definition)
	}
	for _, summary := range schema.Tables {
		if table := plan.Catalog.Table(summary.Database, summary.Name); table != nil {
			c.checkTable(table, summary)
			if err := c.checkIndexedValues(ctx, table); err != nil {
				return err
			}
		}
	}
	c.checkDefinitions(ctx, plan.Catalog)
	if err := c.checkRecordedStatements(ctx, plan.Catalog); err != nil {
		return err
	}
	if err := c.checkExcludedTables(ctx); err != nil {
		return err
	}
	return c.checkSize(ctx, schema, plan.Catalog)
}

func (c *checker) checkDefinitions(ctx context.Context, schema *catalog.Catalog) {
	c.checkLostCascades(schema)
	c.checkResultLabels(schema)
	c.checkDefiners(schema)
	for _, table := range schema.AllTables() {
		if c.options.IncludesTable(ddl.GetTableName(table)) {
			c.checkKeys(table)
		}
	}
	if c.options.Definitions != nil {
		c.options.Definitions.FindUnsupportedDefinitions(ctx, schema, c.reportUnsupportedDefinition)
		c.checkProgramsOfExcludedTables(schema)
		c.checkSessionCollations(ctx, schema)
		c.checkVersionedVirtualColumns(ctx, schema)
	}
}

// clusterLimitErrors come from what the cluster lacks or limits, and not from a definition that is invalid on the source too.
var clusterLimitErrors = []uint16{sqlerror.NotSupportedYet, sqlerror.ParseError, sqlerror.StackOverrunNeedMore, sqlerror.ViewRecursion, sqlerror.CapacityExceeded}

func (c *checker) reportUnsupportedDefinition(kind, database, name string, cause error) {
	if !slices.Contains(c.report.Databases, database) {
		return
	}
	effect := "statements that use it"
	switch kind {
	case "TABLE":
		effect = "INSERT and UPDATE of its rows"
	case string(catalog.ObjectTrigger):
		effect = "writes that fire it"
	case string(catalog.ObjectEvent):
		effect = "to run it"
	}
	subject, problem := kind+" "+catalog.QuoteQualifiedName(database, name), "it is copied, but the cluster refuses "+effect+": "+cause.Error()
	const hint = "change or drop it on the source before the cutover"
	if kind == "TABLE" || slices.ContainsFunc(clusterLimitErrors, func(number uint16) bool { return sqlerror.HasNumber(cause, number) }) {
		c.addOmission(strings.ToLower(kind), database+"."+name, subject, problem, hint)
	} else {
		// It may be invalid on the source too, as a view of a dropped table is.
		c.addWarning(subject, problem, hint)
	}
}

// readSchema starts over if an object is dropped between its listing and its definition.
func (c *checker) readSchema(ctx context.Context) (*source.Schema, error) {
	const maximumAttemptCount, helperCount = 10, 5
	helpers := make([]*source.Conn, helperCount)
	var group sync.WaitGroup
	for i := range helpers {
		// The definitions can be read without a helper, and checkConnectionLimit reports a lack of connections.
		group.Go(func() { helpers[i], _ = source.Connect(ctx, c.options.Source) })
	}
	group.Wait()
	helpers = slices.DeleteFunc(helpers, func(helper *source.Conn) bool { return helper == nil })
	for _, helper := range helpers {
		defer helper.Close()
	}
	vanished := []uint16{mysql.ER_NO_SUCH_TABLE, mysql.ER_BAD_DB_ERROR, mysql.ER_SP_DOES_NOT_EXIST, mysql.ER_TRG_DOES_NOT_EXIST, mysql.ER_EVENT_DOES_NOT_EXIST}
	for attempt := 1; ; attempt++ {
		schema, err := c.conn.ReadSchema(ctx, c.options.Selection, helpers...)
		if attempt == maximumAttemptCount || !slices.Contains(vanished, source.GetErrorNumber(err)) {
			return schema, err
		}
	}
}

func (c *checker) checkTable(table *catalog.Table, summary source.TableSummary) {
	subject := "TABLE " + table.QualifiedName()
	if slices.Contains(c.lockedCopy.copied, ddl.GetTableName(table)) {
		c.addWarning(subject, "its engine is "+summary.Engine+", so it is copied under a read lock and compared during the cutover; on the cluster it is transactional and durable",
			"check that the application does not expect writes to it to survive a ROLLBACK")
	} else if byteCount, isOversized := c.lockedCopy.oversized[ddl.GetTableName(table)]; isOversized && !table.IsCopiedWithoutSnapshot() {
		c.addError(subject, fmt.Sprintf("its engine %s has no consistent snapshots, and with its %d bytes the MyISAM and MEMORY tables exceed the %d MiB that are copied under a lock",
			summary.Engine, byteCount, source.MaximumLockedCopyBytes>>20), "ALTER TABLE "+table.QualifiedName()+" ENGINE=InnoDB")
	} else if !strings.EqualFold(summary.Engine, "InnoDB") && c.conn.Profile().HasStorageEngines && !table.IsCopiedWithoutSnapshot() {
		c.addError(subject, "its engine "+summary.Engine+" has no consistent snapshots", "ALTER TABLE "+table.QualifiedName()+" ENGINE=InnoDB")
	}
	for _, index := range table.DeclaredIndexes {
		name := "index " + catalog.QuoteIdentifier(index.Name)
		switch index.Kind {
		case catalog.IndexFullText:
			c.addWarning(subject, name+" is FULLTEXT with a parser or character set that the cluster cannot search; it keeps the definition and refuses MATCH ... AGAINST", "move such queries elsewhere before the cutover")
		default:
			c.addWarning(subject, name+" is spatial or functional; the cluster keeps its definition, and queries scan the table instead",
				"index a generated column if a query depends on it")
		}
	}
	for _, column := range table.Columns {
		if !c.conn.Profile().ShowsExactFloatDefaults && column.Type.Kind == catalog.KindFloat && column.Default != nil && column.Default.Value != nil &&
			rowcodec.DecodeFloat(column.Default.Value) != 0 {
			c.addWarning(subject, "the source shows the FLOAT default of column "+catalog.QuoteIdentifier(column.Name)+" with six digits",
				"if it has more, set it again after the cutover")
		}
	}
	if c.options.DumpPath != "" && !load.IsExactInDump(table) {
		c.addWarning(subject, "a dump does not hold its values exactly, so it is copied from the source", "none is needed")
	}
}

// checkIndexedValues finds the indexed virtual columns that the load would give other values than the source's index has.
func (c *checker) checkIndexedValues(ctx context.Context, table *catalog.Table) error {
	if index := scan.FindUnreadableIndex(c.conn, table); index != nil {
		c.addError("TABLE "+table.QualifiedName(), "index "+catalog.QuoteIdentifier(index.Name)+" "+scan.UnreadableIndexProblem, scan.UnreadableIndexHint)
		return nil
	}
	index, err := scan.FindUncopyableIndex(ctx, c.conn, table)
	if index != nil {
		c.addError("TABLE "+table.QualifiedName(), "index "+catalog.QuoteIdentifier(index.Name)+" has virtual values from a session whose "+
			"settings are not the global ones, and SQL cannot tell to which rows they belong", scan.UncopyableIndexHint)
	}
	return err
}

// checkKeys finds the foreign keys and counters that would behave differently on the cluster.
func (c *checker) checkKeys(table *catalog.Table) {
	subject := "TABLE " + table.QualifiedName()
	for _, foreignKey := range table.ForeignKeys {
		if foreignKey.ChangesChild() && !c.options.IncludesDatabase(foreignKey.ReferencedDatabase) {
			c.addError(subject, fmt.Sprintf("foreign key %s cascades from database %s, whose changes the cluster would not see",
				catalog.QuoteIdentifier(foreignKey.Name), catalog.QuoteIdentifier(foreignKey.ReferencedDatabase)), "add that database to --databases")
		} else if !c.options.IncludesDatabase(foreignKey.ReferencedDatabase) {
			c.addOmission(kindTable, table.Database+"."+table.Name, subject, fmt.Sprintf("foreign key %s references database %s, so the cluster would refuse new values of it",
				catalog.QuoteIdentifier(foreignKey.Name), catalog.QuoteIdentifier(foreignKey.ReferencedDatabase)), "add that database to --databases, or drop the foreign key")
		}
		if c.options.ExcludedTables.Contains(ddl.Name{Database: foreignKey.ReferencedDatabase, Name: foreignKey.ReferencedTable}) {
			c.addError(subject, fmt.Sprintf("foreign key %s references the excluded table %s", catalog.QuoteIdentifier(foreignKey.Name),
				catalog.QuoteQualifiedName(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)), "exclude both tables or neither, or drop the foreign key")
		}
	}
	if columnIndex := table.FindAutoIncrementColumn(); columnIndex >= 0 && !table.HasTransactionalEngine() && table.FindIndexStartingWith([]int{columnIndex}) == nil {
		c.addOmission(kindTable, table.Database+"."+table.Name, subject, "its AUTO_INCREMENT column starts no index, so the source numbers each group of rows "+
			"separately, and the cluster would use one sequence", "let the application assign the numbers, and add an index on that column")
	}
}

// maskedResultPattern matches a function whose result is an ENUM or SET with a question mark in a label.
var maskedResultPattern = regexp.MustCompile(`(?i)\) RETURNS (?:enum|set)\('.*\?.*'\) CHARSET (?:utf8mb4|utf16|utf32|gb18030)`)

// checkResultLabels finds the functions whose result type MySQL may have printed inexactly. Only a call could show the true labels.
func (c *checker) checkResultLabels(schema *catalog.Catalog) {
	for _, object := range schema.AllObjects() {
		if object.Kind == catalog.ObjectFunction && slices.Contains(c.report.Databases, object.Database) && c.conn.Profile().HasInexactText &&
			maskedResultPattern.MatchString(object.SQL) {
			c.addOmission("function", object.Database+"."+object.Name, "FUNCTION "+catalog.QuoteQualifiedName(object.Database, object.Name),
				"a label of its result type is shown with a question mark, which is also how MySQL shows a character beyond U+FFFF", "declare it with RETURNS VARCHAR on the source")
		}
	}
}

func (c *checker) checkUnmigratedDefinition(definition source.Definition) {
	c.checkEncryption(definition.Describe(), definition.Kind == source.KindTable && source.DeclaresEncryption(definition.SQL))
}

func (c *checker) checkEncryption(subject string, isEncrypted bool) {
	if isEncrypted && !c.options.StoresUnencrypted {
		c.addError(subject, "it is encrypted, and the cluster would store it unencrypted",
			"put the nodes' data directories on encrypted volumes, and pass --store-unencrypted to `transload migrate start`")
	}
}
