package server

import (
	"context"
	"io"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/plancache"
	"github.com/transload/transload/internal/store/logentry"
)

// statement is one parsed statement with its parameter values. Exactly one of engine, account and local is set.
type statement struct {
	// text is what a follower forwards. It has parameter markers only if isPrepared.
	text       string
	keyword    lexer.Token
	isPrepared bool
	parameters []wire.Value
	// preparation holds the session's settings at the time when text was parsed.
	preparation engine.Preparation
	// mode is the quoting mode of that time. Redaction in another mode could take a literal for a name.
	mode lexer.Mode
	// digestText is empty unless isPrepared.
	digestText string
	// describedFields, unless nil, receives the result columns from the leader, which then does not execute the statement.
	describedFields *[]*wire.Field
	// commitID is zero unless the current attempt to execute the statement may commit.
	commitID logentry.CommitID

	engine  *engine.Statement
	account *accounts.Statement
	local   localStatement
}

// localStatement runs on the node that the client is connected to, whatever the session's state.
type localStatement func(ctx context.Context, writer engine.ResultWriter) error

var accountEffects, localEffects = effects.Set{Kind: effects.KindAccount}, effects.Set{Kind: effects.KindNodeLocal}

// getEffects returns the effects of the text. session.resolveEffects also covers the statement that an EXECUTE names.
func (s *statement) getEffects() *effects.Set {
	switch {
	case s.engine != nil:
		return &s.engine.Effects
	case s.account != nil:
		return &accountEffects
	}
	return &localEffects
}

// getDisplayText returns the text for the process list. Statements that the engine does not parse may hold secrets.
func (s *statement) getDisplayText() string {
	switch {
	case s.keyword.Is(adminKeyword):
		return "TRANSLOAD ADMIN"
	case s.engine == nil:
		return redact(s.text, s.mode)
	}
	return s.text
}

// session executes statements on this node, for one of its clients or for a follower.
type session struct {
	server  *Server
	process *process
	engine  *engine.Session
	// holdsRemoteLocks reports the locks and temporary tables of the client's session on the leader. It is nil in that session.
	holdsRemoteLocks func() bool
	// hasCommitted is true once the client's current statement has committed a change, here or on the leader.
	hasCommitted bool
	// trackedGTIDs is the GTID set for the response to that statement, or empty.
	trackedGTIDs string
	// remoteCost is the leader's part of that statement's cost.
	remoteCost engine.StatementCost
	// hasLostRemoteLocks is true once a statement has succeeded although the session on the leader ended with locks.
	hasLostRemoteLocks bool
	// ticket is zero unless admitTransaction has admitted the current transaction.
	ticket admission.Ticket
	commitIDs
}

func (s *Server) newSession(owner *process, openLocalFile func(name string) (io.ReadCloser, error)) *session {
	created := &session{server: s, process: owner}
	options := engine.SessionOptions{
		ConnectionID: owner.ConnectionID,
		Account:      owner.Account,
		Client:       engine.Client{User: owner.User, Address: owner.Host, Capabilities: owner.Capabilities},
		TLSVersion:   owner.TLSVersion, TLSCipher: owner.TLSCipher,
		ListProcesses: created.listVisibleProcesses, Monitor: created, AdmitLeaderWork: created.admitLeaderWork,
		RecordCompletion: created.recordCompletion, ClientLifetime: owner.getClientLifetime(),
	}
	if !created.isRoot() {
		options.RefreshAccounts = func(ctx context.Context) error {
			return s.config.Cluster.ReadIndexWithProof(ctx, created.engine.GetLockSession().GetTermProof())
		}
	}
	if wire.Capabilities(owner.Capabilities).Has(mysql.CLIENT_LOCAL_FILES) {
		options.OpenLocalFile = openLocalFile
	}
	created.engine = s.config.Engine.NewSession(options)
	owner.locks.Store(created.engine.GetLockSession())
	return created
}

func (s *session) close() {
	s.engine.Close()
	s.releaseTicket()
	s.process.leaderActivity.end()
}

func (s *session) getAccess() (*accounts.Access, error) {
	set, err := s.server.getAccounts()
	if err != nil {
		return nil, err
	}
	return set.GetAccessWithRoles(s.process.Account, s.engine.Roles()), nil
}

func (s *session) checkGlobalPrivilege(anyOf accounts.Privilege, dynamic ...string) error {
	access, err := s.getAccess()
	if err != nil {
		return err
	}
	return access.CheckGlobal(anyOf, dynamic...)
}

func (s *session) getAccountSession() accounts.Session {
	return accounts.Session{Account: s.process.Account, Roles: s.engine.Roles(), Database: s.engine.GetCurrentDatabase(), Mode: s.engine.GetLexerMode(),
		NameCase: s.engine.GetNameCase()}
}

// parse parses the first statement of text. A prepared statement must be the only one.
func (s *session) parse(text string, isPrepared bool) (parsed statement, remainder string, err error) {
	defer s.recoverPanic(&err)
	cursor := lexer.NewCursor(text, s.engine.GetLexerMode())
	parsed = statement{keyword: cursor.Token, isPrepared: isPrepared, preparation: s.engine.GetPreparation(), mode: s.engine.GetLexerMode()}
	if !plancache.IsCacheable(parsed.keyword) {
		if parsed.account, remainder, err = accounts.Parse(s.getAccountSession(), text); parsed.account == nil && err == nil {
			parsed.local, remainder, err = s.parseLocalStatement(cursor)
		} else if err == nil && parsed.account.IsQuery() {
			parsed.local, parsed.account = s.newAccountQuery(parsed.account), nil
		}
	}
	switch {
	case err != nil:
	case parsed.account != nil || parsed.local != nil:
		if isPrepared && remainder != "" {
			err = engine.NewMultipleStatementsError()
		}
	case isPrepared:
		parsed.engine, err = s.engine.Prepare(text)
	default:
		parsed.engine, remainder, err = s.engine.Parse(text)
	}
	parsed.text = text[:len(text)-len(remainder)]
	return parsed, remainder, err
}

func (s *session) resolveEffects(parsed *statement) *effects.Set {
	if parsed.engine == nil {
		return parsed.getEffects()
	}
	return s.engine.ResolveEffects(parsed.engine)
}

func (s *session) needsLeader(parsed *statement) bool {
	return s.resolveEffects(parsed).NeedsLeader(s.engine.GetTransactionState())
}

// execute runs a statement on this node. An error that wraps consensus.ErrNotLeader means that nothing was executed.
func (s *session) execute(ctx context.Context, parsed *statement, writer engine.ResultWriter) (result engine.Result, err error) {
	defer s.recoverPanic(&err)
	defer s.endStatement(ctx)
	if s.hasLostLocks() {
		return result, newLocksLostError()
	}
	// A follower forwards the BEGIN of a READ ONLY transaction only to take locks.
	isForwardedBegin := s.process.forwarded != nil && parsed.getEffects().IsPlainBegin()
	startsOnLeader := false
	switch {
	case s.engine.IsPinned():
	case s.needsLeader(parsed):
		startsOnLeader, err = true, s.admitTransaction(ctx)
	case isForwardedBegin:
		startsOnLeader, err = true, s.waitUnlessBlocking(ctx)
	case !s.engine.Autocommit(): // The statement may start a READ ONLY transaction.
		_, err = s.admitReadOnlyLocks(ctx, parsed)
	}
	if err != nil {
		return result, err
	}
	if !parsed.commitID.IsZero() {
		identified := s.beginReceipts(ctx, parsed)
		defer s.endReceipts(identified)
		ctx = identified
	}
	ctx, recorder := s.beginGTIDTracking(ctx)
	defer s.endGTIDTracking(recorder, parsed)
	switch {
	case parsed.local != nil:
		return result, parsed.local(ctx, writer)
	case parsed.account != nil:
		err = s.engine.RunClientStatement(func() error { return s.executeAccountStatement(ctx, parsed.account) })
		s.auditAccountChange(parsed.account, err)
		s.hasCommitted = s.hasCommitted || s.engine.HasCommitted() || err == nil
		return result, err
	}
	// Without this check, BEGIN or CALL would start on a node whose leadership has not begun, and then fail.
	if startsOnLeader {
		if _, err := s.server.config.Pipeline.Epoch(); err != nil {
			return result, err
		}
	}
	result, err = s.engine.Execute(ctx, parsed.engine, parsed.parameters, writer)
	s.hasCommitted = s.hasCommitted || s.engine.HasCommitted()
	s.hasEndedTransaction = s.hasEndedTransaction || s.engine.HasEndedTransaction()
	switch {
	case err == nil || !s.hasLostLocks():
		return result, err
	case sqlerror.HasNumber(err, sqlerror.ErrorDuringCommit):
		return result, fatalError{err}
	}
	return result, s.newTerminationError(newLocksLostError())
}

// newTerminationError returns the error that closes the connection for cause, after a statement has run. It is the only way to replace
// the result of that statement.
func (s *session) newTerminationError(cause error) error {
	if s.hasCommitted {
		cause = engine.ConvertErrorAfterCommit(cause)
	}
	return fatalError{cause}
}

// runInternalStatement parses text, which the client did not send, and passes it to execute.
func (s *session) runInternalStatement(text string, execute func(*statement) error) error {
	parsed, _, err := s.parse(text, false)
	if err != nil {
		return err
	}
	return s.engine.RunInternalStatement(func() error { return execute(&parsed) })
}

func (s *session) endStatement(ctx context.Context) {
	admission.EndStatement(ctx)
	if !s.engine.IsPinned() {
		s.releaseTicket()
		s.process.leaderActivity.end()
	}
}

func (s *session) hasLostLocks() bool { return s.hasLostRemoteLocks || s.engine.HasLostLocks() }

// recoverPanic turns a panic outside the engine's own recovery into the statement's error.
func (s *session) recoverPanic(err *error) {
	if cause := recover(); cause != nil {
		s.server.logPanic(cause)
		*err = sqlerror.New(sqlerror.InternalError, "Internal error; the node's log has the details")
	}
}

func getStatusFlags(autocommit, inTransaction, inReadOnlyTransaction bool, mode lexer.Mode) (flags uint16) {
	if autocommit {
		flags |= mysql.SERVER_STATUS_AUTOCOMMIT
	}
	if inTransaction {
		flags |= mysql.SERVER_STATUS_IN_TRANS
	}
	if inReadOnlyTransaction {
		flags |= statusInReadOnlyTransaction
	}
	if mode.NoBackslashEscapes {
		flags |= statusNoBackslashEscapes
	}
	return flags
}

const (
	// statusNoBackslashEscapes tells a client how to escape strings.
	statusNoBackslashEscapes    = 0x0200
	statusInReadOnlyTransaction = 0x2000
)
