package server

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	killService        = "sql-kill-1"
	killTimeout        = 2 * time.Second
	maxKillMessageSize = 4 << 10
)

type killRequest struct {
	ConnectionID uint32 `json:"connection_id"`
	QueryOnly    bool   `json:"query_only"`
	// User may kill its own connections, and any other if AnyUser is set.
	User    string `json:"user"`
	AnyUser bool   `json:"any_user"`
	// LacksSystemUser protects the connections of accounts with SYSTEM_USER. SUPER, which can remove whole nodes, counts as that privilege.
	LacksSystemUser bool `json:"lacks_system_user,omitempty"`
	// ForwardedID, unless zero, replaces the other fields. It names a connection of the sender whose forwarded statement must end.
	ForwardedID uint32 `json:"forwarded_id,omitempty"`
}

type killOutcome string

const (
	killDone     killOutcome = "done"
	killDenied   killOutcome = "denied"
	killNotFound killOutcome = "not_found"
)

func (s *session) parseKill(cursor *lexer.Cursor) (localStatement, error) {
	queryOnly := !cursor.Accept("CONNECTION") && cursor.Accept("QUERY")
	if token := cursor.Token; strings.HasPrefix(token.Text, "@") || token.Text == "?" || token.Kind == lexer.Word && cursor.Peek().Is("(") {
		return nil, sqlerror.NewUnsupported("KILL with an expression instead of a literal connection id")
	}
	connectionID, err := strconv.ParseUint(strings.Trim(cursor.Advance().Text, `'"`), 10, 64)
	if err != nil {
		return nil, newSyntaxError("a connection id")
	}
	return func(ctx context.Context, _ engine.ResultWriter) error { return s.kill(ctx, connectionID, queryOnly) }, nil
}

// kill finds the connection on any node, since a load balancer may send KILL to another node than its target's.
func (s *session) kill(ctx context.Context, connectionID uint64, queryOnly bool) error {
	outcome := killNotFound
	if connectionID <= maxConnectionID {
		request := killRequest{
			ConnectionID: uint32(connectionID), QueryOnly: queryOnly, User: s.process.Account.User,
			AnyUser:         s.mayAccessOtherSessions(ctx) && s.checkGlobalPrivilege(accounts.Super, "CONNECTION_ADMIN") == nil,
			LacksSystemUser: s.checkGlobalPrivilege(accounts.Super, "SYSTEM_USER") != nil,
		}
		if outcome = s.server.killLocal(request); outcome == killNotFound {
			outcome = s.server.killOnPeers(ctx, request)
		}
	}
	switch outcome {
	case killDone:
		return ctx.Err() // A session that kills its own statement gets error 1317.
	case killDenied:
		return sqlerror.New(sqlerror.KillDenied, "You are not owner of thread %d", connectionID)
	}
	return sqlerror.New(sqlerror.NoSuchThread, "Unknown thread id: %d", connectionID)
}

func (s *Server) killLocal(request killRequest) killOutcome {
	if request.ForwardedID != 0 {
		for _, p := range s.processes.list() {
			if p.forwarded != nil && p.ConnectionID == request.ForwardedID {
				p.forwarded.interceptMessage(p.forwarded.link, messageCancel)
			}
		}
		return killDone
	}
	target := s.processes.findClient(request.ConnectionID)
	if target == nil {
		target = s.processes.findEvent(request.ConnectionID)
	}
	switch {
	case target == nil:
		return killNotFound
	case target.Account.User != request.User && (!request.AnyUser || request.LacksSystemUser && s.isSystemUser(target.Account)):
		return killDenied
	case target.cancelEvent != nil:
		target.cancelEvent(nil)
	case request.QueryOnly:
		target.client.cancelCommand()
	default:
		target.client.close()
	}
	return killDone
}

func (s *Server) isSystemUser(name accounts.Name) bool {
	set, err := s.getAccounts()
	return err != nil || set.GetAccess(name).HasGlobal(0, "SYSTEM_USER")
}

func (s *Server) killOnPeers(ctx context.Context, request killRequest) killOutcome {
	ctx, cancel := context.WithTimeout(ctx, killTimeout)
	defer cancel()
	members := s.config.Cluster.Members()
	outcomes := make(chan killOutcome, len(members))
	for _, member := range members {
		go func() { outcomes <- s.killOnPeer(ctx, member, request) }()
	}
	for range members {
		if outcome := <-outcomes; outcome != killNotFound {
			return outcome
		}
	}
	return killNotFound
}

// cancelForwardedStatement has the effect of messageCancel, without using the link.
func (s *Server) cancelForwardedStatement(leaderID uint64, connectionID uint32) {
	ctx, cancel := context.WithTimeout(s.ctx, killTimeout)
	defer cancel()
	if leader, isKnown := s.config.Cluster.Leader(); isKnown && leader.ID == leaderID {
		s.killOnPeer(ctx, leader, killRequest{ForwardedID: connectionID})
	}
}

func (s *Server) killOnPeer(ctx context.Context, member consensus.Member, request killRequest) killOutcome {
	if member.ID == s.config.Cluster.Self().ID {
		return killNotFound
	}
	socket, err := s.config.Cluster.Dial(ctx, member, killService)
	if err != nil {
		return killNotFound
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var outcome killOutcome
	if json.NewEncoder(socket).Encode(request) != nil || json.NewDecoder(io.LimitReader(socket, maxKillMessageSize)).Decode(&outcome) != nil {
		return killNotFound
	}
	return outcome
}

func (s *Server) serveKill(socket net.Conn) {
	var request killRequest
	if socket.SetDeadline(time.Now().Add(killTimeout)) == nil && json.NewDecoder(io.LimitReader(socket, maxKillMessageSize)).Decode(&request) == nil {
		_ = json.NewEncoder(socket).Encode(s.killLocal(request)) // Without a reply the sender reports an unknown id.
	}
}
