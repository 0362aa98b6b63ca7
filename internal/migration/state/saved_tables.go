package state

import (
	"slices"

	"github.com/transload/transload/internal/mysql/gtid"
)

// SavedTable has the rows that a table had on the old source before its rebuild or resync, or when a comparison found it to differ.
type SavedTable struct {
	OriginalName string `json:"original_name"`
	SavedName    string `json:"saved_name"`
	// HasOnlyOverwrittenRows means that the table has the differing rows that the reverse stream has changed, instead of a copy.
	HasOnlyOverwrittenRows bool `json:"has_only_overwritten_rows,omitempty"`
}

// TableSavePlanned precedes the statements that save a table.
type TableSavePlanned SavedTable

func (e TableSavePlanned) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	if slices.Contains(t.SavedTables, SavedTable(e)) {
		return ErrNoChange
	}
	t.SavedTables = append(slices.Clip(t.SavedTables), SavedTable(e))
	return nil
}

// TableSaveFailed says that the source has rejected those statements, or lacks their result.
type TableSaveFailed SavedTable

func (e TableSaveFailed) apply(t *transition) error {
	t.SavedTables = slices.DeleteFunc(slices.Clone(t.SavedTables), func(saved SavedTable) bool { return saved == SavedTable(e) })
	return nil
}

// OverwriteCheck is the progress of the search for rows that the reverse stream has overwritten.
type OverwriteCheck struct {
	// IsActive means that the source may have values that the cluster lacks.
	IsActive bool `json:"is_active,omitempty"`
	// Checked are the cluster's transactions that have overwritten none, or whose rows are saved.
	Checked gtid.Set `json:"checked,omitzero"`
}

// OverwritesChecked replaces ReverseStream.Overwrites, which stays active.
type OverwritesChecked OverwriteCheck

func (e OverwritesChecked) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrNoChange
	}
	e.IsActive = e.IsActive || t.Reverse.Overwrites.IsActive
	t.Reverse.Overwrites = OverwriteCheck(e)
	return nil
}
