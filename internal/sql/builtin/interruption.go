package builtin

import "time"

// evaluateInterruptibly returns the result of predicate, which calls a library that cannot be canceled. If the statement is canceled
// first, predicate finishes in the background, so it must own the memory that it reads.
func (c *Call) evaluateInterruptibly(predicate func() bool) bool {
	const pollInterval = 50 * time.Millisecond
	outcomes := make(chan any, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				outcomes <- cause
			}
		}()
		outcomes <- predicate()
	}()
	for !c.HasFailed() {
		select {
		case outcome := <-outcomes:
			if result, isResult := outcome.(bool); isResult {
				return result
			}
			panic(outcome)
		case <-time.After(pollInterval):
			c.FailWith(c.operands.CheckCancellation())
		}
	}
	return false
}
