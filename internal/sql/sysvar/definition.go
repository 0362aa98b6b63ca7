// Package sysvar defines the system variables: their scopes, types and defaults, and the values that they accept. The values
// themselves live in sessions and in replicated records.
package sysvar

import (
	_ "embed"
	"fmt"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const (
	mysqlVersion = "8.4.2"
	// ServerVersion is the version in the handshake and in @@version.
	ServerVersion = mysqlVersion + "-transload"
)

// Scope says which values a variable has.
type Scope string

// The scopes.
const (
	ScopeGlobal  Scope = "global"
	ScopeSession Scope = "session"
	ScopeBoth    Scope = "both"
)

// kind selects the Go type of a variable's values: int64 for kindBoolean and kindSigned, uint64, float64, or else string.
type kind string

const (
	kindBoolean  kind = "boolean"
	kindSigned   kind = "signed"
	kindUnsigned kind = "unsigned"
	kindDouble   kind = "double"
	kindEnum     kind = "enum"
	kindSet      kind = "set"
	kindText     kind = "text"
)

// Definition describes a variable. It is immutable.
type Definition struct {
	Name       string
	Scope      Scope
	IsReadOnly bool
	// IsRejected is true for a variable of MySQL that can be neither read nor set here.
	IsRejected bool
	Default    sqlvalue.Datum

	kind kind
	// minimum and maximum bound a number, and labels lists the members of an enumeration or set.
	minimum int64
	maximum uint64
	labels  []string
}

// variableTable has these columns, of which the last two are optional: name, Scope, "dynamic" or "readonly", kind, default,
// and either the labels or the minimum and maximum.
//
//go:embed variables.tsv
var variableTable string

var getDefinitions = sync.OnceValue(func() map[string]*Definition {
	definitions := map[string]*Definition{}
	for line := range strings.Lines(variableTable) {
		definition := parseDefinition(strings.TrimSpace(line))
		definitions[definition.Name] = definition
	}
	hostname, _ := os.Hostname()
	for name, value := range map[string]string{
		"version": ServerVersion, "innodb_version": mysqlVersion, "version_compile_os": runtime.GOOS, "version_compile_machine": runtime.GOARCH,
		"hostname": hostname, "sql_mode": sqlvalue.DefaultSQLMode,
	} {
		definitions[name].Default = value
	}
	for prefix, names := range rejectedVariables {
		for name := range strings.FieldsSeq(names) {
			definitions[prefix+name] = &Definition{Name: prefix + name, Scope: ScopeBoth, IsRejected: true, kind: kindText}
		}
	}
	return definitions
})

// parseDefinition ignores errors, which TestDefaultsAreValid reports.
func parseDefinition(line string) *Definition {
	fields := append(strings.Split(line, "\t"), "", "")
	d := &Definition{Name: fields[0], Scope: Scope(fields[1]), IsReadOnly: fields[2] == "readonly", kind: kind(fields[3]), maximum: math.MaxUint64}
	switch defaultText, domain := fields[4], fields[5]; {
	case d.GetType().IsNumber():
		_, _ = fmt.Sscan(domain, &d.minimum, &d.maximum)
		d.Default, _ = d.parseNumber(defaultText)
	case defaultText != "NULL":
		d.Default, d.labels = defaultText, strings.Fields(domain)
	}
	return d
}

// Lookup returns the variable with the lowercase name, or nil.
func Lookup(name string) *Definition { return getDefinitions()[name] }

// Find is Lookup with MySQL's error for an unknown name.
func Find(name string) (*Definition, error) {
	if definition := Lookup(name); definition != nil {
		return definition, nil
	}
	return nil, sqlerror.New(sqlerror.UnknownVariable, "Unknown system variable '%s'", name)
}

// List returns all variables, sorted by name.
func List() []*Definition {
	return slices.SortedFunc(maps.Values(getDefinitions()), func(left, right *Definition) int { return strings.Compare(left.Name, right.Name) })
}

var textType = sqlvalue.NewString(catalog.CollationUTF8MB3General, sqlvalue.CoercibilitySystem, sqlvalue.MaxVarCharSize/4)

// GetType returns the type in which the variable is selected.
func (d *Definition) GetType() *sqlvalue.Type {
	switch d.kind {
	case kindBoolean, kindSigned:
		return sqlvalue.TypeSigned
	case kindUnsigned:
		return sqlvalue.TypeUnsigned
	case kindDouble:
		return sqlvalue.TypeDouble
	default:
		return textType
	}
}
