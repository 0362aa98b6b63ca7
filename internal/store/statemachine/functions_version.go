package statemachine

import (
	"strconv"

	"github.com/transload/transload/internal/store/logentry"
)

const (
	// FunctionsVersion increases in each release in which a deterministic SQL function gives another value. Package engine lists
	// the changes. Release a400a097 has version 3, 96ea947 has 2, 637b8e9 has 1, and the earlier ones have 0.
	FunctionsVersion = logentry.NewestFunctionsVersion
	// FunctionsFeature is the first format version whose members all have FunctionsVersion. Raise both together.
	FunctionsFeature    logentry.Feature = 11
	functionsRecordName                  = "functions_version"
)

// NewFunctionsRecord returns the record that sets GetFunctionsVersion.
func NewFunctionsRecord(version int) logentry.RecordWrite {
	return logentry.RecordWrite{Name: functionsRecordName, Value: []byte(strconv.Itoa(version))}
}

// NewTableFunctionsRecord returns the record that raises GetTableFunctionsVersion to FunctionsVersion.
func NewTableFunctionsRecord(tableID uint32) logentry.RecordWrite {
	record := NewFunctionsRecord(FunctionsVersion)
	record.Name += "/" + strconv.FormatUint(uint64(tableID), 10)
	return record
}

// NewKeyRecheckRecords returns the records that lower GetTableFunctionsVersion to at most that of release 637b8e9.
func (s *State) NewKeyRecheckRecords(tableID uint32) []logentry.RecordWrite {
	return []logentry.RecordWrite{NewFunctionsRecord(min(s.GetFunctionsVersion(), 1)), {Name: NewTableFunctionsRecord(tableID).Name}}
}

// GetFunctionsVersion returns the version against which all indexes on expressions were last checked.
func (s *State) GetFunctionsVersion() int { return s.readFunctionsRecord(functionsRecordName) }

// GetTableFunctionsVersion is GetFunctionsVersion for one table.
func (s *State) GetTableFunctionsVersion(tableID uint32) int {
	return max(s.GetFunctionsVersion(), s.readFunctionsRecord(NewTableFunctionsRecord(tableID).Name))
}

func (s *State) readFunctionsRecord(name string) int {
	version, _ := strconv.Atoi(string(s.Record(name))) // An absent record means 0.
	return version
}
