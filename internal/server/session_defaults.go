package server

import (
	"context"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// confirmDefaults updates the variables of a session that began while this node was not current. It precedes each statement.
func (c *connection) confirmDefaults(ctx context.Context, parsed *statement) error {
	session := c.session.engine
	if !session.HasUnconfirmedDefaults() || parsed.local != nil {
		return nil
	}
	if c.session.needsLeader(parsed) && !c.isPinnedToLeader() && !session.IsPinned() {
		// The statement would wait for a leader too, and then run with the outdated values.
		if _, _, err := c.server.waitForLeader(ctx, getLeaderDeadline()); err != nil {
			return errNoLeader
		}
	} else if c.unconfirmedAccount != nil {
		return nil // confirmLogin has just failed to make the node current.
	}
	if !c.server.refreshAccounts(ctx) {
		return nil
	}
	autocommit, mode := session.Autocommit(), session.GetLexerMode()
	session.ConfirmDefaults()
	c.refreshTimeouts()
	if session.Autocommit() != autocommit || session.GetLexerMode() != mode { // The driver has adapted to the outdated values.
		return fatalError{sqlerror.New(sqlerror.OptionPrevents,
			"This node had an outdated autocommit or sql_mode when the session began; the statement was not executed, and the connection is closed")}
	}
	return nil
}
