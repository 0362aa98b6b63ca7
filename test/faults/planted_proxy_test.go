//go:build plantedbugs && mysql

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlantedProxyReadsTheFencedSource(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/migration/cutover/switch_steps.go", "if current.HasUsedProxy || !areAllDrained {", "if !areAllDrained && false {"})
	require.Regexp(t, "not linearizable|dependency cycle", checkProxiedClients(t, 1, (*proxiedRun).switchWithoutFollower))
}

func TestPlantedProxyLosesUserVariables(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/server/proxy/move.go", "s.tracked.userVariables.add(inventory.UserVariables...)", ""})
	require.Regexp(t, `a session on \S+ counted`, checkProxiedClients(t, 1, (*proxiedRun).switchWithoutFollower))
}
