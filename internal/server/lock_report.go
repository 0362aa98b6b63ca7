package server

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/transport"
	"github.com/transload/transload/internal/txn"
)

const (
	// lockReportService answers a call with an systemtable.LockReport, or an error if the node does not lead.
	lockReportService = "sql-locks-2"
	lockReportTimeout = 2 * time.Second
	// maxTransactionQuerySize is the length of INNODB_TRX.trx_query.
	maxTransactionQuerySize = 1024
	// deadlockLogRate is in records per second, and maxLoggedWaitCount bounds the waits in one record.
	deadlockLogRate, maxLoggedWaitCount = 5, 8
)

var lockWaitStates = map[txn.LockKind]string{
	txn.LockKindRow: "Waiting for row lock", txn.LockKindGap: "Waiting for gap lock", txn.LockKindTable: "Waiting for table metadata lock",
	txn.LockKindGlobal: "Waiting for global read lock", txn.LockKindNamed: "User lock",
}

func truncateText(text string, maxSize int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxSize)], "?")
}

func (s *Server) listTransactions() map[uint64]systemtable.OpenTransaction {
	transactions := map[uint64]systemtable.OpenTransaction{}
	for _, p := range s.processes.list() {
		if locks := p.locks.Load(); locks != nil {
			if status, isOpen := locks.DescribeTransaction(); isOpen {
				transactions[status.SessionID] = systemtable.OpenTransaction{TransactionStatus: status, Query: truncateText(p.describe().Query, maxTransactionQuerySize)}
			}
		}
	}
	return transactions
}

// buildLockReport fails unless this node leads.
func (s *Server) buildLockReport() (report systemtable.LockReport, err error) {
	if report.Waits, err = s.config.Transactions.ListLockWaits(); err == nil {
		report.Transactions = s.listTransactions()
	}
	return report, err
}

func (s *Server) serveLockReport(socket net.Conn) {
	respond := func(context.Context, struct{}) (systemtable.LockReport, error) { return s.buildLockReport() }
	transport.NewCallHandler(respond)(s.ctx, transport.Hello{}, socket)
}

// namedLockService returns the leader's txn.Manager.ListNamedLocks.
const namedLockService = "named-locks-1"

func (s *Server) serveNamedLocks(socket net.Conn) {
	respond := func(context.Context, struct{}) ([]txn.NamedLockRequest, error) {
		return s.config.Transactions.ListNamedLocks()
	}
	transport.NewCallHandler(respond)(s.ctx, transport.Hello{}, socket)
}

func (s *Server) listNamedLocks(ctx context.Context) ([]txn.NamedLockRequest, error) {
	if s.isLeader() {
		return s.config.Transactions.ListNamedLocks()
	}
	return fetchLeaderReport[[]txn.NamedLockRequest](ctx, s, namedLockService)
}

func fetchLeaderReport[Report any](ctx context.Context, s *Server, service string) (report Report, err error) {
	admission.ReleaseSlot(ctx)
	ctx, cancel := context.WithTimeout(ctx, lockReportTimeout)
	defer cancel()
	leader, isKnown := s.config.Cluster.Leader()
	if !isKnown || leader.ID == s.config.Cluster.Self().ID {
		return report, errNoLeader
	}
	dial := func(ctx context.Context, _, service string) (net.Conn, error) {
		return s.config.Cluster.Dial(ctx, leader, service)
	}
	return transport.Call[Report](ctx, dial, leader.PeerAddress, service, struct{}{})
}

// ReadLockReport implements systemtable.Monitor. A follower adds its own READ ONLY transactions to the leader's report.
func (s *session) ReadLockReport(ctx context.Context) (systemtable.LockReport, error) {
	report, err := s.server.buildLockReport()
	if err == nil {
		return report, nil
	}
	if report, err = fetchLeaderReport[systemtable.LockReport](ctx, s.server, lockReportService); err != nil {
		return systemtable.LockReport{}, sqlerror.New(sqlerror.OptionPrevents, "Cannot read transactions and lock waits from the leader: %v", err)
	}
	transactions := s.server.listTransactions()
	maps.Copy(transactions, report.Transactions)
	report.Transactions = transactions
	return report, nil
}

// setLockWaitStates sets the State of the processes that wait for a lock.
func (s *session) setLockWaitStates(ctx context.Context, processes []systemtable.Process) {
	mayWait := func(p systemtable.Process) bool {
		return p.Command == systemtable.ProcessQuery && p.ConnectionID != s.process.ConnectionID
	}
	if !slices.ContainsFunc(processes, mayWait) {
		return
	}
	report, _ := s.ReadLockReport(ctx) // The process list must be available without a leader.
	states := map[uint32]string{}
	for _, wait := range report.Waits {
		states[uint32(wait.Requester.SessionID)] = lockWaitStates[wait.Kind]
	}
	for i, p := range processes {
		if state, isWaiting := states[p.ConnectionID]; isWaiting && mayWait(p) {
			processes[i].State = state
		}
	}
}

// logDeadlock runs under the lock table's mutex, so it only captures the statements, and another goroutine formats the record.
func (s *Server) logDeadlock(cycle []txn.LockWait) {
	if !s.deadlockLimiter.Allow() {
		return
	}
	type runningStatement struct {
		text string
		mode lexer.Mode
	}
	waits, statements := cycle[:min(len(cycle), maxLoggedWaitCount)], map[uint64]runningStatement{}
	for _, p := range s.processes.list() {
		if slices.ContainsFunc(waits, func(wait txn.LockWait) bool { return wait.Requester.SessionID == uint64(p.ConnectionID) }) {
			p.mutex.Lock()
			statements[uint64(p.ConnectionID)] = runningStatement{p.text, p.mode}
			p.mutex.Unlock()
		}
	}
	s.processes.runUnlessClosed(func() {
		s.tasks.Go(func() {
			locations, descriptions := s.config.Engine.LocateIndexes(waits), make([]string, len(waits))
			for i, wait := range waits {
				lock, running := string(wait.Kind)+" lock", statements[wait.Requester.SessionID]
				if location := locations[wait.IndexID]; location.Table != "" {
					lock += fmt.Sprintf(" in %s, index %s", location.Table, location.Index)
				}
				descriptions[i] = fmt.Sprintf("connection %d waits for %d (%s): %s;", wait.Requester.SessionID, wait.Blocker.SessionID, lock, redact(running.text, running.mode))
			}
			s.config.Logger.Warn("deadlock", "victim_connection_id", cycle[0].Requester.SessionID, "cycle_length", len(cycle), "waits", descriptions)
		})
	})
}
