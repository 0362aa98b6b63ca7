package rowcodec_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

func parseRow(t testing.TB, table *catalog.Table, texts ...string) rowcodec.Row {
	row := make(rowcodec.Row, len(texts))
	for columnIndex, text := range texts {
		if text != "NULL" {
			var err error
			row[columnIndex], err = rowcodec.ParseText(nil, &table.Columns[columnIndex].Type, []byte(text))
			require.NoError(t, err)
		}
	}
	return row
}

func TestRowKeepsNullApartFromEmpty(t *testing.T) {
	table := createTable(t, "CREATE TABLE t (a text, b text, c text)")
	row := parseRow(t, table, "NULL", "", strings.Repeat("x", 300))
	decoded, err := rowcodec.DecodeRow(nil, table, rowcodec.AppendRow(nil, table, row))
	require.NoError(t, err)
	require.Equal(t, row, decoded)
	require.Equal(t, row, decoded.Clone())
	require.False(t, rowcodec.EqualRows(table, row, parseRow(t, table, "", "", string(row[2]))))
}

func TestOldRowsDecodeAfterInstantColumnChanges(t *testing.T) {
	statements := []string{
		"CREATE TABLE t (id int primary key, a int, b char(2))",
		"ALTER TABLE t DROP a, ADD c int NOT NULL DEFAULT 7 FIRST",
		"ALTER TABLE t ADD a int AFTER c, ALTER c SET DEFAULT 8, MODIFY id int AFTER b",
	}
	first, second, last := createTable(t, statements[:1]...), createTable(t, statements[:2]...), createTable(t, statements...)
	require.Equal(t, first.Primary.ID, last.Primary.ID)

	row, err := rowcodec.DecodeRow(nil, last, rowcodec.AppendRow(nil, first, parseRow(t, first, "1", "2", "x")))
	require.NoError(t, err)
	require.Equal(t, parseRow(t, last, "7", "NULL", "x", "1"), row)
	row, err = rowcodec.DecodeRow(row, last, rowcodec.AppendRow(nil, second, parseRow(t, second, "3", "4", "y")))
	require.NoError(t, err)
	require.Equal(t, parseRow(t, last, "3", "NULL", "y", "4"), row)

	_, err = rowcodec.DecodeRow(nil, first, rowcodec.AppendRow(nil, last, row))
	require.ErrorIs(t, err, rowcodec.ErrCorruptRow)
}

func TestDecodeRowRejectsEveryTruncation(t *testing.T) {
	table := createTable(t, "CREATE TABLE t (a int, b text, c int)")
	encoded := rowcodec.AppendRow(nil, table, parseRow(t, table, "1", strings.Repeat("x", 200), "NULL"))
	for length := range encoded {
		_, err := rowcodec.DecodeRow(nil, table, encoded[:length])
		require.ErrorIs(t, err, rowcodec.ErrCorruptRow, "length %d", length)
	}
}

func TestTextRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, definition := range orderedTypes {
		columnType := parseType(t, definition)
		for range 300 {
			value, err := rowcodec.ParseText(nil, columnType, []byte(generateText(random, columnType)))
			require.NoError(t, err)
			require.NoError(t, rowcodec.Validate(columnType, value))
			text, err := rowcodec.AppendText(nil, columnType, value)
			require.NoError(t, err)
			again, err := rowcodec.ParseText(nil, columnType, text)
			require.NoError(t, err)
			if definition != "float" {
				require.Equal(t, value, again, "%s %s", definition, text)
			}
		}
	}
}

// The expected bytes are cells from MySQL's binlog.
func TestValuesAreBinlogCells(t *testing.T) {
	for _, c := range []struct{ definition, text, expected string }{
		{"mediumint", "-2", "\xfe\xff\xff"},
		{"decimal(14,4)", "1234567890.1234", "\x81\x0d\xfb\x38\xd2\x04\xd2"},
		{"decimal(14,4)", "-1234567890.1234", "\x7e\xf2\x04\xc7\x2d\xfb\x2d"},
		{"time(2)", "-00:00:00.01", "\x7f\xff\xff\xff"},
		{"time(2)", "-00:00:01.10", "\x7f\xff\xfe\xf6"},
		{"datetime", "0000-00-00 00:00:00", "\x80\x00\x00\x00\x00"},
		{"timestamp(3)", "1970-01-01 00:00:01.500", "\x00\x00\x00\x01\x13\x88"},
		{"year", "1901", "\x01"},
		{"char(3) charset ucs2", "\x00a\x00 ", "\x00a"},
		{"binary(3)", "a", "a\x00\x00"},
	} {
		value, err := rowcodec.ParseText(nil, parseType(t, c.definition), []byte(c.text))
		require.NoError(t, err)
		require.Equal(t, []byte(c.expected), []byte(value), "%s %s", c.definition, c.text)
	}
}

func TestParseTextRejectsWhatItCannotStoreExactly(t *testing.T) {
	for definition, texts := range map[string][]string{
		"tinyint":         {"128", "-129", "", "1.0", "1 "},
		"bigint unsigned": {"-1", "18446744073709551616", "99999999999999999999"},
		"decimal(3,1)":    {"100", "0.05", "1e", ".", "1.2.3"},
		"float":           {"1e39", "NaN", "Inf"},
		"date":            {"2020-13-01", "2020-01-01 00:00:01", "2020-1-1"},
		"datetime":        {"2020-01-01 00:00:00.5"},
		"timestamp":       {"1970-01-01 00:00:00", "2038-01-19 03:14:08", "2020-02-30 00:00:00"},
		"time":            {"839:00:00", "1:60:00"},
		"year":            {"1900", "2156"},
		"bit(3)":          {"\x08"},
		"enum('a')":       {"b"},
		"varbinary(2)":    {"abc"},
		"json":            {"", "{", "[1,]", "01", `"\ud800"`, strings.Repeat("[", 101) + strings.Repeat("]", 101)},
	} {
		for _, text := range texts {
			_, err := rowcodec.ParseText(nil, parseType(t, definition), []byte(text))
			require.Error(t, err, "%s %q", definition, text)
		}
	}
}

func FuzzDecodeRow(f *testing.F) {
	table := createTable(f, "CREATE TABLE t (a int, b text, c int)", "ALTER TABLE t DROP b, ADD d text FIRST")
	f.Add(rowcodec.AppendRow(nil, table, parseRow(f, table, "text", "1", "NULL")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		row, err := rowcodec.DecodeRow(nil, table, encoded)
		if err != nil {
			return
		}
		again, err := rowcodec.DecodeRow(nil, table, rowcodec.AppendRow(nil, table, row))
		require.NoError(t, err)
		require.Equal(t, row, again)
	})
}

// FuzzValue treats its input as a value and as text, for every type.
func FuzzValue(f *testing.F) {
	var types []*catalog.Type
	random := rand.New(rand.NewPCG(1, 1))
	for i, definition := range orderedTypes {
		types = append(types, parseType(f, definition))
		f.Add(uint8(i), []byte(generateText(random, types[i])))
	}
	for _, charset := range []string{"utf8mb4", "utf8mb3", "latin1", "ucs2", "utf16", "utf32", "sjis", "ujis", "euckr"} {
		f.Add(uint8(len(types)), []byte("a\xe4\xb8 "))
		types = append(types, parseType(f, "char(9) charset "+charset))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, input []byte) {
		columnType := types[int(typeIndex)%len(types)]
		_, _ = rowcodec.AppendText(nil, columnType, input)
		if value, err := rowcodec.ParseText(nil, columnType, input); err == nil {
			require.NoError(t, rowcodec.Validate(columnType, value))
			_, err = rowcodec.AppendText(nil, columnType, value)
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(rowcodec.AppendSortKey([]byte("prefix"), columnType, value), []byte("prefix")))
		}
		if columnType.Kind.IsText() {
			rowcodec.Transcode(nil, catalog.CollationDefault, columnType.Collation, input)
			rowcodec.TruncateCharacters(columnType.Collation, input, 2)
		}
	})
}
