package engine

import (
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// getReadCollation returns the collation to which the SET clause converts the user variable name, or 0 for that of the file.
// MySQL derives it from the value that the variable has before the first row. Nothing is converted from or to binary,
// because several functions would then be refused.
func (f *fileSource) getReadCollation(name string) (collation catalog.Collation) {
	switch t := f.session.GetUserVariable(name).Type; {
	case !f.session.values.DerivesParameterTypes() || f.collation == catalog.CollationBinary:
	case t.Kind.IsText():
		collation = t.Collation
	case t.IsNumber():
		collation = f.session.values.Collation
	}
	return generic.IfElse(collation == f.collation || collation == catalog.CollationBinary, 0, collation)
}

// convertVariables gives each variable of the current row its readCollation. restore gives those that the SET clause has not
// assigned the file's text again.
func (f *fileSource) convertVariables(ctx *expression.Context) (restore func() error, _ error) {
	type conversion struct {
		name                string
		original, converted sqlvalue.Value
	}
	var conversions []conversion
	for _, field := range f.fields {
		if field.readCollation == 0 || len(f.assignments) == 0 {
			continue
		}
		name := field.variable.Name
		original := f.session.GetUserVariable(name)
		if original.IsNull() || original.Type.Collation != f.collation {
			continue
		}
		text, isExact := sqlvalue.Transcode(original.Datum.(string), field.readCollation, original.Type.Collation)
		if !isExact { // MySQL fails only if the SET clause reads this value.
			continue
		}
		converted := sqlvalue.Value{Type: expression.GetTextType(field.readCollation, sqlvalue.CoercibilityImplicit), Datum: text}
		if err := f.session.SetUserVariable(ctx, name, converted); err != nil {
			return nil, err
		}
		conversions = append(conversions, conversion{name, original, f.session.GetUserVariable(name)})
	}
	return func() error {
		for _, c := range conversions {
			if f.session.GetUserVariable(c.name) != c.converted {
				continue
			}
			if err := f.session.SetUserVariable(ctx, c.name, c.original); err != nil {
				return err
			}
		}
		return nil
	}, nil
}
