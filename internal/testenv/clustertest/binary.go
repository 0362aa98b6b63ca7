package clustertest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BinaryVariable names a prebuilt binary, with the build tag failpoints, to test instead of the source tree.
const BinaryVariable = "TRANSLOAD_TEST_BINARY"

// buildOnce keeps one binary per source tree, which `go build` relinks only when it is out of date.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(string(moduleFile))
	// The test cache tracks the files that a test opens or inspects, but not those that its children read.
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.Walk(filepath.Join(moduleDirectory, directory), func(_ string, _ os.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	path := filepath.Join(os.TempDir(), fmt.Sprintf("transload-test-%d-%.6x", os.Getuid(), sha256.Sum256(moduleFile)))
	lockFile, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lockFile.Close()
	if err := unix.Flock(int(lockFile.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	return path, BuildBinary(path)
})

// BuildBinary builds transload with failpoints into path. buildFlags are added to `go build`.
func BuildBinary(path string, buildFlags ...string) error {
	command := exec.Command("go", append(append([]string{"build", "-trimpath", "-buildvcs=false", "-tags", "failpoints", "-o", path}, buildFlags...),
		"github.com/transload/transload/cmd/transload")...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build transload: %w\n%s", err, output)
	}
	return nil
}

// GetBinaryPath returns the transload binary under test.
func GetBinaryPath(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(BinaryVariable); path != "" {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// previousBinaryVariable has the absolute path of the previous release's binary.
const previousBinaryVariable = "TRANSLOAD_PREVIOUS_BINARY"

// GetPreviousBinaryPath returns the previous release's binary, or skips the test if none is given.
func GetPreviousBinaryPath(t testing.TB) string {
	t.Helper()
	path := os.Getenv(previousBinaryVariable)
	if path == "" {
		SkipOutsideCI(t, "%s is not set", previousBinaryVariable)
	}
	return path
}
