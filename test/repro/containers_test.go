//go:build repro

package repro

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

// TestContainers runs the scripts that create network and mount namespaces.
func TestContainers(t *testing.T) {
	if output, err := exec.Command("unshare", "--net", "--mount", "ip", "link").CombinedOutput(); err != nil {
		clustertest.SkipOutsideCI(t, "cannot create namespaces: %v: %s", err, output)
	}
	runScripts(t, "containers/*.py", func(t *testing.T, output string, err error) { require.NoError(t, err, output) })
}
