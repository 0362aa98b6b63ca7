//go:build mysql

package rowcodec_test

import (
	"bytes"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

type oracle struct{ *sql.Conn }

func (o oracle) execute(t *testing.T, statements ...string) {
	require.NoError(t, sqlclient.Execute(t.Context(), o, statements...))
}

func (o oracle) query(t *testing.T, query string) (rows [][][]byte) {
	require.NoError(t, sqlclient.VisitRows(t.Context(), o, query, func(values []sql.RawBytes) error {
		row := make([][]byte, len(values))
		for i := range values {
			row[i] = bytes.Clone(values[i])
		}
		rows = append(rows, row)
		return nil
	}))
	return rows
}

// fill replaces table t with one row (id, c) for each literal.
func (o oracle) fill(t *testing.T, definition string, literals []string) {
	rows := make([]string, len(literals))
	for id, literal := range literals {
		rows[id] = fmt.Sprintf("(%d,%s)", id, literal)
	}
	o.execute(t, "DROP TEMPORARY TABLE IF EXISTS t", "CREATE TEMPORARY TABLE t (id int primary key, c "+definition+")", "INSERT INTO t VALUES "+strings.Join(rows, ","))
}

// checkOrder requires that keys sort and tie as the rows do in InnoDB's index k.
func (o oracle) checkOrder(t *testing.T, keys [][]byte) {
	rows := o.query(t, "SELECT id FROM t FORCE INDEX (k) ORDER BY c")
	require.Len(t, rows, len(keys))
	var ids []string
	for _, row := range rows {
		ids = append(ids, string(row[0]))
	}
	ties := o.query(t, "SELECT c = LAG(c) OVER (ORDER BY FIELD(id, "+strings.Join(ids, ",")+")), HEX(c) FROM t "+
		"ORDER BY FIELD(id, "+strings.Join(ids, ",")+")")
	for i := 1; i < len(ids); i++ {
		previous, _ := strconv.Atoi(ids[i-1])
		current, _ := strconv.Atoi(ids[i])
		expected := map[string]int{"1": 0, "0": -1}[string(ties[i][0])]
		require.Equal(t, expected, bytes.Compare(keys[previous], keys[current]), "order of %s and %s", ties[i-1][1], ties[i][1])
	}
}

func TestCodecsAgreeWithMySQL(t *testing.T) {
	conn, err := mysqltest.Start(t, "--skip-log-bin").Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer conn.Close()
	o := oracle{conn}
	o.execute(t, "CREATE DATABASE d", "USE d", "SET NAMES utf8mb4", "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+00:00', character_set_results = binary")
	for _, definition := range orderedTypes {
		t.Run(definition, func(t *testing.T) { checkType(t, o, definition) })
	}
	collationCount := 0
	for _, row := range o.query(t, "SELECT collation_name, id, character_set_name, pad_attribute, maxlen FROM information_schema.collations "+
		"JOIN information_schema.character_sets USING (character_set_name) WHERE id <> 63") {
		if collation, isSupported := catalog.LookupCollation(string(row[0])); isSupported {
			collationCount++
			t.Run(string(row[0]), func(t *testing.T) {
				padding := map[bool]string{true: "PAD SPACE", false: "NO PAD"}[collation.PadsSpace()]
				require.Equal(t, string(bytes.Join(row, []byte("/"))),
					fmt.Sprintf("%s/%d/%s/%s/%d", collation.Name(), collation, collation.CharsetName(), padding, collation.MaxBytesPerCharacter()))
				checkCollation(t, o, collation)
			})
		}
	}
	t.Logf("checked %d collations", collationCount)
	require.Greater(t, collationCount, 250)
	t.Run("json", func(t *testing.T) { checkJSON(t, o) })
}

func checkType(t *testing.T, o oracle, definition string) {
	random, columnType := rand.New(rand.NewPCG(1, 2)), parseType(t, definition)
	var literals []string
	var values rowcodec.Row
	var keys [][]byte
	for range 500 {
		text := generateText(random, columnType)
		value, err := rowcodec.ParseText(nil, columnType, []byte(text))
		require.NoError(t, err)
		literals, values = append(literals, fmt.Sprintf("_binary x'%x'", text)), append(values, value)
		keys = append(keys, rowcodec.AppendSortKey(nil, columnType, value))
	}
	o.fill(t, definition+", KEY k (c)", literals)
	// The driver reformats numbers, so the text is taken as a string.
	for id, row := range o.query(t, "SELECT CONCAT(c) FROM t ORDER BY id") {
		text, err := rowcodec.AppendText(nil, columnType, values[id])
		require.NoError(t, err)
		if rowcodec.FitsDisplayWidth(columnType, text) {
			require.Equal(t, string(row[0]), string(text))
		}
	}
	o.checkOrder(t, keys)
}

func checkCollation(t *testing.T, o oracle, collation catalog.Collation) {
	random := rand.New(rand.NewPCG(3, uint64(collation)))
	columnType := &catalog.Type{Kind: catalog.KindVarChar, Length: 20, Collation: collation}
	var texts, literals []string
	for i := range 600 {
		// A small subset of the alphabet makes long common prefixes and ties likely.
		alphabet := append(slices.Clone(collationAlphabet[i/30*3:][:4]), " ", "a", selectRandom(random, collationAlphabet...))
		texts = append(texts, generateString(random, alphabet, 4))
		literals = append(literals, fmt.Sprintf("CONVERT(_utf8mb4 x'%x' USING %s)", texts[i], collation.CharsetName()))
	}
	o.fill(t, "varchar(20) COLLATE "+collation.Name()+", KEY k (c)", literals)
	var keys [][]byte
	for id, row := range o.query(t, "SELECT c, CONVERT(c USING utf8mb4), LEFT(c, 2) FROM t ORDER BY id") {
		keys = append(keys, rowcodec.AppendSortKey(nil, columnType, row[0]))
		encoded, _ := rowcodec.Transcode(nil, collation, catalog.CollationDefault, []byte(texts[id]))
		require.Equal(t, row[0], encoded, "encoding of %q", texts[id])
		decoded, _ := rowcodec.Transcode(nil, catalog.CollationDefault, collation, row[0])
		require.Equal(t, row[1], decoded, "decoding of %x", row[0])
		require.Equal(t, row[2], rowcodec.TruncateCharacters(collation, row[0], 2))
	}
	o.checkOrder(t, keys)
}

func checkJSON(t *testing.T, o oracle) {
	random, columnType := rand.New(rand.NewPCG(5, 6)), parseType(t, "json")
	var texts, literals []string
	for i := range 1000 {
		texts = append(texts, generateJSON(random, 4))
		literals = append(literals, fmt.Sprintf("_utf8mb4 x'%x'", texts[i]))
	}
	o.fill(t, "json", append(literals, "JSON_ARRAY(1.50, -0.10, 100000000000000000000000.5, 12345678901234567890123, NOW(6), CURDATE(), TIME'-1:2:3', x'ff', b'1')"))
	for id, row := range o.query(t, "SELECT c, JSON_STORAGE_SIZE(c) FROM t ORDER BY id") {
		loaded, err := rowcodec.ParseText(nil, columnType, row[0])
		require.NoError(t, err)
		text, err := rowcodec.AppendText(nil, columnType, loaded)
		require.NoError(t, err)
		require.Equal(t, string(row[0]), string(text))
		if id < len(texts) {
			parsed, err := binaryjson.Parse(nil, []byte(texts[id]))
			require.NoError(t, err)
			// The bytes may differ in type tags: MySQL parses an integer above 32 bits as unsigned, which its output does not show.
			parsedText, err := rowcodec.AppendText(nil, columnType, parsed)
			require.NoError(t, err)
			require.Equal(t, string(row[0]), string(parsedText), "%.300s", texts[id])
			require.Len(t, loaded, len(parsed), "%.300s", texts[id])
			assert.Equal(t, string(row[1]), strconv.Itoa(len(parsed)), "size of %.300s", texts[id])
		}
	}
}
