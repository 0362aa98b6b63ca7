package sessionvar

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/memorybudget"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const (
	// maxUserVariableBytes bounds the user variables of a session.
	maxUserVariableBytes = 64 << 20
	// guaranteedUserVariableBytes is what a session may have although others have used up the node's share.
	guaranteedUserVariableBytes = 16 << 10
)

// User holds the user variables of a session, by their names in lowercase.
type User struct {
	values map[string]sqlvalue.Value
	// originalNames has the name in the first assignment of each variable, unless it is in lowercase.
	originalNames map[string]string
	// size is the session's part of nodeMemory, and nodeLimit bounds that of all sessions. Both are in bytes.
	size, nodeLimit int64
	nodeMemory      *memorybudget.Share
}

// NewUser returns an empty set that must be closed.
func NewUser(nodeMemory *memorybudget.Share, nodeLimit int64) User {
	return User{values: map[string]sqlvalue.Value{}, originalNames: map[string]string{}, nodeMemory: nodeMemory, nodeLimit: max(nodeLimit, maxUserVariableBytes)}
}

// Close returns the session's part of the node's memory.
func (u *User) Close() { u.setSize(0) }

// ListNames returns the sorted names.
func (u *User) ListNames() []string { return slices.Sorted(maps.Keys(u.values)) }

// GetOriginalName returns name as its first assignment wrote it.
func (u *User) GetOriginalName(name string) string { return cmp.Or(u.originalNames[name], name) }

// Get returns NULL for a variable that was never assigned.
func (u *User) Get(name string) sqlvalue.Value {
	if variable, isSet := u.values[name]; isSet {
		return variable
	}
	return sqlvalue.Value{Type: expression.UnsetVariableType}
}

// Set returns the previous value, whose Type is nil for a new variable. As in MySQL, a variable holds an integer, DECIMAL, DOUBLE or string.
func (u *User) Set(ctx *expression.Context, originalName string, value sqlvalue.Value) (previous sqlvalue.Value, _ error) {
	name := strings.ToLower(originalName)
	parameter, err := expression.ToParameter(ctx, value.Datum, value.Type)
	if err != nil {
		return previous, err
	}
	variable, err := expression.NewUserVariable(ctx, parameter, expression.GetUserVariableCollation(value.Type))
	if err != nil {
		return previous, err
	}
	if variable.IsNull() {
		variable.Type = expression.GetNullVariableType(u.values[name].Type, value.Type)
	}
	size := int64(len(parameter.Text))
	for otherName, other := range u.values {
		if otherName != name {
			size += getUserVariableSize(otherName, other)
		}
	}
	if size > maxUserVariableBytes {
		return previous, sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for the user variables of a session exceeded", maxUserVariableBytes)
	}
	if size <= max(u.size, guaranteedUserVariableBytes) {
		u.setSize(size)
	} else if u.nodeMemory.TryAdd(size-u.size, u.nodeLimit) {
		u.size = size
	} else {
		return previous, sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for the user variables of this node's sessions exceeded", u.nodeLimit)
	}
	if _, exists := u.values[name]; !exists {
		if delete(u.originalNames, name); originalName != name {
			u.originalNames[name] = strings.Clone(originalName)
		}
	}
	previous, u.values[name] = u.values[name], variable
	return previous, nil
}

// Restore undoes assignments. previous has results of Set.
func (u *User) Restore(previous map[string]sqlvalue.Value) {
	for name, value := range previous {
		if u.values[name] = value; value.Type == nil {
			delete(u.values, name)
		}
	}
	u.recountSize()
}

// CloneValues returns the argument for ReplaceValues.
func (u *User) CloneValues() map[string]sqlvalue.Value { return maps.Clone(u.values) }

// ReplaceValues undoes all assignments since CloneValues.
func (u *User) ReplaceValues(values map[string]sqlvalue.Value) {
	u.values = values
	u.recountSize()
}

// ExportedValue moves a user variable between nodes, as JSON.
type ExportedValue struct {
	Type wire.Type
	Text []byte
	// Collation is 0 for a value that is not a string.
	Collation    catalog.Collation `json:",omitempty"`
	OriginalName string            `json:",omitempty"`
	// ExactType adds the type that a NULL has kept, and the coercibility of a string. It is zero from an earlier release.
	ExactType expression.EncodedVariableType `json:",omitzero"`
}

// Export returns every variable.
func (u *User) Export(ctx *expression.Context) (map[string]ExportedValue, error) {
	exported := map[string]ExportedValue{}
	for name, variable := range u.values {
		value, err := expression.ToParameter(ctx, variable.Datum, variable.Type)
		if err != nil {
			return nil, err
		}
		exported[name] = ExportedValue{
			Type: value.Type, Text: value.Text, Collation: expression.GetUserVariableCollation(variable.Type),
			OriginalName: u.originalNames[name], ExactType: expression.EncodeVariableType(variable.Type),
		}
	}
	return exported, nil
}

// Import replaces the variables with a result of Export. It applies no limit, because the other node has admitted them.
func (u *User) Import(ctx *expression.Context, variables map[string]ExportedValue) (err error) {
	clear(u.values)
	clear(u.originalNames)
	defer u.recountSize()
	for name, exported := range variables {
		u.originalNames[name] = exported.OriginalName
		if u.values[name], err = expression.NewUserVariable(ctx, wire.NewValue(exported.Type, exported.Text), exported.Collation); err != nil {
			return err
		}
		if variable := u.values[name]; variable.IsNull() || exported.ExactType.IsCoercible {
			u.values[name] = sqlvalue.Value{Datum: variable.Datum, Type: exported.ExactType.Decode()}
		}
	}
	return nil
}

func getUserVariableSize(name string, variable sqlvalue.Value) int64 {
	return int64(len(name) + expression.EstimateRowSize(expression.Row{variable.Datum}))
}

// setSize replaces the session's part of nodeMemory.
func (u *User) setSize(size int64) {
	if size != u.size {
		u.nodeMemory.Add(size - u.size)
		u.size = size
	}
}

func (u *User) recountSize() {
	var size int64
	for name, variable := range u.values {
		size += getUserVariableSize(name, variable)
	}
	u.setSize(size)
}
