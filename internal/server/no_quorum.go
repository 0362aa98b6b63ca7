package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/effects"
)

// MySQL sends error 1290 only for a write, so applications treat it as permanent anywhere else. Without a quorum, their other
// requests therefore end like those to a server that is down. Administrators get the error. See journal/no-quorum.md.

var (
	kindsWithoutWrite = []effects.Kind{effects.KindSelect, effects.KindShow, effects.KindExplain, effects.KindPrepare}
	// keywordsWithoutWrite also cover statements that the engine does not parse.
	keywordsWithoutWrite = []string{"SELECT", "BEGIN", "START", "SET", "SHOW", "USE"}
)

func newNoQuorumError(message string) error {
	return fmt.Errorf("%w: %w", sqlerror.New(sqlerror.OptionPrevents, "%s", message), consensus.ErrNoQuorum)
}

func isQuorumMissing(err error) bool {
	return (errors.Is(err, consensus.ErrNoQuorum) || errors.Is(err, consensus.ErrNotLeader)) && toSQLError(err).Number == sqlerror.OptionPrevents
}

// closeWithoutQuorum returns err, after closing an application's connection if err says that the request lacked a quorum.
// parsed is nil for a login, COM_INIT_DB or COM_FIELD_LIST.
func (c *connection) closeWithoutQuorum(parsed *statement, err error) error {
	if isQuorumMissing(err) && !c.isRunningProxyCommand && !c.isAdministrator() && (parsed == nil || c.isWithoutWrite(parsed)) {
		c.close()
	}
	return err
}

func (c *connection) isWithoutWrite(parsed *statement) bool {
	return slices.ContainsFunc(keywordsWithoutWrite, parsed.keyword.Is) || slices.Contains(kindsWithoutWrite, c.session.resolveEffects(parsed).Kind)
}

func (c *connection) isAdministrator() bool {
	if c.process == nil {
		return false
	}
	return c.process.Account.User == accounts.Root.User || c.session.checkGlobalPrivilege(accounts.Super, "CONNECTION_ADMIN") == nil
}
