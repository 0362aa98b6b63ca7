package rowcodec_test

import (
	"bytes"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"vitess.io/vitess/go/mysql/collations"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestCompositeKeysSortByPartsAndDirection(t *testing.T) {
	table := createTable(t, "CREATE TABLE t (id int primary key, a varchar(9) collate utf8mb4_general_ci, b double, key k (a(3), b desc))")
	// Rows of one group tie in the index.
	groups := [][]string{
		{"NULL|1"}, {"\t|1"}, {"|1", "  |1"}, {"a\t|1"}, {"a \t|1"}, {"a|1e300"}, {"a|0", "A |-0"}, {"á|-1e-300"}, {"a|-5"}, {"a|NULL"},
		{"a b|1"}, {"abc|1", "ABCD|1"}, {"中|1"},
	}
	var previous []byte
	for _, group := range groups {
		for i, member := range group {
			row := parseRow(t, table, append([]string{"-7"}, strings.Split(member, "|")...)...)
			primaryKey := rowcodec.AppendPrimaryKey(nil, table, row)
			key, value := rowcodec.AppendIndexEntry(nil, table, table.Indexes[0], row, primaryKey)
			require.Equal(t, min(i, 1)-1, bytes.Compare(previous, key), "%q", member)
			require.True(t, bytes.HasPrefix(key, rowcodec.AppendIndexPrefix(nil, table, table.Indexes[0], row[1])))
			actual, err := rowcodec.PrimaryKeyFromIndexEntry(nil, table, key, value)
			require.NoError(t, err)
			require.Equal(t, primaryKey, actual)
			previous = key
		}
	}
}

// The reference pads both strings to one length and compares their weight strings.
func TestStringKeysSortAsPaddedWeights(t *testing.T) {
	for _, name := range []string{
		"utf8mb4_0900_ai_ci", "utf8mb4_0900_bin", "utf8mb4_bin", "utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_czech_ci", "latin1_swedish_ci", "utf16_bin",
	} {
		collation, _ := catalog.LookupCollation(name)
		columnType, random := &catalog.Type{Kind: catalog.KindVarChar, Collation: collation}, rand.New(rand.NewPCG(1, 1))
		getWeights := func(text string) []byte {
			encoded, _ := rowcodec.Transcode(nil, collation, catalog.CollationDefault, []byte(text))
			return collation.Implementation().WeightString(nil, encoded, 0)
		}
		for range 5000 {
			alphabet := collationAlphabet[:1+random.IntN(len(collationAlphabet))]
			var keys, weights [2][]byte
			for i := range keys {
				text := generateString(random, alphabet, 4)
				encoded, _ := rowcodec.Transcode(nil, collation, catalog.CollationDefault, []byte(text))
				keys[i], weights[i] = rowcodec.AppendSortKey(nil, columnType, encoded), getWeights(text)
				if collation.PadsSpace() {
					weights[i] = append(weights[i], bytes.Repeat(getWeights(" "), 100)...)[:100]
				}
			}
			require.Equal(t, bytes.Compare(weights[0], weights[1]), bytes.Compare(keys[0], keys[1]), "%s: weights %x", name, weights)
			require.Equal(t, bytes.Equal(keys[0], keys[1]), bytes.HasPrefix(keys[0], keys[1]), "%s: keys %x", name, keys)
		}
	}
}

// Keys are stored. If this test fails, for example after an update of the collation tables, existing
// data directories no longer match the code.
func TestKeyFormatIsStable(t *testing.T) {
	table := createTable(t, "CREATE TABLE t (id int primary key, a varchar(9), key k (a))")
	row := parseRow(t, table, "1", "aB中")
	key, value := rowcodec.AppendIndexEntry(nil, table, table.Indexes[0], row, rowcodec.AppendPrimaryKey(nil, table, row))
	require.Equal(t, "100000000301585a8bfb408bce2d00018000000105", hex.EncodeToString(slices.Concat(key, value)))

	digest := xxhash.New()
	for _, id := range collations.MySQL8().AllCollationIDs() {
		columnType := &catalog.Type{Kind: catalog.KindVarChar, Collation: catalog.Collation(id)}
		for _, text := range append(slices.Clone(collationAlphabet), strings.Join(collationAlphabet, "")) {
			encoded, _ := rowcodec.Transcode(nil, columnType.Collation, catalog.CollationDefault, []byte(text))
			_, _ = digest.Write(rowcodec.AppendSortKey(nil, columnType, encoded))
		}
	}
	require.Equal(t, "f9aff7acba6f9c1e", hex.EncodeToString(digest.Sum(nil)))
}

func TestRowHashDistinguishesNullAndPosition(t *testing.T) {
	table := createTable(t, "CREATE TABLE t (a text, b text)")
	prefixes := map[string]bool{}
	for _, texts := range [][]string{{"NULL", "x"}, {"x", "NULL"}, {"", "x"}, {"X", "NULL"}, {"NULL", "NULL"}} {
		prefixes[string(rowcodec.AppendRowPrefix(nil, table, table.RowHashIndex(), parseRow(t, table, texts...)))] = true
	}
	require.Len(t, prefixes, 5)
}

func newOrderRow(t testing.TB, name string) (*catalog.Table, rowcodec.Row, [][]byte) {
	table := createTable(t, "CREATE TABLE t (id bigint primary key, name varchar(64), total decimal(12,2), created datetime(6), "+
		"status enum('new','paid'), weight double, attributes json, notes text, key k (name), key m (created, total))")
	texts := []string{
		"1234567890", name, "12345.67", "2024-05-06 07:08:09.123456", "paid", "12.5",
		`{"id": 12345, "tags": ["fragile", "express"], "price": 19.99, "address": {"zip": "10115", "city": "Berlin"}}`, strings.Repeat("note ", 100),
	}
	var inputs [][]byte
	for _, text := range texts {
		inputs = append(inputs, []byte(text))
	}
	return table, parseRow(t, table, texts...), inputs
}

// listCodecOperations returns the operations of the load, apply and read paths, with warm buffers.
func listCodecOperations(t testing.TB) map[string]func() {
	table, row, texts := newOrderRow(t, "customer.name-0123456789@example.com")
	_, accentedRow, _ := newOrderRow(t, "çustomer.name-0123456789@example.com")
	buffer, decoded := make([]byte, 0, 4096), make(rowcodec.Row, len(row))
	encoded, primaryKey := rowcodec.AppendRow(nil, table, row), rowcodec.AppendPrimaryKey(nil, table, row)
	operations := map[string]func(){
		"AppendRow":        func() { rowcodec.AppendRow(buffer, table, row) },
		"DecodeRow":        func() { _, _ = rowcodec.DecodeRow(decoded, table, encoded) },
		"IntegerKey":       func() { rowcodec.AppendPrimaryKey(buffer, table, row) },
		"ASCIIEntry":       func() { rowcodec.AppendIndexEntry(buffer, table, table.Indexes[0], row, primaryKey) },
		"AccentedEntry":    func() { rowcodec.AppendIndexEntry(buffer, table, table.Indexes[0], accentedRow, primaryKey) },
		"FixedLengthEntry": func() { rowcodec.AppendIndexEntry(buffer, table, table.Indexes[1], row, primaryKey) },
	}
	for columnIndex := range table.Columns {
		columnType := &table.Columns[columnIndex].Type
		operations["ParseText/"+columnType.Name()] = func() { _, _ = rowcodec.ParseText(buffer, columnType, texts[columnIndex]) }
		operations["AppendText/"+columnType.Name()] = func() { _, _ = rowcodec.AppendText(buffer, columnType, row[columnIndex]) }
	}
	return operations
}

func TestCodecsDoNotAllocate(t *testing.T) {
	for name, operation := range listCodecOperations(t) {
		// These two use a sync.Pool, which drops objects at random under the race detector.
		if !strings.HasSuffix(name, "json") && name != "AccentedEntry" {
			require.Zero(t, testing.AllocsPerRun(100, operation), name)
		}
	}
}

func BenchmarkCodecs(b *testing.B) {
	operations := listCodecOperations(b)
	for _, name := range slices.Sorted(maps.Keys(operations)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for operation := operations[name]; b.Loop(); {
				operation()
			}
		})
	}
}
