package engine

import (
	"cmp"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// variableRead identifies a user variable in one statement or expression of a stored program, on any node.
type variableRead struct {
	Program     catalog.ObjectKey
	QueryOffset int
	Name        string
}

// variableTypes keeps the type that each variableRead had at PREPARE or at its first execution, as MySQL does. MySQL forgets it when its
// caches evict the statement; here it lasts until a schema change.
type variableTypes struct {
	// plannedQuery is the query that is being planned, and program is nil or has that query.
	plannedQuery *ast.Query
	program      *program.Invocation
	// triggerTypes last for one statement, because MySQL keeps them with the table and not with the session.
	routineTypes, triggerTypes map[variableRead]*sqlvalue.Type
	// routineCatalogVersion is the version of the catalog to which routineTypes belong.
	routineCatalogVersion uint64
	// prepared is nil, or belongs to the running prepared statement.
	prepared *preparedTypes
	// ddlCount counts the session's DDL statements, including those for temporary tables.
	ddlCount uint64
}

// preparedTypes has the types of the user variables of a statement at its PREPARE.
type preparedTypes struct {
	types         map[string]*sqlvalue.Type
	schemaVersion uint64
}

// getSchemaVersion returns a number that grows with each schema change that can affect the session.
func (s *Session) getSchemaVersion() uint64 {
	return s.engine.config.Pipeline.Machine().State().Catalog.Version + s.variableTypes.ddlCount
}

// recordPreparedTypes skips a statement with placeholders, which MySQL prepares again for many of their values.
func (s *Session) recordPreparedTypes(query *ast.Query, statement *Statement) {
	if statement.ParameterCount > 0 || query.Tree == nil {
		return
	}
	ast.Walk(query.Tree, func(node ast.Node) bool {
		if variable, isVariable := node.(*ast.Variable); isVariable && variable.Scope == ast.ScopeUser {
			if statement.preparedTypes == nil {
				statement.preparedTypes = &preparedTypes{map[string]*sqlvalue.Type{}, s.getSchemaVersion()}
			}
			statement.preparedTypes.types[variable.Name] = s.GetUserVariable(variable.Name).Type
		}
		return true
	})
}

// GetUserVariableType implements expression.Session.
func (s *Session) GetUserVariableType(name string) (t, firstType *sqlvalue.Type) {
	v, currentType := &s.variableTypes, s.GetUserVariable(name).Type
	if !s.values.DerivesParameterTypes() { // Such a version resolves the statement again for each execution.
		return currentType, currentType
	}
	firstType = currentType
	if v.program != nil {
		object := v.program.Program.Object
		read := variableRead{catalog.NewObjectKey(object.Kind, object.Database, object.Name), v.plannedQuery.Offset, name}
		types := generic.IfElse(v.program.Table != nil, &v.triggerTypes, &v.routineTypes)
		if *types == nil {
			*types = map[variableRead]*sqlvalue.Type{}
		}
		if (*types)[read] == nil && v.program.Table == nil {
			s.stateVersion++
		}
		firstType = cmp.Or((*types)[read], currentType)
		(*types)[read] = firstType
	} else if v.prepared != nil && v.plannedQuery != nil && v.prepared.schemaVersion == s.getSchemaVersion() {
		firstType = cmp.Or(v.prepared.types[name], currentType)
	}
	return generic.IfElse(keepsFirstType(firstType, currentType), firstType, currentType), firstType
}

// keepsFirstType reports whether a value of type current is converted to first. In the other cases MySQL keeps the value's own
// text or bytes in most uses, and the conversion would lose them.
func keepsFirstType(first, current *sqlvalue.Type) bool {
	switch class := first.Class(); {
	case first.Kind == sqlvalue.KindNull:
		return false
	case class == sqlvalue.ClassDecimal:
		return current.Class() != sqlvalue.ClassString
	case class == sqlvalue.ClassString:
		return current.Kind == sqlvalue.KindNull || current.Collation != catalog.CollationBinary
	default:
		return true
	}
}
