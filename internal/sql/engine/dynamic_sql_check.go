package engine

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/ast"
)

// checkPreparedTexts checks the texts that source, the operand of a PREPARE, is known to stand for.
func (c *commandChecker) checkPreparedTexts(source *ast.Query) {
	item := getOnlyItem(source)
	texts := c.listKnownTexts(item)
	delete(c.assignedTexts, getVariableKey(item))
	for _, text := range texts {
		c.checkText(text)
	}
}

// listKnownTexts returns the text of a literal or of a CONCAT of literals, or the assignedTexts of a variable. value may be nil.
func (c *commandChecker) listKnownTexts(value ast.Expression) []string {
	parts := []ast.Expression{value}
	if call, isCall := value.(*ast.Call); isCall && call.Database == "" && call.Name == "concat" {
		parts = call.Arguments
	}
	var text strings.Builder
	for _, part := range parts {
		literal, isLiteral := part.(*ast.Literal)
		if !isLiteral {
			return c.assignedTexts[getVariableKey(value)]
		}
		text.WriteString(literal.Value)
	}
	return []string{text.String()}
}

// recordAssignedText accepts a nil value. The earlier texts of target stay, since the assignment may be in another branch.
func (c *commandChecker) recordAssignedText(target ast.Variable, value *ast.Query) {
	key, texts := getVariableKey(&target), c.listKnownTexts(getOnlyItem(value))
	if texts != nil || value == nil {
		c.assignedTexts[key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.assignedTexts[key], texts))))
		return
	}
	// A text from which its variable is computed again is a fragment or a template. Only a complete query that CONCAT extends is still checked.
	call, isCall := getOnlyItem(value).(*ast.Call)
	isExtended := isCall && call.Name == "concat"
	ast.Walk(value.Tree, func(node ast.Node) bool {
		if getVariableKey(node) == key {
			c.assignedTexts[key] = slices.DeleteFunc(c.assignedTexts[key], func(text string) bool { return !isExtended || !c.isQuery(text) })
		}
		return true
	})
}

func (c *commandChecker) isQuery(text string) bool {
	statement, _, err := c.session.parse(text)
	if err != nil {
		return false
	}
	_, isQuery := statement.command.(*ast.Query)
	return isQuery
}

// getVariableKey returns the key of node in assignedTexts, or "" if node cannot be a variable.
func getVariableKey(node ast.Node) string {
	switch node := node.(type) {
	case *ast.Variable:
		if node.Scope == ast.ScopeUser {
			return "@" + node.Name
		}
		return node.Name
	case *ast.ColumnName:
		return strings.ToLower(node.Name)
	}
	return ""
}

// getOnlyItem returns the expression that query wraps, or nil. query may be nil.
func getOnlyItem(query *ast.Query) ast.Expression {
	if query != nil {
		if block, isBlock := query.Tree.(*ast.Select); isBlock && len(block.Items) == 1 {
			return block.Items[0].Value
		}
	}
	return nil
}
