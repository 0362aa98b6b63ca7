package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

func planTable(t testing.TB, body string) *catalog.Table {
	schema, err := catalog.New().Apply(&catalog.Change{PutDatabases: []*catalog.Database{{Name: "d", Collation: catalog.CollationDefault}}})
	require.NoError(t, err)
	result, err := ddl.Plan(schema, ddl.Session{Database: "d"}, "CREATE TABLE t ("+body+")")
	require.NoError(t, err)
	return result.Change.PutTables[0]
}

func TestDecodingDoesNotAllocate(t *testing.T) {
	table := planTable(t, "id BIGINT PRIMARY KEY, a FLOAT, b DECIMAL(9,2), c DATETIME(3), d ENUM('x'), e CHAR(3), f TEXT, g TIMESTAMP")
	d := newDecoder(table, []int{0, 1, 2, 3, 4, 5, 6, 7}, profile.ForBinlog(80400), nil, formatAllJSONTypes)
	var cells [][]byte
	for _, text := range []string{"-5", "1.5", "12.25", "2024-01-02 03:04:05.678", "1", "", "text", "2024-01-02 03:04:05"} {
		cells = append(cells, []byte(text))
	}
	var row rowcodec.Row
	var err error
	require.Zero(t, testing.AllocsPerRun(10, func() { row, err = d.decode(cells) }))
	require.NoError(t, err)
	require.EqualValues(t, -5, rowcodec.DecodeInt(&table.Columns[0].Type, row[0]))
	require.Equal(t, rowcodec.Value{}, row[5])
}

func TestRangeClauses(t *testing.T) {
	table := planTable(t, "a INT, b VARCHAR(9) CHARACTER SET latin1, PRIMARY KEY (a, b DESC)")
	clauses, err := formatClauses(table, Range{Lower: Bound{{1, 0, 0, 0}, {0xe9}}, Upper: Bound{{9, 0, 0, 0}}}, false)
	require.NoError(t, err)
	require.Equal(t, " FROM `d`.`t` AS t FORCE INDEX (`PRIMARY`) WHERE ((t.`a` > 1) OR (t.`a` = 1 AND t.`b` <= _latin1 X'e9')) AND ((t.`a` < 9)) "+
		"ORDER BY t.`a`, t.`b` DESC", clauses)
}

func TestJSONTypesAreRestored(t *testing.T) {
	const text = `{"a": [1.5, 1.5], "b": "2024-01-01", "c": 4294967296}`
	encoded, _, err := jsonDecoder{}.appendDocument(nil, [][]byte{[]byte(text), nil, []byte("OBJECT,2:DATE,5:DECIMAL")})
	require.NoError(t, err)
	root, err := binaryjson.Decode(encoded)
	require.NoError(t, err)
	members := root.Children
	require.Equal(t, []binaryjson.Kind{binaryjson.KindDouble, binaryjson.KindOpaque, binaryjson.KindOpaque, binaryjson.KindInt},
		[]binaryjson.Kind{members[0].Children[0].Kind, members[0].Children[1].Kind, members[1].Kind, members[2].Kind})
	actual, err := binaryjson.AppendText(nil, encoded)
	require.NoError(t, err)
	require.Equal(t, text, string(actual))

	for _, types := range []string{"OBJECT,6:DECIMAL", "OBJECT,1:DECIMAL", "OBJECT,2:BLOB", "OBJECT,3:DATE", "OBJECT,2:UNSIGNED INTEGER", ""} {
		_, _, err := jsonDecoder{}.appendDocument(nil, [][]byte{[]byte(text), nil, []byte(types)})
		require.Error(t, err, types)
	}
}
