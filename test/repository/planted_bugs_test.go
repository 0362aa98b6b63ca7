package repository

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mutationPattern matches the path and the nonempty original text of a mutation in test/faults.
var mutationPattern = regexp.MustCompile(`\{"(internal/[^"]+\.go)",\s*("(?:[^"\\]|\\.)+"|` + "`[^`]+`)")

// CI does not run the planted bugs, so it would not notice one whose code has been rewritten.
func TestPlantedBugsMatchTheSource(t *testing.T) {
	paths, err := filepath.Glob("../faults/planted*_test.go")
	require.NoError(t, err)
	mutationCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range mutationPattern.FindAllStringSubmatch(string(content), -1) {
			original, err := strconv.Unquote(match[2])
			require.NoError(t, err)
			assert.Equal(t, 1, strings.Count(readFile(t, match[1]), original), "occurrences of %q in %s; update the mutation in %s", original, match[1], path)
			mutationCount++
		}
	}
	require.Positive(t, mutationCount)
}
