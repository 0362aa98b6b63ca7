package expression

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// storedText is a string parameter, and the collation of the column in another character set that it is stored in.
type storedText struct {
	parameter *Parameter
	collation catalog.Collation
}

// RecordStoredText notes that value is stored in a column of type t, to whose character set MySQL converts its placeholders.
func (f *Properties) RecordStoredText(value Expression, t *catalog.Type) {
	if !t.Kind.IsText() && !t.Kind.HasLabels() {
		return
	}
	for _, parameter := range listUntypedPlaceholders(value) {
		if parameter.ValueType.Kind.IsText() && parameter.ValueType.Collation.CharsetName() != t.Collation.CharsetName() {
			f.storedTexts = append(f.storedTexts, storedText{parameter, t.Collation})
		}
	}
}

// checkStoredTexts fails if a parameter has a character that its column lacks. Neither IGNORE nor sql_mode changes that.
// Malformed text is left to the store.
func (f *Properties) checkStoredTexts(ctx *Context) error {
	if !ctx.DerivesParameterTypes() {
		return nil
	}
	for _, stored := range f.storedTexts {
		text, _ := ctx.Parameters[stored.parameter.Index].(string)
		source := stored.parameter.ValueType.Collation
		if _, isExact := sqlvalue.Transcode(text, stored.collation, source); !isExact && sqlvalue.GetValidLength(text, source) == len(text) {
			return sqlerror.New(sqlerror.ImpossibleStringConversion, "Conversion from collation %s into %s impossible for parameter", source.Name(), stored.collation.Name())
		}
	}
	return nil
}
