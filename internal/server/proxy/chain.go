package proxy

import (
	"slices"

	"github.com/transload/transload/internal/sql/effects"
)

// transactionControl classifies a command that is one statement.
type transactionControl uint8

const (
	controlNone transactionControl = iota
	// controlCharacteristics is SET TRANSACTION.
	controlCharacteristics
	// controlBegin is START TRANSACTION with an access mode and without a snapshot.
	controlBegin
	// controlChain is AND CHAIN or a plain BEGIN, which inherit the characteristics of an open transaction.
	controlChain
	// controlOpaque may start a transaction, or change the defaults, so that the start cannot be repeated. It includes a command of several statements.
	controlOpaque
)

func classifyControl(found *analyzedCommand) transactionControl {
	switch first := &found.First; {
	case found.HasSeveralStatements:
		return controlOpaque
	case found.IsSetTransaction:
		return controlCharacteristics
	case found.MaySetCharacteristics, found.hasHiddenStatements(), first.Kind == effects.KindXA, first.ConsistentSnapshot:
		return controlOpaque
	case first.IsPlainBegin(), first.Chains:
		return controlChain
	case first.Kind == effects.KindBegin:
		return controlBegin
	}
	return controlNone
}

// maxOpeningLength bounds the statements that transactionChain keeps.
const maxOpeningLength = 4

// transactionChain lets a session move between two transactions although the end of the first has started the second.
type transactionChain struct {
	// opening has the statements that gave the open or next transaction its characteristics, unless isUnknown.
	opening             []string
	hasBegin, isUnknown bool
	// isAtBoundary is true if the open transaction has executed nothing, and listOpeningStatements recreates it.
	isAtBoundary bool
}

// applyCommand follows each command. wasOpen and isOpen tell whether a transaction was open before and after it, and
// isPending whether SET TRANSACTION is in effect.
func (c *transactionChain) applyCommand(found *analyzedCommand, hasFailed, wasOpen, isOpen, isPending bool) {
	if isOpen && (found.text == "" || found.ReadsOnlyDiagnostics) {
		return // A command such as COM_PING does not use the transaction.
	}
	control := classifyControl(found)
	switch {
	case !isOpen && !isPending:
		*c = transactionChain{}
	case control == controlOpaque, control != controlNone && hasFailed, len(c.opening) == maxOpeningLength:
		c.isUnknown = true
	case control == controlCharacteristics, control == controlBegin:
		if c.hasBegin { // The new access mode replaces the earlier one.
			c.opening = c.opening[:len(c.opening)-1]
		}
		c.opening, c.hasBegin = append(c.opening, found.text), control == controlBegin
	}
	c.isAtBoundary = wasOpen && isOpen && !c.isUnknown && (control == controlBegin || control == controlChain)
}

func (c *transactionChain) listOpeningStatements() []string {
	if c.hasBegin {
		return c.opening
	}
	return append(slices.Clip(c.opening), "BEGIN")
}
