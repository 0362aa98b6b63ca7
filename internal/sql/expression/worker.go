package expression

import (
	"slices"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// IsConcurrencySafe reports whether a Worker may evaluate e, whose columns are either among own or unchanged while it does.
func IsConcurrencySafe(e Expression, own ColumnSet) bool {
	return !Contains(e, func(e Expression) bool {
		// A JSON value is decoded on first use, so goroutines must not share one.
		isJSON := e.Type().Class() == sqlvalue.ClassJSON
		switch e := e.(type) {
		case *Call:
			return e.Function.IsVolatile
		case *Tuple, *rowComparison, *Inlined:
			return false
		case *Constant, *Parameter:
			return isJSON
		case *Column:
			return isJSON && !own.Contains(e.ID)
		}
		return true
	})
}

// Worker evaluates expressions of a statement in another goroutine, with a State of its own.
type Worker struct {
	Context *Context
	// HasWarned is set instead of reporting a warning. The statement must then repeat the evaluation itself.
	HasWarned bool
}

// NewWorker returns a worker for the statement of ctx. The caller must Close it.
func NewWorker(ctx *Context) *Worker {
	state := &State{Parameters: ctx.Parameters, Memory: MemoryAccount{Pool: ctx.Memory.Pool}, Execution: Execution{Registers: slices.Clone(ctx.Registers)}}
	w := &Worker{Context: &Context{ctx.Context, state}}
	state.Context = sqlvalue.Context{Settings: ctx.Settings, Now: ctx.Now, IsStrict: ctx.IsStrict,
		ReportWarning: func(sqlvalue.Warning) { w.HasWarned = true }, CheckMemory: state.Memory.Check}
	return w
}

// Close returns the worker's memory to the pool.
func (w *Worker) Close() { w.Context.Memory.Reset() }
