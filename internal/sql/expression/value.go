package expression

import (
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Decode returns a stored cell as a row holds it.
func (s *State) Decode(t *catalog.Type, cell rowcodec.Value) (sqlvalue.Datum, error) {
	datum := s.Load(t, cell)
	return datum, s.TakeError()
}

// Destination is the column that a value is assigned to.
type Destination struct {
	Column *catalog.Column
	// RowNumber counts the statement's rows from 1.
	RowNumber int
	// Strict turns an adjusted value into an error instead of a warning.
	Strict bool
}

// Store converts a value of type t to a cell of the destination, by MySQL's rules for assignment. NULL stays NULL.
func Store(ctx *Context, destination Destination, datum sqlvalue.Datum, t *sqlvalue.Type) (rowcodec.Value, error) {
	if _, isRow := datum.([]sqlvalue.Datum); isRow {
		return nil, ErrOperandColumns
	}
	wasStrict := ctx.IsStrict
	ctx.IsStrict, ctx.RowNumber = destination.Strict, destination.RowNumber
	cell := ctx.cells.Retain(ctx.Store(ctx.cells.GetFreeSpace(), destination.Column, NewValue(datum, t)))
	ctx.IsStrict = wasStrict
	return cell, ctx.TakeError()
}

// GetCurrentTimestamp returns the cell of a column whose default is CURRENT_TIMESTAMP.
func GetCurrentTimestamp(ctx *Context, column *catalog.Type) rowcodec.Value {
	if column.Kind == catalog.KindTimestamp {
		return rowcodec.AppendDateTime(nil, column, scalar.NewDateTime(ctx.Now.UTC()))
	}
	return rowcodec.AppendDateTime(nil, column, ctx.GetNow())
}

// ToText returns the UTF-8 text of a value that is not NULL.
func ToText(ctx *Context, datum sqlvalue.Datum, t *sqlvalue.Type) (string, error) {
	text := ctx.ToUTF8(NewValue(datum, t))
	return text, ctx.TakeError()
}

// ToUnsigned returns a value that is, or spells, an integer of at least 0.
func ToUnsigned(datum sqlvalue.Datum) (number uint64, isValid bool) {
	var text string
	switch datum := normalizeDatum(datum).(type) {
	case uint64:
		return datum, true
	case int64:
		return uint64(max(datum, 0)), datum >= 0
	case float64:
		text = strconv.FormatFloat(datum, 'f', -1, 64)
	case sqlvalue.Decimal:
		text = datum.String()
	case sqlvalue.ScaledDecimal:
		text = datum.Exact.String()
	case string:
		text = datum
	}
	number, err := strconv.ParseUint(text, 10, 64)
	return number, err == nil
}

// IsTrue reports whether a condition's value is neither zero nor NULL.
func IsTrue(ctx *Context, datum sqlvalue.Datum, t *sqlvalue.Type) (bool, error) {
	if number, isInteger := datum.(int64); isInteger {
		return number != 0, nil
	}
	isTrue := ctx.ToBoolean(NewValue(datum, t))
	return isTrue, ctx.TakeError()
}

// AppendResultValue appends a value that is not NULL as the text protocol sends it.
func (s *State) AppendResultValue(dst []byte, datum sqlvalue.Datum, t *sqlvalue.Type) ([]byte, error) {
	v, start := NewValue(datum, t), len(dst)
	if dst = s.AppendText(dst, v); v.Type.Class() == sqlvalue.ClassString || v.Type.Class() == sqlvalue.ClassJSON {
		dst = s.transcodeResult(dst, start, v.Type.Collation)
	}
	return dst, s.TakeError()
}

// AppendResultCell appends a stored cell that is not NULL as the text protocol sends it.
func (s *State) AppendResultCell(dst []byte, t *catalog.Type, cell rowcodec.Value) ([]byte, error) {
	if t.Kind == catalog.KindTimestamp && s.TimeZone != time.UTC {
		return s.Load(t, cell).(sqlvalue.DateTime).Fields().AppendDateTimeText(dst, t.Scale), nil
	}
	start := len(dst)
	if t.Kind == catalog.KindChar && s.Mode.PadCharToFullLength {
		cell = sqlvalue.ViewBytes(s.Load(t, cell).(string))
	}
	dst, err := rowcodec.AppendText(dst, t, cell)
	if err == nil && t.Kind == catalog.KindJSON {
		return s.transcodeResult(dst, start, catalog.CollationDefault), nil
	}
	if err != nil || t.Collation == 0 {
		return dst, err
	}
	return s.transcodeResult(dst, start, t.Collation), nil
}

// IsSentUnchanged reports whether the text of a result value equals the stored cell.
func (s *State) IsSentUnchanged(t *catalog.Type) bool {
	return t.Kind.IsString() && !s.needsTranscoding(t.Collation) && !s.Mode.PadCharToFullLength
}

func (s *State) needsTranscoding(from catalog.Collation) bool {
	to := s.ResultCollation
	return to != from && to != catalog.CollationBinary && from != catalog.CollationBinary && to.Charset().Name() != from.Charset().Name() &&
		(to != catalog.CollationDefault || from.CharsetName() != "utf8mb3")
}

// transcodeResult converts buffer[start:] to character_set_results.
func (s *State) transcodeResult(buffer []byte, start int, from catalog.Collation) []byte {
	if s.needsTranscoding(from) {
		buffer, _ = rowcodec.Transcode(buffer[:start], s.ResultCollation, from, slices.Clone(buffer[start:]))
	}
	return buffer
}

var textTypes sync.Map

// GetTextType returns the type of a string of unknown length. Equal arguments give the same pointer.
func GetTextType(collation catalog.Collation, coercibility sqlvalue.Coercibility) *sqlvalue.Type {
	key := uint32(collation)<<8 | uint32(coercibility)
	cached, isCached := textTypes.Load(key)
	if !isCached {
		cached, _ = textTypes.LoadOrStore(key, sqlvalue.NewString(collation, coercibility, sqlvalue.MaxVarCharSize/4))
	}
	return cached.(*sqlvalue.Type)
}

// NewValue pairs a datum with its type. It also takes the Go types of system variables and system tables.
func NewValue(datum sqlvalue.Datum, t *sqlvalue.Type) sqlvalue.Value {
	return sqlvalue.Value{Type: t, Datum: normalizeDatum(datum)}
}

func normalizeDatum(datum sqlvalue.Datum) sqlvalue.Datum {
	switch native := datum.(type) {
	case bool:
		return sqlvalue.NewBoolean(native)
	case int, int8, int16, int32:
		return reflect.ValueOf(native).Int()
	case uint, uint8, uint16, uint32:
		return reflect.ValueOf(native).Uint()
	case []byte:
		return string(native)
	default:
		return datum
	}
}
