package comparison

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
)

// requestSaves protects from the reverse stream each table of report that may have values which only the old source has.
// It must precede the record of report.
func (c *Comparer) requestSaves(current state.Record, report *verify.Report) {
	if current.Reverse == nil {
		return
	}
	results := slices.DeleteFunc(slices.Clone(report.Tables), func(result verify.TableResult) bool {
		return result.DifferenceCount <= int64(len(result.Differences)) && !slices.ContainsFunc(result.Differences, func(difference verify.Difference) bool {
			return difference.Kind == verify.RowChanged || difference.Kind == verify.RowMissing
		})
	})
	if len(results) == 0 {
		return
	}
	knownNames, _ := ListDifferingTables(c.store.Machine.State(), &current) // The record of report fails with this error.
	for _, result := range results {
		name := ddl.Name{Database: result.Database, Name: result.Name}
		c.config.RequestSave(name, strings.Join(result.ListDifferences(), "\n"), knownNames.Contains(name))
	}
}
