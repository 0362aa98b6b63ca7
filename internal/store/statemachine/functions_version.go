package statemachine

import (
	"strconv"

	"github.com/transload/transload/internal/store/logentry"
)

const (
	// functionsVersion must change in each release in which a deterministic SQL function gives another value.
	functionsVersion = "1"
	// functionsRecordName holds the functionsVersion against which all indexes on expressions were last checked.
	functionsRecordName = "functions_version"
)

// NewFunctionsRecord returns the record that makes HasCurrentComputedKeys true.
func NewFunctionsRecord() logentry.RecordWrite {
	return logentry.RecordWrite{Name: functionsRecordName, Value: []byte(functionsVersion)}
}

// HasCurrentComputedKeys reports whether all indexes on expressions are known to hold the values of this release's functions.
func (s *State) HasCurrentComputedKeys() bool {
	return string(s.Record(functionsRecordName)) == functionsVersion
}

// NewTableFunctionsRecord returns the record that makes HasCheckedComputedKeys true for one table.
func NewTableFunctionsRecord(tableID uint32) logentry.RecordWrite {
	return logentry.RecordWrite{Name: functionsRecordName + "/" + strconv.FormatUint(uint64(tableID), 10), Value: []byte(functionsVersion)}
}

// HasCheckedComputedKeys is HasCurrentComputedKeys for one table.
func (s *State) HasCheckedComputedKeys(tableID uint32) bool {
	return s.HasCurrentComputedKeys() || string(s.Record(NewTableFunctionsRecord(tableID).Name)) == functionsVersion
}
