package program

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Variable is a parameter, a local variable, or a column of NEW or OLD.
type Variable struct {
	column     *catalog.Column
	valueType  *sqlvalue.Type
	cell       *rowcodec.Value
	isReadOnly bool
	// isAssigned, if not nil, is set by an assignment.
	isAssigned *bool
	// trigger is set for a column of NEW or OLD.
	trigger *Invocation
	// memory, if not nil, is charged for the content of cell.
	memory *expression.MemoryAccount
	// document is the last decoded value of a JSON variable, and documentCell the content of cell that it was decoded from.
	document     *sqlvalue.JSON
	documentCell rowcodec.Value
}

// CheckPrivilege requires a privilege of the trigger's definer on a column of NEW or OLD.
func (v *Variable) CheckPrivilege(required accounts.Privilege) error {
	if v.trigger == nil || v.trigger.RowAccess == nil {
		return nil
	}
	return v.trigger.RowAccess.CheckColumn(required, v.trigger.Table.Database, v.trigger.Table.Name, v.column.Name)
}

// Assign converts value to the type of v, strictly if ctx.IsStrict is set.
func (v *Variable) Assign(ctx *expression.Context, value sqlvalue.Value) error {
	if v.isReadOnly {
		return sqlerror.New(sqlerror.TriggerCannotChangeRow, "Updating of this row is not allowed in this trigger")
	}
	if err := v.CheckPrivilege(accounts.Update); err != nil {
		return err
	}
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
	v.setCell(dml.ReplaceNullTimestamp(ctx, v.column, cell))
	return err
}

// storeAdjustedValue converts value as outside strict mode, without a warning.
func storeAdjustedValue(ctx *expression.Context, column *catalog.Column, value sqlvalue.Value) (cell rowcodec.Value) {
	ctx.Try(func(dryRun *sqlvalue.Context) {
		cell = dryRun.Store(nil, column, expression.NewValue(value.Datum, value.Type))
	})
	return cell
}

// setCell requires that v.memory, if not nil, was charged for cell.
func (v *Variable) setCell(cell rowcodec.Value) {
	if v.memory != nil {
		v.memory.Release(len(*v.cell))
	}
	v.document, v.documentCell = nil, nil
	if *v.cell = cell; v.isAssigned != nil {
		*v.isAssigned = true
	}
}

// ResetAfterError sets the variable to NULL, as a failed evaluation of its new value does in MySQL.
func (v *Variable) ResetAfterError() {
	if !v.isReadOnly && v.CheckPrivilege(accounts.Update) == nil {
		v.setCell(nil)
	}
}

// Type returns the type of the variable's value in expressions.
func (v *Variable) Type() *sqlvalue.Type { return v.valueType }

// Column returns the name and the declared type of the variable.
func (v *Variable) Column() *catalog.Column { return v.column }

// IsWritableColumn reports whether v is a column of NEW in a BEFORE trigger.
func (v *Variable) IsWritableColumn() bool { return v.isAssigned != nil }

// AssignAdjusted sets a writable column as outside strict mode, without a warning.
func (v *Variable) AssignAdjusted(ctx *expression.Context, value sqlvalue.Value) {
	v.setCell(dml.ReplaceNullTimestamp(ctx, v.column, storeAdjustedValue(ctx, v.column, value)))
}

// Decode is Read without the type. It keeps a document, so that a loop over its elements takes linear time.
func (v *Variable) Decode(state *expression.State) (sqlvalue.Datum, error) {
	cell := *v.cell
	if v.document != nil && len(cell) == len(v.documentCell) && &cell[0] == &v.documentCell[0] {
		return v.document, nil
	}
	value, err := state.Decode(&v.column.Type, cell)
	if document, isJSON := value.(*sqlvalue.JSON); isJSON && len(cell) > 0 && v.trigger == nil {
		v.document, v.documentCell = document, cell
	}
	return value, err
}

// Read returns the value without checking a privilege.
func (v *Variable) Read(ctx *expression.Context) (sqlvalue.Value, error) {
	value, err := v.Decode(ctx.State)
	return sqlvalue.Value{Datum: value, Type: v.valueType}, err
}

// chargeParameters makes i.memory account for the parameters.
func (i *Invocation) chargeParameters() error {
	for _, parameter := range i.Program.Parameters {
		charged := i.scope.variables[parameter.Name]
		if err := i.memory.Reserve(len(*charged.cell)); err != nil {
			return err
		}
		charged.memory = &i.memory
	}
	return nil
}

// FindVariable returns nil if the name is not a variable of the program, or i is nil.
func (i *Invocation) FindVariable(name ast.Variable) *Variable {
	switch {
	case i == nil:
	case name.Qualifier == "":
		for current := i.scope; current != nil; current = current.parent {
			if found := current.variables[name.Name]; found != nil {
				return found
			}
		}
	case name.Qualifier == "old" && i.Before != nil:
		return i.findRowVariable(i.Before, name.Name, true)
	case name.Qualifier == "new" && i.After != nil:
		return i.findRowVariable(i.After, name.Name, i.Program.Object.Timing != "BEFORE")
	}
	return nil
}

func (i *Invocation) findRowVariable(row rowcodec.Row, name string, isReadOnly bool) *Variable {
	columnIndex := i.Table.FindColumn(name)
	if columnIndex < 0 {
		return nil
	}
	column := &i.Table.Columns[columnIndex]
	found := &Variable{column: column, valueType: sqlvalue.NewColumnType(&column.Type), cell: &row[columnIndex], isReadOnly: isReadOnly, trigger: i}
	if !isReadOnly {
		found.isAssigned = &i.IsAssigned[columnIndex]
	}
	return found
}

// NewVariable returns a variable with the value NULL that belongs to no scope.
func (p *Program) NewVariable(name, typeText string) (_ *Variable, err error) {
	columnType, isParsed := p.types[typeText]
	if !isParsed {
		if columnType, err = ddl.ParseType(typeText, p.collation); err != nil {
			return nil, err
		}
		p.types[typeText] = columnType
	}
	return &Variable{column: &catalog.Column{Name: name, Type: columnType, Nullable: true}, valueType: sqlvalue.NewColumnType(&columnType), cell: new(rowcodec.Value)}, nil
}

// SaveVariables returns a function that restores the values of the program's variables among targets.
func (i *Invocation) SaveVariables(targets []ast.Variable) (restore func()) {
	saved := map[*rowcodec.Value]rowcodec.Value{}
	for _, target := range targets {
		if found := i.FindVariable(target); found != nil {
			saved[found.cell] = *found.cell
		}
	}
	return func() {
		for cell, value := range saved {
			*cell = value
		}
	}
}
