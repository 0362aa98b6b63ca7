package clustertest

import (
	"os"
	"testing"
)

// SkipOutsideCI ends a test whose environment lacks something. With the variable CI, which .ci/run sets, the test fails instead.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}
