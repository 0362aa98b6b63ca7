package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/dump"
)

func TestASCIIColumnKeepsDumpedBytes(t *testing.T) {
	collation, _ := catalog.LookupCollation("ascii_general_ci")
	column := &catalog.Column{Type: catalog.Type{Kind: catalog.KindVarChar, Length: 9, Collation: collation}}
	for _, expected := range []string{"A\xc3\xa9B", "AB", ""} {
		actual, err := new(cellConverter).convert(column, dump.Cell{Kind: dump.CellBytes, Data: []byte(expected)})
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
