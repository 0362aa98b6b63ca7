package server

import (
	"cmp"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/effects"
)

// recordLogin returns an error while failed logins block account. A node with outdated accounts may have refused a valid password,
// so it tells no other.
func (s *Server) recordLogin(account *accounts.Account, isAuthenticated, isCurrent bool) error {
	if !account.Lockout.IsEnabled() {
		return nil
	}
	usage, report := &s.config.Accounts.Usage, newUsageReport(usageLogins, account)
	if newest := s.reportUsage(report).FailedLogins; isCurrent || newest.GetCount() > usage.GetFailedLogins(account.Name).GetCount() {
		usage.MergeFailedLogins(account.Name, newest)
	}
	err := usage.RecordLogin(account, isAuthenticated, isCurrent, time.Now())
	if report.FailedLogins = usage.GetFailedLogins(account.Name); isCurrent {
		s.reportUsage(report)
	}
	return err
}

// recordConnection returns an error if any node has reached MAX_CONNECTIONS_PER_HOUR.
func (s *Server) recordConnection(account *accounts.Account) error {
	if err := s.config.Accounts.RecordConnection(account, time.Now()); err != nil || account.HourlyLimits.Connections == 0 {
		return err
	}
	if rejection := s.reportUsage(newUsageReport(usageConnection, account)).Rejection; rejection != nil {
		return rejection
	}
	return nil
}

// recheckLoginLimits applies the counts of the other nodes to a login that this node may have counted alone.
func (s *Server) recheckLoginLimits(account *accounts.Account) error {
	s.usage.endRetryDelays()
	if account.Lockout.IsEnabled() {
		var others accounts.Usage
		others.MergeFailedLogins(account.Name, s.reportUsage(newUsageReport(usageLogins, account)).FailedLogins)
		if err := others.RecordLogin(account, true, true, time.Now()); err != nil {
			return err
		}
	}
	return s.checkConnectionCount(account, s.processes.countConnections(account.Name))
}

// checkConnectionLimits takes the number of connections that the account has on this node, with the new one.
func (s *Server) checkConnectionLimits(account *accounts.Account, connectionCount int) error {
	if err := s.checkConnectionCount(account, connectionCount); err != nil {
		return err
	}
	return s.recordConnection(account)
}

func (s *Server) checkConnectionCount(account *accounts.Account, connectionCount int) error {
	limit := cmp.Or(account.MaxConnections, s.config.Engine.GetGlobalNumber("max_user_connections"))
	if connectionCount <= limit {
		connectionCount += s.reportUsage(newUsageReport(usageConnectionCount, account)).ConnectionCount
	}
	switch {
	case limit == 0 || connectionCount <= limit:
		return nil
	case account.MaxConnections > 0:
		return accounts.NewResourceError(account, "max_user_connections", limit)
	}
	return sqlerror.New(sqlerror.TooManyUserConnections, "User %s already has more than 'max_user_connections' active connections", account.User)
}

// countsAsUpdate reports whether parsed counts against MAX_UPDATES_PER_HOUR. As in MySQL, CALL and EXECUTE do not.
func countsAsUpdate(parsed *statement) bool {
	switch parsed.getEffects().Kind {
	case effects.KindWrite, effects.KindDDL, effects.KindTemporaryDDL:
		return true
	case effects.KindAccount:
		return !parsed.keyword.Is("FLUSH") && (parsed.account == nil || !parsed.account.SetsRoles())
	default:
		return parsed.keyword.Is("OPTIMIZE") || parsed.getEffects().ExplainsWrite
	}
}

// checkStatementLimits counts a statement against the hourly limits of the account.
func (c *connection) checkStatementLimits(parsed *statement) error {
	if !c.hasStatementLimits {
		return nil
	}
	set, err := c.server.getAccounts()
	if err != nil || set.Lookup(c.process.Account) == nil {
		return err
	}
	isUpdate := countsAsUpdate(parsed)
	account := set.Lookup(c.process.Account)
	if err = c.server.config.Accounts.RecordStatement(account, isUpdate, time.Now()); err == nil {
		c.server.usage.queueStatement(account, isUpdate)
	}
	return err
}
