//go:build repro

package repro

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const (
	scriptTimeout  = 8 * time.Minute
	cleanupTimeout = 20 * time.Second
)

// runScripts runs each script that matches pattern in a parallel subtest, and passes its output and its exit error to check.
func runScripts(t *testing.T, pattern string, check func(t *testing.T, output string, err error)) {
	t.Parallel()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	harnessDirectory, err := os.Getwd()
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			reservation, err := ports.ReserveBlock()
			require.NoError(t, err)
			defer reservation.Release()
			binaryPath := clustertest.GetBinaryPath(t)
			ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, "/usr/bin/python3", "-B", path)
			command.Env = append(os.Environ(), "TRANSLOAD="+binaryPath, "FIRST_PORT="+strconv.Itoa(reservation.First), "PYTHONPATH="+harnessDirectory)
			// On SIGTERM the harness stops its servers.
			command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
			command.WaitDelay = cleanupTimeout
			output, err := command.CombinedOutput()
			check(t, strings.TrimSpace(string(output)), err)
		})
	}
}

func TestRegression(t *testing.T) {
	runScripts(t, "regression/*.py", func(t *testing.T, output string, err error) { require.NoError(t, err, output) })
}

// A script that passes or cannot run fails the test, unless it has timingMarker.
func TestOpenBug(t *testing.T) {
	runScripts(t, "open/*/*.py", func(t *testing.T, output string, err error) {
		_, violation, isViolated := strings.Cut("\n"+output, "\nBUG: ")
		switch {
		case err == nil && dependsOnTiming(t):
			t.Skip("unexpected pass")
		case err == nil:
			t.Error("unexpected pass: move the script to regression/, and remove its known issue from README.md")
		case isViolated:
			t.Skipf("expected failure: %.300s", violation)
		case dependsOnTiming(t):
			t.Skipf("no result: %v: %.300s", err, output)
		default:
			t.Errorf("could not run: %v\n%s", err, output)
		}
	})
}

const timingMarker = "\n# Depends on timing.\n"

// dependsOnTiming reports whether the open script of the subtest t has timingMarker.
func dependsOnTiming(t *testing.T) bool {
	paths, err := filepath.Glob("open/*/" + filepath.Base(t.Name()) + ".py")
	require.NoError(t, err)
	require.Len(t, paths, 1)
	source, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return strings.Contains(string(source), timingMarker)
}
