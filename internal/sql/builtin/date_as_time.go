package builtin

import (
	"slices"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// Where MySQL expects a time and gets a DATETIME, it depends on the source of that value whether the date is dropped first.
var (
	dateKeepingFunctions  = []string{"+ interval", "- interval", "addtime", "subtime", "str_to_date", "unchecked str_to_date"}
	dateDroppingFunctions = []string{
		"now", "curdate", "utc_timestamp", "utc_date", "sysdate",
		"cast as date", "cast as datetime", "date", "last_day", "from_days", "makedate", "from_unixtime", "convert_tz", "coalesce",
	}
)

// keepsDateAsTime reports whether the argument at index still has its date, if any, when it is read as a time.
func (b *binder) keepsDateAsTime(index int) bool {
	switch argument := &b.arguments[index]; {
	case argument.Type.Class() != sqlvalue.ClassDateTime, argument.Type.IsColumn, slices.Contains(dateKeepingFunctions, argument.FunctionName):
		return true
	case slices.Contains(dateDroppingFunctions, argument.FunctionName), argument.FunctionName == "" && argument.Known != nil:
	default:
		b.Reject("%s with this computed date as a time, for which MySQL may drop the day", b.name)
	}
	return false
}

// getTemporal returns an argument that is expected to be a time. keepsDate is the result of keepsDateAsTime.
func (c *Call) getTemporal(index int, keepsDate bool) (sqlvalue.Temporal, bool) {
	temporal, isValid := c.ToTemporal(c.get(index))
	if temporal.HasDate && !keepsDate {
		return sqlvalue.Temporal{Duration: sqlvalue.GetTimeOfDay(temporal.Fields), HasTime: true, Scale: temporal.Scale}, isValid
	}
	return temporal, isValid
}
