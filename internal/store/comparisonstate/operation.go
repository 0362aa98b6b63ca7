package comparisonstate

import (
	"encoding/json"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
)

// operationPrefix starts the name of a write that Annotate consumes. The value is an operation. Writes with equal names are interchangeable.
const operationPrefix = "migration/comparison_operation/"

// Extent is the part of a table that a Request puts in doubt. Package confirm records single keys.
type Extent byte

// The values of Extent.
const (
	// AllRows includes the definition.
	AllRows Extent = iota
	Definition
	// Nothing is for a Request that only restricts the access.
	Nothing
)

// Request makes a cutover or rollback wait for a comparison that starts after its commit.
type Request struct {
	Extent Extent `json:",omitempty"`
	// Reason is a short text for the status.
	Reason string `json:",omitempty"`
	// Access, unless it is Readable, applies until a later comparison ends it.
	Access ReadAccess `json:",omitempty"`
	// IsNontransactional is that of Table.
	IsNontransactional bool `json:",omitempty"`
}

// Result is what a comparison has found out about one table.
type Result struct {
	TableID uint32
	// HasDefinition means that the definition was compared. Otherwise Differences and IsNontransactional are ignored.
	HasDefinition      bool     `json:",omitempty"`
	Differences        []string `json:",omitempty"`
	IsNontransactional bool     `json:",omitempty"`
	// IncludesRows means that the rows were due, and AreRowsEqual that a scan has found them equal.
	IncludesRows bool `json:",omitempty"`
	AreRowsEqual bool `json:",omitempty"`
	// EndsRestriction makes the table Readable, unless it was restricted after the Position.
	EndsRestriction bool `json:",omitempty"`
}

// operation has Results, or a Request for TableID, or else for Database, or else for all tables.
type operation struct {
	Request  *Request `json:",omitempty"`
	TableID  uint32   `json:",omitempty"`
	Database string   `json:",omitempty"`
	Position Position `json:",omitzero"`
	Results  []Result `json:",omitempty"`
}

func (o operation) encode(name string) logentry.RecordWrite {
	return logentry.RecordWrite{Name: operationPrefix + name, Value: encodeJSON(o)}
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // Strings, integers and booleans always encode.
	return encoded
}

// RequestComparison returns the write of request. It may be part of any transaction, including the one that creates table.
func RequestComparison(table *catalog.Table, request Request) logentry.RecordWrite {
	return operation{Request: &request, TableID: table.ID}.encode(fmt.Sprint("table/", table.ID, request))
}

// RequestDatabaseComparison is RequestComparison for the rows of each table in database, at the cost of one.
func RequestDatabaseComparison(database, reason string) logentry.RecordWrite {
	return operation{Request: &Request{Reason: reason}, Database: database}.encode("database/" + database)
}

// RequestFullComparison is RequestDatabaseComparison for every database.
func RequestFullComparison(reason string) logentry.RecordWrite {
	return RequestDatabaseComparison("", reason)
}

// RecordResults returns the write for a comparison that has read all its data after position.
func RecordResults(position Position, results ...Result) logentry.RecordWrite {
	return operation{Position: position, Results: results}.encode("results")
}

// Initialize returns a write that only makes Snapshot.IsInitialized true.
func Initialize() logentry.RecordWrite { return RecordResults(Position{}) }

// Reset returns the write after which every table is pending, and DDL is ignored until the next operation.
func Reset() logentry.RecordWrite { return logentry.RecordWrite{Name: globalRecordName} }
