package scan

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transload/transload/internal/migration/profile"
)

func TestOnlyTemporalExpressionsAreComputedUnderEachDateMode(t *testing.T) {
	for definition, expectedCount := range map[string]int{
		"v DECIMAL(30, 20) AS (a / 7), a INT, unread DATE":          1,
		"v DECIMAL(30, 20) AS (a / 7), a DATE":                      3,
		"v INT AS (TO_DAYS(a) / 7), a CHAR(10)":                     3,
		"v DATE AS (a), a CHAR(10)":                                 3,
		"n INT AS (TO_DAYS(a)), v DECIMAL(9, 2) AS (n / 7), a TEXT": 3,
	} {
		table, count := planTable(t, definition), 0
		for _, settings := range listWriterSettings(table, table.AddVirtualInputs([]int{table.FindColumn("v")}), profile.ForBinlog(80400)) {
			if settings.changesDateModes {
				count++
			}
		}
		require.Equal(t, expectedCount, count, definition)
	}
}
