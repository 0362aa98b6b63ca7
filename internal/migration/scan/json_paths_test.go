package scan

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/types/binaryjson"
)

// learnPaths samples the documents that formatDocument returns.
func learnPaths(t *testing.T, known *jsonPaths, formatDocument func(index int) string) *jsonPaths {
	sampler := newPathSampler(known, false)
	for index := range sampleRowCount {
		require.NoError(t, binaryjson.VisitOutput([]byte(formatDocument(index)), func(root *binaryjson.Node) error {
			sampler.matchNodes(root, isTypeAmbiguous, ignoreMatch)
			sampler.finishDocument(root)
			return nil
		}))
	}
	return sampler.derivePaths(sampleRowCount, maximumPathCount)
}

func TestOnlyFrequentPathsAreSelected(t *testing.T) {
	paths := learnPaths(t, nil, func(index int) string {
		if index == 0 {
			return `{"rare": 1}`
		}
		return `{"a": [1, "text", true], "b": "2024-01-01"}`
	})
	require.Equal(t, []string{`$."a"[0]`, `$."b"`}, paths.texts)
	require.True(t, paths.isUsed())

	paths = learnPaths(t, paths, func(int) string { return `{"c": 1.5}` })
	require.Equal(t, []string{`$."c"`}, paths.texts)
	require.False(t, learnPaths(t, paths, func(index int) string { return fmt.Sprintf(`{"%d": 1}`, index) }).isUsed())
	require.Empty(t, learnPaths(t, nil, func(int) string { return `{"a\"": 1}` }).texts)
	require.Empty(t, learnPaths(t, nil, func(int) string { return `{"": 1}` }).texts)
}

func TestDocumentWithoutAllTypesIsNotExact(t *testing.T) {
	paths := learnPaths(t, nil, func(int) string { return `[1, "x"]` })
	// The cells are the text, the stored size and the type of the first element.
	for cells, expected := range map[string]bool{
		`[1, "x"]|13|INTEGER`:          true,
		`[1, "x"]|13|UNSIGNED INTEGER`: true,
		`[1, "x"]|14|INTEGER`:          false,
		`[1, "x"]|18|DECIMAL`:          false,
		`[1, 2]|11|INTEGER`:            false,
		`[1, "2024-01-01"]|22|INTEGER`: false,
	} {
		_, isExact, err := jsonDecoder{sampler: newPathSampler(paths, false)}.appendDocument(nil, bytes.Split([]byte(cells), []byte("|")))
		require.NoError(t, err)
		require.Equal(t, expected, isExact, cells)
	}
}
