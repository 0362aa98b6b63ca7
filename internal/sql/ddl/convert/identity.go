package convert

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// KeepsBytes reports whether every value of type from is, with the same bytes, its own conversion to
// type to. Changing a column in that way rewrites no row.
func KeepsBytes(to, from *catalog.Type) bool {
	switch kind := to.Kind; {
	case kind.IsString() && from.Kind.IsString():
		return keepsStringBytes(to, from)
	case kind != from.Kind || to.Unsigned != from.Unsigned:
		return false
	case kind.HasLabels():
		return to.FixedSize() == from.FixedSize() && len(to.Labels) >= len(from.Labels) && slices.Equal(to.Labels[:len(from.Labels)], from.Labels)
	case kind == catalog.KindGeometry:
		return to.Name() == from.Name() || to.Name() == "geometry"
	case kind.IsInteger():
		return true
	default:
		return to.Length == from.Length && to.Precision == from.Precision && to.Scale == from.Scale
	}
}

func keepsStringBytes(to, from *catalog.Type) bool {
	toCharset, fromCharset := to.Collation.CharsetName(), from.Collation.CharsetName()
	if toCharset != fromCharset && (toCharset != "utf8mb4" || fromCharset != "utf8mb3") {
		return false
	}
	switch to.Kind {
	case catalog.KindChar:
		return from.Kind == catalog.KindChar && to.Length >= from.Length
	case catalog.KindBinary:
		return from.Kind == catalog.KindBinary && to.Length == from.Length
	case catalog.KindText, catalog.KindBlob:
		return to.Length >= from.MaxSize()
	default:
		return to.Length >= from.Length
	}
}

// KeepsKeys reports whether KeepsBytes holds and the index keys stay the same as well.
func KeepsKeys(to, from *catalog.Type) bool {
	return KeepsBytes(to, from) && (to.Collation == from.Collation || !to.Kind.IsText())
}

// KeepsResults reports whether KeepsKeys holds and an expression reads the same text and collation from each value.
func KeepsResults(to, from *catalog.Type) bool {
	return KeepsKeys(to, from) && to.Collation == from.Collation && to.ZeroFill == from.ZeroFill && (!to.ZeroFill || to.Length == from.Length)
}
