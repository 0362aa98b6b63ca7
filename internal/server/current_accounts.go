package server

import (
	"context"
	"crypto/subtle"
	"fmt"

	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
)

// A privilege counts only in accounts that are current. Root is exempt where it inspects a node, which must work without a quorum,
// if its login is confirmed or it has the access token.

// accessTokenVariable is the user variable in which a client presents the content of Config.AccessTokenPath.
const accessTokenVariable = "transload_access_token"

func (s *session) isRoot() bool { return s.process.Account.User == accounts.Root.User }

// waitForCurrentAccounts reports whether the local accounts reflect every acknowledged account statement. It outlasts an election.
func (s *Server) waitForCurrentAccounts(ctx context.Context) bool {
	_, _, err := s.waitForLeader(ctx, getLeaderDeadline())
	return err == nil && s.config.Cluster.ReadIndex(ctx) == nil
}

// checkCurrentPrivilege is checkGlobalPrivilege for an operation that does not otherwise check the account on a current node.
func (s *session) checkCurrentPrivilege(ctx context.Context, anyOf accounts.Privilege) error {
	if !s.server.waitForCurrentAccounts(ctx) {
		return newNoQuorumError("This node is behind its leader or has no quorum, so it cannot check the privileges; the statement was not executed")
	}
	return s.checkGlobalPrivilege(anyOf)
}

// mayAccessOtherSessions reports whether the session's privileges on the sessions of other users count now.
func (s *session) mayAccessOtherSessions(ctx context.Context) bool {
	if client := s.process.client; client != nil && client.unconfirmedAccount != nil {
		return s.isRoot() && s.hasAccessToken()
	}
	return s.server.refreshAccounts(ctx) || s.isRoot()
}

// hasAccessToken reports whether the client has proved its access to this node's data directory.
func (s *session) hasAccessToken() bool {
	presented := s.engine.GetUserVariable(accessTokenVariable)
	if presented.IsNull() {
		return false
	}
	token, err := secret.Read(s.server.config.AccessTokenPath)
	return err == nil && subtle.ConstantTimeCompare([]byte(token), fmt.Append(nil, presented.Datum)) == 1
}

// checkLoggedAccounts checks an unconfirmed login against the newest accounts in this node's log, which may be unapplied.
// Every majority of the voters has a log with each acknowledged account statement.
func (s *session) checkLoggedAccounts(anyOf accounts.Privilege) error {
	client := s.process.client
	if client == nil || client.unconfirmedAccount == nil {
		return nil
	}
	records, err := s.server.config.ReadLoggedRecords()
	if err != nil {
		return err
	}
	set, err := accounts.Load(records)
	if err == nil && set.IsEmpty() {
		return nil
	}
	if err != nil {
		return err
	}
	if client.recheckLogin(set) != nil || !set.GetAccessWithRoles(s.process.Account, s.engine.Roles()).HasGlobal(anyOf) {
		return sqlerror.New(sqlerror.AccessDenied, "Access denied for user '%s'@'%s'; this node's log holds a change of the account. "+
			"Use another account with SUPER, or restart this node with --trust-disk", client.login.User, client.address)
	}
	return nil
}
