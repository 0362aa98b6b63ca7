//go:build mysql

package convert_test

import (
	"database/sql"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

const stringLiterals = `''|'a'|'B'|'a,b'|'b  '|'abc   '|'abcdef'|'é€'|'😀'|'1'|'7'|' 12 '|'-0.5'|'2.5'|'1e2'|'300'|'12x'|'99999999999999999999'|'00'|` +
	`'2021-03-04'|'2021-02-30'|'2021-00-04'|'0000-00-00'|'2021-3-4 5:6:7.5'|'2021-12-31 23:59:59.9'|'20210304'|'-12:34:56.78'|'12:34'|'{"b": 1, "a": [1.50]}'`

// literalsByType gives the types that are converted into each other, and the values of each.
var literalsByType = map[string]string{
	"tinyint":                        "0|1|2|-1|69|70|127",
	"int unsigned":                   "0|3|255|1901|123456|20210304|4294967295",
	"int(4) zerofill":                "12",
	"bigint":                         "-9223372036854775808|9223372036854775807|20210304050607|-129|16777217",
	"bigint unsigned":                "18446744073709551615|1",
	"decimal(5,2)":                   "0|0.5|-0.4|-0.5|2.5|127.5|999.99|-999.99",
	"decimal(30,6) unsigned":         "1.005|999.995|20210304.5|123456789012345678901234.5",
	"float":                          "0|0.1|2.5|-1.5|1e20|123456.789",
	"double":                         "0.1|1.005|3.5|-0.4|1e15|1e300|1e-300|9007199254740993|127.5",
	"double(6,2)":                    "1.25|-9999.99",
	"bit(3)":                         "0|5",
	"bit(64)":                        "65|18446744073709551615",
	"year":                           "0|1901|2021",
	"date":                           "'2021-03-04'|'0000-00-00'|'2021-00-04'|'1960-01-01'|'2021-02-30'",
	"time":                           "'12:34:56'|'-838:59:59'",
	"time(6)":                        "'-00:00:00.5'|'23:59:59.999999'",
	"datetime":                       "'2021-03-04 00:00:00'|'2021-03-04 05:06:07'|'0000-00-00'|'1970-01-01 02:00:00'|'2040-01-01'",
	"datetime(6)":                    "'2021-12-31 23:59:59.999999'|'2021-03-04 05:06:07.444445'|'2021-03-04 00:00:00.1'",
	"timestamp(2) null":              "'2021-03-04 01:06:07.55'|'0000-00-00'",
	"timestamp null":                 "'2021-03-04 00:00:00'",
	"char(3)":                        "''|'a'|'12'|'é€😀'",
	"char(8) charset latin1":         "'abcdef'|'é€'|'12'",
	"varchar(3)":                     "'a  '|'é'",
	"varchar(40)":                    stringLiterals,
	"varchar(4) charset utf8mb3":     "'é€中'",
	"varchar(5) charset utf16":       "'12'|'a😀'|'a    '",
	"tinytext":                       "'a '|'12'|'2021-03-04'|'[1]'|REPEAT('é', 100)",
	"text charset latin1":            "'é'|REPEAT('é', 200)|REPEAT('a', 300)|CONCAT('a', SPACE(300))",
	"binary(3)":                      "'a'|'123'|0xff",
	"varbinary(4)":                   "''|'a   '|'12'|0xc3a9|0xff|'abcd'",
	"blob":                           "'a'|'12'|0xff|REPEAT('a', 300)",
	"enum('a','b','7','')":           "0|1|2|3|4",
	"enum('B','c') charset latin1":   "0|1|2",
	"set('b','a','c')":               "0|1|3|4",
	"set('a','b') collate ascii_bin": "1|3",
	"json":                           `'1'|'"a"'|'{"a": [1.5, "é"]}'`,
}

func parseColumn(t *testing.T, definition string) *catalog.Column {
	current, err := catalog.New().Apply(&catalog.Change{PutDatabases: []*catalog.Database{{Name: "d", Collation: catalog.CollationDefault}}})
	require.NoError(t, err)
	result, err := ddl.Plan(current, ddl.Session{Database: "d"}, "CREATE TABLE t (c "+definition+")")
	require.NoError(t, err)
	return &result.Change.PutTables[0].Columns[0]
}

// readValue returns the only value of table t.
func readValue(t *testing.T, conn *sql.Conn, columnType *catalog.Type) rowcodec.Value {
	expression := "CONCAT(c)"
	switch kind := columnType.Kind; {
	case kind == catalog.KindFloat || kind == catalog.KindDouble:
		expression = "c + 0e0"
	case kind.HasLabels():
		expression = "c + 0"
	}
	texts, err := sqlclient.QueryColumn(t.Context(), conn, "SELECT "+expression+" FROM t")
	require.NoError(t, err)
	if columnType.Kind.HasLabels() {
		var number uint64
		_, err = fmt.Sscan(texts[0], &number)
		require.NoError(t, err)
		return rowcodec.AppendUint(nil, columnType, number)
	}
	value, err := rowcodec.ParseText(nil, columnType, []byte(texts[0]))
	require.NoError(t, err)
	return value
}

func TestConversionsMatchAlterTable(t *testing.T) {
	pool := mysqltest.Start(t, "--skip-log-bin", "--innodb-flush-log-at-trx-commit=0").Connect(t, "")
	_, err := pool.Exec("CREATE DATABASE d")
	require.NoError(t, err)
	var comparedCount, rejectedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d conversions equal MySQL's, %d are refused", comparedCount.Load(), rejectedCount.Load())
		require.Greater(t, comparedCount.Load(), 2*rejectedCount.Load())
	})
	for from, literals := range literalsByType {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			conn, err := pool.Conn(t.Context())
			require.NoError(t, err)
			defer conn.Close()
			execute := func(statements ...string) {
				for _, statement := range statements {
					_, err := conn.ExecContext(t.Context(), statement)
					require.NoError(t, err, statement)
				}
			}
			execute("USE d", "SET NAMES utf8mb4", "SET character_set_results = binary")
			source := parseColumn(t, from)
			for to := range literalsByType {
				target := parseColumn(t, to)
				for literal := range strings.SplitSeq(literals, "|") {
					for _, sqlMode := range []string{"", "STRICT_ALL_TABLES,NO_ZERO_DATE,NO_ZERO_IN_DATE"} {
						if to == from {
							continue
						}
						execute("SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+00:00'",
							"DROP TEMPORARY TABLE IF EXISTS t", "CREATE TEMPORARY TABLE t (c "+from+") SELECT "+literal+" AS c")
						session := ddl.Session{SQLMode: sqlMode, TimeZone: time.FixedZone("", 3*3600)}
						actual, actualErr := convert.New(target, &source.Type, session.GetConversionMode()).AppendValue(nil, readValue(t, conn, &source.Type), 1)
						if sqlerror.HasNumber(actualErr, sqlerror.NotSupportedYet) {
							rejectedCount.Add(1)
							continue
						}
						comparedCount.Add(1)
						execute("SET sql_mode = '" + sqlMode + "', time_zone = '+03:00'")
						_, expectedErr := conn.ExecContext(t.Context(), "ALTER TABLE t MODIFY c "+to)
						execute("SET time_zone = '+00:00'")
						var expected rowcodec.Value
						if expectedErr == nil {
							expected = readValue(t, conn, &target.Type)
						}
						if e, a := describeOutcome(target, expected, expectedErr), describeOutcome(target, actual, actualErr); e != a {
							t.Errorf("%s => %s, %s, strict=%t: expected %.40s, actual %.40s", from, to, literal, sqlMode != "", e, a)
						}
					}
				}
			}
		})
	}
}

func describeOutcome(column *catalog.Column, value rowcodec.Value, err error) string {
	if sqlError, isOurs := sqlerror.As(err); isOurs {
		return fmt.Sprint("error ", sqlError.Number)
	} else if err != nil {
		return fmt.Sprint("error ", sqlclient.GetErrorNumber(err))
	}
	text, _ := rowcodec.AppendText(nil, &column.Type, value)
	return fmt.Sprintf("%q (%x)", text, []byte(value))
}
