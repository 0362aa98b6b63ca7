package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"time"

	"github.com/transload/transload/internal/consensus"
)

const (
	pauseService = "sql-pause-1"
	// maxPauseDuration ends a pause whose requester has stalled.
	maxPauseDuration = 30 * time.Second
	// pauseDialTimeout keeps a member that is down from delaying its own removal.
	pauseDialTimeout = 500 * time.Millisecond
	// removalNoticeTimeout is the time in which a removed node begins to stop.
	removalNoticeTimeout = 2 * time.Second
	maxPauseMessageSize  = 64 << 10
)

// PauseScope selects what PauseMember holds back.
type PauseScope string

const (
	// PauseClients precedes the member's removal. Its clients start no transaction, and the short ones finish.
	PauseClients PauseScope = "clients"
	// PauseEvents precedes a transfer of the member's leadership; see PauseLocalEvents.
	PauseEvents PauseScope = "events"
)

// PauseMember calls change while scope is paused on member. A member that does not answer is not paused.
func (s *Server) PauseMember(ctx context.Context, member consensus.Member, scope PauseScope, change func() error) error {
	ctx, cancel := context.WithTimeout(ctx, maxPauseDuration)
	defer cancel()
	var err error
	if member.ID == s.config.Cluster.Self().ID {
		err = s.pauseLocally(ctx, scope)
	} else {
		err = s.requestPause(ctx, member, scope)
	}
	if err != nil {
		return err
	}
	return change()
}

// requestPause returns only the member's refusal. The pause lasts until ctx ends, which closes the socket.
func (s *Server) requestPause(ctx context.Context, member consensus.Member, scope PauseScope) error {
	dialContext, cancel := context.WithTimeout(ctx, pauseDialTimeout)
	defer cancel()
	var rejection string
	if socket, err := s.config.Cluster.Dial(dialContext, member, pauseService); err == nil {
		context.AfterFunc(ctx, func() { socket.Close() })
		timeout := 2 * s.config.DrainTimeout
		if scope == PauseEvents {
			timeout += eventDrainTimeout
		}
		if socket.SetDeadline(time.Now().Add(timeout)) == nil && json.NewEncoder(socket).Encode(scope) == nil {
			_ = json.NewDecoder(io.LimitReader(socket, maxPauseMessageSize)).Decode(&rejection) // A failure leaves refusal empty.
		}
	}
	if rejection != "" {
		return errors.New(rejection)
	}
	return nil
}

func (s *Server) servePause(socket net.Conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var scope PauseScope
	if socket.SetDeadline(time.Now().Add(maxPauseDuration)) != nil || json.NewDecoder(io.LimitReader(socket, maxPauseMessageSize)).Decode(&scope) != nil {
		return
	}
	var rejection string
	if err := s.pauseLocally(ctx, scope); err != nil {
		rejection = err.Error()
	}
	if json.NewEncoder(socket).Encode(rejection) == nil {
		_, _ = io.Copy(io.Discard, socket) // Any end of the socket ends the pause.
	}
}

// pauseLocally starts a pause that lasts until ctx ends.
func (s *Server) pauseLocally(ctx context.Context, scope PauseScope) error {
	if scope == PauseEvents {
		return s.PauseLocalEvents(ctx)
	}
	pause, resume := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, func() { time.AfterFunc(removalNoticeTimeout, resume) })
	s.clientPause.Store(&pause)
	wait, cancel := context.WithTimeout(ctx, s.config.DrainTimeout)
	defer cancel()
	waitForProcesses(wait, s.processes.list(), func(p *process) bool { return p.client != nil && p.client.activity.isShort(s) })
	return nil
}

// waitForRemoval delays the start of a transaction during PauseClients. If the node is removed, the connection closes meanwhile.
func (c *connection) waitForRemoval(ctx context.Context, parsed *statement) error {
	if pause := c.server.clientPause.Load(); pause == nil || (*pause).Err() != nil || c.session.getPinReason() != "" {
		return nil
	}
	if !c.isAtChainBoundary && (c.inTransaction() || !c.session.needsLeader(parsed)) {
		return nil
	}
	return c.activity.beginAfterPause(ctx, c.server, &c.server.clientPause)
}
