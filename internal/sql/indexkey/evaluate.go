package indexkey

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// evaluator implements rowcodec.KeyEvaluator.
type evaluator struct{}

func init() {
	rowcodec.RegisterKeyEvaluator(evaluator{})
	ddl.RegisterTypeResolver(resolveType)
}

// unlimitedMemory keeps the load of a node from changing a key. max_allowed_packet bounds each intermediate value.
var unlimitedMemory = expression.MemoryPool{Limit: math.MaxInt64}

// evaluation is the state for one key at a time.
type evaluation struct {
	expression.Context
	hasWarned bool
	// isRounded tells that the last key lacks digits of its value.
	isRounded bool
	// isNull tells that the last value was NULL without an error or a warning.
	isNull bool
}

func newEvaluation() *evaluation {
	e := &evaluation{Context: expression.Context{Context: context.Background(), State: &expression.State{}}}
	e.Settings, e.Memory.Pool, e.ReportWarning = defaultSettings, &unlimitedMemory, func(sqlvalue.Warning) { e.hasWarned = true }
	e.IsIndexKey = true
	return e
}

// EvaluateKey implements rowcodec.KeyEvaluator.
func (evaluator) EvaluateKey(table *catalog.Table, part *catalog.IndexPart, row rowcodec.Row) (_ rowcodec.Value, isKnown bool) {
	key := getCompiledKey(table, part)
	if key == nil {
		return nil, false
	}
	e, isReused := key.evaluations.Get().(*evaluation)
	if !isReused {
		e = newEvaluation()
	}
	defer func() {
		// A panic fails only its statement elsewhere. Here it would stop every node that replays the row.
		if recover() == nil {
			key.evaluations.Put(e)
		} else {
			isKnown = false
		}
	}()
	e.DivisionScaleIncrement = key.getDivisionScaleIncrement(&part.Key.Type)
	value, isKnown := e.evaluateInMode(defaultSettings.Mode, key, &part.Key.Type, row)
	if isKnown && (e.hasWarned || key.hasDates) {
		if other, isOtherKnown := e.evaluateInMode(lenientMode, key, &part.Key.Type, row); !isOtherKnown || !rowcodec.Equal(&part.Key.Type, value, other) {
			return nil, false
		}
	}
	// A search must read the rows whose keys are rounded. A unique index needs their keys, and serves no search.
	if isKnown && e.isRounded && !isInUniqueIndex(table, part) {
		return nil, false
	}
	return value, isKnown
}

// IsKeyNull implements rowcodec.KeyEvaluator. A date function reads the clock for a NULL operand, so existing entries of such rows are
// unknown. They must stay so, or an update would not find them.
func (evaluator) IsKeyNull(table *catalog.Table, part *catalog.IndexPart, row rowcodec.Row) bool {
	key := getCompiledKey(table, part)
	if key == nil || !slices.ContainsFunc(key.inputs, func(columnIndex int) bool { return row[columnIndex] == nil }) {
		return false
	}
	e := newEvaluation()
	e.DivisionScaleIncrement = key.getDivisionScaleIncrement(&part.Key.Type)
	for _, mode := range []sqlvalue.Mode{defaultSettings.Mode, lenientMode} {
		if e.evaluateInMode(mode, key, &part.Key.Type, row); !e.isNull {
			return false
		}
	}
	return true
}

func (e *evaluation) evaluateInMode(mode sqlvalue.Mode, key *compiledKey, keyType *catalog.Type, row rowcodec.Row) (cell rowcodec.Value, isKnown bool) {
	defer e.EndExecution(e.BeginExecution())
	e.Mode, e.hasWarned, e.HasReadClock = mode, false, false
	e.AllocateRegisters(int(key.Columns[len(key.Columns)-1].ID) + 1)
	for i, columnIndex := range key.inputs {
		e.Registers[key.Columns[columnIndex].ID] = e.Load(&key.inputTypes[i], row[columnIndex])
	}
	result, err := expression.EvaluateValue(&e.Context, key.Value)
	// A TIME as a date depends on the current day.
	err = cmp.Or(e.TakeError(), err)
	isKnown, e.isNull = err == nil && !e.HasReadClock, err == nil && result.IsNull() && !e.hasWarned
	if !isKnown || e.hasWarned || key.hasDates || mode == lenientMode { // A cached constant would hide its warning from the next row, or outlive the mode.
		e.ClearCache()
	}
	if !isKnown {
		return nil, false
	}
	exact := result
	if keyType.Kind == catalog.KindDecimal && result.Type.Kind == catalog.KindDecimal && keyType.Scale != result.Type.Scale { // See ddl.KeyType.
		result.Type = result.Type.With(func(t *sqlvalue.Type) { t.Precision, t.Scale = keyType.Precision, keyType.Scale })
	}
	result.Datum = e.ConvertStored(result)
	e.isRounded = key.mayRoundKey && !result.IsNull() && e.ToDecimal(exact).Cmp(e.ToDecimal(result)) != 0
	isKnown = e.Try(func(dryRun *sqlvalue.Context) {
		dryRun.Mode = lenientMode
		cell = dryRun.Store(nil, &catalog.Column{Type: *keyType}, result)
	})
	if !isKnown {
		return nil, false
	}
	return cell, true
}
