//go:build mysql

package enginetest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// typeFamily is a set of types that applications compare with each other.
type typeFamily int

const (
	familyNumber typeFamily = iota
	familyText
	familyDate
	familyTime
	familyJSON
)

// typedColumn has the first of types in the tables indexed, unindexed and target, and the second in the table variant.
type typedColumn struct {
	name   string
	family typeFamily
	types  [2]string
	// values are literals, separated by "|". The floating-point ones are exact in binary, so that sums do not depend on the order of rows.
	values string
}

var typedColumns = []typedColumn{
	{"i", familyNumber, [2]string{"INT", "TINYINT"}, "-1|0|1|2|3|10"},
	{"u", familyNumber, [2]string{"BIGINT UNSIGNED", "INT UNSIGNED"}, "0|1|2|3|10|4294967295"},
	{"n", familyNumber, [2]string{"DECIMAL(8, 2)", "DECIMAL(12, 4)"}, "-1|0|1|1.5|2|2.25|0.1|10"},
	{"f", familyNumber, [2]string{"DOUBLE", "FLOAT"}, "-1|0|1|1.5|2|2.25|10"},
	{"b", familyNumber, [2]string{"BIT(4)", "BIT(9)"}, "0|1|2|10"},
	{"s", familyText, [2]string{"VARCHAR(20)", "TEXT"}, "''|'a'|'A'|'a '|'á'|'ab'|'b'|'B'|'1'|'01'|'1.5'|'2024-01-02'"},
	{"x", familyText, [2]string{"VARCHAR(20) COLLATE utf8mb4_bin", "VARBINARY(20)"}, "''|'a'|'A'|'a '|'á'|'ab'|'b'|'2'|'10'"},
	{"c", familyText, [2]string{"CHAR(5) CHARSET latin1", "VARCHAR(5) CHARSET utf8mb3"}, "''|'a'|'A'|'á'|'ab'|'b '|'1'|'2'"},
	{"e", familyText, [2]string{"ENUM('b', 'a', 'ab', 'c')", "ENUM('c', 'ab', 'a', 'b')"}, "'a'|'b'|'ab'|'c'"},
	{"d", familyDate, [2]string{"DATE", "DATE"}, "'2024-01-01'|'2024-01-02'|'2023-12-31'|'2024-02-29'"},
	{"m", familyDate, [2]string{"DATETIME(3)", "DATETIME"}, "'2024-01-01'|'2024-01-02'|'2024-01-01 10:00:00'|'2024-01-01 23:59:59.600'"},
	{"z", familyDate, [2]string{"TIMESTAMP NULL", "TIMESTAMP(6) NULL"}, "'2024-01-01'|'2024-01-02'|'2024-01-01 10:00:00'|'2024-01-01 23:59:59.600'"},
	{"h", familyTime, [2]string{"TIME", "TIME(2)"}, "'00:00:00'|'10:00:00'|'09:59:59.6'|'-01:00:00'|'100:00:00'"},
	{"j", familyJSON, [2]string{"JSON", "JSON"}, `'{"k": 1}'|'{"k": 2}'|'{"k": 10}'|'{"k": 1.5}'|'{"k": "a"}'|'{"k": "A"}'|'{"k": "1"}'|'{"k": null}'|'{"k": true}'|'[1, 2]'|'1'|'"a"'`},
}

// familyForms holds the constants and the functions of each family, separated by "|". In a function, each "$" is an operand of the family.
var familyForms = map[typeFamily]struct{ constants, functions string }{
	familyNumber: {"0|1|2|-1|10|1.5|2.250|0.1|1.499|1e0|1.5e0|'1'|'1.5'|300|4294967295", "($ + $)|($ * 2)|ABS($)|ROUND($)|FLOOR($)|(-$)|CAST($ AS SIGNED)|CAST($ AS DECIMAL(14, 1))"},
	familyText:   {"''|'a'|'A'|'a '|'á'|'ab'|'b'|'1'|'zebra'", "LOWER($)|UPPER($)|CONCAT($, $)|LEFT($, 1)|TRIM($)|CAST($ AS CHAR)|CAST($ AS BINARY)"},
	familyDate: {"'2024-01-01'|'2024-1-2'|'2024-01-01 10:00:00'|'2024-01-01 23:59:59.6'|DATE '2024-01-02'|TIMESTAMP '2024-01-01 10:00:00'|20240101",
		"DATE($)|($ + INTERVAL 1 DAY)|($ - INTERVAL 10 HOUR)|CAST($ AS DATETIME)|LAST_DAY($)"},
	familyTime: {"'10:00:00'|'9:59:59.6'|TIME '10:00:00'|'00:00'", "ADDTIME($, '01:00:00')|CAST($ AS TIME)"},
	familyJSON: {`CAST(1 AS JSON)|JSON_OBJECT('k', 1)|CAST('"a"' AS JSON)`, "JSON_EXTRACT($, '$.k')"},
}

// columnExpressions are expressions of the table "@", by the family of their result. Most have a functional index.
var columnExpressions = map[typeFamily]string{
	familyNumber: "(@.i + 1)|(@.n * 2)|YEAR(@.d)|CHAR_LENGTH(@.s)|@.j->'$.k'|@.id",
	familyText:   "LOWER(@.s)|LEFT(@.x, 1)|@.j->>'$.k'|CONCAT(@.c, @.e)",
	familyDate:   "DATE(@.m)",
	familyTime:   "TIME(@.m)",
	familyJSON:   "@.j->'$.k'",
}

const typedIndexes = ", KEY (i, s(2)), KEY (u), KEY (n DESC), KEY (f), KEY (b), KEY (s(20)), KEY (x), KEY (c, d), KEY (e, n), KEY (d), KEY (m), KEY (z), KEY (h)," +
	" KEY ((i + 1)), KEY ((n * 2)), KEY ((YEAR(d))), KEY ((CHAR_LENGTH(s))), KEY ((LEFT(x, 1))), KEY ((CONCAT(c, e))), KEY ((DATE(m)), i), KEY ((TIME(m)))," +
	" KEY ((CAST(j->>'$.k' AS CHAR(20)) COLLATE utf8mb4_bin))"

// typeGenerator writes shallow joins, subqueries, set operations, groupings, windows and writes over columns of many types.
type typeGenerator struct{ generator }

func (g *typeGenerator) selectAlternative(alternatives string) string {
	return g.selectRandom(strings.Split(alternatives, "|")...)
}

func (g *typeGenerator) selectFamily() typeFamily {
	return typedColumns[g.IntN(len(typedColumns))].family
}

// selectRelatedFamily usually returns family.
func (g *typeGenerator) selectRelatedFamily(family typeFamily) typeFamily {
	if g.IntN(10) == 0 {
		return g.selectFamily()
	}
	return family
}

func (g *typeGenerator) writeTypedColumn(family typeFamily, aliases ...string) string {
	for {
		if column := typedColumns[g.IntN(len(typedColumns))]; column.family == family {
			return g.selectRandom(aliases...) + "." + column.name
		}
	}
}

func (g *typeGenerator) writeConstant(family typeFamily) string {
	return g.selectAlternative(familyForms[family].constants)
}

func (g *typeGenerator) writeExpression(family typeFamily, aliases ...string) string {
	column := g.writeTypedColumn(family, aliases...)
	switch g.IntN(10) {
	case 0:
		function := strings.Replace(g.selectAlternative(familyForms[family].functions), "$", column, 1)
		return strings.Replace(function, "$)", g.writeTypedColumn(family, aliases...)+")", 1)
	case 1:
		return strings.ReplaceAll(g.selectAlternative(columnExpressions[family]), "@", g.selectRandom(aliases...))
	case 2:
		function := g.selectRandom("COALESCE(", "IFNULL(", "NULLIF(", "GREATEST(", "IF("+aliases[0]+".id > 3, ")
		return function + column + ", " + g.selectRandom(g.writeConstant(family), g.writeTypedColumn(family, aliases...)) + ")"
	}
	return column
}

func (g *typeGenerator) writeRelation() (text, alias string) {
	g.aliasCount++
	alias = fmt.Sprint("r", g.aliasCount)
	return g.selectRandom("indexed", "indexed", "unindexed", "variant") + " " + alias, alias
}

func (g *typeGenerator) writePredicate(depth int, aliases ...string) string {
	family := g.selectFamily()
	left, other := g.writeExpression(family, aliases...), g.selectRelatedFamily(family)
	operator, negation := g.selectRandom(" = ", " = ", " < ", " <= ", " > ", " >= ", " <> ", " <=> "), g.selectRandom("", "", " NOT")
	switch choice := g.IntN(12 + 5*depth); {
	case choice < 2:
		return "(" + g.writePredicate(depth, aliases...) + g.selectRandom(" AND ", " OR ") + g.writePredicate(0, aliases...) + ")"
	case choice < 4:
		return left + negation + " IN (" + g.writeConstant(other) + ", " + g.writeConstant(other) + ")"
	case choice == 4:
		return left + negation + " BETWEEN " + g.writeConstant(other) + " AND " + g.writeConstant(other)
	case choice == 5:
		return left + g.selectRandom(" IS NULL", " IS NOT NULL", " LIKE 'a%'", " LIKE '1%'", " LIKE '2024-01%'")
	case choice < 10:
		return left + operator + g.writeConstant(other)
	case choice < 12:
		return left + operator + g.writeExpression(other, aliases...)
	}
	table, inner := g.writeRelation()
	right := g.writeExpression(other, inner)
	return g.selectRandom(
		left+negation+" IN (SELECT "+right+" FROM "+table+g.writeWhere(0, inner)+")",
		left+g.selectRandom(" > ANY", " <= ALL", " IN")+" (SELECT "+right+" FROM "+table+g.writeWhere(0, inner, aliases[0])+")",
		negation+" EXISTS (SELECT 1 FROM "+table+" WHERE "+right+operator+left+")",
		left+operator+"(SELECT "+g.selectRandom("MIN(", "MAX(")+right+") FROM "+table+g.writeWhere(0, inner)+")",
		fmt.Sprintf("%s%s(SELECT %s FROM %s WHERE %s.id = %s.id)", left, operator, right, table, inner, aliases[0]))
}

func (g *typeGenerator) writeWhere(depth int, aliases ...string) string {
	if g.IntN(3) == 0 {
		return ""
	}
	return " WHERE " + g.writePredicate(depth, aliases...)
}

func (g *typeGenerator) writeJoin(left string) (text, alias string) {
	table, alias := g.writeRelation()
	family := g.selectFamily()
	return g.selectRandom(" JOIN ", " LEFT JOIN ") + table + " ON " + g.writeExpression(family, left) + g.selectRandom(" = ", " = ", " = ", " <=> ", " < ") +
		g.writeExpression(g.selectRelatedFamily(family), alias), alias
}

// writeFrom returns the clauses FROM and WHERE, and their aliases.
func (g *typeGenerator) writeFrom() (string, []string) {
	text, first := g.writeRelation()
	aliases := []string{first}
	if g.IntN(3) == 0 {
		join, second := g.writeJoin(first)
		text, aliases = text+join, append(aliases, second)
	}
	return " FROM " + text + g.writeWhere(1, aliases...), aliases
}

func (g *typeGenerator) writeAggregate(aliases ...string) string {
	if g.IntN(3) == 0 {
		return g.selectRandom("SUM(", "AVG(") + g.writeExpression(familyNumber, aliases...) + ")"
	}
	return g.selectRandom("MIN(", "MAX(", "COUNT(") + g.writeExpression(g.selectFamily(), aliases...) + ")"
}

// writeSelect returns a query with the columns id and v.
func (g *typeGenerator) writeSelect(family typeFamily) string {
	from, aliases := g.writeFrom()
	return "SELECT " + aliases[0] + ".id % 2 AS id, " + g.writeExpression(family, aliases...) + " AS v" + from
}

func (g *typeGenerator) writeWindow(value, rowOrder string, aliases []string) string {
	partition := g.selectRandom("", "PARTITION BY "+strings.TrimSuffix(g.writeSortKey(aliases), " DESC"))
	window := " OVER (" + partition + " ORDER BY " + g.writeSortKey(aliases)
	return g.selectRandom(
		g.selectRandom("RANK()", "DENSE_RANK()", g.writeAggregate(aliases...))+window+")",
		g.selectRandom("LAG("+value+")", "FIRST_VALUE("+value+")", g.writeAggregate(aliases...))+window+", "+rowOrder+" ROWS 1 PRECEDING)",
		"COUNT(*) OVER ("+partition+" ORDER BY "+g.selectRandom(
			aliases[0]+g.selectRandom(".i", ".n", ".f")+" RANGE 1 PRECEDING)", g.writeTypedColumn(familyDate, aliases...)+" RANGE INTERVAL 1 DAY PRECEDING)"))
}

// writeSortKey omits JSON, since MySQL does not define the order of arrays and objects.
func (g *typeGenerator) writeSortKey(aliases []string) string {
	return g.writeExpression(min(g.selectFamily(), familyTime), aliases...) + g.selectRandom("", " DESC")
}

func (g *typeGenerator) writeWrite() string {
	column := typedColumns[g.IntN(len(typedColumns))]
	family := g.selectRelatedFamily(column.family)
	table, source := g.writeRelation()
	join, joined := g.writeJoin("t")
	return g.selectRandom(
		"UPDATE target t SET "+column.name+" = "+g.writeExpression(family, "t")+g.writeWhere(1, "t"),
		"UPDATE target t JOIN "+table+" USING (id) SET t."+column.name+" = "+g.writeExpression(family, source)+g.writeWhere(0, source),
		"UPDATE target t SET "+column.name+" = (SELECT "+g.writeExpression(family, source)+" FROM "+table+" WHERE "+source+".id = t.id + 1)",
		"DELETE t FROM target t"+join+g.writeWhere(1, "t", joined),
		"INSERT INTO target (id, "+column.name+") SELECT id + 5, "+g.writeExpression(family, source)+" FROM "+table+g.writeWhere(0, source)+
			" ON DUPLICATE KEY UPDATE "+column.name+" = VALUES("+column.name+")")
}

func (g *typeGenerator) writeStatement() string {
	g.aliasCount = 0
	family := g.selectFamily()
	from, aliases := g.writeFrom()
	value, rowOrder := g.writeExpression(family, aliases...), strings.Join(aliases, ".id, ")+".id"
	switch g.IntN(10) {
	case 0, 1:
		return g.writeWrite()
	case 2:
		union := g.writeSelect(family) + g.selectRandom(" UNION ", " UNION ALL ", " INTERSECT ", " EXCEPT ") + g.writeSelect(g.selectRelatedFamily(family))
		return g.selectRandom(union, "SELECT * FROM ("+union+") q WHERE v"+g.selectRandom(" = ", " > ")+g.writeConstant(family))
	case 3:
		return "SELECT " + value + " AS v, COUNT(*), " + g.writeAggregate(aliases...) + from + " GROUP BY v" + g.selectRandom("", "", " HAVING v >= "+g.writeConstant(family))
	case 4:
		return "SELECT " + g.selectRandom("DISTINCT "+value, "COUNT(DISTINCT "+value+")", g.writeAggregate(aliases...)) + from
	case 5:
		return "SELECT " + rowOrder + ", " + g.writeWindow(value, rowOrder, aliases) + from
	case 6:
		return "SELECT " + rowOrder + from + " ORDER BY " + g.writeSortKey(aliases) + ", " + rowOrder + " LIMIT 4"
	case 7:
		table, alias := g.writeRelation()
		return "SELECT " + alias + ".id, q.k FROM " + table + " JOIN (SELECT " + value + " AS v, COUNT(*) AS k" + from + " GROUP BY v) q ON q.v = " + g.writeExpression(family, alias)
	}
	return "SELECT " + rowOrder + ", " + value + from
}

func (g *typeGenerator) listSetup() (statements []string) {
	for _, table := range []string{"indexed", "unindexed", "variant", "target"} {
		definition := "id INT PRIMARY KEY"
		for _, column := range typedColumns {
			definition += ", " + column.name + " " + column.types[slices.Index([]string{"variant"}, table)+1]
		}
		switch table {
		case "variant":
			definition += typedIndexes
		case "indexed", "target":
			definition += typedIndexes + ", KEY ((LOWER(s)))"
		}
		rows := make([]string, 9)
		for i := range rows {
			rows[i] = fmt.Sprint(i + 1)
			for _, column := range typedColumns {
				rows[i] += ", " + g.selectAlternative(column.values+"|NULL")
			}
		}
		statements = append(statements, "CREATE TABLE "+table+" ("+definition+")", "INSERT INTO "+table+" VALUES ("+strings.Join(rows, "), (")+")")
	}
	return statements
}

func TestGeneratedTypesAgreeWithMySQL(t *testing.T) {
	t.Parallel()
	g := typeGenerator{generator{Rand: rand.New(rand.NewPCG(*randomSeed, 4))}}
	statementCount := *queryCount / 2
	counts := compareGenerated(t, g.listSetup(), statementCount, g.writeStatement, verdictRejected, verdictOtherNumber)
	require.Greater(t, counts[verdictEqual], statementCount*90/100)
}
