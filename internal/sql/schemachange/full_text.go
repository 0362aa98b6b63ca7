package schemachange

import (
	"encoding/json"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/fulltext"
)

// ReadFullTextSettings returns the global settings in state.
func ReadFullTextSettings(state *statemachine.State) fulltext.Settings {
	var settings fulltext.Settings
	if record := state.Record(fulltext.RecordName); record == nil || json.Unmarshal(record, &settings) != nil {
		return fulltext.DefaultSettings
	}
	return settings
}

// GetStoredFullTextSettings returns ddl.Session.FullText for a change of the cluster's catalog.
func GetStoredFullTextSettings(epoch *commit.Epoch) *fulltext.Settings {
	if !epoch.SupportsFeature(logentry.FeatureFullTextEntries) {
		return nil
	}
	return new(ReadFullTextSettings(epoch.State()))
}
