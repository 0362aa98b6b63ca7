package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A few temporal functions of MySQL give an enclosing function another value than they send or store. JSON_VALUE keeps the time and the
// fraction that its type lacks, and GREATEST and LEAST fail for a date that sql_mode rejects. This file replaces such a call where it is
// written as an operand. An alias keeps the stored value, so that grouping is not affected. A merged table gets a second column; see merged_temporal.go.

// temporalRead says how a function reads a temporal operand.
type temporalRead uint8

const (
	readStored temporalRead = iota
	readCompared
	// readDateAndTime takes all fields.
	readDateAndTime
	// readRoundedDateTime rounds to a DATETIME with the scale of the operand.
	readRoundedDateTime
	// readFraction takes all fields but the time of a DATE.
	readFraction
	// readRounded rounds the fraction to the scale of the operand.
	readRounded
)

func getTemporalRead(name string, operandIndex int) temporalRead {
	switch name {
	case "=", "<>", "<=>", "<", "<=", ">", ">=", ast.OperatorIn, ast.OperatorBetween:
		return readCompared
	case "case of":
		if operandIndex == 0 {
			return readCompared
		}
	case "cast as datetime", "date_format", "timestampdiff":
		return readDateAndTime
	case "cast as time", "cast as signed", "cast as unsigned", "cast as decimal", "cast as json", "microsecond", "extract", "json_array", "json_object":
		return readFraction
	case "+", "-", "*", "/", "unary -", "cast as double", "time":
		return readRounded
	case "timestamp":
		if operandIndex == 0 {
			return readRoundedDateTime
		}
	}
	return readStored
}

// bindOperands binds the operands of the named operation or built-in function.
func (s *scope) bindOperands(name string, trees []ast.Expression) []plan.Expression {
	operands := expression.ConvertRetypedVariables(name, s.bindExpressions(trees))
	s.rejectHiddenFieldReads(name, operands)
	if s.keepsTruncatedOperands() {
		return operands
	}
	for i, tree := range trees {
		read := getTemporalRead(name, i)
		if read == readCompared && operands[i].Type().Kind.IsTemporal() {
			read = s.getComparedRead(name, operands, operands[i])
		}
		if read != readStored {
			operands[i] = s.convertTemporalOperand(tree, operands[i], read)
		}
		if name == "case of" && read == readCompared && !s.isTableDefinition && operands[0].Type().Kind.IsTemporal() {
			for when := 1; when < len(trees)-1; when += 2 {
				operands[when] = s.convertTemporalOperand(trees[when], operands[when], readDateAndTime)
			}
		}
	}
	return operands
}

// keepsTruncatedOperands is true for the key of a functional index, whose existing entries must not change, and where ROLLUP finds its keys
// within other expressions.
func (s *scope) keepsTruncatedOperands() bool {
	return s.ctx.IsIndexKey || s.block != nil && s.block.hasRollup && !s.isInAggregate && s.clause != clauseWhere && s.clause != clauseOn
}

// getComparedRead returns how the named comparison reads operand: as a date or time, as a number, or as its text.
func (s *scope) getComparedRead(name string, operands []plan.Expression, operand plan.Expression) temporalRead {
	isCase, kind := name == "case of", operand.Type().Kind
	if isCase && s.ctx.ComparesDatesAsText() {
		return readStored
	}
	for i, other := range operands {
		switch t := other.Type(); {
		case isCase && (i%2 == 0 || i == len(operands)-1), other == operand, t.Kind == sqlvalue.KindNull:
		case kind == catalog.KindDate && t.Kind != kind && t.Class() == sqlvalue.ClassDateTime && len(operands) == 2 && len(expression.ListColumns(other)) > 0:
			return readRoundedDateTime // MySQL casts the DATE first.
		case t.IsNumber():
			return readRounded
		case t.Class() != operand.Type().Class() && (kind == catalog.KindTime && !isCase || t.Class() != sqlvalue.ClassString):
			return readStored
		}
	}
	return readCompared
}

// convertTemporalOperand returns the value that a function gets from operand, which was bound from tree.
func (s *scope) convertTemporalOperand(tree ast.Expression, operand plan.Expression, read temporalRead) plan.Expression {
	if untruncated := s.findUntruncatedValue(operand, read); untruncated != nil {
		return s.restoreHiddenFields(operand, untruncated, read)
	}
	if untruncated := s.findUntruncatedExtreme(tree, operand); untruncated != nil {
		return s.restoreHiddenFields(operand, untruncated, read)
	}
	call, isCall := operand.(*expression.Call)
	if !isCall || !call.Type().Kind.IsTemporal() {
		return operand
	}
	if view := s.findWritableView(operand); view != nil && call.Name == "json_value" {
		return s.enterDefinition(view).restoreJSONValueFields(call, read)
	} else if view != nil && call.Name == "truncated temporal" {
		return s.restoreHiddenFields(call, call.Operands()[0], read)
	}
	if call.Name == "truncated temporal" && listWrittenOperands(tree) != nil {
		return s.restoreHiddenFields(call, call.Operands()[0], read)
	}
	trees, operands := listWrittenOperands(tree), slices.Clone(call.Operands())
	switch {
	case len(trees) != len(operands):
	case call.Name == "json_value":
		return s.restoreJSONValueFields(call, read)
	case expression.ReturnsOperand(call) && read != readRounded && read != readRoundedDateTime:
		peers := expression.ListPeerOperands(call.Name, call.Operands())
		for i, peer := range operands {
			if !slices.Contains(peers, peer) {
				continue
			}
			operands[i] = s.convertTemporalOperand(trees[i], peer, read)
			if read == readCompared && isCallOf(peer, "greatest", "least") && peer.Type().Class() == sqlvalue.ClassDateTime && listWrittenOperands(trees[i]) != nil {
				operands[i] = s.newCall("valid date", operands[i])
			}
		}
		if !slices.Equal(operands, call.Operands()) {
			return s.newCall(call.Name, operands...)
		}
	}
	return operand
}

// readHiddenFields returns bound, a call whose operands are written as trees. If MySQL passes the hidden fields of a JSON_VALUE among them
// on to the result, only that result is truncated. Table definitions other than STORED columns are exempt, because existing index entries
// may hold their values.
func (s *scope) readHiddenFields(trees []ast.Expression, bound plan.Expression) plan.Expression {
	call, isCall := bound.(*expression.Call)
	if !isCall || len(trees) != len(call.Operands()) || s.isTableDefinition && s.storedColumn == nil || s.keepsTruncatedOperands() {
		return bound
	}
	readOperands := listOperandsWithHiddenFields(call)
	if len(readOperands) == 0 {
		return bound
	}
	operands := slices.Clone(call.Operands())
	for i, operand := range operands {
		if slices.Contains(readOperands, operand) {
			operands[i] = s.convertTemporalOperand(trees[i], operand, readDateAndTime)
		}
	}
	if slices.Equal(operands, call.Operands()) {
		return bound
	}
	untruncated := s.newCall(call.Name, operands...)
	if !untruncated.Type().Kind.IsTemporal() {
		return untruncated
	}
	truncated := s.newCall("truncated temporal", untruncated, &expression.Constant{Value: sqlvalue.Value{Type: call.Type()}})
	if s.writes && s.clause == clauseSelect && s.block != nil && s.block.isQuery && !expression.ReturnsOperand(untruncated) {
		s.selectedTruncations = append(s.selectedTruncations, truncated)
	}
	return truncated
}

// restoreStoredFields returns what MySQL stores in target for value. Date arithmetic passes its hidden fields on to a temporal column.
func restoreStoredFields(value plan.Expression, target *catalog.Column) plan.Expression {
	if isCallOf(value, "truncated temporal") && target.Type.Kind.IsTemporal() && !expression.ReturnsOperand(value.Operands()[0]) {
		return value.Operands()[0]
	}
	return value
}

// listOperandsWithHiddenFields returns the operands whose hidden fields can change the result of call.
func listOperandsWithHiddenFields(call *expression.Call) []plan.Expression {
	t, operands := call.Type(), call.Operands()
	switch call.Name {
	case "time_format":
		if operands[0].Type().Kind != catalog.KindDate {
			return operands[:1]
		}
	case "+ interval", "- interval", "convert_tz", "to_seconds":
		if t.Kind != catalog.KindDate {
			return operands[:1]
		}
	case "addtime", "subtime":
		return operands
	case "timediff": // It is NULL for a DATE and a DATETIME, so a DATE must keep its kind.
		return slices.DeleteFunc(slices.Clone(operands), func(operand plan.Expression) bool { return operand.Type().Kind == catalog.KindDate })
	}
	if !t.Kind.IsTemporal() || !expression.ReturnsOperand(call) {
		return nil
	}
	peers := expression.ListPeerOperands(call.Name, operands)
	if !slices.ContainsFunc(peers, func(peer plan.Expression) bool {
		return (peer.Type().Scale < t.Scale || peer.Type().Kind != t.Kind) && peer.Type().Kind.IsTemporal()
	}) {
		return nil
	}
	return peers
}

func listWrittenOperands(tree ast.Expression) []ast.Expression {
	switch tree := tree.(type) {
	case *ast.Operation:
		return tree.Operands
	case *ast.Call:
		return tree.Arguments
	}
	return nil
}

func (s *scope) restoreJSONValueFields(call *expression.Call, read temporalRead) plan.Expression {
	if call.Type().Scale == sqlvalue.MaxTemporalScale || (read == readCompared || read == readRounded) && s.mayBeReadFromIndex(call) {
		return call
	}
	return s.restoreHiddenFields(call, s.newCall("untruncated json_value", call.Operands()...), read)
}

// restoreHiddenFields returns what read gets from truncated, whose value with all fields is untruncated.
func (s *scope) restoreHiddenFields(truncated, untruncated plan.Expression, read temporalRead) plan.Expression {
	switch t := truncated.Type(); {
	case t.Kind == catalog.KindDate && read >= readFraction:
		return truncated
	case read == readRounded || read == readRoundedDateTime:
		return s.newCall("cast as "+untruncated.Type().Kind.String(), untruncated, newInteger(int64(t.Scale)))
	}
	return untruncated
}

// mayBeReadFromIndex reports whether call, a JSON_VALUE, is in a condition, and the table of its document has an index on a JSON_VALUE with
// its path and kind. MySQL then compares the truncated key.
func (s *scope) mayBeReadFromIndex(call *expression.Call) bool {
	path, isConstant := call.Operands()[1].(*expression.Constant)
	if s.clause != clauseWhere && s.clause != clauseOn || !isConstant {
		return false
	}
	return expression.Contains(call.Operands()[0], func(e plan.Expression) bool {
		document := lookupScope{scope: s, tables: s.visible.tables}.findColumn(e)
		return document != nil && slices.ContainsFunc(document.Origin.Table.ListUserIndexes(), func(index *catalog.Index) bool {
			return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
				text := part.Expression
				if generated := document.Origin.Table.Columns[part.Column].Generated; text == "" && generated != nil {
					text = generated.Expression
				}
				return strings.HasPrefix(text, "json_value(") && strings.Contains(text, "'"+s.ctx.ToUTF8(path.Value)+"' returning "+call.Type().Kind.String())
			})
		})
	})
}

// findUntruncatedExtreme returns nil unless operand is the result of tree, a MIN or MAX of a JSON_VALUE. It then adds the same aggregate
// of all fields. With GROUP BY, MySQL usually keeps the result in a temporary table, which has no hidden fields.
func (s *scope) findUntruncatedExtreme(tree ast.Expression, operand plan.Expression) plan.Expression {
	call, isCall := tree.(*ast.Call)
	if !isCall || call.Name != "min" && call.Name != "max" || s.block == nil || s.block.hasGroupBy || !operand.Type().Kind.IsTemporal() {
		return nil
	}
	index := slices.IndexFunc(s.block.aggregates, func(aggregation plan.Aggregation) bool { return aggregation.Column == operand })
	if index < 0 {
		return nil
	}
	truncated := s.block.aggregates[index].Function.ListOperands()[0]
	untruncated := s.convertTemporalOperand(call.Arguments[0], truncated, readDateAndTime)
	if untruncated == truncated || expression.IsVolatile(untruncated) || expression.HasSubquery(untruncated) {
		return nil
	}
	return s.block.addAggregate(s.binder, must(expression.NewAggregate(s.ctx, call.Name, []plan.Expression{untruncated}, false, nil)))
}
