package jsonpath_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
)

func formatMatches(t *testing.T, matches []*binaryjson.Node) (encoded []string) {
	for _, match := range matches {
		document, err := binaryjson.Append(nil, match)
		require.NoError(t, err)
		encoded = append(encoded, string(document))
	}
	return encoded
}

func TestDescendAgreesWithFind(t *testing.T) {
	random, matchCount := rand.New(rand.NewPCG(1, 2)), 0
	steps := strings.Fields(`.a .bb .c ."" [0] [1] [2] [last] [last-1] [last-5] [*] .* **.a`)
	const small = `{"a": [1, {"a": 70000, "": null}, [2.5, "x"]], "bb": {"a": {"c": true}, "c": []}, "c": -3}`
	for _, text := range []string{small, `7`, `[]`, `[` + small + `, 70000, {"bb": "` + strings.Repeat("x", 1<<16) + `", "c": 70000, "a": [0]}]`} {
		encoded, err := binaryjson.Parse(nil, []byte(text))
		require.NoError(t, err)
		root, err := binaryjson.Decode(encoded)
		require.NoError(t, err)
		for range 2000 {
			pathText := "$"
			for range random.IntN(5) {
				pathText += steps[random.IntN(len(steps))]
			}
			path, err := jsonpath.Parse([]byte(pathText))
			require.NoError(t, err)
			part, remaining, isFound, err := path.Descend(binaryjson.NewView(encoded))
			require.NoError(t, err)
			var actual []*binaryjson.Node
			if isFound {
				node, _, err := part.Decode()
				require.NoError(t, err)
				actual = remaining.Find(&node)
			}
			require.Equal(t, formatMatches(t, path.Find(&root)), formatMatches(t, actual), pathText)
			matchCount += len(actual)

			corrupt := append([]byte(nil), encoded[:1+random.IntN(len(encoded))]...)
			corrupt[random.IntN(min(len(corrupt), 100))] = byte(random.Uint32())
			require.NotPanics(t, func() { _, _, _, _ = path.Descend(binaryjson.NewView(corrupt)) }, pathText)
		}
	}
	require.Greater(t, matchCount, 2000)
}
