package jsonpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/types/binaryjson"
)

func TestFindSingleEqualsFind(t *testing.T) {
	steps := []string{"", ".a", ".bb", "[0]", "[1]", "[last]", "[last-1]"}
	require.NoError(t, binaryjson.VisitOutput([]byte(`{"a": [{"a": 1, "bb": []}, [2, {}]], "bb": {"a": [3]}}`), func(root *binaryjson.Node) error {
		for number := range len(steps) * len(steps) * len(steps) {
			text := "$" + steps[number%len(steps)] + steps[number/len(steps)%len(steps)] + steps[number/len(steps)/len(steps)]
			path, err := Parse([]byte(text))
			require.NoError(t, err)
			var expected *binaryjson.Node
			if nodes := path.Find(root); len(nodes) > 0 {
				expected = nodes[0]
			}
			require.Same(t, expected, path.FindSingle(root), text)
		}
		return nil
	}))
}
