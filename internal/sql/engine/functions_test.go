package engine

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/sql/builtin"
)

// The classifier takes any other name for a stored function.
func TestSessionFunctionsAreListedAsBuiltIn(t *testing.T) {
	assert.Equal(t, slices.Sorted(maps.Keys(builtin.SessionFunctions)), slices.Sorted(maps.Keys(sessionFunctions)))
}
