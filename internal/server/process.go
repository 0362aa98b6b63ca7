package server

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/txn"
)

// maxConnectionID keeps ids positive for clients that read them as signed integers.
const maxConnectionID = 1<<31 - 1

// identity is who a session belongs to. A follower sends it to the leader with a forwarded session.
type identity struct {
	ConnectionID uint32        `json:"connection_id"`
	Account      accounts.Name `json:"account"`
	// User is the name that the client gave, and Host is its IP address.
	User         string `json:"user"`
	Host         string `json:"host"`
	Capabilities uint32 `json:"capabilities"`
	// TLSVersion and TLSCipher are empty for a connection without TLS.
	TLSVersion string `json:"tls_version,omitempty"`
	TLSCipher  string `json:"tls_cipher,omitempty"`
	// MemberID is that of the client's node in a forwarded session, and otherwise zero.
	MemberID uint64 `json:"member_id,omitempty"`
}

// process is the part of a session that other goroutines may read.
type process struct {
	identity
	// client is nil for a forwarded session.
	client *connection
	// forwarded is nil for any other session.
	forwarded *forwardedSession
	// proxyNode is the address of the node of another cluster whose proxy has opened the connection, or empty.
	proxyNode string
	// cancelEvent is set for the session of an event.
	cancelEvent context.CancelCauseFunc
	// leaderActivity is the transaction or statement that needs this node to lead.
	leaderActivity activity
	// reservation lasts from a TRANSLOAD COMMIT ID outside a transaction until the next leaderActivity.
	reservation activity
	// locks is nil until the session is open.
	locks atomic.Pointer[txn.Session]

	mutex    sync.Mutex
	database string
	// command is empty while the session is idle.
	command   string
	text      string
	mode      lexer.Mode
	changedAt time.Time
	counters  statementCounters
}

func (p *process) begin(command string, text string) {
	now := time.Now()
	p.mutex.Lock()
	p.command, p.text, p.changedAt = command, text, now
	p.mutex.Unlock()
}

func (p *process) beginStatement(parsed *statement) {
	text, commandIndex, now := parsed.getDisplayText(), findCommandIndex(parsed.keyword), time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.command, p.text, p.mode, p.changedAt = systemtable.ProcessQuery, text, parsed.mode, now
	if commandIndex >= 0 {
		p.counters.commandCounts[commandIndex]++
	}
}

// end returns the duration since begin.
func (p *process) end(database string, outcome statementOutcome) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := time.Since(p.changedAt)
	if p.command == systemtable.ProcessQuery {
		p.counters.record(duration, outcome)
	}
	p.command, p.text, p.database, p.changedAt = "", "", database, p.changedAt.Add(duration)
	return duration
}

func (p *process) describe() systemtable.Process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	description := systemtable.Process{
		ConnectionID: p.ConnectionID, User: p.User, Host: p.Host, Database: p.database,
		Command: p.command, Query: p.text, StartedAt: p.changedAt,
	}
	switch p.command {
	case "":
		description.Command = systemtable.ProcessSleep
	case systemtable.ProcessQuery:
		description.State = "running"
		// A load compresses its reads while it sees this state of MySQL.
		if p.client != nil && p.client.socket.wait.Load() == waitForWrite {
			description.State = "Sending to client"
		}
	}
	return description
}

// processList holds the sessions of a node.
type processList struct {
	mutex     sync.Mutex
	closed    bool
	processes map[*process]struct{}
	// clients holds the processes of this node's own connections.
	clients map[uint32]*process
	// lastID starts at a random value, so that ids almost never repeat after a restart or a change of ranks.
	lastID        uint32
	accountCounts map[accounts.Name]int
	// closedCounters sums the counters of the connections that have ended.
	closedCounters statementCounters
}

func newProcessList() *processList {
	return &processList{
		processes: map[*process]struct{}{}, clients: map[uint32]*process{}, accountCounts: map[accounts.Name]int{},
		lastID: rand.Uint32N(maxConnectionID),
	}
}

func (l *processList) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
}

// runUnlessClosed runs action and returns true, unless close has been called.
func (l *processList) runUnlessClosed(action func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.closed {
		action()
	}
	return !l.closed
}

// allocateConnectionID returns an ID whose remainder is the rank of this node's address among the members, so that no other node assigns it.
func (s *Server) allocateConnectionID() uint32 {
	var rank uint32
	ownAddress := s.config.Cluster.Self().PeerAddress
	for _, member := range s.config.Cluster.Members() {
		if member.PeerAddress < ownAddress {
			rank++
		}
	}
	return s.processes.allocateID(rank)
}

func (l *processList) allocateID(rank uint32) uint32 {
	const step = membership.MaximumMemberCount
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		if l.lastID = ((l.lastID/step+1)*step + rank) & maxConnectionID; l.lastID != 0 && l.clients[l.lastID] == nil {
			return l.lastID
		}
	}
}

// add registers p and returns the number of this node's connections of its account.
func (l *processList) add(p *process) int {
	p.changedAt = time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.processes[p] = struct{}{}
	if p.client != nil {
		l.clients[p.ConnectionID] = p
		l.accountCounts[p.Account]++
	}
	return l.accountCounts[p.Account]
}

func (l *processList) remove(p *process) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.processes, p)
	if p.client == nil {
		return
	}
	delete(l.clients, p.ConnectionID)
	if l.accountCounts[p.Account]--; l.accountCounts[p.Account] == 0 {
		delete(l.accountCounts, p.Account)
	}
	l.closedCounters.add(&p.counters)
}

func (l *processList) countConnections(account accounts.Name) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.accountCounts[account]
}

func (l *processList) findClient(connectionID uint32) *process {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.clients[connectionID]
}

func (l *processList) list() []*process {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.processes))
}

// listVisibleProcesses returns the processes that the session may see: all with PROCESS, else its user's own.
func (s *session) listVisibleProcesses(ctx context.Context) (descriptions []systemtable.Process) {
	seesAll := s.mayAccessOtherSessions(ctx) && s.checkGlobalPrivilege(accounts.Process) == nil
	for _, p := range s.server.processes.list() {
		if seesAll || p.Account.User == s.process.Account.User {
			descriptions = append(descriptions, p.describe())
		}
	}
	slices.SortFunc(descriptions, func(left, right systemtable.Process) int { return int(left.ConnectionID) - int(right.ConnectionID) })
	s.server.setSchemaChangeStates(descriptions)
	s.setLockWaitStates(ctx, descriptions)
	return descriptions
}

// shortProcessTextSize is the length at which SHOW PROCESSLIST without FULL cuts a statement.
const shortProcessTextSize = 100

func (s *session) newProcessListQuery(maxTextSize int) localStatement {
	columns := []column{
		{name: "Id", valueType: wire.TypeUint64}, newTextColumn("User"), newTextColumn("Host"), {name: "db", valueType: wire.TypeVarChar, isEmptyNull: true},
		newTextColumn("Command"), {name: "Time", valueType: wire.TypeInt32}, newTextColumn("State"), {name: "Info", valueType: wire.TypeVarChar, isEmptyNull: true},
	}
	return func(ctx context.Context, writer engine.ResultWriter) error {
		var rows [][]string
		for _, p := range s.listVisibleProcesses(ctx) {
			rows = append(rows, []string{
				fmt.Sprint(p.ConnectionID), p.User, p.Host, p.Database, p.Command, fmt.Sprint(p.GetElapsedSeconds()), p.State,
				truncateText(p.Query, maxTextSize),
			})
		}
		return writeTable(writer, columns, rows...)
	}
}

// maxLoggedTextSize bounds the statement text in a log record.
const maxLoggedTextSize = 1000

func redact(text string, mode lexer.Mode) string {
	return lexer.Redact(text, mode, maxLoggedTextSize)
}
