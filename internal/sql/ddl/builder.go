package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

const innoDB = "InnoDB"

// tableBuilder derives a table definition from an old one and the clauses of ALTER TABLE. For CREATE
// TABLE the old definition has no columns.
type tableBuilder struct {
	*planner
	old, table *catalog.Table
	change     *syntax.TableChange
	// sources and definitions are aligned with table.Columns. A source is the position in old.Columns,
	// or NewColumn. A definition is nil for a column that the statement does not define.
	sources     []int
	definitions []*syntax.Column
	// indexes are the user's indexes in their final order.
	indexes []*catalog.Index
	// nextAutoIncrement is the value of the AUTO_INCREMENT option, or nil.
	nextAutoIncrement *uint64
	// removesAllRows is set by TRUNCATE PARTITION ALL.
	removesAllRows bool
	// isRemovedPartition selects the old partitions that hold the rows with Work.DeleteCondition.
	isRemovedPartition func(catalog.Partition) bool
	// relabeledColumns names the ENUM and SET columns whose values keep their numbers under other labels.
	relabeledColumns []string
	// changedVirtualColumns are the positions without a stored value whose results may differ from those in old.
	changedVirtualColumns []int
	work                  Work
}

// buildTable returns the new definition, and records the work on rows in p.result.
func (p *planner) buildTable(old *catalog.Table, change *syntax.TableChange) *catalog.Table {
	b := &tableBuilder{planner: p, old: old, table: copyTable(old), change: change}
	for _, step := range []func(){
		b.buildOptions, b.resolveDropConstraints, b.buildColumns, b.buildIndexes, b.buildChecks, b.buildForeignKeys,
		b.checkColumns, b.validateReferencedDefaults, b.buildPartitioning, b.planStorage, b.checkEngineLimits, b.checkReplayable, b.renameReferencedColumns,
	} {
		if step(); p.err != nil {
			return nil
		}
	}
	return b.table
}

func (b *tableBuilder) isCreate() bool { return b.old.Primary == nil }

// findNewColumnIndex returns the position in the new table of an old column, or -1 if it is dropped.
func (b *tableBuilder) findNewColumnIndex(oldIndex int) int {
	return slices.Index(b.sources, oldIndex)
}

// checkOrderClause checks ALTER TABLE ... ORDER BY. MySQL sorts the old table's rows, unless the new one is an InnoDB table with a primary key.
func (b *tableBuilder) checkOrderClause() {
	for _, name := range b.change.OrderColumns {
		if (b.table.HasRowID() || b.table.Engine != innoDB) && b.old.FindColumn(name) < 0 {
			b.failForClient(sqlerror.UnknownColumn, "Unknown column '%s' in 'order clause'", name)
		}
	}
	if b.change.OrderColumns != nil && (b.old.HasRowID() || b.table.HasRowID()) && b.session.isClient() {
		b.work.RowError = sqlerror.NewUnsupported("ALTER TABLE ... ORDER BY of %s, which has rows and no primary key; use INSERT ... SELECT ... ORDER BY", b.old.QualifiedName())
	}
}

// engineNames maps the accepted engines to their spelling. All tables are stored alike.
var engineNames = map[string]string{
	"innodb": innoDB, "innobase": innoDB, "myisam": "MyISAM", "memory": "MEMORY", "heap": "MEMORY", "archive": "ARCHIVE", "csv": "CSV",
}

// optionOrder is the order of SHOW CREATE TABLE.
var optionOrder = []string{
	"TABLESPACE", "MIN_ROWS", "MAX_ROWS", "AVG_ROW_LENGTH", "PACK_KEYS", "STATS_PERSISTENT", "STATS_AUTO_RECALC", "STATS_SAMPLE_PAGES",
	"CHECKSUM", "DELAY_KEY_WRITE", "ROW_FORMAT", "KEY_BLOCK_SIZE", "COMPRESSION",
}

func (b *tableBuilder) buildOptions() {
	table := b.table
	if b.change.Charset != (syntax.CharsetClause{}) {
		table.Collation = b.resolveTableCollation(b.change.Charset)
	}
	table.Options = slices.Clone(table.Options)
	for _, option := range b.change.Options {
		switch option.Name {
		case "ENGINE":
			b.setEngine(option.Value)
		case "COMMENT":
			table.Comment = b.limitComment(option.Value, 2048, sqlerror.TooLongTableComment, "table", table.Name)
		case "AUTO_INCREMENT":
			value, _ := strconv.ParseUint(option.Value, 10, 64)
			b.nextAutoIncrement = &value
		case "ENCRYPTION":
			b.checkEncryption(option.Value)
		case "CONNECTION":
		default:
			b.setOption(option)
		}
	}
	slices.SortFunc(table.Options, func(a, b catalog.TableOption) int {
		return slices.Index(optionOrder, a.Name) - slices.Index(optionOrder, b.Name)
	})
}

func (b *tableBuilder) resolveTableCollation(clause syntax.CharsetClause) catalog.Collation {
	return b.resolveCollation(clause, b.catalog.Database(b.table.Database).Collation)
}

func (b *tableBuilder) setEngine(name string) {
	switch engine := engineNames[name]; {
	case engine != "":
		b.table.Engine = engine
	case slices.Contains([]string{"blackhole", "federated", "merge", "mrg_myisam"}, name) ||
		(!b.session.isClient() && b.session.hasMode("NO_ENGINE_SUBSTITUTION")):
		b.reject("storage engine %s", name)
	case b.session.hasMode("NO_ENGINE_SUBSTITUTION", "TRADITIONAL"):
		b.fail(sqlerror.UnknownStorageEngine, "Unknown storage engine '%s'", name)
	default:
		b.warn(sqlerror.UnknownStorageEngine, "Unknown storage engine '%s'", name)
	}
}

func (b *tableBuilder) setOption(option catalog.TableOption) {
	b.table.Options = slices.DeleteFunc(b.table.Options, func(existing catalog.TableOption) bool { return existing.Name == option.Name })
	isTristate := option.Name == "PACK_KEYS" || option.Name == "STATS_PERSISTENT" || option.Name == "STATS_AUTO_RECALC"
	switch {
	case option.Value == "", option.Value == "0" && !isTristate:
		return
	case option.Name == "TABLESPACE":
		option.Value = catalog.QuoteIdentifier(option.Value)
		b.checkTablespace(option)
	case option.Name == "COMPRESSION":
		option.Value = catalog.QuoteString(option.Value)
	}
	b.table.Options = append(b.table.Options, option)
}

// checkTablespace refuses a client's tablespace that no table has, because a MySQL replica may lack it. A dump, which
// disables foreign_key_checks, is exempt.
func (b *tableBuilder) checkTablespace(option catalog.TableOption) {
	if b.session.isClient() && !strings.HasPrefix(option.Value, "`innodb_") && !b.session.DisableForeignKeyChecks &&
		!slices.ContainsFunc(b.catalog.AllTables(), func(table *catalog.Table) bool { return slices.Contains(table.Options, option) }) {
		b.reject("the tablespace %s, which no table uses", option.Value)
	}
}

func (b *tableBuilder) limitComment(comment string, maxLength int, errorNumber uint16, kind, name string) string {
	characters := []rune(replaceSupplementaryCharacters(comment))
	if len(characters) > maxLength {
		b.failIfStrict(errorNumber, "Comment for %s '%s' is too long (max = %d)", kind, name, maxLength)
	}
	return string(characters[:min(len(characters), maxLength)])
}

// replaceSupplementaryCharacters converts text to utf8mb3, in which MySQL keeps its metadata.
func replaceSupplementaryCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if character > 0xFFFF {
			return '?'
		}
		return character
	}, text)
}
