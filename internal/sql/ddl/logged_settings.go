package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

// settingsComment starts a logged statement with Result.UsesUnloggedSettings. A Query event has no fields for these settings.
const settingsComment = "/* div_precision_increment=%d default_week_format=%d block_encryption_mode=%q */ "

// FormatSettingsComment returns the text that must precede the logged statement of result, so that a replay has the settings of s.
func (s *Session) FormatSettingsComment(result *Result) string {
	if !result.UsesUnloggedSettings || s.DivisionScaleIncrement == nil {
		return s.formatReplayComment(result)
	}
	return fmt.Sprintf(settingsComment, *s.DivisionScaleIncrement, s.DefaultWeekFormat, s.BlockEncryptionMode) + s.formatReplayComment(result)
}

// CutSettingsComment returns sql without the result of FormatSettingsComment, whose settings it gives to s.
func (s *Session) CutSettingsComment(sql string) string {
	var increment, weekFormat int
	var encryptionMode string
	if _, err := fmt.Sscanf(sql, strings.TrimSpace(settingsComment), &increment, &weekFormat, &encryptionMode); err != nil {
		return s.cutReplayComment(sql)
	}
	s.DivisionScaleIncrement, s.DefaultWeekFormat, s.BlockEncryptionMode = &increment, weekFormat, encryptionMode
	return s.cutReplayComment(strings.TrimPrefix(sql, fmt.Sprintf(settingsComment, increment, weekFormat, encryptionMode)))
}

// StoresSettingDependentValues reports whether w evaluates, for a value that a copy can read, an expression that uses one of those settings.
func (w *Work) StoresSettingDependentValues() bool {
	var dependencies RowDependencies
	for columnIndex, source := range w.Columns {
		// SQL cannot read a virtual value from an index on its prefix.
		if source.Expression != "" && (!w.New.Columns[columnIndex].IsVirtual() || slices.ContainsFunc(w.New.Indexes, func(index *catalog.Index) bool {
			return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return part.Column == columnIndex && part.PrefixLength == 0 })
		})) {
			dependencies.addExpressions([]string{source.Expression})
		}
	}
	return dependencies.UsesUnloggedSettings()
}
