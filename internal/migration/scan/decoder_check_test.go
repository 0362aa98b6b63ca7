package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestDecoderRejectsAValueWithAnotherText(t *testing.T) {
	for _, columnType := range []catalog.Type{{Kind: catalog.KindInt}, {Kind: catalog.KindDouble}, {Kind: catalog.KindDecimal, Precision: 9}} {
		table := &catalog.Table{Columns: []catalog.Column{{Name: "amount", Type: columnType}}}
		d, cells := newDecoder(table, []int{0}, source.MySQL8, nil, nil), [][]byte{[]byte("7")}
		_, err := d.decode(cells)
		require.NoError(t, err)
		wrongValue, err := rowcodec.ParseText(nil, &columnType, []byte("8"))
		require.NoError(t, err)
		require.ErrorContains(t, d.checkValue(&columnType, formText, wrongValue, cells[0]), `the source sent "7"`)
	}
	// The parser accepts this text, and drops its plus sign.
	table := &catalog.Table{Columns: []catalog.Column{{Name: "amount", Type: catalog.Type{Kind: catalog.KindInt}}}}
	_, err := newDecoder(table, []int{0}, source.MySQL8, nil, nil).decode([][]byte{[]byte("+7")})
	require.ErrorContains(t, err, "read column `amount`")
}
