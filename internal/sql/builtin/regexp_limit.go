package builtin

import (
	"reflect"

	"vitess.io/vitess/go/mysql/icuregex"
)

// regexpTimeLimit is the default of MySQL's regexp_time_limit, in ICU's steps. The library's default is 3.
const regexpTimeLimit = 32

var timeLimitField, _ = reflect.TypeFor[icuregex.Matcher]().FieldByName("timeLimit")

// setTimeLimit is ICU's uregex_setTimeLimit, which the library does not export. TestRegexpTimeLimit fails if its field changes.
func setTimeLimit(matcher *icuregex.Matcher, stepCount int64) {
	field := reflect.ValueOf(matcher).Elem().FieldByIndex(timeLimitField.Index)
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().SetInt(stepCount)
}
