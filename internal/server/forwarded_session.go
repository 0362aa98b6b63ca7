package server

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
)

// forwardedSession is the leader's end of a link. Closing the link rolls back its transaction and releases its locks.
type forwardedSession struct {
	requestReceiver
	session *session
	// stateVersion is the version of the session state that the follower has.
	stateVersion uint64
	encoder      wire.ResultEncoder
	localFile    *localFile
	lifetime     clientLifetime
}

// requestReceiver reads the requests of a link, and lets the follower cancel them.
type requestReceiver struct {
	link *link
	// requestCtx is set by the link's reader before a request is queued, so a cancellation cannot overtake it.
	requestMutex  sync.Mutex
	requestCtx    context.Context
	cancelRequest context.CancelFunc
}

func (s *Server) serveForwardedSession(socket net.Conn) {
	f := &forwardedSession{lifetime: newClientLifetime()}
	f.link = s.newLink(s.config.Scheduler.WithTask(s.ctx), socket, f.interceptMessage)
	defer f.link.close()
	owner := &process{forwarded: f}
	if body, err := f.receive(messageOpen); err != nil || json.Unmarshal(body, &owner.identity) != nil {
		return
	}
	s.forwardedSessionCount.Add(1)
	defer s.forwardedSessionCount.Add(-1)
	f.session = s.newSession(owner, f.openLocalFile)
	defer f.session.close()
	s.processes.add(owner)
	defer s.processes.remove(owner)
	for f.serveRequest() == nil {
	}
}

func (f *forwardedSession) interceptMessage(l *link, kind messageKind) bool {
	if kind == messageDisconnect {
		f.lifetime.end()
		return true
	}
	return f.requestReceiver.interceptMessage(l, kind)
}

func (r *requestReceiver) interceptMessage(l *link, kind messageKind) bool {
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	switch {
	case (kind == messageRequest || kind == messageProvenRequest || kind == messagePredictedRequest) && (r.requestCtx == nil || r.requestCtx.Err() != nil):
		r.requestCtx, r.cancelRequest = context.WithCancel(l.ctx)
	case kind == messageCancel && r.cancelRequest != nil:
		r.cancelRequest()
	}
	return kind == messageCancel
}

func (r *requestReceiver) receive(expected messageKind) ([]byte, error) {
	_, body, err := r.receiveAnyOf(expected)
	return body, err
}

func (r *requestReceiver) receiveAnyOf(expected ...messageKind) (messageKind, []byte, error) {
	message, isOpen := <-r.link.messages
	if !isOpen || !slices.Contains(expected, messageKind(message[0])) || r.link.ctx.Err() != nil {
		r.link.close()
		return 0, nil, errLinkClosed
	}
	return messageKind(message[0]), message[1:], nil
}

func (r *requestReceiver) getRequestContext() context.Context {
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	return r.requestCtx
}

// serveRequest returns an error if the link must close.
func (f *forwardedSession) serveRequest() error {
	kind, body, err := f.receiveAnyOf(messageRequest, messageProvenRequest, messagePredictedRequest)
	if err != nil {
		return err
	}
	proof, body := splitTermProof(kind, body)
	var predicted *engine.Result
	if kind == messagePredictedRequest {
		predicted, body = splitPrediction(body)
	}
	if len(body) == 0 {
		return io.EOF
	}
	f.session.engine.GetLockSession().SetTermProof(proof)
	received, err := decodeRequest(body)
	if err != nil {
		return err
	}
	engine := f.session.engine
	if len(received.state) > 0 {
		if err := engine.ImportState(received.state); err != nil {
			return err
		}
		f.stateVersion = engine.StateVersion()
	}
	engine.SetCounters(received.counters)
	if received.reportsUsedObjects {
		engine.ReportSharedReads(received.usedObjects)
	} else {
		engine.PreventTransactionRestart()
	}
	if engine.InTransaction() {
		engine.GetLockSession().AdoptReadLocks(received.readLocks)
	}
	readOnlyTransaction := engine.GetReadOnlyTransaction()
	f.session.hasCommitted, f.session.trackedGTIDs = false, ""
	f.session.hasEndedTransaction = false
	reply, err := f.execute(&received, predicted != nil)
	reply.hasEndedTransaction, reply.cost = f.session.hasEndedTransaction, engine.TakeCost()
	if predicted != nil {
		return f.verifyPrediction(*predicted, reply.result, err)
	}
	if failpoint.Enabled && f.session.hasCommitted {
		failpoint.Trigger("after-forwarded-commit")
	}
	reply.hasNoCommit, reply.trackedGTIDs = !f.session.hasCommitted, f.session.trackedGTIDs
	if err != nil {
		if f.link.ctx.Err() != nil || f.session.server.ctx.Err() != nil {
			return errLinkClosed // The error may be only the interruption. The follower derives the outcome itself.
		}
		reply.failure, reply.isNotLeader, reply.isFatal = *toSQLError(err), isNotExecuted(err), isFatal(err)
	}
	reply.remoteState = remoteState{isPinned: engine.IsPinned(), inTransaction: engine.InTransaction(), holdsLocks: engine.HoldsLocks(), hasTemporaryTables: engine.HasTemporaryTables()}
	reply.inReadOnlyTransaction = engine.GetTransactionState().IsReadOnly
	reply.hasKeptReadOnlyTransaction = readOnlyTransaction != nil && engine.GetReadOnlyTransaction() == readOnlyTransaction
	reply.counters, reply.snapshot = engine.Counters(), engine.ShareSnapshot()
	if version := engine.StateVersion(); version != f.stateVersion {
		if reply.state, err = engine.ExportState(); err != nil {
			return err
		}
		f.stateVersion = version
	}
	if err := f.queuePredictionBasis(); err != nil {
		return err
	}
	return f.link.sendMessage(reply.append(f.link.beginMessage(messageResponse)))
}

func (f *forwardedSession) parseRequest(received *request) (statement, error) {
	if received.preparation != nil {
		defer f.session.engine.EnterPreparation(*received.preparation)()
	}
	parsed, _, err := f.session.parse(received.text, received.isPrepared)
	if parsed.engine != nil && received.binding.Collation != 0 {
		parsed.engine.SetBinding(received.binding)
		err = parsed.engine.ImportHistory(received.history)
	}
	return parsed, err
}

func (f *forwardedSession) execute(received *request, isPredicted bool) (reply response, err error) {
	ctx := f.getRequestContext()
	if received.beginsTransaction {
		if err := f.executeDeferredBegin(ctx); err != nil {
			return reply, err
		}
	}
	parsed, err := f.parseRequest(received)
	if err != nil {
		return reply, err
	}
	if received.isDescription && parsed.engine != nil {
		fields, err := f.session.engine.Describe(ctx, parsed.engine)
		described := &description{fields: fields, binding: parsed.engine.GetBinding(), parameterTypes: parsed.engine.ParameterTypes}
		return response{description: described, history: parsed.engine.ExportHistory()}, err
	}
	if parsed.commitID = received.commitID; parsed.isPrepared {
		parsed.parameters = received.parameters
	}
	session, owner, mode := f.session.engine, f.session.process, f.session.engine.GetLexerMode()
	f.encoder = wire.ResultEncoder{
		Packets: f, Capabilities: wire.Capabilities(owner.Capabilities), Binary: parsed.isPrepared,
		Status: getStatusFlags(session.Autocommit(), session.InTransaction(), session.GetTransactionState().IsReadOnly, mode),
	}
	f.describeForwardedStatement(&parsed, isPredicted)
	owner.beginStatement(&parsed)
	reply.result, err = f.session.execute(ctx, &parsed, &f.encoder)
	owner.end(session.GetCurrentDatabase(), statementOutcome{})
	if f.localFile != nil {
		_ = f.localFile.Close() // A failure has closed the link.
		f.localFile = nil
	}
	if parsed.isPrepared && parsed.engine != nil {
		if history := parsed.engine.ExportHistory(); !bytes.Equal(history, received.history) {
			reply.history = history
		}
	}
	return reply, err
}

// BeginPacket implements wire.PacketWriter.
func (f *forwardedSession) BeginPacket() []byte { return f.link.beginMessage(messageResultPacket) }

// EndPacket implements wire.PacketWriter.
func (f *forwardedSession) EndPacket(buffer []byte) error { return f.link.queueMessage(buffer) }

func (f *forwardedSession) openLocalFile(name string) (io.ReadCloser, error) {
	f.localFile = &localFile{readChunk: func() ([]byte, error) { return f.receive(messageFileChunk) }}
	return f.localFile, f.link.sendMessage(append(f.link.beginMessage(messageFileRequest), name...))
}
