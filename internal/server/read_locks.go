package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/transport"
	"github.com/transload/transload/internal/txn"
)

const (
	// readLockService carries the calls of txn.Peers.
	readLockService = "sql-read-locks-1"
	// readLockTimeout bounds the delay that a stalled follower adds to DDL or LOCK TABLES.
	readLockTimeout = 2 * time.Second
)

// readLockCall has exactly one field set. The locks of Request last until its stream closes.
type readLockCall struct {
	Query   *txn.ReaderQuery     `json:"query,omitempty"`
	Request *txn.ReadLockRequest `json:"request,omitempty"`
}

// readLockPeers implements txn.Peers.
type readLockPeers struct {
	server *Server
	// connections maps a peerService to its *peerConnection.
	connections sync.Map
	// stalledMembers has the IDs of the members that probeMember is calling.
	stalledMembers sync.Map
}

type peerService struct {
	memberID uint64
	service  string
}

func (p *readLockPeers) openStream(ctx context.Context, member consensus.Member, service string) (net.Conn, error) {
	stored, _ := p.connections.LoadOrStore(peerService{member.ID, service}, &peerConnection{})
	return stored.(*peerConnection).openStream(ctx, p.server, member, service)
}

func (p *readLockPeers) ListReaders(ctx context.Context, query txn.ReaderQuery) (readers []txn.Reader) {
	members := p.server.config.Cluster.Members()
	results := make(chan []txn.Reader, len(members))
	for _, member := range members {
		go func() { results <- p.listMemberReaders(ctx, member, query) }()
	}
	for range members {
		readers = append(readers, <-results...)
	}
	return readers
}

func (p *readLockPeers) listMemberReaders(ctx context.Context, member consensus.Member, query txn.ReaderQuery) []txn.Reader {
	cluster := p.server.config.Cluster
	if _, isStalled := p.stalledMembers.Load(member.ID); isStalled || member.ID == cluster.Self().ID || !cluster.IsReachable(member.ID) {
		return nil
	}
	// A failed member must not block DDL, so its readers lose their locks.
	return query.PollMember(member.ID, func() ([]txn.Reader, error) {
		startTime := time.Now()
		readers, err := p.callMember(ctx, member, query)
		if err != nil && ctx.Err() == nil && time.Since(startTime) > readLockTimeout/2 {
			if _, isProbed := p.stalledMembers.LoadOrStore(member.ID, true); !isProbed {
				go p.probeMember(member)
			}
		}
		return readers, err
	})
}

func (p *readLockPeers) callMember(ctx context.Context, member consensus.Member, query txn.ReaderQuery) ([]txn.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, readLockTimeout)
	defer cancel()
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return p.openStream(ctx, member, readLockService)
	}
	return transport.Call[[]txn.Reader](ctx, dial, member.PeerAddress, readLockService, readLockCall{Query: &query})
}

// probeMember keeps statements from waiting for member until it answers, or is unreachable and so skipped in any case.
func (p *readLockPeers) probeMember(member consensus.Member) {
	defer p.stalledMembers.Delete(member.ID)
	for ctx := p.server.ctx; p.server.config.Cluster.IsReachable(member.ID); {
		if _, err := p.callMember(ctx, member, txn.ReaderQuery{}); err == nil || poll.Sleep(ctx, readLockTimeout/10) != nil {
			return
		}
	}
}

func (p *readLockPeers) AcquireReadLocks(ctx context.Context, request txn.ReadLockRequest) (txn.ReadGrant, error) {
	admission.ReleaseSlot(ctx)
	request.MemberID = p.server.config.Cluster.Self().ID
	callContext, cancel := context.WithCancel(ctx)
	isUnlocked, err := p.requestReadLocks(callContext, cancel, request)
	if err == nil {
		return txn.ReadGrant{Release: cancel, IsUnlocked: isUnlocked}, nil
	}
	if cancel(); ctx.Err() != nil {
		return txn.ReadGrant{}, context.Cause(ctx)
	}
	return txn.ReadGrant{}, decodeReadLockError(err)
}

// readLockErrors has the error of each code on readLockService. The codes are part of the peer protocol, and stay as they
// are when a message changes. MySQL's numbers cannot serve as codes, because a leader change is also 1213.
var readLockErrors = map[transport.RemoteError]error{
	"ERROR 1205 (HY000): Lock wait timeout exceeded; try restarting transaction":                                 txn.ErrLockWaitTimeout,
	"ERROR 1213 (40001): Deadlock found when trying to get lock; try restarting transaction":                     txn.ErrDeadlock,
	"ERROR 3572 (HY000): Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.": txn.ErrLockNotAvailable,
}

func encodeReadLockError(err error) error {
	for code, rejection := range readLockErrors {
		if errors.Is(err, rejection) {
			return code
		}
	}
	return err
}

func decodeReadLockError(err error) error {
	code, _ := errors.AsType[transport.RemoteError](err)
	return cmp.Or(readLockErrors[code], consensus.ErrNotLeader)
}

// requestReadLocks keeps its stream open until ctx ends. It calls cancel if the leader changes during the wait.
func (p *readLockPeers) requestReadLocks(ctx context.Context, cancel func(), request txn.ReadLockRequest) (isUnlocked bool, err error) {
	leader, leadership, err := p.server.waitForLeader(ctx, time.Now().Add(handoverGracePeriod))
	if err != nil || leader.ID == p.server.config.Cluster.Self().ID {
		return false, errNoLeader
	}
	go func() {
		p.server.waitForLeaderChange(ctx, leader.ID, leadership)
		cancel()
	}()
	stream, err := p.openStream(ctx, leader, readLockService)
	if err != nil {
		return false, err
	}
	context.AfterFunc(ctx, func() { stream.Close() })
	return transport.Exchange[bool](stream, readLockCall{Request: &request})
}

func (s *Server) serveReadLocks(socket net.Conn) { s.serveStreams(socket, s.serveReadLockCall) }

func (s *Server) serveReadLockCall(stream net.Conn) {
	switch call, err := transport.ReadJSON[readLockCall](stream); {
	case err != nil:
	case call.Query != nil:
		_ = transport.WriteResult(stream, s.config.Transactions.ListReaders(*call.Query), nil) // The caller sees a broken stream.
	case call.Request != nil:
		s.holdReadLocks(stream, *call.Request)
	}
}

func (s *Server) holdReadLocks(stream net.Conn, request txn.ReadLockRequest) {
	ctx, cancel := context.WithCancel(s.ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, stream) // Any end of the stream ends the request.
	}()
	granted, err := s.config.Transactions.AcquireReadLocks(ctx, request)
	_ = transport.WriteResult(stream, granted.IsUnlocked, encodeReadLockError(err)) // A broken stream cancels ctx.
	if err == nil {
		_ = poll.Sleep(ctx, readLockTimeout) // The follower normally closes the stream first.
		granted.Release()
	}
}
