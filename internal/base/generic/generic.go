// Package generic has the generic functions that the standard library lacks.
package generic

// IfElse is the conditional operator, except that both values are evaluated.
func IfElse[T any](condition bool, whenTrue, whenFalse T) T {
	if condition {
		return whenTrue
	}
	return whenFalse
}
