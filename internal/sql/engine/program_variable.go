package engine

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// variable is a parameter, a local variable, or a column of NEW or OLD.
type variable struct {
	column     *catalog.Column
	valueType  *sqlvalue.Type
	cell       *rowcodec.Value
	isReadOnly bool
	// isAssigned, if not nil, is set by an assignment.
	isAssigned *bool
	// trigger is set for a column of NEW or OLD.
	trigger *invocation
	// memory, if not nil, is charged for the content of cell.
	memory *expression.MemoryAccount
}

// checkPrivilege requires a privilege of the trigger's definer on a column of NEW or OLD.
func (v *variable) checkPrivilege(required accounts.Privilege) error {
	if v.trigger == nil || v.trigger.rowAccess == nil {
		return nil
	}
	return v.trigger.rowAccess.CheckColumn(required, v.trigger.table.Database, v.trigger.table.Name, v.column.Name)
}

func (v *variable) assign(ctx *expression.Context, value sqlvalue.Value) error {
	if v.isReadOnly {
		return sqlerror.New(1362, "Updating of this row is not allowed in this trigger")
	}
	if err := v.checkPrivilege(accounts.Update); err != nil {
		return err
	}
	s := getSession(ctx)
	defer s.setStrictState(s.widenStrictScope(strictInQueries))
	destination := expression.Destination{Column: v.column, RowNumber: 1, Strict: ctx.IsStrict}
	cell, err := expression.Store(ctx, destination, value.Datum, value.Type)
	if err == nil && v.memory != nil {
		err = v.memory.Reserve(len(cell))
	}
	if err != nil {
		if cell = nil; v.isAssigned != nil {
			cell = storeAdjustedValue(ctx, v.column, value)
		}
	}
	v.setCell(cell)
	return err
}

// storeAdjustedValue converts value as outside strict mode, without a warning.
func storeAdjustedValue(ctx *expression.Context, column *catalog.Column, value sqlvalue.Value) (cell rowcodec.Value) {
	ctx.Try(func(trial *sqlvalue.Context) {
		cell = trial.Store(nil, column, expression.NewValue(value.Datum, value.Type))
	})
	return cell
}

// setCell requires that v.memory, if not nil, was charged for cell.
func (v *variable) setCell(cell rowcodec.Value) {
	if v.memory != nil {
		v.memory.Release(len(*v.cell))
	}
	if *v.cell = cell; v.isAssigned != nil {
		*v.isAssigned = true
	}
}

// resetAfterError sets the variable to NULL, as a failed evaluation of its new value does in MySQL.
func (v *variable) resetAfterError() {
	if !v.isReadOnly && v.checkPrivilege(accounts.Update) == nil {
		v.setCell(nil)
	}
}

func (v *variable) read(ctx *expression.Context) (sqlvalue.Value, error) {
	value, err := ctx.Decode(&v.column.Type, *v.cell)
	return sqlvalue.Value{Datum: value, Type: v.valueType}, err
}

// chargeParameters makes i.memory account for the parameters.
func (i *invocation) chargeParameters() error {
	for _, parameter := range i.program.Parameters {
		charged := i.scope.variables[parameter.Name]
		if err := i.memory.Reserve(len(*charged.cell)); err != nil {
			return err
		}
		charged.memory = &i.memory
	}
	return nil
}

// findVariable returns nil if the name is not a variable of the program, or i is nil.
func (i *invocation) findVariable(name ast.Variable) *variable {
	switch {
	case i == nil:
	case name.Qualifier == "":
		for current := i.scope; current != nil; current = current.parent {
			if found := current.variables[name.Name]; found != nil {
				return found
			}
		}
	case name.Qualifier == "old" && i.before != nil:
		return i.findRowVariable(i.before, name.Name, true)
	case name.Qualifier == "new" && i.after != nil:
		return i.findRowVariable(i.after, name.Name, i.program.object.Timing != "BEFORE")
	}
	return nil
}

func (i *invocation) findRowVariable(row rowcodec.Row, name string, isReadOnly bool) *variable {
	position := i.table.FindColumn(name)
	if position < 0 {
		return nil
	}
	column := &i.table.Columns[position]
	found := &variable{column: column, valueType: sqlvalue.NewColumnType(&column.Type), cell: &row[position], isReadOnly: isReadOnly, trigger: i}
	if !isReadOnly {
		found.isAssigned = &i.isAssigned[position]
	}
	return found
}

func (s *Session) newVariable(p *program, name, typeText string) (_ *variable, err error) {
	columnType, isParsed := p.types[typeText]
	if !isParsed {
		if columnType, err = ddl.ParseType(typeText, p.collation); err != nil {
			return nil, err
		}
		p.types[typeText] = columnType
	}
	return &variable{column: &catalog.Column{Name: name, Type: columnType}, valueType: sqlvalue.NewColumnType(&columnType), cell: new(rowcodec.Value)}, nil
}

// assignVariable evaluates query and assigns its value to target.
func (s *Session) assignVariable(ctx *expression.Context, f *frame, target *variable, query *ast.Query) error {
	err := s.runAssignment(ctx, []*ast.Query{query}, func() error {
		value, err := s.evaluateStrictly(ctx, f, query)
		if err == nil {
			return target.assign(ctx, value)
		}
		// Once the evaluation has started, MySQL leaves the old value, NULL or a partial result in the column, depending on the expression.
		if target.isAssigned != nil && value.Type != nil && !leavesReadsUnconfirmed(ctx, err) && f.program.hasHandler([]condition{newCondition("Error", convertError(ctx, err))}) {
			return sqlerror.NewUnsupported("a handler for an error in the value of NEW.%s (%v)", target.column.Name, err)
		}
		return err
	})
	if err != nil && target.isAssigned == nil {
		target.resetAfterError()
	}
	return err
}

// assignOutput assigns an OUT parameter to its argument. MySQL adjusts the value to a column of NEW without a warning.
func (s *Session) assignOutput(ctx *expression.Context, f *frame, target ast.Variable, value sqlvalue.Value) error {
	if found := f.program.findVariable(target); found != nil && found.isAssigned != nil && found.checkPrivilege(accounts.Update) == nil {
		found.setCell(storeAdjustedValue(ctx, found.column, value))
		return nil
	}
	return s.assign(ctx, f, target, value)
}
