package server

import (
	"context"
	"encoding/json"
	"net"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// rowLockService carries one link for each txn.LockDelegate. Its messages are those of a forwarded session, with bodies in JSON.
const rowLockService = "sql-row-locks-1"

// remoteLocks implements txn.RemoteLocks.
type remoteLocks struct{ link *link }

func (p *readLockPeers) OpenRemoteLocks(ctx context.Context, options txn.DelegateOptions) (txn.RemoteLocks, error) {
	admission.ReleaseSlot(ctx)
	leader, leadership, err := p.server.waitForLeader(ctx, getLeaderDeadline())
	var stream net.Conn
	if err == nil {
		stream, err = p.openStream(ctx, leader, rowLockService)
	}
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	default:
		return nil, commit.ErrNoQuorum
	}
	l := p.server.newLink(p.server.ctx, stream, nil)
	go func() {
		p.server.waitForLeaderChange(l.ctx, leader.ID, leadership)
		l.close()
	}()
	_ = l.sendJSON(messageOpen, options) // The first Read reports a closed link.
	return remoteLocks{l}, nil
}

func (l *link) sendJSON(kind messageKind, body any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return l.sendMessage(append(l.beginMessage(kind), encoded...))
}

func (r remoteLocks) Read(ctx context.Context, request txn.RemoteRead) (response txn.RemoteRows, err error) {
	admission.ReleaseSlot(ctx)
	cancelled := ctx.Done()
	for err = r.link.sendJSON(messageRequest, request); err == nil; {
		select {
		case <-cancelled:
			cancelled, err = nil, r.link.sendMessage(r.link.beginMessage(messageCancel))
		case message, isOpen := <-r.link.messages:
			if !isOpen {
				return response, errLinkClosed
			}
			err = json.Unmarshal(message[1:], &response)
			return response, err
		}
	}
	return response, err
}

func (r remoteLocks) IsLost() bool { return r.link.ctx.Err() != nil }

func (r remoteLocks) Close() { r.link.endSession() }

func (s *Server) serveRowLocks(socket net.Conn) { s.serveStreams(socket, s.serveLockDelegate) }

func (s *Server) serveLockDelegate(stream net.Conn) {
	var requests requestReceiver
	requests.link = s.newLink(s.ctx, stream, requests.interceptMessage)
	defer requests.link.close()
	var options txn.DelegateOptions
	if body, err := requests.receive(messageOpen); err != nil || json.Unmarshal(body, &options) != nil {
		return
	}
	owner := &process{identity: identity{ConnectionID: uint32(options.SessionID)}}
	s.lockDelegates.add(owner)
	defer s.lockDelegates.remove(owner)
	defer owner.leaderActivity.end()
	if owner.beginUnlessBlocking(requests.link.ctx, s, s.processes) != nil {
		return
	}
	delegate := s.config.Transactions.NewLockDelegate(options)
	defer delegate.Close()
	for {
		var request txn.RemoteRead
		if body, err := requests.receive(messageRequest); err != nil || json.Unmarshal(body, &request) != nil ||
			requests.link.sendJSON(messageResponse, delegate.Read(requests.getRequestContext(), request)) != nil {
			return
		}
	}
}
