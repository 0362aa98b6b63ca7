package server

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/transport"
)

// A statement has committed if the state has a receipt of its ID. It never will if there is none, and either
//
//   - the state has an entry of a term after that of the ID, because later leaders reject the ID, or
//   - the leader of the ID's term has fenced it.

// commitFenceService carries the calls of commit.Epoch.FenceCommitID.
const commitFenceService = "sql-commit-fence-1"

// resolveCommitID returns the last receipt that id will ever have, or nil if it has committed nothing. It waits up to leaderTimeout.
func (s *Server) resolveCommitID(ctx context.Context, id logentry.CommitID) (receipt *statemachine.StoredReceipt, err error) {
	admission.ReleaseSlot(ctx)
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var lookupErr error
	readReceipt := func() (isFinal bool, err error) {
		view, err := s.config.Pipeline.ReadView(ctx)
		if err != nil {
			return false, err
		}
		defer view.Close()
		receipt, lookupErr = view.FindReceipt(id)
		return lookupErr != nil || view.AppliedTerm > id.Term || receipt != nil && len(receipt.Response) > 0, nil
	}
	err = poll.WaitUntil(ctx, func() error {
		if isFinal, err := readReceipt(); isFinal || err != nil {
			return err
		}
		if err := s.fenceOnLeader(ctx, id); err != nil {
			return err
		}
		_, err := readReceipt()
		return err
	})
	return receipt, errors.Join(err, lookupErr)
}

func (s *Server) fenceOnLeader(ctx context.Context, id logentry.CommitID) error {
	leader, leadership, err := s.config.Cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	if leader.ID == s.config.Cluster.Self().ID {
		return s.fenceCommitID(ctx, id)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leadership, cancel)()
	dial := func(ctx context.Context, _, service string) (net.Conn, error) {
		return s.config.Cluster.Dial(ctx, leader, service)
	}
	_, err = transport.Call[struct{}](ctx, dial, leader.PeerAddress, commitFenceService, id)
	return err
}

func (s *Server) serveCommitFence(socket net.Conn) {
	transport.NewCallHandler(func(ctx context.Context, id logentry.CommitID) (struct{}, error) {
		return struct{}{}, s.fenceCommitID(ctx, id)
	})(s.ctx, transport.Hello{}, socket)
}

func (s *Server) fenceCommitID(ctx context.Context, id logentry.CommitID) error {
	epoch, err := s.config.Pipeline.Epoch()
	if err != nil {
		return err
	}
	return epoch.FenceCommitID(ctx, id)
}

// resolveOutcome replaces cause, the error 1180 of parsed, with the statement's true outcome if that can be determined.
// cause is fatal if the session has lost its locks.
func (c *connection) resolveOutcome(ctx context.Context, parsed *statement, cause error) (result engine.Result, err error) {
	if parsed.commitID.IsZero() {
		return result, cause
	}
	c.session.reservedID = logentry.CommitID{}
	receipt, err := c.server.resolveCommitID(ctx, parsed.commitID)
	switch {
	case err != nil, receipt != nil && len(receipt.Response) == 0:
		return result, cause
	case receipt == nil && isFatal(cause):
		return result, newLocksLostError()
	case receipt == nil:
		c.session.engine.ClearWarnings()
		return result, newRolledBackError()
	}
	if result, err = c.completeStatement(ctx, parsed, receipt.Response); err != nil {
		return result, cause
	}
	c.session.hasCommitted, c.session.hasLostRemoteLocks = true, c.session.hasLostRemoteLocks || isFatal(cause)
	state := c.server.config.Pipeline.Machine().State()
	var own gtid.Set
	if receipt.GTIDCount > 0 {
		own.AddInterval(state.LastClientGTID().Source, gtid.Interval{First: receipt.LastGTIDNumber - receipt.GTIDCount + 1, Last: receipt.LastGTIDNumber})
	}
	c.session.trackGTIDs(own, own, parsed)
	return result, nil
}

// resolveReportedError is resolveOutcome for any error that an engine has returned. Other statements than writes and commits keep
// their error 1180, because it may also stand for changes of the session.
func (c *connection) resolveReportedError(ctx context.Context, parsed *statement, err error) (engine.Result, error) {
	if sqlerror.HasNumber(err, sqlerror.ErrorDuringCommit) && c.canResolveReportedError(parsed) {
		return c.resolveOutcome(ctx, parsed, err)
	}
	return engine.Result{}, err
}

func (c *connection) canResolveReportedError(parsed *statement) bool {
	return c.session.resolveEffects(parsed).Kind == effects.KindWrite || parsed.getEffects().IsIdempotentCommit()
}

// completeStatement does what remains of parsed after its commit.
func (c *connection) completeStatement(ctx context.Context, parsed *statement, response []byte) (engine.Result, error) {
	if response[0] == responseRepetition {
		return c.session.engine.Execute(ctx, parsed.engine, parsed.parameters, &c.encoder)
	}
	completion, err := decodeCompletion(response)
	if err != nil {
		return engine.Result{}, err
	}
	c.session.hasLostRemoteLocks = c.session.hasLostRemoteLocks || completion.HoldsLocks
	return completion.Result, c.session.engine.ApplyCompletion(completion)
}

// parseCommitStatus parses the rest of TRANSLOAD COMMIT STATUS. It needs no privilege, because an ID cannot be guessed.
func (s *session) parseCommitStatus(cursor *lexer.Cursor) (localStatement, error) {
	token := cursor.Advance()
	if token.Kind != lexer.String {
		return nil, newSyntaxError("a commit ID in quotes")
	}
	clusterTag, text, _ := strings.Cut(token.Unquote(lexer.Mode{}), "-")
	id, isValid := logentry.ParseCommitID(text)
	if !isValid || !id.IsReserved() {
		return nil, sqlerror.New(sqlerror.WrongArguments, "Incorrect commit ID %.80s; expected a result of TRANSLOAD COMMIT ID", token.Text)
	}
	return func(ctx context.Context, writer engine.ResultWriter) error {
		status, err := s.server.getCommitStatus(ctx, clusterTag, id)
		if err != nil {
			return sqlerror.New(sqlerror.OptionPrevents, "The status of commit ID %.80s is not available now: %v", token.Text, err)
		}
		return writeTable(writer, []column{newTextColumn("status")}, []string{status})
	}, nil
}

func (s *Server) getCommitStatus(ctx context.Context, clusterTag string, id logentry.CommitID) (string, error) {
	if ownTag, err := s.getClusterTag(ctx); err != nil || clusterTag != ownTag {
		return "unknown", err
	}
	switch receipt, err := s.resolveCommitID(ctx, id); {
	case errors.Is(err, statemachine.ErrReceiptExpired):
		return "expired", nil
	case err != nil:
		return "", err
	case receipt == nil:
		return "rolled back", nil
	case len(receipt.Response) == 0:
		return "unknown", nil
	}
	return "committed", nil
}
