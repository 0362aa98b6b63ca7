package sessionvar

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/fulltext"
)

// SettingsImport is what the cluster takes from the global variables of a source.
type SettingsImport struct {
	Records     []logentry.RecordWrite
	Unsupported []UnsupportedSetting
	// Unclassified has the variables of plugins, forks and later versions of MySQL.
	Unclassified []string
}

// UnsupportedSetting is a value that the cluster cannot have.
type UnsupportedSetting struct {
	// Name is that of a variable, or "sql_mode." followed by one member.
	Name string
	// Reason omits the value of a variable such as init_connect, which may hold a secret.
	Reason string
}

// optInVariables are not copied while the source has the default, which would override the operator's choice for the cluster.
var optInVariables = []string{"long_query_time", "require_secure_transport"}

// ImportSettings classifies the rows of a source's SHOW GLOBAL VARIABLES. A time_zone of SYSTEM stands for an unknown zone.
func ImportSettings(globals map[string]string) SettingsImport {
	var result SettingsImport
	for _, name := range slices.Sorted(maps.Keys(globals)) {
		text := globals[name]
		switch variable, isSingleValued := singleValuedVariables[name]; {
		case name == "time_zone" && text == "SYSTEM":
			result.addUnsupported(name, "it is SYSTEM, which is not UTC, and MySQL does not tell which zone it is; NOW() and TIMESTAMP would change at the cutover")
		case name == "sql_mode":
			supported, unsupported := sysvar.SplitSQLMode(text)
			for _, member := range unsupported {
				result.addUnsupported(name+"."+member, "the cluster supports only the other members of sql_mode")
			}
			result.addValue(name, supported)
		case slices.Contains(migratedVariables, name):
			result.addValue(name, text)
		case slices.Contains(wordRuleVariables, name):
			if value, _, err := sysvar.Lookup(name).Parse(text); err == nil && value != sysvar.Lookup(name).Default {
				result.addValue(name, text)
			}
		case isSingleValued:
			if !slices.Contains(strings.Split(strings.ToLower(variable.accepted), "|"), strings.ToLower(text)) {
				result.addUnsupported(name, "the source's value is not supported; on the cluster, "+variable.behavior)
			}
		case !isServerSpecific(name):
			result.Unclassified = append(result.Unclassified, name)
		}
	}
	if _, hasFullText := globals["ft_min_word_len"]; hasFullText {
		result.Records = append(result.Records, encodeFullTextSettings(globals))
	}
	return result
}

// wordRuleVariables are copied for the applications that read them. They take effect through encodeFullTextSettings.
var wordRuleVariables = strings.Fields("ft_max_word_len ft_min_word_len innodb_ft_enable_stopword innodb_ft_max_token_size innodb_ft_min_token_size")

// encodeFullTextSettings deletes the record for the default settings.
func encodeFullTextSettings(globals map[string]string) logentry.RecordWrite {
	record := logentry.RecordWrite{Name: fulltext.RecordName}
	if settings := fulltext.ParseSettings(globals); settings != fulltext.DefaultSettings {
		record.Value, _ = json.Marshal(settings)
	}
	return record
}

// ImportPrimarySettings returns what a standby takes from its primary, beyond ImportSettings, when it replaces that.
func ImportPrimarySettings(globals map[string]string) (records []logentry.RecordWrite) {
	for _, name := range append([]string{"transload_read_consistency"}, optInVariables...) {
		if value, _, err := sysvar.Lookup(name).Parse(globals[name]); err == nil {
			records = append(records, NewRecord(name, value))
		}
	}
	return records
}

// ExportSettings returns, by name, the stored global values that a rollback gives to the source, in state after writes.
func ExportSettings(state *statemachine.State, writes ...logentry.RecordWrite) map[string]string {
	settings := map[string]string{}
	for _, name := range migratedVariables {
		value := state.Record(RecordPrefix + name)
		for _, write := range writes {
			if write.Name == RecordPrefix+name {
				value = write.Value
			}
		}
		if value != nil && !slices.Contains(optInVariables, name) && !strings.HasPrefix(name, "transload_") {
			settings[name] = string(value)
		}
	}
	return settings
}

func (i *SettingsImport) addUnsupported(name, reason string) {
	i.Unsupported = append(i.Unsupported, UnsupportedSetting{name, reason})
}

func (i *SettingsImport) addValue(name, text string) {
	if value, isClamped, err := sysvar.Lookup(name).Parse(text); err != nil {
		i.addUnsupported(name, "the source's value is not supported: "+err.Error())
	} else if isClamped {
		i.addUnsupported(name, fmt.Sprintf("it is %s, and the nearest supported value is %v", text, value))
	} else if !slices.Contains(optInVariables, name) || value != sysvar.Lookup(name).Default {
		i.Records = append(i.Records, NewRecord(name, value))
	}
}
