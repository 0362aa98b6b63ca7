package rowcodec_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
)

// createTable returns the definition of table t after the statements.
func createTable(t testing.TB, statements ...string) *catalog.Table {
	current := catalog.New()
	for _, sql := range append([]string{"CREATE DATABASE d"}, statements...) {
		result, err := ddl.Plan(current, ddl.Session{Database: "d"}, sql)
		require.NoError(t, err)
		current, err = current.Apply(result.Change)
		require.NoError(t, err)
	}
	return current.Table("d", "t")
}

func parseType(t testing.TB, text string) *catalog.Type {
	return &createTable(t, "CREATE TABLE t (c "+text+")").Columns[0].Type
}

var orderedTypes = []string{
	"tinyint", "tinyint unsigned", "smallint", "mediumint", "mediumint unsigned", "int", "int(7) zerofill", "bigint", "bigint unsigned",
	"float", "double", "float(9,3)", "double(20,5)", "decimal(1,0)", "decimal(5,5)", "decimal(18,9)", "decimal(21,2)", "decimal(65,30)",
	"decimal(8,2) zerofill", "bit(1)", "bit(13)", "bit(64)", "year", "date", "time", "time(1)", "time(4)", "time(6)", "datetime",
	"datetime(2)", "datetime(3)", "datetime(6)", "timestamp null", "timestamp(1) null", "timestamp(6) null", "binary(4)", "varbinary(6)",
	"enum('z','a','m')", "set('z','a','m','b','c','d','e','f','g')",
}

func selectRandom[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}

func generateDigits(random *rand.Rand, count int) string {
	digits, filler := make([]byte, count), selectRandom(random, "0123456789", "0123456789", "0", "9")
	for i := range digits {
		digits[i] = filler[random.IntN(len(filler))]
	}
	return string(digits)
}

func generateFraction(random *rand.Rand, scale int) string {
	return strings.TrimSuffix("."+generateDigits(random, scale), ".")
}

// generateText returns text that both MySQL and ParseText store in columnType without loss.
func generateText(random *rand.Rand, columnType *catalog.Type) string {
	sign, bits := selectRandom(random, "", "-"), random.Uint64()
	if columnType.Unsigned {
		sign = ""
	}
	bits = selectRandom(random, bits, bits, bits>>random.IntN(64), 0, math.MaxUint64, 1<<63, 1<<63-1)
	date := fmt.Sprintf("%04d-%02d-%02d", selectRandom(random, 0, 9999, random.IntN(10000)), random.IntN(13), random.IntN(32))
	clock := fmt.Sprintf(":%02d:%02d%s", random.IntN(60), random.IntN(60), generateFraction(random, columnType.Scale%7))
	switch kind := columnType.Kind; {
	case kind.IsInteger() && columnType.Unsigned:
		return strconv.FormatUint(bits>>(64-8*columnType.FixedSize()), 10)
	case kind.IsInteger():
		return strconv.FormatInt(int64(bits)>>(64-8*columnType.FixedSize()), 10)
	case kind == catalog.KindDecimal:
		return sign + "0" + generateDigits(random, random.IntN(columnType.Precision-columnType.Scale+1)) + generateFraction(random, columnType.Scale)
	case columnType.Precision > 0:
		return sign + strconv.FormatFloat(float64(random.IntN(800000))/8, 'f', -1, 64)
	case kind == catalog.KindFloat || kind == catalog.KindDouble:
		return fmt.Sprintf("%s1%se%d", sign, generateFraction(random, random.IntN(17)), random.IntN(60)-30)
	case kind == catalog.KindBit:
		return string(binary.BigEndian.AppendUint64(nil, bits>>(64-columnType.Length)))
	case kind == catalog.KindYear:
		return selectRandom(random, "0000", "1901", "2155", strconv.Itoa(1901+random.IntN(255)))
	case kind == catalog.KindDate:
		return date
	case kind == catalog.KindTime:
		return selectRandom(random, "838:59:59", "-838:59:59", "-00:00:00"+generateFraction(random, columnType.Scale), fmt.Sprintf("%s%02d%s", sign, random.IntN(838), clock))
	case kind == catalog.KindDateTime:
		return fmt.Sprintf("%s %02d%s", date, random.IntN(24), clock)
	case kind == catalog.KindTimestamp:
		return selectRandom(random, "0000-00-00 00:00:00", "1970-01-01 00:00:01", "2038-01-19 03:14:07",
			fmt.Sprintf("%d-%02d-%02d 23%s", 1970+random.IntN(67), 1+random.IntN(12), 1+random.IntN(28), clock))
	case kind == catalog.KindEnum:
		return selectRandom(random, columnType.Labels...)
	case kind == catalog.KindSet:
		return selectRandom(random, "", "z", "g", "z,g", "a,m,f", "b,c")
	default:
		return generateString(random, []string{"\x00", "\x01", "\xff", " ", "a"}, columnType.Length)
	}
}

// collationAlphabet has spaces and what sorts around them, case and accent variants, expansions,
// contractions, ignorable and combining characters, and several scripts.
var collationAlphabet = strings.Split(" | | |\t|\x00|\x01|\u00a0|\u3000|!|_|-|~|`|0|9|a|A|á|Ä|æ|b|c|ch|Ch|h|cs|dzs|d|e|é|e\u0301|l|ll|i|İ|ı|o|ö|oe|s|ß|ss|z|Z|"+
	"ÿ|\u00ad|€|я|Я|ё|α|Ω|あ|ア|ｱ|中|丁|한|\ufffd|😀|😁|𐐀", "|")

func generateString(random *rand.Rand, alphabet []string, maxCount int) string {
	var text string
	for range random.IntN(maxCount + 1) {
		text += selectRandom(random, alphabet...)
	}
	return text
}

func generateJSON(random *rand.Rand, depth int) string {
	var members []string
	switch choice := random.IntN(10); {
	case choice < 3 && depth > 0:
		for range random.IntN(6) {
			members = append(members, generateJSON(random, depth-1))
		}
		return "[" + strings.Join(members, " ,") + "]"
	case choice < 6 && depth > 0:
		for range random.IntN(6) {
			members = append(members, `"`+generateString(random, []string{"a", "B", "é", `\n`}, 3)+`":`+generateJSON(random, depth-1))
		}
		return "{" + strings.Join(members, ",\n") + "}"
	case choice == 6:
		return `"` + generateString(random, []string{"plain text", `\"`, `\\`, `\/`, `\u0001`, `\u007f`, `\u00e9`, `\ud83d\ude00`, "😀", `\t`}, 5) + `"`
	case choice == 8:
		return selectRandom(random, "", "-") + selectRandom(random, "0", "1"+generateDigits(random, random.IntN(25))) + generateFraction(random, random.IntN(25)) +
			selectRandom(random, "", "", "e"+strconv.Itoa(random.IntN(600)-330))
	case choice == 7 && random.IntN(20) == 0:
		return `"` + strings.Repeat("x", 65500+random.IntN(40)) + `"`
	default:
		return selectRandom(random, "null", "true", "false", "0", "-1", "32767", "32768", "-32769", "65536", "2147483648", "-2147483649", "4294967296",
			"9223372036854775807", "-9223372036854775808", "18446744073709551615", "1.0", "-0.0", "0.5", "1e15", "1e14", "1.25e-7", "1e-15", "1e-16", "1E+2")
	}
}
