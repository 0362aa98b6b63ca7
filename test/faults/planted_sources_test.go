//go:build plantedbugs && mysql

package faults

import (
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// One binary has all of these bugs, so each test must fail with the symptom of its own.
func TestPlantedBugsOfOtherSources(t *testing.T) {
	useMutatedBinary(t,
		mutation{"internal/migration/reverse/replayer.go", "case r.partCount == r.position.PartCount:", "case false:"},
		mutation{"internal/migration/reverse/mariadb.go", "if r.position, err = sessionConn.ReadClusterPosition(ctx, r.clusterUUID); err != nil {",
			`_ = sessionConn.Execute(ctx, "SET GLOBAL gtid_strict_mode = OFF"); if r.position, err = sessionConn.ReadClusterPosition(ctx, r.clusterUUID); err != nil {`},
		mutation{"internal/migration/fence/mariadb.go", "err := session.revokeExemptions(ctx, current); err != nil", "err := session.endSessionsAndWait(ctx); err != nil"},
		mutation{"internal/migration/reverse/managed.go", "if err != nil || missing.IsEmpty() {", "if true {"})
	symptoms := map[string]string{
		"TestMariaDBGetsStatementsOutsideTransactionsOnceAfterALeaderCrash": `visits "aaa`,
		"TestMariaDBFenceRefusesTheSourceAccountAndItsProcedures":           "DELETE FROM totals",
		"TestManagedSourceFollowsByProcedures":                              `actual  : "0 1"`,
	}
	pattern := "^(" + strings.Join(slices.Collect(maps.Keys(symptoms)), "|") + ")$"
	output, err := exec.Command("go", "test", "-trimpath", "-tags", "mysql,gms_pure_go", "-run", pattern, "../migration").CombinedOutput()
	require.Error(t, err)
	for name, symptom := range symptoms {
		_, failure, _ := strings.Cut(string(output), "--- FAIL: "+name)
		failure, _, _ = strings.Cut(failure, "\n--- FAIL: ")
		require.Contains(t, failure, symptom, name)
	}
}

// The checkers of the fault suite must also work on these sources.
func TestPlantedSQLLiftsTheFenceOfOtherSources(t *testing.T) {
	useMutatedBinary(t, sqlLiftsTheFence)
	for name, startSource := range map[string]func(*testing.T) sourceServer{"MariaDB": startMariaDBSource, "managed": startManagedSource} {
		t.Run(name, func(t *testing.T) {
			require.Regexp(t, liftedFencePattern, runTakeover(t, 1, selectFault("slow links"), startSource(t)))
		})
	}
}
