package verify

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// DefinitionComparison is the result of CompareDefinition.
type DefinitionComparison struct {
	Differences []string
	// AffectsReads is false if only non-unique indexes differ.
	AffectsReads bool
	// hasDifferingColumn means that the source lacks a column of the cluster, or defines it differently.
	hasDifferingColumn bool
	// unmarkedColumns is the result of listUnmarkedColumns.
	unmarkedColumns []string
}

// CompareDefinition returns the differences between table and the source's current table of that name: in columns,
// indexes, foreign keys, checks, the default collation and partitions. The caller rules out concurrent DDL.
func CompareDefinition(ctx context.Context, conn *source.Conn, table *catalog.Table) (none DefinitionComparison, _ error) {
	prefix := table.QualifiedName() + ": "
	sourceSQL, err := conn.ReadTableDefinition(ctx, table)
	if err != nil {
		return none, err
	} else if sourceSQL == "" {
		return DefinitionComparison{AffectsReads: true, Differences: []string{prefix + "the table is only in the cluster"}}, nil
	}
	clusterSQL := ddl.FormatCreateTableIn(table, 0, time.UTC)
	if conn.Profile().DefinitionVersion == 0 && source.RemoveCounterOption(sourceSQL) == clusterSQL {
		return none, nil
	}
	for _, sql := range []*string{&sourceSQL, &clusterSQL} {
		if *sql, err = convertLiterals(ctx, conn, *sql); err != nil {
			return none, err
		}
	}
	onSource, err := parseDefinition(table.Database, sourceSQL, conn.Profile().DefinitionVersion)
	if err != nil {
		return DefinitionComparison{AffectsReads: true, Differences: []string{fmt.Sprintf("%sthe cluster cannot hold the source's definition: %v", prefix, err)}}, nil
	}
	inCluster, err := parseDefinition(table.Database, clusterSQL, 0)
	if err != nil {
		return none, fmt.Errorf("parse the cluster's definition of %s: %w", table.QualifiedName(), err)
	}
	unmarkedColumns := listUnmarkedColumns(onSource, inCluster)
	if !slices.Equal(listClauses(onSource), listClauses(inCluster)) {
		for _, expression := range slices.Concat(onSource.ListExpressions(), inCluster.ListExpressions()) {
			if *expression, err = normalizeExpression(ctx, conn, table, *expression); err != nil {
				return none, err
			}
		}
	}
	// Such an index is redundant, and DDL that depends on its existence is refused while the source follows.
	for _, index := range table.Indexes {
		hasName := func(other *catalog.Index) bool { return other.Name == index.Name }
		if index.MayBeAbsentOnSource && !slices.ContainsFunc(onSource.Indexes, hasName) {
			inCluster.Indexes = slices.DeleteFunc(inCluster.Indexes, hasName)
		}
	}
	comparison := compareClauses(prefix, onSource, inCluster)
	if differences := listBoundDifferences(prefix, onSource, inCluster); len(differences) > 0 {
		comparison.Differences, comparison.AffectsReads = append(comparison.Differences, differences...), true
	}
	comparison.unmarkedColumns = unmarkedColumns
	return comparison, nil
}

// AddUnreadableIndex adds a difference for the result of scan.FindUnreadableIndex. It applies only while the cluster follows the source.
func (c *DefinitionComparison) AddUnreadableIndex(conn *source.Conn, table *catalog.Table) {
	if index := scan.FindUnreadableIndex(conn, table); index != nil {
		c.Differences = append(c.Differences,
			fmt.Sprintf("%s: index %s %s: %s", table.QualifiedName(), catalog.QuoteIdentifier(index.Name), scan.UnreadableIndexProblem, scan.UnreadableIndexHint))
	}
}

// AddKeyTypes adds the differences in ddl.KeyTypes. It applies only while the cluster follows the source.
func (c *DefinitionComparison) AddKeyTypes(ctx context.Context, conn *source.Conn, table *catalog.Table) error {
	inCluster := ddl.ListKeyTypes(table)
	if len(inCluster) == 0 || len(c.Differences) > 0 {
		return nil
	}
	onSource, err := conn.ReadKeyTypes(ctx, ddl.GetTableName(table))
	onSource = onSource.ApplyTo(table)
	for _, name := range slices.Sorted(maps.Keys(inCluster)) {
		if expected := onSource[name]; expected != inCluster[name] {
			c.Differences = append(c.Differences, fmt.Sprintf("%s: the key %s of a unique functional index has %s on the source and %s in the cluster",
				table.QualifiedName(), name, expected, inCluster[name]))
		}
	}
	return err
}

// collationOperations are the operators and functions whose value can differ between two collations of utf8mb4.
var collationOperations = lexer.NewWordSet(`= <> < <= > >= <=> between case collation field find_in_set greatest in least like locate nullif strcmp weight_string`)

// DependsOnCollation reports whether the expression of a generated column has one of collationOperations.
func DependsOnCollation(expression string) bool {
	return slices.ContainsFunc(listTokens(expression, ""), func(token textToken) bool { return collationOperations[token.text] && token.is(token.text) })
}

// listUnmarkedColumns returns the generated columns that compare text, and that release 637b8e9 has copied without catalog.MySQL57CollationMark.
func listUnmarkedColumns(onSource, inCluster *catalog.Table) (names []string) {
	for index, column := range onSource.Columns[:min(len(onSource.Columns), len(inCluster.Columns))] {
		marked, other := column.Generated, inCluster.Columns[index].Generated
		if marked == nil || other == nil || marked.Expression == other.Expression {
			continue
		}
		if strings.ReplaceAll(marked.Expression, catalog.MySQL57CollationMark, "") == other.Expression && DependsOnCollation(other.Expression) {
			names = append(names, column.Name)
		}
	}
	return names
}

// parseDefinition returns a private table without the attributes that affect no result.
func parseDefinition(database, sql string, serverVersion int) (*catalog.Table, error) {
	empty, err := catalog.New().Apply(&catalog.Change{PutDatabases: []*catalog.Database{{Name: database, Collation: catalog.CollationDefault}}})
	if err != nil {
		return nil, err
	}
	result, err := ddl.Plan(empty, ddl.Session{Database: database, StatementSettings: catalog.StatementSettings{DisableForeignKeyChecks: true}, Origin: ddl.OriginDefinition, ServerVersion: serverVersion}, sql)
	if err != nil {
		return nil, err
	}
	if count := len(result.Change.PutTables); count != 1 {
		return nil, fmt.Errorf("the statement creates %d tables, expected 1", count)
	}
	table := result.Change.PutTables[0]
	// The binlog omits an engine that comes from default_storage_engine.
	table.Engine, table.Comment, table.Options = "", "", nil
	for columnIndex := range table.Columns {
		column := &table.Columns[columnIndex]
		column.Comment, column.HasExplicitCollation = "", false
	}
	for _, index := range table.ListUserIndexes() {
		index.Comment, index.UsingBTree, index.KeyBlockSize = "", false, 0
	}
	return table, nil
}

// listClauses returns the lines of SHOW CREATE TABLE. It leaves the bounds of partitions to listBoundDifferences.
func listClauses(table *catalog.Table) (clauses []string) {
	unpartitioned := *table
	unpartitioned.Partitioning = nil
	for line := range strings.Lines(ddl.FormatCreateTableIn(&unpartitioned, 0, time.UTC)) {
		clauses = append(clauses, strings.TrimPrefix(strings.Trim(line, " ,\n"), ") ENGINE=InnoDB "))
	}
	if partitioning := table.Partitioning; partitioning != nil {
		clauses = append(clauses, "PARTITION BY "+describePartitionMethod(partitioning, len(partitioning.Partitions)))
		if subpartitioning := partitioning.Subpartitioning; subpartitioning != nil && len(partitioning.Partitions) > 0 {
			clauses = append(clauses, "SUBPARTITION BY "+describePartitionMethod(subpartitioning, len(partitioning.Partitions[0].Subpartitions)))
		}
		for index, partition := range partitioning.Partitions {
			if len(partition.Values) > 0 || partition.Name != fmt.Sprint("p", index) {
				clauses = append(clauses, "PARTITION "+catalog.QuoteIdentifier(partition.Name))
			}
		}
	}
	return clauses
}

// describePartitionMethod takes the number of partitions that the definition lists, which is 0 if they have default names.
func describePartitionMethod(method *catalog.Partitioning, listedCount int) string {
	text := fmt.Sprintf("%s (%s) with %d parts", method.Method, cmp.Or(method.Expression, strings.ToLower(catalog.JoinIdentifiers(method.Columns, ","))), cmp.Or(listedCount, method.Count, 1))
	if method.Linear {
		return "LINEAR " + text
	}
	return text
}

var nonUniqueIndexPattern = regexp.MustCompile(`^(FULLTEXT |SPATIAL )?KEY `)

func compareClauses(prefix string, onSource, inCluster *catalog.Table) (comparison DefinitionComparison) {
	addMissing := func(side string, present, other []string) {
		for _, clause := range present {
			if !slices.Contains(other, clause) {
				comparison.Differences = append(comparison.Differences, prefix+"only the "+side+" has "+clause)
				comparison.AffectsReads = comparison.AffectsReads || !nonUniqueIndexPattern.MatchString(clause)
			}
		}
	}
	sourceClauses, clusterClauses := listClauses(onSource), listClauses(inCluster)
	addMissing("source", sourceClauses, clusterClauses)
	addMissing("cluster", clusterClauses, sourceClauses)
	columnClauses := clusterClauses[1:][:len(inCluster.Columns)]
	comparison.hasDifferingColumn = slices.ContainsFunc(columnClauses, func(clause string) bool { return !slices.Contains(sourceClauses, clause) })
	if len(comparison.Differences) == 0 && !slices.EqualFunc(onSource.Columns, inCluster.Columns, func(a, b catalog.Column) bool { return a.Name == b.Name }) {
		comparison.Differences, comparison.AffectsReads = []string{prefix + "the order of the columns differs"}, true
	}
	return comparison
}

// normalizeExpression has the source print expression, because MySQL stores a rewritten form, such as a <= b for
// NOT a > b. An expression that the source rejects keeps its text.
func normalizeExpression(ctx context.Context, conn *source.Conn, table *catalog.Table, expression string) (string, error) {
	const rewrittenQueryNote = "1003"
	_, err := conn.Query(ctx, "EXPLAIN FORMAT=TRADITIONAL SELECT ("+expression+") AS e FROM "+table.QualifiedName())
	if source.GetErrorNumber(err) != 0 && !source.IsTransient(err) {
		return expression, nil
	} else if err != nil {
		return "", err
	}
	warnings, err := conn.Query(ctx, "SHOW WARNINGS")
	for _, warning := range warnings {
		_, selected, _ := strings.Cut(warning[2], " select ")
		if end := strings.LastIndex(selected, " AS `e` from "); warning[1] == rewrittenQueryNote && end >= 0 {
			return convertLiterals(ctx, conn, removeConversions(strings.ReplaceAll(selected[:end], table.QualifiedName()+".", ""), table))
		}
	}
	return expression, err
}

// removeConversions returns expression without each CONVERT to Unicode or to the character set of table. MySQL adds
// those around functions that have the table's character set, and stores them as if the client had written them.
func removeConversions(expression string, table *catalog.Table) string {
	// openOffsets has the offset of the name before each open parenthesis if that is CONVERT, and otherwise -1.
	var openOffsets []int
	for cursor := lexer.NewCursor(expression, lexer.Mode{}); !cursor.IsAtEnd(); {
		offset := cursor.Token.Offset
		switch {
		case cursor.Accept("CONVERT", "("):
			openOffsets = append(openOffsets, offset)
		case cursor.Accept("("):
			openOffsets = append(openOffsets, -1)
		case len(openOffsets) > 0 && cursor.Accept(")"):
			openOffsets = openOffsets[:len(openOffsets)-1]
		case len(openOffsets) > 0 && openOffsets[len(openOffsets)-1] >= 0 && cursor.Accept("USING"):
			if name := cursor.Advance().Text; cursor.IsAt(")") && (strings.HasPrefix(name, "utf8") || name == table.Collation.CharsetName()) {
				start := openOffsets[len(openOffsets)-1]
				_, operand, _ := strings.Cut(expression[start:offset], "(")
				return removeConversions(expression[:start]+strings.TrimSpace(operand)+expression[cursor.Token.Offset+1:], table)
			}
		default:
			cursor.Advance()
		}
	}
	return expression
}

// convertLiterals returns text with its text literals in UTF-8 and without introducers. MySQL prints a literal in the
// character set of the session that defined it, and may replace that when it rebuilds the definition.
func convertLiterals(ctx context.Context, conn *source.Conn, text string) (converted string, err error) {
	converted = lexer.ReplaceIntroducedLiterals(text, lexer.Mode{}, func(characterSet string, literal lexer.Token) string {
		if characterSet == "binary" || err != nil {
			return "_" + characterSet + " " + literal.Text
		}
		value := literal.Unquote(lexer.Mode{})
		if literal.Kind == lexer.Hex {
			decoded, _ := hex.DecodeString(strings.TrimSuffix(literal.Text[2:], "'")) // Both servers print whole bytes.
			value = string(decoded)
		}
		isASCII := !strings.ContainsFunc(value, func(character rune) bool { return character >= utf8.RuneSelf })
		if !isASCII && !strings.HasPrefix(characterSet, "utf8") {
			value, err = conn.ConvertToUTF8(ctx, value, characterSet)
		}
		return catalog.QuoteString(value)
	})
	return converted, err
}

// compareDefinitions omits the tables that DDL has changed since the snapshot. The migration compares those
// once both sides have executed that DDL.
func (v *verifier) compareDefinitions(ctx context.Context, snapshot *source.Snapshot, schema *source.Schema, cluster *catalog.Catalog) error {
	conn, err := source.Connect(ctx, v.options.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	clear(v.unreadableTableIDs)
	for _, summary := range schema.Tables {
		table := cluster.Table(summary.Database, summary.Name)
		if table == nil || summary.IsView {
			continue
		}
		comparison, readError := CompareDefinition(ctx, conn, table)
		if !v.options.IsReverse {
			comparison.AddUnreadableIndex(conn, table)
			if readError == nil {
				readError = comparison.AddKeyTypes(ctx, conn, table)
			}
		}
		if readError == nil && len(comparison.Differences) == 0 {
			continue
		}
		if isRedefined, err := snapshot.IsRedefined(ctx, table); err != nil {
			return err
		} else if isRedefined || v.hasFollowedDDL(table, func(table *catalog.Table) uint32 { return table.Version }) {
			continue
		} else if readError != nil {
			return readError
		}
		v.report.addSchemaDifferences(ddl.GetTableName(table), comparison.Differences...)
		if comparison.AffectsReads {
			v.report.UnreadableTables = v.report.UnreadableTables.Union(ddl.GetTableName(table))
		}
		v.unreadableTableIDs[table.ID] = comparison.hasDifferingColumn
	}
	return nil
}
