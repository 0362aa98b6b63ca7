//go:build mysql

package schemachange_test

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var seedCount = flag.Int("seeds", 24, "number of random sequences of ALTER TABLE")

// oracle is a MySQL session that also evaluates expressions, so that the test needs no SQL engine.
type oracle struct {
	t     *testing.T
	mutex sync.Mutex
	conn  *sql.Conn
}

func (o *oracle) execute(statement string) error {
	_, err := o.conn.ExecContext(o.t.Context(), statement)
	return err
}

func formatLiteral(columnType *catalog.Type, value rowcodec.Value) string {
	text, _ := rowcodec.AppendText(nil, columnType, value)
	switch {
	case value == nil:
		return "NULL"
	case columnType.Kind.IsNumeric():
		return string(text)
	case columnType.Kind.HasLabels():
		return fmt.Sprint(rowcodec.DecodeUint(columnType, value))
	case columnType.Collation == 0:
		return catalog.QuoteString(string(text))
	default:
		return fmt.Sprintf("_%s x'%x'", columnType.Collation.CharsetName(), text)
	}
}

func formatPlainColumn(name string, columnType *catalog.Type) string {
	if text := catalog.QuoteIdentifier(name) + " " + columnType.String(); !columnType.Kind.IsText() {
		return text
	} else {
		return text + " COLLATE " + columnType.Collation.Name()
	}
}

// Compile implements schemachange.Evaluator.
func (o *oracle) Compile(_ context.Context, _ ddl.Session, table *catalog.Table, expression string, target *catalog.Column) (func(rowcodec.Row) (rowcodec.Value, error), error) {
	return func(row rowcodec.Row) (rowcodec.Value, error) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		var columns, literals []string
		for columnIndex, column := range table.Columns {
			if strings.Contains(expression, "`"+column.Name+"`") {
				columns, literals = append(columns, formatPlainColumn(column.Name, &column.Type)), append(literals, formatLiteral(&column.Type, row[columnIndex]))
			}
		}
		require.NoError(o.t, o.execute("DROP TEMPORARY TABLE IF EXISTS e"))
		require.NoError(o.t, o.execute("CREATE TEMPORARY TABLE e ("+strings.Join(append(columns, formatPlainColumn("result", &target.Type)), ",")+")"))
		require.NoError(o.t, o.execute("INSERT IGNORE INTO e VALUES ("+strings.Join(append(literals, "NULL"), ",")+")"))
		if err := o.execute("UPDATE e SET result = " + expression); err != nil {
			return nil, sqlerror.New(sqlclient.GetErrorNumber(err), "%w", err)
		}
		return o.readRows(&catalog.Table{Name: "e", Columns: []catalog.Column{{Name: "result", Type: target.Type}}})[0][0], nil
	}, nil
}

// ExpandWildcards implements schemachange.Evaluator. The tests create no view.
func (*oracle) ExpandWildcards(_ context.Context, _ *catalog.Catalog, view *catalog.Object) string {
	return view.Body
}

func (o *oracle) readRows(table *catalog.Table) (rows []rowcodec.Row) {
	expressions := make([]string, len(table.Columns))
	for columnIndex, column := range table.Columns {
		expressions[columnIndex] = "CONCAT(" + catalog.QuoteIdentifier(column.Name) + ")"
	}
	require.NoError(o.t, sqlclient.VisitRows(o.t.Context(), o.conn, "SELECT "+strings.Join(expressions, ",")+" FROM "+table.Name, func(texts []sql.RawBytes) (err error) {
		row := make(rowcodec.Row, len(texts))
		for columnIndex := 0; columnIndex < len(texts) && err == nil; columnIndex++ {
			if texts[columnIndex] != nil {
				row[columnIndex], err = rowcodec.ParseText(nil, &table.Columns[columnIndex].Type, texts[columnIndex])
			}
		}
		rows = append(rows, row)
		return err
	}))
	return rows
}

func (o *oracle) showCreateTable() (definition string) {
	require.NoError(o.t, o.conn.QueryRowContext(o.t.Context(), "SHOW CREATE TABLE t").Scan(new(string), &definition))
	return definition
}

// generator writes random clauses for the current definition of table t.
type generator struct {
	*rand.Rand
	table *catalog.Table
}

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) pickNewName() string {
	return g.pick("a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
}

func (g generator) pickColumn() string { return g.table.Columns[g.IntN(len(g.table.Columns))].Name }

func (g generator) pickIndex() string {
	if indexes := g.table.ListUserIndexes(); len(indexes) > 0 {
		return catalog.QuoteIdentifier(indexes[g.IntN(len(indexes))].Name)
	}
	return "missing"
}

func (g generator) generateDefinition() string {
	position := g.pick("", "", " FIRST", " AFTER "+g.pickColumn())
	if g.IntN(8) == 0 {
		return g.pick("int", "bigint", "varchar(9)") + " AS (length(" + g.pickColumn() + "))" + g.pick("", " STORED", " STORED NOT NULL") + position
	}
	return g.pick("tinyint", "int", "int", "int unsigned", "bigint", "decimal(6,1)", "double", "char(2)", "varchar(1)", "varchar(9)", "varchar(99)", "text",
		"varchar(9) charset latin1", "varchar(9) collate utf8mb4_bin", "varbinary(9)", "binary(3)", "enum('1','2','3')", "enum('3','2','1','4')",
		"datetime(3) DEFAULT now(3)", "date", "json") +
		g.pick("", "", "", "", "", " NULL", " NOT NULL", " NOT NULL", " DEFAULT 2", " NOT NULL DEFAULT '1'", " DEFAULT (1+2)", " UNIQUE", " INVISIBLE",
			" AUTO_INCREMENT UNIQUE") + position
}

func (g generator) generateParts() string {
	return "(" + g.pickColumn() + g.pick("", "", "", "(1)", " DESC") + g.pick("", "", ","+g.pickColumn()) + ")"
}

func (g generator) generateClause() string {
	column := g.pickColumn()
	return g.pick(
		"ADD "+g.pickNewName()+" "+g.generateDefinition(), "ADD "+g.pickNewName()+" "+g.generateDefinition(),
		"MODIFY "+column+" "+g.generateDefinition(), "MODIFY "+column+" "+g.generateDefinition(),
		"CHANGE "+column+" "+g.pickNewName()+" "+g.generateDefinition(), "DROP "+column, "RENAME COLUMN "+column+" TO "+g.pickNewName(),
		"ALTER "+column+g.pick(" DROP DEFAULT", " SET DEFAULT 3", " SET VISIBLE"),
		"ADD KEY "+g.generateParts(), "ADD UNIQUE "+g.generateParts(), "ADD PRIMARY KEY "+g.generateParts(), "DROP KEY "+g.pickIndex(),
		g.pick("RENAME KEY "+g.pickIndex()+" TO "+g.pickNewName(), "ALTER INDEX "+g.pickIndex()+" INVISIBLE", "AUTO_INCREMENT = "+g.pick("1", "50")),
		g.pick("CONVERT TO CHARACTER SET ", "CHARSET ")+g.pick("latin1", "utf8mb3", "utf8mb4", "utf8mb4 COLLATE utf8mb4_bin"),
		g.pick("ADD CHECK ("+column+" IS NOT NULL)", "DROP CHECK t_chk_1", "ADD FOREIGN KEY ("+column+") REFERENCES p (id)", "DROP FOREIGN KEY t_ibfk_1"),
	)
}

// pair applies each statement to MySQL and to a node.
type pair struct {
	*harness
	oracle *oracle
}

func newPair(t *testing.T, pool *sql.DB) pair {
	conn, err := pool.Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	p := pair{newHarness(t), &oracle{t: t, conn: conn}}
	database := catalog.QuoteIdentifier(t.Name())
	for _, statement := range []string{
		"CREATE DATABASE " + database, "USE " + database, "SET NAMES utf8mb4",
		"SET character_set_results = binary, time_zone = '+00:00', timestamp = 1700000000.25, sql_mode = ''",
	} {
		require.NoError(t, p.oracle.execute(statement))
	}
	return p
}

// createTable creates and fills a table on both sides.
func (p pair) createTable(name, definition, values string) {
	require.NoError(p.t, p.oracle.execute("CREATE TABLE "+name+" "+definition))
	require.NoError(p.t, p.oracle.execute("INSERT INTO "+name+" VALUES "+values))
	require.NoError(p.t, p.execute("CREATE TABLE "+name+" "+definition))
	table := p.getTable(name)
	var changes []logentry.RowChange
	for _, row := range p.oracle.readRows(table) {
		changes = append(changes, p.newInsert(table, row))
	}
	p.commitRows(changes)
}

// alter runs sql on MySQL, and then on the node: as a client, or as the stream if MySQL accepted it.
func (p pair) alter(sql, sqlMode string, origin ddl.Origin) (expectedErr, actualErr error) {
	require.NoError(p.t, p.oracle.execute("SET sql_mode = '"+sqlMode+"'"))
	if expectedErr = p.oracle.execute(sql); expectedErr != nil && origin == ddl.OriginStream {
		return expectedErr, expectedErr
	}
	request := p.newRequest(sql)
	request.Session.SQLMode, request.Session.Origin, request.Session.Time = sqlMode, origin, time.UnixMilli(1700000000250)
	request.Evaluator = p.oracle
	return expectedErr, p.executeRequest(request)
}

// MySQL's counter skips values while it copies a table.
var autoIncrementPattern = regexp.MustCompile(` AUTO_INCREMENT=\d+`)

// splitDefinition sorts the non-unique indexes, whose order in MySQL depends on the algorithm it chose.
func splitDefinition(definition string) []string {
	lines := strings.Split(strings.ReplaceAll(definition, ",\n", "\n"), "\n")
	isIndex := func(line string) bool { return strings.HasPrefix(line, "  KEY ") }
	if first := slices.IndexFunc(lines, isIndex); first >= 0 {
		slices.Sort(lines[first:][:slices.IndexFunc(lines[first:], func(line string) bool { return !isIndex(line) })])
	}
	return lines
}

func (p pair) requireEqualTables(context string) {
	table := p.getTable("t")
	expected := autoIncrementPattern.ReplaceAllString(p.oracle.showCreateTable(), "")
	require.Equal(p.t, splitDefinition(expected), splitDefinition(ddl.FormatCreateTableIn(table, 0, time.UTC)), context)
	require.Equal(p.t, p.formatStoredValues(table, p.oracle.readRows(table)), p.formatStoredValues(table, p.readRows()["t"]), context)
}

// formatStoredValues returns sorted lines with NULL for each virtual column that has no index.
func (p pair) formatStoredValues(table *catalog.Table, rows []rowcodec.Row) []string {
	for _, row := range rows {
		for columnIndex := range row {
			if !table.HasStoredValue(columnIndex) {
				row[columnIndex] = nil
			}
		}
	}
	return slices.Sorted(slices.Values(p.formatRows(table, rows)))
}

func startMySQL(t *testing.T) *sql.DB {
	return mysqltest.Start(t, "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0").Connect(t, "")
}

func TestRandomAlterTableMatchesMySQL(t *testing.T) {
	pool := startMySQL(t)
	var mutex sync.Mutex
	counts := map[string]int{}
	t.Cleanup(func() {
		t.Log(counts)
		require.Greater(t, counts["applied"], 20**seedCount)
	})
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, g := newPair(t, pool), generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
			p.createTable("p", "(id int primary key)", "(1),(2),(3),(4)")
			if seed%2 == 1 {
				p.startReverseStream()
			}
			sqlMode := g.pick(strictSQLMode, strictSQLMode, "")
			for step := 0; step < 120; step++ {
				if g.table = p.getTable("t"); g.table == nil {
					p.createTable("t", "(a int "+g.pick("primary key", "primary key", "")+", b int, c varchar(9), d varchar(9) not null)",
						"(1,3,'1','2'),(2,NULL,'3','1'),(3,1,'3',"+g.pick("'3'", "'é'")+"),(4,"+g.pick("2", "0", "300")+",NULL,'4')")
					g.table = p.getTable("t")
				}
				sql := "ALTER TABLE t " + g.generateClause()
				for g.IntN(3) == 0 {
					sql += ", " + g.generateClause()
				}
				outcome := p.compareAlter(sql, sqlMode, ddl.Origin(g.IntN(2)))
				require.False(t, seed%2 == 1 && outcome == "beyond MySQL's algorithms", "the reverse stream would stop at %s\n%s", sql, p.oracle.showCreateTable())
				if outcome == "refused" || outcome == "beyond MySQL's algorithms" || step%40 == 39 {
					require.NoError(t, p.oracle.execute("DROP TABLE t"))
					require.NoError(t, p.execute("DROP TABLE t"))
				}
				mutex.Lock()
				counts[outcome]++
				mutex.Unlock()
			}
		})
	}
}

// compareAlter requires that both sides apply or reject sql, unless the node refuses it with error
// 1235, or it renames a column of a foreign key in a table that MySQL would have to copy.
func (p pair) compareAlter(sql, sqlMode string, origin ddl.Origin) (outcome string) {
	context := fmt.Sprintf("%s\nsql_mode=%q origin=%d\n%s", sql, sqlMode, origin, p.oracle.showCreateTable())
	expectedErr, actualErr := p.alter(sql, sqlMode, origin)
	switch expectedNumber := sqlclient.GetErrorNumber(expectedErr); {
	case sqlerror.HasNumber(actualErr, sqlerror.NotSupportedYet):
		p.t.Logf("refused: %v", actualErr)
		return "refused"
	case expectedNumber == 1846 && actualErr == nil && strings.Contains(expectedErr.Error(), "Columns participating in a foreign key are renamed"):
		return "beyond MySQL's algorithms"
	case (expectedErr == nil) != (actualErr == nil):
		p.t.Fatalf("expected %v\nactual %v\n%s", expectedErr, actualErr, context)
	case expectedErr == nil:
		p.requireEqualTables(context)
		return "applied"
	case origin == ddl.OriginStream:
		return "not logged"
	case !sqlerror.HasNumber(actualErr, expectedNumber):
		// A statement may have several faults, and the order of the checks differs.
		p.t.Logf("expected %v, actual %v", expectedErr, actualErr)
		return "rejected with another number"
	}
	return "rejected"
}

func TestPartitionChangesMatchMySQL(t *testing.T) {
	pool := startMySQL(t)
	for i, c := range [][]string{
		{"RANGE (a) (PARTITION p0 VALUES LESS THAN (0), PARTITION p1 VALUES LESS THAN (2), PARTITION p2 VALUES LESS THAN (3), PARTITION p3 VALUES LESS THAN MAXVALUE)",
			"TRUNCATE PARTITION p1", "DROP PARTITION p0", "DROP PARTITION p3", "PARTITION BY LIST (a) (PARTITION p VALUES IN (9))", "TRUNCATE PARTITION ALL"},
		{"RANGE (to_days(d)) (PARTITION p0 VALUES LESS THAN (to_days('2020-01-02')), PARTITION p1 VALUES LESS THAN (to_days('2030-01-01')))", "DROP PARTITION p0"},
		{"RANGE COLUMNS (d, a) (PARTITION p0 VALUES LESS THAN ('2020-01-01', 1), PARTITION p1 VALUES LESS THAN ('2020-01-02', MAXVALUE), " +
			"PARTITION p2 VALUES LESS THAN (MAXVALUE, MAXVALUE))", "DROP PARTITION p1", "TRUNCATE PARTITION p0"},
		{"LIST (a) (PARTITION p0 VALUES IN (NULL, 1), PARTITION p1 VALUES IN (-1, 2), PARTITION p2 VALUES IN (3))",
			"REORGANIZE PARTITION p1 INTO (PARTITION q VALUES IN (2))", "DROP PARTITION p0", "REMOVE PARTITIONING"},
		{"LIST COLUMNS (s) (PARTITION p0 VALUES IN ('a'), PARTITION p1 VALUES IN ('b', NULL))", "DROP PARTITION p0"},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			p := newPair(t, pool)
			p.createTable("t", "(a int, d date, s char(1), key (s)) PARTITION BY "+c[0],
				"(NULL,'2020-01-01','a'),(-1,NULL,'A'),(1,'2020-01-01','b'),(2,'2020-01-02',NULL),(3,'2021-01-01','á')")
			for _, clause := range c[1:] {
				require.Contains(t, []string{"applied", "rejected"}, p.compareAlter("ALTER TABLE t "+clause, strictSQLMode, ddl.OriginClient), clause)
			}
		})
	}
}

func (*oracle) EvaluateSchedule(context.Context, ddl.Session, string) (sqlvalue.Value, error) {
	return sqlvalue.Value{}, errors.ErrUnsupported
}
