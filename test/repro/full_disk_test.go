//go:build repro

package repro

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

// TestFullDisk runs the regression scripts that mount a small file system.
func TestFullDisk(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory).CombinedOutput(); err != nil {
		clustertest.SkipOutsideCI(t, "cannot mount a tmpfs: %v: %s", err, output)
	}
	require.NoError(t, exec.Command("umount", directory).Run())
	runScripts(t, "full_disk/*.py", func(t *testing.T, output string, err error) { require.NoError(t, err, output) })
}
