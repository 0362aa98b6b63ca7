package mysqlcompat

import (
	"context"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/sqlengine/syntax"
	"github.com/transload/transload/internal/sqlerror"
)

// TableOptions are the clauses about one table reference that go-mysql-server's binder drops. They reach
// sql.VersionedDatabase as its AS OF value, the only per-reference value that the binder passes on.
type TableOptions struct {
	Shared, Exclusive  bool
	NoWait, SkipLocked bool
	// IsTarget is true for a table that UPDATE or DELETE may change.
	IsTarget bool
	// IsUpdated is true for the targets of UPDATE, whose scans are semi-consistent in READ COMMITTED.
	IsUpdated bool
	// OnlyIndexes comes from USE INDEX and FORCE INDEX, and IgnoredIndexes from IGNORE INDEX.
	OnlyIndexes, IgnoredIndexes []string
}

// WithResolvedChildren implements sqlparser.Injectable.
func (o *TableOptions) WithResolvedChildren(context.Context, []any) (any, error) {
	encoded, err := json.Marshal(o)
	return expression.NewLiteral(string(encoded), types.LongText), err
}

// DecodeTableOptions returns the options in an AS OF value, which the binder requires to be a string.
func DecodeTableOptions(asOf any) (options TableOptions, err error) {
	encoded, _ := asOf.(string)
	err = json.Unmarshal([]byte(encoded), &options)
	return options, err
}

// TreePreparer corrects a syntax tree before go-mysql-server binds it.
type TreePreparer struct {
	// ResolveVariable returns the parameter index of a stored program's variable. It may be nil.
	ResolveVariable func(qualifier, name string) (index int, ok bool)
	// IsBuiltInFunction reports whether an unqualified lowercase name is not that of a stored function. It may be nil.
	IsBuiltInFunction func(name string) bool
	// visit, if not nil, receives each node that is a pointer, after its children.
	visit                              func(node any)
	err                                error
	unqualifiedTables, qualifiedTables []*sqlparser.AliasedTableExpr
	commonTableNames                   []string
	// insertDestination is set within the ON DUPLICATE KEY UPDATE clause of INSERT ... SELECT.
	insertDestination sqlparser.TableName
	// selectsFromDestination is set if that SELECT has a table whose exposed name is insertDestination.
	selectsFromDestination bool
	// exposedNames holds the alias, or else the name, of each table reference so far.
	exposedNames      []string
	block             blockCalls
	volatileCallCount int
	// derivedTableCount numbers the derived tables that replace other syntax.
	derivedTableCount int
	volatileTables    []volatileCommonTable
}

// Prepare modifies tree in place.
func (p *TreePreparer) Prepare(tree sqlparser.SQLNode) error {
	p.prepareAssignments(tree)
	p.walk(reflect.ValueOf(tree))
	p.refuseRepeatedVolatileTables()
	p.refuseCommonTableCaseVariants()
	for _, table := range p.qualifiedTables {
		name := table.Expr.(sqlparser.TableName)
		if slices.ContainsFunc(p.commonTableNames, func(other string) bool { return strings.EqualFold(other, name.Name.String()) }) {
			if table.As.IsEmpty() {
				table.As = name.Name
			}
			name.Name = sqlparser.NewTableIdent(name.Name.String() + StoredTableSuffix)
			table.Expr = name
		}
	}
	return p.err
}

// StoredTableSuffix ends the name in a reference database.name if the statement also has a common table expression of that
// name, which the binder would prefer. No identifier contains it.
const StoredTableSuffix = "\x00"

var (
	negationPattern = regexp.MustCompile(`(?i)^(not\b|!)`)
	expressionType  = reflect.TypeFor[sqlparser.Expr]()
	leafTypes       = []reflect.Type{
		reflect.TypeFor[sqlparser.SQLVal](), reflect.TypeFor[sqlparser.ColName](), reflect.TypeFor[sqlparser.AuthInformation](),
		reflect.TypeFor[sqlparser.TableName](), reflect.TypeFor[sqlparser.ColIdent](), reflect.TypeFor[sqlparser.AsOf](),
	}
)

// walk uses reflection, because the parser's own Walk can neither replace nodes nor reach all of them.
func (p *TreePreparer) walk(value reflect.Value) {
	switch value.Kind() {
	case reflect.Interface:
		if p.walk(value.Elem()); value.Type() == expressionType && !value.IsNil() && value.CanSet() {
			if replacement := p.replaceExpression(value.Interface().(sqlparser.Expr)); replacement != nil {
				value.Set(reflect.ValueOf(replacement))
			}
		}
	case reflect.Pointer:
		if !value.IsNil() {
			if item, ok := value.Interface().(*sqlparser.AliasedExpr); ok {
				p.nameVariable(item)
			}
			p.expandClauses(value.Interface())
			before := p.block
			if _, isBlock := value.Interface().(*sqlparser.Select); isBlock {
				defer func() { p.block = before }()
				p.block = blockCalls{}
			}
			callCount, tableCount, nameCount := p.volatileCallCount, len(p.unqualifiedTables), len(p.exposedNames)
			if insert, ok := value.Interface().(*sqlparser.Insert); ok {
				p.walkInsert(insert)
			} else {
				p.walk(value.Elem())
			}
			if common, ok := value.Interface().(*sqlparser.CommonTableExpr); ok && p.volatileCallCount > callCount {
				p.volatileTables = append(p.volatileTables, volatileCommonTable{common.As.String(), p.unqualifiedTables[tableCount:]})
			}
			p.refuseAliasCaseVariants(value.Interface(), p.exposedNames[nameCount:])
			p.countCalls(value.Interface(), before)
			p.prepareNode(value.Interface())
		}
	case reflect.Struct:
		if slices.Contains(leafTypes, value.Type()) {
			return
		}
		for i := range value.NumField() {
			if field := value.Field(i); field.CanInterface() {
				p.walk(field)
			}
		}
	case reflect.Slice:
		for i := 0; i < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; i++ {
			p.walk(value.Index(i))
		}
	default:
	}
}

// expandClauses replaces the clauses that the binder lacks by others, before the children of node are prepared.
func (p *TreePreparer) expandClauses(node any) {
	switch node := node.(type) {
	case *sqlparser.Select:
		p.splitWindowBlock(node)
		prepareRollup(node)
		p.replaceJSONTables(node.From, true)
	case *sqlparser.Update:
		p.replaceJSONTables(node.TableExprs, true)
	case *sqlparser.Delete:
		p.replaceJSONTables(node.TableExprs, true)
	}
}

// replaceExpression returns nil to keep e.
func (p *TreePreparer) replaceExpression(e sqlparser.Expr) sqlparser.Expr {
	if column, ok := e.(*sqlparser.ColName); ok {
		return p.replaceColumn(column)
	}
	if call, ok := e.(*sqlparser.ValuesFuncExpr); ok && !p.insertDestination.IsEmpty() {
		return p.replaceInsertedValue(call)
	}
	return p.replaceOperator(e)
}

func (p *TreePreparer) replaceColumn(column *sqlparser.ColName) sqlparser.Expr {
	if p.ResolveVariable != nil && column.Qualifier.DbQualifier.IsEmpty() {
		if index, ok := p.ResolveVariable(strings.ToLower(column.Qualifier.Name.String()), column.Name.Lowered()); ok {
			return sqlparser.NewValArg([]byte(":" + GetParameterName(index)))
		}
	}
	return column
}

// nameVariable keeps the name of a select item that is a variable, which is about to become a parameter.
func (p *TreePreparer) nameVariable(item *sqlparser.AliasedExpr) {
	if column, ok := item.Expr.(*sqlparser.ColName); ok && item.As.IsEmpty() && p.replaceColumn(column) != item.Expr {
		item.As = column.Name
	}
}

func (p *TreePreparer) refuseIf(condition bool, feature string) {
	if condition && p.err == nil {
		p.err = sqlerror.NewUnsupported("%s", feature)
	}
}

func (p *TreePreparer) prepareNode(node any) {
	if p.visit != nil {
		p.visit(node)
	}
	switch node := node.(type) {
	case *sqlparser.Select:
		p.refuseIf(node.Into != nil, "INTO in this position")
		// The comments hold go-mysql-server's join hints, which could force an algorithm that coster rules out.
		node.Comments = nil
		p.applyLock(node.From, node.Lock)
		p.refuseSameNames(node.From)
		resolveHavingAliases(node)
		qualifyGroupedColumns(node)
		if p.volatileCallCount > 0 {
			sortByAliases(node)
		}
		for i := range node.GroupBy {
			restorePosition(&node.GroupBy[i])
		}
	case *sqlparser.AliasedExpr:
		node.InputExpression = syntax.RemoveMarkers(node.InputExpression)
		if _, isNot := node.Expr.(*sqlparser.NotExpr); isNot && node.InputExpression != "" && !negationPattern.MatchString(node.InputExpression) {
			node.InputExpression = "NOT " + node.InputExpression // The parser drops it from the first select item.
		}
		if literal := getLiteral(node.Expr); literal != nil && literal.Type == sqlparser.StrVal && len(literal.Val) > 0 && node.InputExpression != "" {
			node.InputExpression = string(literal.Val)
		}
	case *sqlparser.Order:
		restorePosition(&node.Expr)
	case *sqlparser.Limit:
		restoreInteger(&node.Offset)
		restoreInteger(&node.Rowcount)
	case *sqlparser.FrameBound:
		p.prepareFrameBound(node)
	case *sqlparser.FuncExpr:
		if p.isVolatileCall(node) {
			p.volatileCallCount++
		}
	case *sqlparser.SetOp:
		isolateLimit(node)
		if last, ok := node.Right.(*sqlparser.Select); ok {
			p.applyLock(last.From, node.Lock)
		}
	case *sqlparser.Insert:
		p.refuseSameNameAsDestination(node)
		p.refuseInsertedColumnReferences(node)
		p.refuseIf(node.Returning != nil, "RETURNING")
		p.refuseIf(node.Partitions != nil, "PARTITION selection")
	case *sqlparser.Update:
		p.refuseSameNames(node.TableExprs)
		p.refuseIf(node.Returning != nil, "RETURNING")
		p.markTargets(node.TableExprs, func(name string) bool {
			return slices.ContainsFunc(node.Exprs, func(assignment *sqlparser.AssignmentExpr) bool {
				return assignment.Name.Qualifier.IsEmpty() || strings.EqualFold(assignment.Name.Qualifier.Name.String(), name)
			})
		})
		p.visitTables(node.TableExprs, func(_ string, options *TableOptions) { options.IsUpdated = options.IsTarget })
	case *sqlparser.Delete:
		p.refuseSameNames(node.TableExprs)
		p.refuseIf(node.Returning != nil, "RETURNING")
		p.refuseIf(node.Partitions != nil, "PARTITION selection")
		p.markDeleteTargets(node)
	case *sqlparser.AliasedTableExpr:
		p.refuseIf(node.AsOf != nil, "AS OF")
		p.refuseIf(node.Partitions != nil, "PARTITION selection")
		p.applyIndexHints(node)
		p.exposedNames = append(p.exposedNames, getExposedName(node))
		if name, ok := node.Expr.(sqlparser.TableName); ok && name.DbQualifier.IsEmpty() {
			p.unqualifiedTables = append(p.unqualifiedTables, node)
			if slices.ContainsFunc(p.volatileTables, func(common volatileCommonTable) bool { return common.name == name.Name.String() }) {
				p.volatileCallCount++ // The enclosing common table expression is volatile too.
			}
		} else if ok {
			p.qualifiedTables = append(p.qualifiedTables, node)
		}
	case *sqlparser.CommonTableExpr:
		p.commonTableNames = append(p.commonTableNames, node.As.String())
	case *sqlparser.ParenTableExpr:
		for ; len(node.Exprs) > 1; node.Exprs = node.Exprs[1:] {
			node.Exprs[1] = &sqlparser.JoinTableExpr{LeftExpr: node.Exprs[0], Join: sqlparser.JoinStr, RightExpr: node.Exprs[1]}
		}
	case *sqlparser.JoinTableExpr:
		p.refuseIf(node.Join == sqlparser.FullOuterJoinStr || node.Join == sqlparser.NaturalFullJoinStr, "FULL OUTER JOIN")
	case *sqlparser.MatchExpr:
		p.refuseIf(true, "MATCH ... AGAINST")
	case *sqlparser.TableFuncExpr:
		p.refuseIf(true, "table functions")
	}
}

// visitTables calls visit with the alias or name of each named table of a FROM clause.
func (p *TreePreparer) visitTables(tables sqlparser.TableExprs, visit func(name string, options *TableOptions)) {
	visitTableExpressions(tables, func(table *sqlparser.AliasedTableExpr) {
		if _, ok := table.Expr.(sqlparser.TableName); !ok {
			return
		}
		if table.AsOf == nil {
			table.AsOf = &sqlparser.AsOf{Time: sqlparser.InjectedExpr{Expression: &TableOptions{}}}
		}
		if injected, ok := table.AsOf.Time.(sqlparser.InjectedExpr); ok {
			visit(getExposedName(table), injected.Expression.(*TableOptions))
		}
	})
}

func (p *TreePreparer) applyLock(tables sqlparser.TableExprs, lock *sqlparser.Lock) {
	if lock == nil || lock.Type == "" {
		return
	}
	isShared := lock.Type == sqlparser.ShareModeStr
	if len(lock.Tables) > 0 && lock.Tables[0].Name.String() == syntax.ShareLockMarker {
		isShared, lock.Tables = true, lock.Tables[1:]
	}
	p.visitTables(tables, func(name string, options *TableOptions) {
		if len(lock.Tables) == 0 || slices.ContainsFunc(lock.Tables, func(table sqlparser.TableName) bool { return table.Name.String() == name }) {
			options.Shared, options.Exclusive = isShared, !isShared
			options.NoWait, options.SkipLocked = strings.HasSuffix(lock.Type, " nowait"), strings.HasSuffix(lock.Type, " skip locked")
		}
	})
}

func (p *TreePreparer) markTargets(tables sqlparser.TableExprs, isTarget func(name string) bool) {
	p.visitTables(tables, func(name string, options *TableOptions) {
		options.IsTarget = isTarget(name)
		options.Exclusive, options.Shared = options.IsTarget, !options.IsTarget
	})
}

func (p *TreePreparer) markDeleteTargets(node *sqlparser.Delete) {
	unmatched := slices.Clone(node.Targets)
	p.markTargets(node.TableExprs, func(name string) bool {
		count := len(unmatched)
		unmatched = slices.DeleteFunc(unmatched, func(target sqlparser.TableName) bool { return target.Name.String() == name })
		return len(node.Targets) == 0 || len(unmatched) < count
	})
	if len(unmatched) > 0 && p.err == nil {
		p.err = sqlerror.New(1109, "Unknown table '%s' in MULTI DELETE", unmatched[0].Name.String())
	}
	node.Targets = nil
}

func (p *TreePreparer) applyIndexHints(table *sqlparser.AliasedTableExpr) {
	if table.Hints == nil {
		return
	}
	p.visitTables(sqlparser.TableExprs{table}, func(_ string, options *TableOptions) {
		for _, index := range table.Hints.Indexes {
			if table.Hints.Type == sqlparser.IgnoreStr {
				options.IgnoredIndexes = append(options.IgnoredIndexes, index.String())
			} else {
				options.OnlyIndexes = append(options.OnlyIndexes, index.String())
			}
		}
	})
}
