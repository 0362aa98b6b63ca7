package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL's parser raises the errors of this file, so they also reject the definition of a stored program. They need no catalog.

// targetTypeErrors are those of an unknown character set or collation, and of an invalid scale or precision.
var targetTypeErrors = []uint16{sqlerror.UnknownCharacterSet, sqlerror.UnknownCollation, sqlerror.TooBigScale, sqlerror.TooBigPrecision, sqlerror.ScaleExceedsPrecision}

// ValidateTargetType returns nil unless operation is a CAST or COLLATE that is invalid for every operand.
func ValidateTargetType(ctx *expression.Context, operation *ast.Operation) error {
	if operation.Name != "collate" && !strings.HasPrefix(operation.Name, "cast as ") {
		return nil
	}
	s := scope{binder: &binder{ctx: ctx}}
	err := catchFailure(func() {
		s.newCall(operation.Name, append([]plan.Expression{expression.Null}, s.bindExpressions(operation.Operands[1:])...)...)
	})
	if slices.ContainsFunc(targetTypeErrors, func(number uint16) bool { return sqlerror.HasNumber(err, number) }) {
		return err
	}
	return nil
}

// ValidateAliases rejects a FROM clause in which two tables with the same database qualifier have one alias.
func ValidateAliases(from []ast.TableExpression) error {
	var aliases []ast.Name
	var visit func(...ast.TableExpression)
	visit = func(nodes ...ast.TableExpression) {
		for _, node := range nodes {
			switch node := node.(type) {
			case *ast.Join:
				visit(node.Left, node.Right)
			case *ast.Table:
				alias := ast.Name{Database: node.Name.Database, Name: node.Label}
				if slices.Contains(aliases, alias) {
					failDuplicateTable(node.Label)
				}
				aliases = append(aliases, alias)
			}
		}
	}
	return catchFailure(func() { visit(from...) })
}
