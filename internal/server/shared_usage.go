package server

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/transport"
)

// Each node reports the use of an account with limits to all others, and a login uses the counts of each that answers.
// The counts therefore survive a leader change, and need neither a log entry nor a quorum.

const (
	usageService = "sql-usage-1"
	usageTimeout = time.Second
	// usageRetryDelay keeps a node that does not answer from delaying every login.
	usageRetryDelay = 5 * time.Second
	// statementReportInterval is the delay after which other nodes count a statement.
	statementReportInterval = 100 * time.Millisecond
)

type usageKind string

const (
	usageLogins     usageKind = "logins"
	usageConnection usageKind = "connection"
	usageStatements usageKind = "statements"
	// usageConnectionCount records nothing.
	usageConnectionCount usageKind = "connection_count"
	// usageAccountChange has only an Index. Earlier releases ignore it.
	usageAccountChange usageKind = "account_change"
)

// usageReport includes the limits, since the receiver may not have applied their last change.
type usageReport struct {
	Kind         usageKind             `json:"kind"`
	Account      accounts.Name         `json:"account"`
	FailedLogins accounts.FailedLogins `json:"failed_logins"`
	HourlyLimits accounts.HourlyLimits `json:"hourly_limits"`
	QueryCount   int                   `json:"query_count"`
	UpdateCount  int                   `json:"update_count"`
	// Index is an applied log index that includes an account statement.
	Index uint64 `json:"index,omitempty"`
}

type usageOutcome struct {
	Rejection    *sqlerror.Error       `json:"refusal"`
	FailedLogins accounts.FailedLogins `json:"failed_logins"`
	// ConnectionCount is that of the account of a usageConnectionCount report.
	ConnectionCount int `json:"connection_count"`
}

// sharedUsage is a node's state for usageService.
type sharedUsage struct {
	// peers maps a member's ID to its *usagePeer.
	peers sync.Map
	// accountChangeIndex is the highest Index of a usageAccountChange report.
	accountChangeIndex atomic.Uint64

	mutex             sync.Mutex
	pendingStatements map[accounts.Name]usageReport
}

type usagePeer struct {
	peerConnection
	retryTime atomic.Pointer[time.Time]
}

func newUsageReport(kind usageKind, account *accounts.Account) usageReport {
	return usageReport{Kind: kind, Account: account.Name, HourlyLimits: account.HourlyLimits}
}

func (s *Server) recordUsage(reports ...usageReport) (outcome usageOutcome) {
	for _, report := range reports {
		account := &accounts.Account{Name: report.Account, HourlyLimits: report.HourlyLimits}
		switch usage, now := &s.config.Accounts.Usage, time.Now(); report.Kind {
		case usageLogins:
			usage.MergeFailedLogins(report.Account, report.FailedLogins)
			outcome.FailedLogins = usage.GetFailedLogins(report.Account)
		case usageConnection:
			outcome.Rejection, _ = sqlerror.As(usage.RecordConnection(account, now))
		case usageConnectionCount:
			outcome.ConnectionCount = s.processes.countConnections(report.Account)
		case usageAccountChange:
			s.recordAccountChange(report.Index)
		case usageStatements:
			usage.AddStatements(account, report.QueryCount, report.UpdateCount, now)
		}
	}
	return outcome
}

func (s *Server) serveUsage(socket net.Conn) {
	respond := transport.NewCallHandler(func(_ context.Context, reports []usageReport) (usageOutcome, error) {
		return s.recordUsage(reports...), nil
	})
	s.serveStreams(socket, func(stream net.Conn) { respond(s.ctx, transport.Hello{}, stream) })
}

// reportUsage combines the outcomes of the other nodes.
func (s *Server) reportUsage(reports ...usageReport) (total usageOutcome) {
	ctx, cancel := context.WithTimeout(s.ctx, usageTimeout)
	defer cancel()
	members := s.config.Cluster.Members()
	outcomes := make(chan usageOutcome, len(members))
	for _, member := range members {
		go func() { outcomes <- s.reportUsageToPeer(ctx, member, reports) }()
	}
	for range members {
		outcome := <-outcomes
		total.Rejection, total.ConnectionCount = cmp.Or(total.Rejection, outcome.Rejection), total.ConnectionCount+outcome.ConnectionCount
		total.FailedLogins = total.FailedLogins.Merge(outcome.FailedLogins)
	}
	return total
}

// endRetryDelays makes the next report go to every member.
func (u *sharedUsage) endRetryDelays() {
	u.peers.Range(func(_, peer any) bool {
		peer.(*usagePeer).retryTime.Store(nil)
		return true
	})
}

func (s *Server) reportUsageToPeer(ctx context.Context, member consensus.Member, reports []usageReport) usageOutcome {
	stored, _ := s.usage.peers.LoadOrStore(member.ID, &usagePeer{})
	peer := stored.(*usagePeer)
	// A missed account change would leave revoked access in effect, so only a member that is still silent is skipped.
	ignoresDelay := reports[0].Kind == usageAccountChange && s.config.Cluster.IsReachable(member.ID)
	if retryTime := peer.retryTime.Load(); member.ID == s.config.Cluster.Self().ID || !ignoresDelay && retryTime != nil && time.Now().Before(*retryTime) {
		return usageOutcome{}
	}
	openStream := func(ctx context.Context, _, service string) (net.Conn, error) {
		return peer.openStream(ctx, s, member, service)
	}
	outcome, err := transport.Call[usageOutcome](ctx, openStream, member.PeerAddress, usageService, reports)
	if err != nil {
		peer.retryTime.Store(new(time.Now().Add(usageRetryDelay)))
	}
	return outcome
}

func (u *sharedUsage) queueStatement(account *accounts.Account, isUpdate bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	report := u.pendingStatements[account.Name]
	if report.HourlyLimits != account.HourlyLimits {
		report = newUsageReport(usageStatements, account)
	}
	if report.QueryCount++; isUpdate {
		report.UpdateCount++
	}
	u.pendingStatements[account.Name] = report
}

func (s *Server) reportStatements() {
	for poll.Sleep(s.ctx, statementReportInterval) == nil {
		s.usage.mutex.Lock()
		reports := slices.Collect(maps.Values(s.usage.pendingStatements))
		clear(s.usage.pendingStatements)
		s.usage.mutex.Unlock()
		if len(reports) > 0 {
			s.reportUsage(reports...)
		}
	}
}
