package sqlvalue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

func TestMalformedTextDiffersFromItsValidPrefix(t *testing.T) {
	const utf8mb4General, utf8mb4Binary = 45, 46
	for _, collation := range []catalog.Collation{catalog.CollationUTF8MB3General, utf8mb4General, utf8mb4Binary} {
		require.Positive(t, CompareStrings("\x89PNG", "", collation))
		require.Negative(t, CompareStrings("a\x89a", "a\x89b", collation))
		require.Zero(t, CompareStrings("\x89 ", "\x89", collation))
		require.Zero(t, CompareStrings("é ", "é", collation))
	}
	require.Zero(t, CompareStrings("\ufffda", "\ufffdA", utf8mb4General))
}
