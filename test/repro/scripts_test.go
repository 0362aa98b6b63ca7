//go:build repro

package repro

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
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

var timedScriptPrefix = flag.String("timed-script-prefix", "", "command, such as `nice -n -5`, that runs each script which reads the clock")

// runScripts runs each script that matches pattern in a concurrent subtest, and passes its output and its exit error to check.
func runScripts(t *testing.T, pattern string, check func(t *testing.T, output string, err error)) {
	t.Parallel()
	scripts, err := listScripts(pattern)
	require.NoError(t, err)
	var subtests sync.WaitGroup
	defer subtests.Wait()
	// runSubtest calls reportStart when the script starts, unless -run excludes it.
	runSubtest := func(s script, reportStart func()) {
		t.Run(s.name, func(t *testing.T) {
			binaryPath := clustertest.GetBinaryPath(t)
			release, err := getScheduler().waitForSlot()
			require.NoError(t, err)
			defer release()
			reportStart()
			output, err := s.run(t, binaryPath)
			check(t, output, err)
		})
	}
	subtests.Go(func() {
		for _, s := range scripts {
			if s.usesFixedPorts {
				runSubtest(s, func() {})
			}
		}
	})
	for _, s := range scripts {
		if s.usesFixedPorts {
			continue
		}
		started, reportStart := context.WithCancel(t.Context())
		subtests.Go(func() {
			defer reportStart()
			runSubtest(s, reportStart)
		})
		<-started.Done()
	}
}

func (s script) run(t *testing.T, binaryPath string) (output string, err error) {
	reservation, err := ports.ReserveBlock()
	require.NoError(t, err)
	defer reservation.Release()
	harnessDirectory, err := os.Getwd()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	arguments := []string{"/usr/bin/python3", "-B", s.path}
	if s.readsClock && *timedScriptPrefix != "" {
		arguments = append(strings.Fields(*timedScriptPrefix), arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "TRANSLOAD="+binaryPath, "FIRST_PORT="+strconv.Itoa(reservation.First), "PYTHONPATH="+harnessDirectory)
	// On SIGTERM the harness stops its servers.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = cleanupTimeout
	startTime := time.Now()
	combined, err := command.CombinedOutput()
	t.Logf("duration: %.0f %s", time.Since(startTime).Seconds(), s.path) // .ci/run collects these lines for durationsPath.
	return strings.TrimSpace(string(combined)), err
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
