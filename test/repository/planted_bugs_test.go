package repository

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// CI does not run the planted bugs, so it would not notice one whose code has been rewritten.
func TestPlantedBugsMatchTheSource(t *testing.T) {
	paths, err := filepath.Glob("../faults/planted*_test.go")
	require.NoError(t, err)
	fileSet := token.NewFileSet()
	files := make([]*ast.File, len(paths))
	for index, path := range paths {
		files[index], err = parser.ParseFile(fileSet, path, nil, 0)
		require.NoError(t, err)
	}
	// Constants are evaluated without the imports and the other files of the package, whose absence causes the errors.
	info := types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	_, _ = (&types.Config{Error: func(error) {}}).Check("faults", fileSet, files, &info)
	mutationCount := 0
	for expression, evaluated := range info.Types {
		literal, isLiteral := expression.(*ast.CompositeLit)
		if !isLiteral || evaluated.Type.String() != "faults.mutation" {
			continue
		}
		position := fileSet.Position(literal.Pos())
		path, original := info.Types[literal.Elts[0]].Value, info.Types[literal.Elts[1]].Value
		require.True(t, path != nil && original != nil, "%s: the path and the original text of a mutation must be constants", position)
		if text := constant.StringVal(original); text != "" {
			assert.Equal(t, 1, strings.Count(readFile(t, constant.StringVal(path)), text), "%s: occurrences of %q in %s", position, text, path)
		}
		mutationCount++
	}
	t.Logf("%d mutations", mutationCount)
	require.Positive(t, mutationCount)
}
