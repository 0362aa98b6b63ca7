package proxy

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/lexer"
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

func classifyControl(cursor lexer.Cursor) transactionControl {
	switch {
	case cursor.Accept("SET", "TRANSACTION"):
		return controlCharacteristics
	case cursor.Accept("SET"):
		for !cursor.IsAtEnd() {
			if name := strings.ToLower(strings.Trim(cursor.Advance().Text, "`")); strings.HasPrefix(name, "transaction") || strings.HasPrefix(name, "tx_") {
				return controlOpaque
			}
		}
	case cursor.IsAt("CALL", "EXECUTE", "XA"):
		return controlOpaque
	case cursor.Accept("BEGIN"), cursor.Accept("START", "TRANSACTION"):
		if cursor.Accept("WORK"); cursor.IsAtEnd() {
			return controlChain
		}
		for !cursor.IsAtEnd() {
			if cursor.Advance().Is("SNAPSHOT") {
				return controlOpaque
			}
		}
		return controlBegin
	case cursor.AcceptAny("COMMIT", "ROLLBACK") != "":
		if cursor.Accept("WORK"); cursor.Accept("AND", "CHAIN") {
			return controlChain
		}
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
func (c *transactionChain) applyCommand(found *effects, hasFailed, wasOpen, isOpen, isPending bool) {
	if isOpen && (found.text == "" || found.readsDiagnostics) {
		return // A command such as COM_PING does not use the transaction.
	}
	switch {
	case !isOpen && !isPending:
		*c = transactionChain{}
	case found.control == controlOpaque, found.control != controlNone && hasFailed, len(c.opening) == maxOpeningLength:
		c.isUnknown = true
	case found.control == controlCharacteristics, found.control == controlBegin:
		if c.hasBegin { // The new access mode replaces the earlier one.
			c.opening = c.opening[:len(c.opening)-1]
		}
		c.opening, c.hasBegin = append(c.opening, found.text), found.control == controlBegin
	}
	c.isAtBoundary = wasOpen && isOpen && !c.isUnknown && (found.control == controlBegin || found.control == controlChain)
}

func (c *transactionChain) listOpeningStatements() []string {
	if c.hasBegin {
		return c.opening
	}
	return append(slices.Clip(c.opening), "BEGIN")
}
