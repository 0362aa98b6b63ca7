// Package expression holds MySQL's scalar expressions, aggregates and window frames with their types, and the state in which a
// statement evaluates them. Expressions are immutable, so sessions may share them.
//
// The current value of each column of a statement is in a register, whose index is the column's id. An operator returns a row by
// setting the registers of its columns.
package expression

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Row holds the values of some columns outside the registers.
type Row = []sqlvalue.Datum

// Context is the state of a session with the cancellation of its statement. Err is that of context.Context; see TakeError.
type Context struct {
	context.Context
	*State
}

// WithContext returns ctx with another cancellation.
func (c *Context) WithContext(ctx context.Context) *Context { return &Context{ctx, c.State} }

// Session is what expressions need from the session beyond its State.
type Session interface {
	// ReadVariable returns the value of a system variable. The result may have any type that NewValue accepts.
	ReadVariable(ctx *Context, name string, isGlobal bool) (sqlvalue.Datum, error)
	// GetUserVariable returns NULL of sqlvalue.TypeNull for a variable that is not set. name is in lowercase.
	GetUserVariable(name string) sqlvalue.Value
	// GetUserVariableType returns the type in which the statement that is being planned reads the variable.
	// firstType is the one that MySQL has derived for that read, which is not always kept.
	GetUserVariableType(name string) (t, firstType *sqlvalue.Type)
	// SetUserVariable converts and assigns value.
	SetUserVariable(ctx *Context, name string, value sqlvalue.Value) error
}

// State is what a session's expressions and operators read and write. A plan depends on none of it except Mode, Collation and
// DivisionScaleIncrement.
type State struct {
	builtin.Environment
	Session Session
	// CountInsertedRows estimates the rows that the open transaction has added to a table. It may be nil.
	CountInsertedRows func(tableID uint32) int
	// ResultCollation identifies character_set_results. CollationBinary means that text keeps its own character set.
	ResultCollation catalog.Collation
	// Parameters are the values of the running statement's placeholders and stored-program variables.
	Parameters []sqlvalue.Datum
	Memory     MemoryAccount
	// ExaminedRowCount counts the rows and index entries that scans have read from tables.
	ExaminedRowCount uint64
	Execution

	// spareRegisters is the cleared memory from which AllocateRegisters takes.
	spareRegisters []sqlvalue.Datum
	idleFrames     []*callFrame
	cells          rowcodec.Arena
	progressCount  uint
}

// TakeError returns and clears the first error of a conversion or function.
func (s *State) TakeError() error { return s.Err() }

// Execution holds all that one run of a plan changes, so that the plan itself keeps nothing.
type Execution struct {
	// Registers holds the current value of each column, by id.
	Registers []sqlvalue.Datum
	caches    map[any]any
	// cleanups close the temporary files of cached results.
	cleanups []func()
	// usedMemory is the use of the MemoryAccount at the start.
	usedMemory int64
	// generators is set while a nested execution runs.
	generators builtin.Generators
}

// BeginExecution returns the execution of the enclosing statement, which the caller passes to EndExecution.
func (s *State) BeginExecution() (outer Execution) {
	outer, s.Execution = s.Execution, Execution{usedMemory: s.Memory.used}
	outer.generators, s.Generators = s.Generators, nil
	return outer
}

// AllocateRegisters gives the current execution count registers. Plans call it when they start.
func (s *State) AllocateRegisters(count int) {
	if s.Registers == nil {
		s.Registers, s.spareRegisters = s.spareRegisters, nil
	}
	if missing := count - len(s.Registers); missing > 0 {
		s.Registers = slices.Grow(s.Registers, missing)[:count]
	}
}

// EndExecution releases the registers, caches and memory of the current execution.
func (s *State) EndExecution(outer Execution) {
	const maxSpareRegisters = 256
	for _, cleanup := range s.cleanups {
		cleanup()
	}
	if cap(s.Registers) <= maxSpareRegisters && cap(s.Registers) > cap(s.spareRegisters) {
		clear(s.Registers)
		s.spareRegisters = s.Registers[:0]
	}
	s.Memory.used, s.Execution, s.Generators = s.usedMemory, outer, outer.generators
}

// AddCleanup makes EndExecution call cleanup.
func (e *Execution) AddCleanup(cleanup func()) { e.cleanups = append(e.cleanups, cleanup) }

// GetCached returns the result of compute, which it calls once for key in an execution. compute reserves the memory of its result.
func GetCached[K, T any](ctx *Context, key *K, compute func() (T, error)) (T, error) {
	if cached, isCached := ctx.caches[key]; isCached {
		result, _ := cached.(T) // A nil interface has no type.
		return result, nil
	}
	result, err := compute()
	if err == nil {
		if ctx.caches == nil {
			ctx.caches = map[any]any{}
		}
		ctx.caches[key] = result
	}
	return result, err
}

// Warn adds err to the session's warnings.
func Warn(ctx *Context, err *sqlerror.Error) { ctx.Advise(err.Number, "%s", err.Message) }

// Note adds err to the session's warnings at the lowest level.
func Note(ctx *Context, err *sqlerror.Error) { ctx.Note(err.Number, "%s", err.Message) }

// CheckProgress counts one row of work outside a cursor. It returns the error of a canceled statement, and lets other statements take
// their turn. It does so only for every 64th row.
func (c *Context) CheckProgress() error {
	const interval = 64
	if c.progressCount++; c.progressCount%interval != 0 {
		return nil
	}
	return admission.Yield(c)
}
