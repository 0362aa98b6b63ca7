package randomdb

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// columnType is a SQL type with a generator of literals that are valid for it.
type columnType struct {
	definition string
	literal    func(random *rand.Rand) string
	// indexable types can be a whole index part and have a literal default.
	indexable bool
	// widened is a type that holds every value of this one, or empty.
	widened string
}

func selectRandom[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}

func selectFrom(literals ...string) func(*rand.Rand) string {
	return func(random *rand.Rand) string { return selectRandom(random, literals...) }
}

func generateText(alphabet string, maxLength int) func(*rand.Rand) string {
	characters := []rune(alphabet)
	return func(random *rand.Rand) string {
		var text strings.Builder
		for range random.IntN(maxLength + 1) {
			text.WriteRune(selectRandom(random, characters...))
		}
		return "'" + strings.NewReplacer("'", "''", `\`, `\\`).Replace(text.String()) + "'"
	}
}

func generateBytes(maxLength int) func(*rand.Rand) string {
	return func(random *rand.Rand) string {
		value := make([]byte, random.IntN(maxLength+1))
		for index := range value {
			value[index] = selectRandom(random, 0, ' ', 0xff, byte(random.Uint32()), byte(random.Uint32()))
		}
		return "x'" + hex.EncodeToString(value) + "'"
	}
}

func generateJSON(random *rand.Rand) string {
	scalar := selectFrom("null", "true", "0", "-1", "70000", "18446744073709551615", "-9223372036854775808", "1.5", "1e100",
		`""`, `"text"`, `"ü€"`, `"`+strings.Repeat("x", 300)+`"`, "[]", "{}")
	return fmt.Sprintf(`'{"a": %s, "bb": [%s, %s, {"c": %s}], "padding": "%s"}'`,
		scalar(random), scalar(random), scalar(random), scalar(random), strings.Repeat("p", selectRandom(random, 0, 100, 100, 2000)))
}

const unicodeAlphabet = "abAB  '\\%éÉßü€中😀"

var jsonType = columnType{definition: "JSON", literal: generateJSON}

var columnTypes = []columnType{
	{"TINYINT", selectFrom("-128", "-1", "0", "127"), true, "INT"},
	{"TINYINT UNSIGNED", selectFrom("0", "128", "255"), true, "SMALLINT"},
	{"SMALLINT", selectFrom("-32768", "7", "32767"), true, "BIGINT"},
	{"MEDIUMINT", selectFrom("-8388608", "-1", "8388607"), true, "INT"},
	{"MEDIUMINT UNSIGNED", selectFrom("0", "8592090", "16777215"), true, "BIGINT UNSIGNED"},
	{"INT", func(random *rand.Rand) string { return strconv.Itoa(int(int32(random.Uint32()))) }, true, "BIGINT"},
	{"BIGINT", selectFrom("-9223372036854775808", "0", "9223372036854775807"), true, ""},
	{"BIGINT UNSIGNED", selectFrom("0", "9223372036854775808", "18446744073709551615"), true, ""},
	{"FLOAT", selectFrom("0", "1.2345678", "-3.4e38", "1.17549435e-38", "16777217"), true, ""},
	{"DOUBLE", selectFrom("0", "0.1", "-1.7976931348623157e308", "2.2250738585072014e-308", "123456789.123456789"), true, ""},
	{"DECIMAL(10,2)", selectFrom("0", "-0.01", "99999999.99", "-99999999.99", "12.5"), true, "DECIMAL(20,4)"},
	{"DECIMAL(65,30)", selectFrom("0", "-1.000000000000000000000000000001", strings.Repeat("9", 35)), true, ""},
	{"BIT(1)", selectFrom("b'0'", "b'1'"), true, ""},
	{"BIT(13)", selectFrom("b'0'", "b'1000000000001'", "b'1111111111111'"), true, ""},
	{"YEAR", selectFrom("0", "1901", "2024", "2155"), true, ""},
	{"DATE", selectFrom("'0000-00-00'", "'1000-01-01'", "'2024-02-29'", "'2024-00-00'", "'9999-12-31'"), true, ""},
	{"TIME", selectFrom("'-838:59:59'", "'00:00:00'", "'838:59:59'", "'-00:00:01'"), true, "TIME(6)"},
	{"TIME(3)", selectFrom("'-00:00:00.001'", "'12:34:56.789'", "'-100:00:00.5'"), true, ""},
	{"DATETIME", selectFrom("'0000-00-00 00:00:00'", "'2024-03-31 02:30:00'", "'9999-12-31 23:59:59'"), true, "DATETIME(6)"},
	{"DATETIME(6)", selectFrom("'1000-01-01 00:00:00.000001'", "'2024-10-27 02:30:00.999999'"), true, ""},
	{"TIMESTAMP(2)", selectFrom("'0000-00-00 00:00:00'", "'1970-01-02 00:00:01.01'", "'2038-01-18 03:14:07.99'"), true, ""},
	{"CHAR(10)", generateText(unicodeAlphabet, 10), true, "CHAR(20)"},
	{"CHAR(100)", generateText(unicodeAlphabet, 100), true, ""},
	{"CHAR(5) CHARACTER SET latin1", generateText("aA é€ÿ", 5), true, ""},
	{"VARCHAR(30)", generateText(unicodeAlphabet, 30), true, "VARCHAR(300)"},
	{"VARCHAR(30) COLLATE utf8mb4_general_ci", generateText(unicodeAlphabet, 30), true, ""},
	{"VARCHAR(200) COLLATE utf8mb4_bin", generateText(unicodeAlphabet, 200), true, ""},
	{"VARCHAR(20) CHARACTER SET utf8mb3", generateText("abAB é中", 20), true, ""},
	{"BINARY(6)", generateBytes(6), true, ""},
	{"VARBINARY(300)", generateBytes(300), true, "VARBINARY(400)"},
	{"ENUM('small','large','Ü')", selectFrom("'small'", "'large'", "'Ü'"), true, "ENUM('small','large','Ü','huge')"},
	{"SET('a','b','c','d','e','f','g','h','i')", selectFrom("''", "'a'", "'b,i'", "'a,b,c,d,e,f,g,h,i'"), true, ""},
	{"TINYTEXT", generateText(unicodeAlphabet, 50), false, "TEXT"},
	{"TEXT", generateText(unicodeAlphabet, 1000), false, "MEDIUMTEXT"},
	{"TEXT CHARACTER SET latin1", generateText("aA é€ÿ", 300), false, ""},
	{"BLOB", generateBytes(2000), false, "LONGBLOB"},
	{"LONGBLOB", generateBytes(20), false, ""},
	jsonType,
	jsonType,
	jsonType,
}

// keyType maps the numbers of a small domain to key values, so that statements hit existing rows.
type keyType struct {
	definition string
	format     func(random *rand.Rand, number int) string
}

var keyTypes = []keyType{
	{"INT", func(_ *rand.Rand, number int) string { return strconv.Itoa(number) }},
	{"BIGINT UNSIGNED", func(_ *rand.Rand, number int) string { return strconv.FormatUint(1<<63+uint64(number)*1_000_003, 10) }},
	// Values that differ only in case are equal under this collation.
	{"VARCHAR(20)", func(random *rand.Rand, number int) string {
		return fmt.Sprintf("'%s%d'", selectRandom(random, "key", "KEY", "kéy"), number)
	}},
	{"VARBINARY(8)", func(_ *rand.Rand, number int) string { return fmt.Sprintf("x'%02x00%04x'", number%251, number) }},
}
