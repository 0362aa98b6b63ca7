package state

import "slices"

// SavedTable has the rows that a table had on the old source before its rebuild or resync, or when a comparison found it to differ.
type SavedTable struct {
	OriginalName string `json:"original_name"`
	SavedName    string `json:"saved_name"`
}

// TableSavePlanned precedes the statements that save a table.
type TableSavePlanned SavedTable

func (e TableSavePlanned) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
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
