package catalog

import (
	"cmp"
	"strings"
)

// ObjectKind is the kind of a schema object that is stored as SQL text.
type ObjectKind string

// The kinds of objects.
const (
	ObjectView      ObjectKind = "VIEW"
	ObjectTrigger   ObjectKind = "TRIGGER"
	ObjectProcedure ObjectKind = "PROCEDURE"
	ObjectFunction  ObjectKind = "FUNCTION"
	ObjectEvent     ObjectKind = "EVENT"
)

// IsStoredProgram is true for triggers, routines and events.
func (k ObjectKind) IsStoredProgram() bool {
	return k == ObjectTrigger || k == ObjectProcedure || k == ObjectFunction || k == ObjectEvent
}

// Object is a view, trigger, routine or event.
type Object struct {
	Kind     ObjectKind
	Database string
	Name     string
	// SQL is a complete CREATE statement in UTF-8 with a DEFINER clause and an unqualified name.
	SQL string
	// Body is the SELECT of a view, or the text after FOR EACH ROW of a trigger or DO of an event.
	Body string `json:",omitempty"`
	// DefaultDatabase resolves the unqualified names in the Body of a view.
	DefaultDatabase string `json:",omitempty"`
	// ColumnNames is the explicit column list of a view, and CheckOption is CASCADED, LOCAL or empty.
	ColumnNames []string `json:",omitempty"`
	CheckOption string   `json:",omitempty"`
	DefinerUser string
	DefinerHost string
	// SecurityInvoker is true for a view or routine with SQL SECURITY INVOKER.
	SecurityInvoker bool `json:",omitempty"`
	// SQLMode and Collation (collation_connection) are those of the session that created the object.
	SQLMode   string
	Collation Collation
	// DatabaseCollation is that of a program's database at its creation, or 0 if the database still has it.
	DatabaseCollation Collation `json:",omitempty"`
	// Table, Timing (BEFORE, AFTER) and Event (INSERT, UPDATE, DELETE) describe a trigger. Triggers
	// that agree in all three fire in ascending Order.
	Table  string `json:",omitempty"`
	Timing string `json:",omitempty"`
	Event  string `json:",omitempty"`
	Order  int    `json:",omitempty"`
	// CreateTime is in Unix seconds, or 0 if it is unknown.
	CreateTime int64 `json:",omitempty"`
	// Schedule is set for an event.
	Schedule *Schedule `json:",omitempty"`
}

// WithBody returns a copy of o that has body in place of Body, also in its SQL.
func (o *Object) WithBody(body string) *Object {
	changed, start := *o, strings.LastIndex(o.SQL, o.Body)
	changed.Body, changed.SQL = body, o.SQL[:start]+body+o.SQL[start+len(o.Body):]
	return &changed
}

// ObjectKey identifies an object.
type ObjectKey struct {
	Kind     ObjectKind
	Database string
	Name     string
}

// NewObjectKey returns the key of an object. As in MySQL, only view names are case-sensitive.
func NewObjectKey(kind ObjectKind, database, name string) ObjectKey {
	if kind != ObjectView {
		name = strings.ToLower(name)
	}
	return ObjectKey{Kind: kind, Database: database, Name: name}
}

// Key returns the key of o.
func (o *Object) Key() ObjectKey { return NewObjectKey(o.Kind, o.Database, o.Name) }

// GetProgramCollation returns the collation of the parameters and variables of program that name none.
func (c *Catalog) GetProgramCollation(program *Object) Collation {
	return cmp.Or(program.DatabaseCollation, c.Database(program.Database).Collation)
}
