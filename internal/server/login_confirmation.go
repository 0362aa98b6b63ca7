package server

import (
	"context"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
)

// checkLoginRestrictions refuses statements that the way the client logged in does not cover.
func (c *connection) checkLoginRestrictions(ctx context.Context, parsed *statement) error {
	if c.passwordExpired {
		c.server.refreshAccounts(ctx) // A follower may not yet have applied the change that this session forwarded.
		set, err := c.server.getAccounts()
		if err != nil {
			return err
		}
		changesPassword := parsed.account != nil && parsed.account.ChangesOwnPassword()
		if account := set.Lookup(c.process.Account); account != nil && !c.server.hasExpiredPassword(account) {
			c.passwordExpired = false
		} else if !changesPassword {
			return sqlerror.New(sqlerror.MustChangePassword, "You must reset your password using ALTER USER statement before executing this statement.")
		}
	}
	if err := c.confirmLogin(ctx, c.selectConfirmation(parsed)); err != nil {
		return err
	}
	return c.confirmDefaults(ctx, parsed)
}

// confirmation says how long a request of an unconfirmed login waits for current accounts.
type confirmation uint8

const (
	// confirmationRequired fails the request without them.
	confirmationRequired confirmation = iota
	// confirmationAttempted uses this node's copy after accountRefreshTimeout, and confirmationSkipped at once.
	confirmationAttempted
	confirmationSkipped
)

// confirmLogin checks a login that used stale accounts, or the bootstrap password, again once the accounts are current:
// the password may have changed meanwhile.
func (c *connection) confirmLogin(ctx context.Context, level confirmation) error {
	server := c.server
	if c.unconfirmedAccount == nil {
		return nil
	}
	isCurrent := false
	switch level {
	case confirmationRequired:
		isCurrent = server.waitForCurrentAccounts(ctx)
		if set, _ := server.getAccounts(); isCurrent && set == server.bootstrapAccounts {
			isCurrent = server.refreshAccounts(ctx) // The first leader has yet to create root.
		}
	case confirmationAttempted:
		if set, _ := server.getAccounts(); set == server.bootstrapAccounts {
			_, _, _ = server.waitForLeader(ctx, time.Now().Add(leaderTimeout)) // Without a leader the accounts stay empty.
		}
		isCurrent = server.refreshAccounts(ctx)
	}
	set, err := server.config.Accounts.Current()
	switch {
	case err != nil:
		return err
	case set.IsEmpty() && level == confirmationSkipped:
		return nil
	case set.IsEmpty():
		if _, hasLeader := server.config.Cluster.Leader(); hasLeader {
			return newNoQuorumError("This node has not caught up with the leader; the statement was not executed")
		}
		return errNoLeader
	}
	if err := c.recheckLogin(set); err != nil {
		return fatalError{err}
	}
	if err := c.checkSecureTransport(); err != nil {
		return fatalError{err}
	}
	if c.proxied == nil && server.isProxiedAccount(set.Lookup(c.process.Account)) {
		return fatalError{sqlerror.New(sqlerror.OptionPrevents, "This node did not know of the proxy at login; the statement was not executed, and the connection is closed")}
	}
	if isCurrent {
		if err := server.recheckLoginLimits(set.Lookup(c.process.Account)); err != nil {
			return fatalError{err}
		}
		c.unconfirmedAccount = nil
	} else if level == confirmationRequired {
		return newNoQuorumError("This node is behind its leader or has no quorum, so it cannot confirm the login; the statement was not executed")
	}
	return nil
}

// recheckLogin returns an error unless set accepts the unconfirmed login as the same account.
func (c *connection) recheckLogin(set *accounts.Set) error {
	used, server := c.unconfirmedAccount, c.server
	account := set.Match(c.login.User, c.address)
	isValid := account != nil && account.Name == used.Name
	if isValid && !account.AcceptsCredentials(c.usedCredentials) {
		// Each node salts the bootstrap password differently.
		isValid = server.bootstrapAccounts != nil && used == server.bootstrapAccounts.Lookup(accounts.Root) &&
			server.config.Accounts.VerifyPassword(account, server.config.BootstrapPassword)
	}
	if !isValid || account.Locked || account.RequiresTLS && c.tls == nil || server.hasExpiredPassword(account) && !c.passwordExpired {
		return sqlerror.New(sqlerror.AccessDenied, "Access denied for user '%s'@'%s'; the account has changed", c.login.User, c.address)
	}
	return nil
}

// selectConfirmation admits without a quorum what a driver needs to open a connection, and what an operator needs to inspect the node.
// An admitted statement that then changes anything, or waits for a quorum, calls requireConfirmedLogin first.
func (c *connection) selectConfirmation(parsed *statement) confirmation {
	switch {
	case c.unconfirmedAccount == nil, parsed.keyword.Is(adminKeyword):
		return confirmationSkipped
	case parsed.keyword.Is("KILL"), parsed.getEffects().UsesOnlyVariables(),
		parsed.local != nil && c.unconfirmedAccount.User == accounts.Root.User:
		return confirmationAttempted
	case parsed.engine != nil && !c.session.needsLeader(parsed):
		return c.selectReadConfirmation()
	}
	return confirmationRequired
}

// selectReadConfirmation admits root's local reads if the client could read the node's files anyway.
func (c *connection) selectReadConfirmation() confirmation {
	if c.session.isRoot() && c.session.engine.ReadsLocally() && c.session.hasAccessToken() {
		return confirmationAttempted
	}
	return confirmationRequired
}

// requireConfirmedLogin does nothing in a forwarded session or an event.
func (s *session) requireConfirmedLogin(ctx context.Context) error {
	if s.process.client == nil {
		return nil
	}
	return s.process.client.confirmLogin(ctx, confirmationRequired)
}
