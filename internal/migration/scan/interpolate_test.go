package scan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestMiddleOfTwoKeys(t *testing.T) {
	const composite = "a VARCHAR(9), b TINYINT, c BINARY(2), PRIMARY KEY (a, b DESC, c)"
	for _, test := range []struct{ definition, first, last, expected string }{
		{composite, "id-1f", "id-90", "id-5"},
		{composite, "ID-1f", "id-90", "id-5"},
		{composite, "a", "b", "b"},
		{composite, "", "5", "2"},
		{composite, "а", "я", "п"},
		{composite, "A|9", "a|1", "a|5"},
		{composite, "a|2|zz", "a|1|aa", "a|1"},
		{composite, "a|1|\x00\x07", "a|1|\xff\x07", "a|1|\x80\x00"},
		{composite, "a", "Á", ""},
		{"a VARCHAR(9) CHARACTER SET utf16 PRIMARY KEY", "x1", "X9", "X5"},
		{"a DATETIME(3) PRIMARY KEY", "2020-01-01 00:00:00.000", "2020-01-02 00:00:00.500", "2020-01-01 12:00:00.000"},
		{"a DATE PRIMARY KEY", "2020-01-01", "2020-01-04", "2020-01-02"},
		{"a TIMESTAMP PRIMARY KEY", "0000-00-00 00:00:00", "2020-01-04 00:00:00", "2020-01-04 00:00:00"},
		{"a TIME PRIMARY KEY", "-01:00:00", "03:00:00", "01:00:00"},
		{"a DECIMAL(30,1) PRIMARY KEY", "-1.0", "10000000000000000000001.2", "5000000000000000000000.1"},
	} {
		table := planTable(t, test.definition)
		parseBound := func(text string) (bound Bound) {
			for i, part := range strings.Split(text, "|") {
				columnType, content := &table.Columns[i].Type, []byte(part)
				if columnType.Kind.IsText() {
					content, _ = rowcodec.Transcode(nil, columnType.Collation, catalog.CollationDefault, content)
				}
				value, err := rowcodec.ParseText(nil, columnType, content)
				require.NoError(t, err)
				bound = append(bound, value)
			}
			return bound
		}
		var expected Bound
		if test.expected != "" {
			expected = parseBound(test.expected)
		}
		require.Equal(t, expected, estimateMiddle(table, parseBound(test.first), parseBound(test.last)), test)
	}
}
