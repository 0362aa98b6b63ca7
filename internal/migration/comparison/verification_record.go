package comparison

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// verifyRecordName exists from a verification that found differences until one that finds none.
	verifyRecordName    = state.RecordPrefix + "verify"
	verificationVersion = 1
)

// verification has the findings of the last verification.
type verification struct {
	Version int `json:"version"`
	// AppliedIndex makes each record differ from the previous one.
	AppliedIndex        string            `json:"revision,omitempty"`
	Differences         []string          `json:"differences,omitempty"`
	Tables              source.TableNames `json:"tables,omitempty"`
	HasDifferingRoutine bool              `json:"has_differing_routine,omitempty"`
}

func (r verification) encode() logentry.RecordWrite {
	r.Version, r.Differences = verificationVersion, truncateDifferences(r.Differences)
	encoded, _ := json.Marshal(r) // Strings and integers always encode.
	return logentry.RecordWrite{Name: verifyRecordName, Value: encoded}
}

// readVerification returns the zero value if the record does not exist.
func readVerification(applied *statemachine.State) (decoded verification, err error) {
	if encoded := applied.Record(verifyRecordName); encoded != nil && (json.Unmarshal(encoded, &decoded) != nil || decoded.Version != verificationVersion) {
		return verification{}, fmt.Errorf("record %s is not of version %d", verifyRecordName, verificationVersion)
	}
	return decoded, nil
}

// RemoveVerifiedDifferences makes transaction forget the differences that the last verification found in the tables names.
func RemoveVerifiedDifferences(transaction *logentry.Transaction, applied *statemachine.State, names source.TableNames) error {
	last, err := readVerification(applied)
	if err != nil || len(last.Tables) == 0 {
		return err
	}
	write := logentry.RecordWrite{Name: verifyRecordName}
	if last = last.removeTables(names); len(last.Differences) > 0 {
		write = last.encode()
	}
	transaction.Records = append(transaction.Records, write)
	return nil
}

// addFindings returns a verification's record with the findings of another one.
func (r verification) addFindings(other verification) verification {
	added := slices.DeleteFunc(slices.Clone(other.Differences), func(line string) bool { return slices.Contains(r.Differences, line) })
	r.Differences, r.Tables = slices.Concat(r.Differences, added), r.Tables.Union(other.Tables...)
	r.HasDifferingRoutine = r.HasDifferingRoutine || other.HasDifferingRoutine
	return r
}

// removeTables returns a verification's record without the tables names. The record has only the first lines of
// the report, so each remaining finding that has no line gets one.
func (r verification) removeTables(names source.TableNames) verification {
	if !slices.ContainsFunc(r.Tables, names.Contains) {
		return r
	}
	lines := r.Differences
	r.Tables, r.Differences = slices.DeleteFunc(slices.Clone(r.Tables), names.Contains), nil
	for _, table := range r.Tables {
		name := catalog.QuoteQualifiedName(table.Database, table.Name)
		tableLines := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !strings.HasPrefix(line, name+": ") })
		if len(tableLines) == 0 {
			tableLines = []string{name + " differs"}
		}
		r.Differences = append(r.Differences, tableLines...)
	}
	if r.HasDifferingRoutine {
		r.Differences = append(r.Differences, "a stored routine differs")
	}
	return r
}
