package executor

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxHashedRowSize bounds the buffer of a RowHash. The general evaluation charges larger rows to the statement's memory.
const maxHashedRowSize = 256 << 10

// rowHashSteps are the calls around CONCAT_WS from the outside in, each with the values of its operands after the first.
var rowHashSteps = []struct {
	name      string
	constants []int64
}{{"cast as unsigned", nil}, {"conv", []int64{16, 10}}, {"left", []int64{16}}, {"sha2", []int64{256}}}

// RowHash computes CAST(CONV(LEFT(SHA2(CONCAT_WS(binary separator, fields), 256), 16), 16, 10) AS UNSIGNED), which a migration's
// comparison asks of every row, from the stored cells of State.DirectRow. See journal/upstream-cost.md.
type RowHash struct {
	general   expression.Expression
	source    *plan.Scan
	separator expression.Expression
	fields    []hashedField
	// constants must have the values expectedConstants. A cached plan has parameters in place of its literals.
	constants         []expression.Expression
	expectedConstants []int64
	// Decoded are the columns that must have a value in their registers, and Direct the others.
	Decoded, Direct expression.ColumnSet
}

type hashedFieldKind int

const (
	fieldEvaluated hashedFieldKind = iota
	fieldBytes
	fieldLength
	fieldSigned
	fieldUnsigned
)

type hashedField struct {
	kind        hashedFieldKind
	columnIndex int
	operand     expression.Expression
}

// NewRowHash returns nil unless e has the form of a RowHash over the columns of source.
func NewRowHash(e expression.Expression, source *plan.Scan) *RowHash {
	h := &RowHash{general: e, source: source}
	for _, step := range rowHashSteps {
		operands := listCallOperands(e, step.name)
		if len(operands) != 1+len(step.constants) || slices.ContainsFunc(operands[1:], isVariable) {
			return nil
		}
		e, h.constants, h.expectedConstants = operands[0], append(h.constants, operands[1:]...), append(h.expectedConstants, step.constants...)
	}
	operands := listCallOperands(e, "concat_ws")
	if len(operands) < 2 || e.Type().Collation != catalog.CollationBinary || isVariable(operands[0]) {
		return nil
	}
	h.separator = operands[0]
	for _, operand := range operands[1:] {
		if !h.addField(operand) {
			return nil
		}
	}
	h.Direct = h.Direct.Difference(h.Decoded)
	return h
}

func isVariable(e expression.Expression) bool { return !expression.IsConstant(e) }

func listCallOperands(e expression.Expression, name string) []expression.Expression {
	if call, isCall := e.(*expression.Call); isCall && call.Name == name {
		return call.Operands()
	}
	return nil
}

// addField accepts a column of the source, also within LENGTH or ISNULL. Evaluating those twice has no effect.
func (h *RowHash) addField(operand expression.Expression) bool {
	inner, lengthOperands := operand, listCallOperands(operand, "length")
	if operands := append(listCallOperands(operand, "isnull"), lengthOperands...); len(operands) == 1 {
		inner = operands[0]
	}
	column, isColumn := inner.(*expression.Column)
	if !isColumn || h.source.FindColumnIndex(column.ID) < 0 {
		return false
	}
	field := hashedField{columnIndex: h.source.FindColumnIndex(column.ID), operand: operand}
	t := &h.source.Table.Columns[field.columnIndex].Type
	switch hasRawText := t.Kind.IsString() && t.Kind != catalog.KindChar; {
	case t.Kind == catalog.KindFloat || t.Kind == catalog.KindDouble || t.Kind == catalog.KindJSON:
		return false // Their conversion to text may warn or fail.
	case hasRawText && lengthOperands != nil:
		field.kind = fieldLength
	case inner != operand:
	case hasRawText:
		field.kind = fieldBytes
	case t.Kind.IsInteger() && !t.Unsigned:
		field.kind = fieldSigned
	case t.Kind.IsInteger() && !t.ZeroFill:
		field.kind = fieldUnsigned
	}
	if field.kind == fieldEvaluated {
		h.Decoded = h.Decoded.Union(expression.NewColumnSet(column))
	} else {
		h.Direct = h.Direct.Union(expression.NewColumnSet(column))
	}
	h.fields = append(h.fields, field)
	return true
}

// evaluate overwrites buffer.
func (h *RowHash) evaluate(ctx *expression.Context, buffer *[]byte) (sqlvalue.Datum, error) {
	cells := getState(ctx).DirectRow
	if encoded, isEncoded := h.appendFields(ctx, (*buffer)[:0], cells); isEncoded {
		*buffer = encoded
		sum := sha256.Sum256(encoded)
		return binary.BigEndian.Uint64(sum[:]), ctx.TakeError()
	}
	for _, id := range h.Direct {
		columnIndex := h.source.FindColumnIndex(id)
		ctx.Registers[id] = ctx.Load(&h.source.Table.Columns[columnIndex].Type, cells[columnIndex])
	}
	return h.general.Eval(ctx)
}

// appendFields appends the result of CONCAT_WS. It reports false for the cases that it leaves to the general evaluation.
func (h *RowHash) appendFields(ctx *expression.Context, dst []byte, cells rowcodec.Row) (_ []byte, isEncoded bool) {
	for i, constant := range h.constants {
		if datum, _ := constant.Eval(ctx); datum != sqlvalue.Datum(h.expectedConstants[i]) {
			return nil, false
		}
	}
	separatorDatum, _ := h.separator.Eval(ctx)
	separator, isString := separatorDatum.(string)
	if !isString {
		return nil, false
	}
	sizeLimit, hasField := min(maxHashedRowSize, ctx.MaxPacketSize), false
	for i := range h.fields {
		field := &h.fields[i]
		cell, t := cells[field.columnIndex], &h.source.Table.Columns[field.columnIndex].Type
		var datum sqlvalue.Datum
		if field.kind == fieldEvaluated {
			var err error
			if datum, err = field.operand.Eval(ctx); err != nil {
				return nil, false
			} else if datum == nil {
				continue
			}
		} else if cell == nil {
			continue
		} else if len(cell) > sizeLimit {
			return nil, false
		}
		if hasField {
			dst = append(dst, separator...)
		}
		switch hasField = true; field.kind {
		case fieldBytes:
			dst = append(dst, cell...)
		case fieldLength:
			dst = strconv.AppendInt(dst, int64(len(cell)), 10)
		case fieldSigned:
			dst = strconv.AppendInt(dst, rowcodec.DecodeInt(t, cell), 10)
		case fieldUnsigned:
			dst = strconv.AppendUint(dst, rowcodec.DecodeUint(t, cell), 10)
		case fieldEvaluated:
			dst = append(dst, ctx.ToString(sqlvalue.Value{Type: field.operand.Type(), Datum: datum}, catalog.CollationBinary)...)
		}
		if len(dst) > sizeLimit {
			return nil, false
		}
	}
	return dst, true
}
