package server

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/routing"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// The first byte of logentry.Receipt.Response. The values are stored.
const (
	// responseRepetition completes the statement by executing it again; see effects.Set.IsIdempotentCommit.
	responseRepetition byte = iota + 1
	// responseCompletion precedes an engine.Completion.
	responseCompletion
)

// maxCompletionStateSize bounds the warnings and session variables in a receipt.
const maxCompletionStateSize = 256 << 10

var repetitionResponse = []byte{responseRepetition}

// commitIDs is the part of a session that identifies its commits.
type commitIDs struct {
	// lastID is the last ID of the session's own series.
	lastID logentry.CommitID
	// reservedID is what TRANSLOAD COMMIT ID has returned for the open or next transaction, or zero. It is alone in its series,
	// so that no later commit replaces its receipt.
	reservedID logentry.CommitID
	// hasEndedTransaction is true once the client's current statement has ended a transaction, here or on the leader.
	hasEndedTransaction bool
	// runningWrite is the context of the running statement if that is a write with an ID.
	runningWrite *commit.IdentifiedContext
	// responseBuffer is reused, because the log entry has a copy.
	responseBuffer []byte
}

// newCommitID returns the ID after previous in its series, or the first of a new series if previous is zero.
func (s *Server) newCommitID(previous logentry.CommitID) logentry.CommitID {
	if previous.IsZero() {
		previous.Series = rand.Uint64()
	}
	return logentry.CommitID{
		Term: s.config.Cluster.Term(), StartIndex: s.config.Pipeline.Machine().State().AppliedIndex, Series: previous.Series, Sequence: previous.Sequence + 1,
	}
}

// assignCommitID sets parsed.commitID for one attempt to execute it.
func (c *connection) assignCommitID(parsed *statement) {
	session, inTransaction := c.session, c.inTransaction()
	switch {
	case !c.mayCommit(parsed, inTransaction):
		parsed.commitID = logentry.CommitID{}
	case !session.reservedID.IsZero():
		parsed.commitID = session.reservedID
	case parsed.engine != nil && session.engine.IsAutocommitRead(parsed.engine):
		parsed.commitID = logentry.CommitID{}
	default:
		if session.lastID = c.server.newCommitID(session.lastID); session.lastID.IsReserved() {
			session.lastID.Sequence++
		}
		parsed.commitID = session.lastID
	}
}

// releaseReservedID follows each client statement. The reserved ID ends with its transaction.
func (c *connection) releaseReservedID(parsed *statement, wasInTransaction bool, err error) {
	session := c.session
	if session.reservedID.IsZero() {
		return
	}
	// Without autocommit, a refused write starts no transaction, so the ID still belongs to the next one.
	kind := session.resolveEffects(parsed).Kind
	isOwnTransaction := kind == effects.KindWrite && session.engine.Autocommit() || kind == effects.KindDDL || kind == effects.KindAccount
	if session.hasCommitted || session.hasEndedTransaction || parsed.getEffects().IsTransactionEnd() || engine.PromisesRollback(err) ||
		!c.inTransaction() && (wasInTransaction || isOwnTransaction) {
		session.reservedID = logentry.CommitID{}
	}
}

func (s *statement) isCommitIDRequest() bool {
	cursor := lexer.NewCursor(s.text, s.mode)
	return cursor.Accept(adminKeyword, "COMMIT", "ID")
}

// announceCommitID precedes TRANSLOAD COMMIT ID, and has the leader call beginReservation if the ID is for the next transaction.
func (c *connection) announceCommitID(ctx context.Context) error {
	if !c.session.reservedID.IsZero() || c.getPlacement() != routing.Unpinned || c.proxied != nil {
		return nil
	}
	return c.session.runInternalStatement(adminKeyword+" COMMIT ID", func(announcement *statement) error {
		announcement.local = func(ctx context.Context, _ engine.ResultWriter) error { return c.session.beginReservation(ctx) }
		_, _, err := c.routeToLeader(ctx, announcement)
		return err
	})
}

// beginReservation makes a planned leader change wait for the session's next transaction as for an open one.
func (s *session) beginReservation(ctx context.Context) error {
	s.process.reservation.end()
	if err := s.process.reservation.beginAfterPause(ctx, s.server, &s.server.pause); err != nil {
		return err
	}
	_, err := s.server.config.Pipeline.Epoch()
	if err != nil {
		s.process.reservation.end()
	}
	return err
}

// showCommitID is TRANSLOAD COMMIT ID.
func (s *session) showCommitID(ctx context.Context, writer engine.ResultWriter) error {
	if s.process.forwarded != nil {
		return s.beginReservation(ctx)
	}
	if client := s.process.client; client == nil || client.proxied != nil {
		return sqlerror.NewUnsupported("TRANSLOAD COMMIT ID in a proxied session")
	}
	if s.reservedID.IsZero() {
		// The term and the applied index of the ID must be current.
		if err := s.server.config.Cluster.ReadIndex(ctx); err != nil {
			return err
		}
		s.reservedID = s.server.newCommitID(logentry.CommitID{})
	}
	clusterTag, err := s.server.getClusterTag(ctx)
	if err != nil {
		return err
	}
	return writeTable(writer, []column{newTextColumn("commit_id")}, []string{clusterTag + "-" + s.reservedID.String()})
}

// getClusterTag returns the prefix of the IDs that clients see. A standby or a restored cluster has another, because it may
// have the rows of a transaction without its receipt.
func (s *Server) getClusterTag(ctx context.Context) (string, error) {
	state, err := s.config.Pipeline.WaitForIdentity(ctx)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(state.ServerUUID[:])), nil
}

// beginReceipts returns the context under which the commits of parsed get receipts.
func (s *session) beginReceipts(ctx context.Context, parsed *statement) *commit.IdentifiedContext {
	identified := &commit.IdentifiedContext{Context: ctx, ID: parsed.commitID}
	switch {
	case s.resolveEffects(parsed).Kind == effects.KindWrite:
		s.runningWrite = identified
	case parsed.getEffects().IsIdempotentCommit():
		identified.Response = repetitionResponse
	}
	return identified
}

func (s *session) endReceipts(identified *commit.IdentifiedContext) {
	identified.EndStatement()
	s.runningWrite = nil
}

// recordCompletion is engine.SessionOptions.RecordCompletion.
func (s *session) recordCompletion(completion engine.Completion) {
	if s.runningWrite == nil {
		return
	}
	switch stateSize := len(completion.Diagnostics) + len(completion.State); {
	case stateSize == 0:
		s.responseBuffer = appendCompletion(s.responseBuffer[:0], &completion)
		s.runningWrite.Response = s.responseBuffer
	case stateSize <= maxCompletionStateSize:
		s.runningWrite.Response = appendCompletion(nil, &completion)
	default:
		s.runningWrite.Response = nil
	}
}

func appendCompletion(buffer []byte, completion *engine.Completion) []byte {
	result := &completion.Result
	buffer = wire.AppendLength(wire.AppendLength(append(buffer, responseCompletion), result.AffectedRows), result.LastInsertID)
	buffer = appendCounters(wire.AppendString(buffer, result.Info), completion.Counters)
	buffer = wire.AppendString(wire.AppendString(buffer, completion.Diagnostics), completion.State)
	if completion.HoldsLocks {
		buffer = append(buffer, 1)
	}
	return buffer
}

func decodeCompletion(response []byte) (engine.Completion, error) {
	decoder := wire.NewDecoder(response[1:])
	completion := engine.Completion{
		Result:   engine.Result{AffectedRows: decoder.ReadLength(), LastInsertID: decoder.ReadLength(), Info: string(decoder.ReadString())},
		Counters: readCounters(&decoder), Diagnostics: decoder.ReadString(), State: decoder.ReadString(),
	}
	completion.HoldsLocks = len(decoder.ReadRemaining()) > 0
	return completion, decoder.Err()
}
