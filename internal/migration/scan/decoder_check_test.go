package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestDecoderRejectsAValueWithAnotherText(t *testing.T) {
	for _, columnType := range []catalog.Type{{Kind: catalog.KindInt}, {Kind: catalog.KindDouble}, {Kind: catalog.KindDecimal, Precision: 9}} {
		table := &catalog.Table{Columns: []catalog.Column{{Name: "amount", Type: columnType}}}
		d, cells := newDecoder(table, []int{0}, profile.ForBinlog(80400), nil, nil), [][]byte{[]byte("7")}
		_, err := d.decode(cells)
		require.NoError(t, err)
		wrongValue, err := rowcodec.ParseText(nil, &columnType, []byte("8"))
		require.NoError(t, err)
		require.ErrorContains(t, d.checkValue(&columnType, formText, wrongValue, cells[0]), `the source sent "7"`)
	}
	// The parser accepts this text, and drops its plus sign.
	table := &catalog.Table{Columns: []catalog.Column{{Name: "amount", Type: catalog.Type{Kind: catalog.KindInt}}}}
	_, err := newDecoder(table, []int{0}, profile.ForBinlog(80400), nil, nil).decode([][]byte{[]byte("+7")})
	require.ErrorContains(t, err, "read column `amount`")
}

func TestDecoderRejectsAnotherDocumentFromMySQL57(t *testing.T) {
	columnType := catalog.Type{Kind: catalog.KindJSON}
	d := decoder{server: profile.ForBinlog(50744), isExact: true}
	value, err := rowcodec.ParseText(nil, &columnType, []byte(`[1.0, 9007199254740993, "a\u001f"]`))
	require.NoError(t, err)
	require.NoError(t, d.checkValue(&columnType, formTypedJSON, value, []byte("[1, 9007199254740993, \"a\x1f\"]")))
	require.True(t, haveEqualTokens([]byte("\"\xffa\""), []byte(`"base64:type253:/2E="`)))
	for _, cell := range []string{`[2, 9007199254740993, "a\u001f"]`, `[1, 9007199254740992, "a\u001f"]`, `[1, 9007199254740993, "a"]`, `[1, 9007199254740993]`} {
		require.ErrorContains(t, d.checkValue(&columnType, formTypedJSON, value, []byte(cell)), "the source sent", cell)
	}
}

func TestDecoderRejectsADocumentWithOtherTypes(t *testing.T) {
	table := &catalog.Table{Columns: []catalog.Column{{Name: "document", Type: catalog.Type{Kind: catalog.KindJSON}}}}
	decodeDocument := func(text, types string) ([]byte, error) {
		row, err := newDecoder(table, []int{0}, profile.ForBinlog(80400), nil, formatAllJSONTypes).decode([][]byte{[]byte(text), nil, []byte(types)})
		if err != nil {
			return nil, err
		}
		return row[0], nil
	}
	const text = `["2020-01-02", 7]`
	document, err := decodeDocument(text, "ARRAY,1:DATE,2:UNSIGNED INTEGER")
	require.NoError(t, err)
	for _, types := range []string{"ARRAY", "ARRAY,1:DATE", "ARRAY,1:DATE,2:DECIMAL", "ARRAY,1:STRING,2:UNSIGNED INTEGER"} {
		require.Error(t, jsonDecoder{}.checkTypes(document, [][]byte{[]byte(text), nil, []byte(types)}), types)
	}

	path, err := jsonpath.Parse([]byte("$[0]"))
	require.NoError(t, err)
	byPath := jsonDecoder{newPathSampler(&jsonPaths{texts: []string{"$[0]"}, parsed: []jsonpath.Path{path}, isProfitable: true}, false)}
	require.NoError(t, byPath.checkTypes(document, [][]byte{[]byte(text), nil, []byte("DATE")}))
	require.ErrorContains(t, byPath.checkTypes(document, [][]byte{[]byte(text), nil, []byte("STRING")}), "the decoded value has the type DATE")

	// The decoder leaves a value alone if its reported type is INTEGER.
	_, err = decodeDocument("[1.5]", "ARRAY,1:INTEGER")
	require.ErrorContains(t, err, "the source sent the type INTEGER")
}
