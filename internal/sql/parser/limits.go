package parser

import "github.com/transload/transload/internal/mysql/sqlerror"

const (
	// MaxParenthesisDepth bounds nested parentheses. MySQL prints a view or table definition with a pair around each operator of a chain.
	MaxParenthesisDepth = 4096
	// MaxTreeHeight bounds the levels of a syntax tree, and so the stack of its recursive visitors. Each operator of a chain
	// adds a level.
	MaxTreeHeight = 20_000
	// TreeBytesPerToken estimates the memory of a syntax tree.
	TreeBytesPerToken = 100
	// reservationStep is the number of tokens for which memory is reserved at once.
	reservationStep = 1024
)

// enterSubtree and leaveSubtree surround each recursive step: defer c.leaveSubtree(c.enterSubtree()).
func (c *cursor) enterSubtree() (siblingHeight int) {
	c.depth++
	siblingHeight, c.height = c.height, 0
	c.checkLimits()
	return siblingHeight
}

func (c *cursor) leaveSubtree(siblingHeight int) {
	c.depth--
	c.height = max(siblingHeight, c.height+1)
}

// addTreeLevel accounts for a node above all that the current subtree has so far, as in a chain of operators.
func (c *cursor) addTreeLevel() {
	c.height++
	c.checkLimits()
}

// checkLimits must be called for each element of any list, so that memory is reserved while the tree grows.
func (c *cursor) checkLimits() {
	switch {
	case c.ParenthesisDepth <= MaxParenthesisDepth && c.depth+c.height <= MaxTreeHeight:
	case c.definition != nil:
		c.Fail(sqlerror.NewUnsupported("a definition with more than %d nested parentheses or %d levels of operators", MaxParenthesisDepth, MaxTreeHeight))
	default:
		c.Fail(sqlerror.New(sqlerror.StackOverrunNeedMore, "Thread stack overrun: the statement exceeds %d nested parentheses or %d levels of operators",
			MaxParenthesisDepth, MaxTreeHeight))
	}
	if tokenCount := c.TokenCount - c.reservedCount; tokenCount >= reservationStep && c.reserveTokens != nil {
		c.reservedCount = c.TokenCount
		if err := c.reserveTokens(tokenCount); err != nil {
			c.Fail(err)
		}
	}
}
