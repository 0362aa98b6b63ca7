package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestDefaultsMoveBetweenNodes(t *testing.T) {
	c := connect(t, clustertest.Start(t, 3).Followers()[0].Endpoint, "")
	for _, definition := range sysvar.List() {
		if c.try("SET SESSION "+definition.Name+" = DEFAULT") == nil {
			require.NoError(t, c.try("DO RELEASE_ALL_LOCKS()"), "a forwarded statement after the assignment of %s", definition.Name)
		}
	}
}
