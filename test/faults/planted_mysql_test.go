//go:build plantedbugs && mysql

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlantedAbandonedReadKeepsItsLock(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/migration/source/watchdog.go", `"SET SESSION wait_timeout = 1"`, `"SET SESSION wait_timeout = 600"`})
	require.ErrorContains(t, checkPauseDuringLargeChunk(t), "the source blocked a write to table attachments")
}

func TestPlantedFlushWaitsForLongQuery(t *testing.T) {
	useMutatedBinary(t, mutation{"internal/migration/source/watchdog.go", `"SET SESSION wait_timeout = 1"`, `"FLUSH LOCAL TABLES"`})
	require.ErrorContains(t, runTakeover(t, 1, selectFault("slow links"), startMySQLSource(t)), "the source blocked a write to table customers")
}

var sqlLiftsTheFence = mutation{"internal/sql/engine/set.go", "CheckReadOnlyChange; check != nil {", "CheckReadOnlyChange; false {"}

const liftedFencePattern = `is missing, but|accepted transaction \d+ after|is not fenced`

func TestPlantedSQLLiftsTheFence(t *testing.T) {
	useMutatedBinary(t, sqlLiftsTheFence)
	require.Regexp(t, liftedFencePattern, runTakeover(t, 1, selectFault("slow links"), startMySQLSource(t)))
}
