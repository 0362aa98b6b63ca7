package expression

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/types/sqlvalue"
)

const memberCount = 1000

func newTestContext(t *testing.T) *Context {
	ctx := &Context{Context: t.Context(), State: &State{}}
	ctx.Memory.Pool = &MemoryPool{Limit: 1 << 30}
	ctx.AllocateRegisters(2)
	return ctx
}

func TestRowListEvaluatesOnlyMatchingMembers(t *testing.T) {
	ctx, evaluationCount := newTestContext(t), 0
	row := NewTuple(&Column{ID: 0, ValueType: sqlvalue.TypeSigned}, &Column{ID: 1, ValueType: sqlvalue.TypeSigned})
	var members []Expression
	for i := range int64(memberCount) {
		members = append(members, NewTuple(NewConstant(sqlvalue.TypeSigned, i, ""), NewConstant(sqlvalue.TypeSigned, i%2, "")))
	}
	list, err := NewInList(ctx, row, members)
	require.NoError(t, err)
	for _, alternative := range list.Operands() {
		alternative.(*Call).shortcut = func(*Context, []Expression) (sqlvalue.Datum, bool, error) {
			evaluationCount++
			return nil, false, nil
		}
	}
	for i := range int64(memberCount) {
		for _, test := range []struct{ first, second, expected sqlvalue.Datum }{
			{i, i % 2, sqlvalue.NewBoolean(true)}, {i, 1 - i%2, falseDatum}, {nil, i % 2, nil}, {nil, i + 2, falseDatum},
		} {
			ctx.Registers[0], ctx.Registers[1] = test.first, test.second
			actual, err := list.Eval(ctx)
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
		}
	}
	require.Less(t, evaluationCount, (linearSearchCount+2)*memberCount)
}

// sequence emits the integers below memberCount in register 1.
type sequence struct{}

func (sequence) Run(ctx *Context, emit func() error) (err error) {
	for i := int64(0); i < memberCount && err == nil; i++ {
		ctx.Registers[1] = i
		err = emit()
	}
	return err
}

func TestOrderedQuantifierKeepsTwoMembers(t *testing.T) {
	ctx := newTestContext(t)
	query := &Subquery{Columns: []*Column{{ID: 1, ValueType: sqlvalue.TypeSigned}}, Operator: sequence{}}
	quantified, err := NewQuantified(ctx, Less, &Column{ID: 0, ValueType: sqlvalue.TypeSigned}, query)
	require.NoError(t, err)
	set, err := quantified.(*Quantified).getSet(ctx)
	require.NoError(t, err)
	require.Equal(t, Row{int64(0), int64(memberCount - 1)}, set.values)
}
