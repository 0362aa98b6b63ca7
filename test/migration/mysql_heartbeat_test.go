//go:build mysql

package migration_test

import (
	"slices"
	"testing"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestReusedGTIDIsDetectedAfterManySkippedEvents(t *testing.T) {
	for name, options := range map[string][]string{"8.4": nil, "8.0": {mysqltest.MySQL80}, "5.7": {mysqltest.MySQL57}} {
		t.Run(name, func(t *testing.T) {
			s := followRestorableSource(t, options...)
			const transactionCount = 100
			s.execute(slices.Repeat([]string{"INSERT INTO entries (note) VALUES ('old')"}, transactionCount)...)
			s.pauseAndRestore()
			s.execute(slices.Repeat([]string{"INSERT INTO entries (note) VALUES ('new')"}, transactionCount)...)
			s.RunCLI("migrate", "resume")
			s.waitForFailure("restarted without the end of its binlog")
		})
	}
}
