package txn_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// observedContext closes isWaiting when a caller is about to wait for it.
type observedContext struct {
	context.Context
	once      sync.Once
	isWaiting chan struct{}
}

func (c *observedContext) Done() <-chan struct{} {
	c.once.Do(func() { close(c.isWaiting) })
	return c.Context.Done()
}

// readWithoutResponse begins a statement that locks and reads row 10.
func (c *client) readWithoutResponse() error {
	if err := c.BeginStatement(); err != nil {
		return err
	}
	_, err := c.Get(context.Background(), c.f.table, c.f.getKey(10), forWrite)
	return err
}

func (c *client) endStatementDuring(decideCommit func()) error {
	return runDuringCommit(func(ctx context.Context) error { return c.EndStatement(ctx, nil) }, decideCommit)
}

// runDuringCommit calls decideCommit once operation waits for a commit or has returned.
func runDuringCommit(operation func(context.Context) error, decideCommit func()) error {
	ctx, result := &observedContext{Context: context.Background(), isWaiting: make(chan struct{})}, make(chan error, 1)
	go func() {
		result <- operation(ctx)
		ctx.Done()
	}()
	<-ctx.isWaiting
	decideCommit()
	return <-result
}

// queueBehindCommit returns a client whose statement began before the proposal of the pending commit that it has read.
// Every confirmation round fails.
func (f *fixture) queueBehindCommit() (reader *client, committed <-chan error) {
	holder, reader := f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(f.t, holder.add(10, 1))
	read := f.startBlocked(reader.readWithoutResponse)
	f.Log.SetPaused(true)
	f.Log.SetIsolated(true)
	committed = startCommit(holder)
	f.waitForProposals(1)
	require.NoError(f.t, <-read)
	return reader, committed
}

func TestCommitProposedDuringAStatementConfirmsTheLeader(t *testing.T) {
	f := newFixture(t, twoRows...)
	reader, committed := f.queueBehindCommit()
	require.NoError(t, reader.endStatementDuring(func() { f.Log.SetPaused(false) }))
	require.NoError(t, <-committed)
}

func TestDeposedLeaderDoesNotRespondWithARowThatItLoses(t *testing.T) {
	f := newFixture(t, twoRows...)
	reader, committed := f.queueBehindCommit()
	require.ErrorIs(t, reader.endStatementDuring(func() { f.Log.StepDown(0) }), txn.ErrLeaderChanged)
	require.ErrorIs(t, <-committed, txn.ErrLeaderChanged)
}

// A deposed leader can receive delayed acknowledgements that a quorum sent before it elected another.
func TestCommitProposedBeforeAStatementDoesNotConfirmADeposedLeader(t *testing.T) {
	f := newFixture(t, twoRows...)
	holder, reader := f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, reader.lock(20, txn.LockExclusive))
	require.NoError(t, holder.add(10, 1))
	f.Log.SetPaused(true)
	committed := startCommit(holder)
	f.waitForProposals(1)
	f.Log.SetIsolated(true)
	require.NoError(t, reader.readWithoutResponse())
	require.ErrorIs(t, reader.endStatementDuring(func() { f.Log.SetPaused(false) }), commit.ErrNoQuorum)
	require.NoError(t, <-committed)
}

func TestDeposedLeaderTakesNoSnapshotAfterAPendingCommit(t *testing.T) {
	f := newFixture(t, twoRows...)
	reader, committed := f.queueBehindCommit()
	require.ErrorIs(t, runDuringCommit(func(ctx context.Context) error {
		_, err := reader.Snapshot(ctx)
		return err
	}, func() { f.Log.SetPaused(false) }), commit.ErrNoQuorum)
	require.NoError(t, <-committed)
}

func TestLeaderDeposedDuringALockWaitDoesNotRespond(t *testing.T) {
	f := newFixture(t, twoRows...)
	first, second, third := f.begin(repeatableRead), f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, first.add(10, 1))
	secondResult := f.startBlocked(func() error { return second.lock(10, txn.LockExclusive) })
	thirdResult := f.startBlocked(func() error { return third.lock(10, txn.LockExclusive) })
	require.NoError(t, first.commit())
	require.NoError(t, <-secondResult)
	f.Log.SetIsolated(true)
	second.Rollback()
	require.ErrorIs(t, <-thirdResult, commit.ErrNoQuorum)
}

func TestTermProofConfirmsUntilALockWait(t *testing.T) {
	f := newFixture(t, twoRows...)
	session, holder := f.manager.NewSession(1), f.begin(repeatableRead)
	reader := f.begin(txn.Options{Session: session})
	require.NoError(t, holder.lock(20, txn.LockExclusive))
	f.Log.SetIsolated(true)
	session.SetTermProof(commit.TermProof{Term: f.WaitForEpoch(t).Term()})
	_, err := reader.get(10, txn.ReadOptions{})
	require.NoError(t, err)
	require.NoError(t, reader.lock(10, txn.LockExclusive))
	result := f.startBlocked(func() error { return reader.lock(20, txn.LockExclusive) })
	holder.Rollback()
	require.ErrorIs(t, <-result, commit.ErrNoQuorum)
}

func TestLocksOfAnEarlierTermRejectASnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		acquireLock func(*txn.Session, *client) error
		expected    error
	}{
		"no lock": {func(*txn.Session, *client) error { return nil }, nil},
		"row":     {func(_ *txn.Session, c *client) error { return c.lock(10, txn.LockShared) }, txn.ErrLeaderChanged},
		"table": {func(s *txn.Session, _ *client) error {
			return s.LockTables(t.Context(), []txn.TableLock{{Database: "d", Name: "t"}}, time.Minute)
		}, txn.ErrSessionLocksLost},
		"global": {func(s *txn.Session, _ *client) error { return s.AcquireGlobalReadLock(t.Context(), time.Minute) }, txn.ErrSessionLocksLost},
		"named": {func(s *txn.Session, _ *client) error {
			_, err := s.AcquireNamedLock(t.Context(), "n", time.Minute)
			return err
		}, txn.ErrSessionLocksLost},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, twoRows...)
			session := f.manager.NewSession(1)
			reader := f.begin(txn.Options{Session: session})
			require.NoError(t, test.acquireLock(session, reader))
			require.NoError(t, reader.BeginStatement())
			f.Log.StepDown(0)
			f.Log.StartTerm()
			_, err := reader.Snapshot(t.Context())
			require.ErrorIs(t, err, test.expected)
		})
	}
}
