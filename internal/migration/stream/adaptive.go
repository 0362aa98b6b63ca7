package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	policyInterval   = time.Second
	baselineDuration = policyInterval / 2
)

// adaptiveStream reads on one connection or on a stripedStream. It changes between two transactions, from the set that it
// has returned, so the later stages continue meanwhile.
type adaptiveStream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	options *Options
	server  serverProcess

	// Only the caller of Next uses these.
	current         transactionStream
	beforeWait      func()
	isInTransaction bool
	serverVersion   int
	// lastEvent and lastDigest describe the last returned transaction, if any.
	lastEvent  binlog.GTIDEvent
	lastDigest uint64
	// dispatchTime is what the running call of Next has spent in beforeWait.
	dispatchTime time.Duration

	// requestedCount is the number of connections to change to, or zero.
	requestedCount atomic.Int32
	controller     sync.WaitGroup

	// The caller of Next writes the remaining fields under mutex.
	mutex           sync.Mutex
	gtidSet         gtid.Set
	connectionCount int
	counters        readCounters
}

type readCounters struct {
	transactionCount, byteCount int64
	// waitTime is spent waiting for the source and framing its events.
	waitTime time.Duration
}

func openAdaptiveStream(ctx context.Context, options *Options, server serverProcess, gtidSet gtid.Set) (*adaptiveStream, error) {
	s := &adaptiveStream{options: options, server: server, gtidSet: gtidSet.Clone()}
	s.ctx, s.cancel = context.WithCancel(ctx)
	if err := s.openConnections(options.Source.StreamConnectionCount); err != nil {
		s.cancel()
		return nil, err
	}
	s.serverVersion = s.current.ServerVersion()
	if options.Source.StreamConnectionCount == 0 {
		s.controller.Go(s.controlConnections)
	}
	return s, nil
}

// openConnections uses one connection if the backlog cannot be read on connectionCount.
func (s *adaptiveStream) openConnections(connectionCount int) error {
	if connectionCount > 1 {
		layout := newStripeLayout(s.options, connectionCount, s.counters.byteCount/max(s.counters.transactionCount, 1))
		if striped, err := openStripedStream(s.ctx, s.options, s.gtidSet, layout); err != nil {
			s.options.Logger.Warn("the stream continues on one connection", "cause", err)
		} else if striped != nil {
			s.replaceStream(striped, connectionCount)
			return nil
		}
	}
	if s.connectionCount == 1 {
		return nil
	}
	single, err := source.OpenBinlogStream(s.ctx, s.options.Source, s.gtidSet)
	if err == nil {
		s.replaceStream(single, 1)
	}
	return err
}

func (s *adaptiveStream) replaceStream(opened transactionStream, connectionCount int) {
	if s.current != nil {
		s.current.Close()
	}
	opened.SetBeforeWait(func() {
		startTime := time.Now()
		s.beforeWait()
		s.dispatchTime += time.Since(startTime)
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current, s.connectionCount = opened, connectionCount
}

// changeConnections leaves every failure to the Follower, which reconnects from the committed set and reports a lasting cause.
func (s *adaptiveStream) changeConnections(connectionCount int) error {
	previous := s.current
	// The address may lead to another server by now.
	err := CheckGTIDSet(s.ctx, s.options.Source, s.gtidSet)
	if err == nil {
		err = s.openConnections(connectionCount)
	}
	if err == nil && s.current != previous {
		err = s.checkLastTransaction()
	}
	if err == nil && s.current.ServerVersion() != s.serverVersion {
		err = fmt.Errorf("the source has version %d, expected %d", s.current.ServerVersion(), s.serverVersion)
	}
	if err != nil {
		return fmt.Errorf("change the stream's connections: %s: %w", err.Error(), source.ErrRetry)
	}
	return nil
}

// checkLastTransaction is Follower.checkBinlogEnd for new connections that continue after returned transactions.
func (s *adaptiveStream) checkLastTransaction() error {
	if s.lastEvent.GTID.Number == 0 {
		return errors.New("the previous connections have returned no transaction")
	}
	last := s.server.newBinlogEnd(s.lastEvent, s.lastDigest)
	current, err := readBinlogEnd(s.ctx, s.options.Source, s.server, last.GTID)
	if err == nil && current.transactionIdentity != last.transactionIdentity {
		return fmt.Errorf("the source's binlog no longer has transaction %s", last.Description)
	}
	return err
}

func (s *adaptiveStream) Next() (*binlog.Transaction, error) {
	startTime := time.Now()
	s.dispatchTime = 0
	transaction, err := s.readTransaction()
	if err != nil || transaction.Kind == binlog.KindHeartbeat {
		return transaction, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.byteCount += int64(transaction.Size)
	s.counters.waitTime += time.Since(startTime) - s.dispatchTime
	if s.isInTransaction = transaction.HasMore; !transaction.HasMore {
		s.counters.transactionCount++
		s.gtidSet.Add(transaction.GTID)
		s.lastEvent, s.lastDigest = transaction.GTIDEvent, transaction.Digest
	}
	return transaction, nil
}

func (s *adaptiveStream) readTransaction() (*binlog.Transaction, error) {
	if requested := s.requestedCount.Load(); requested != 0 && !s.isInTransaction {
		if err := s.changeConnections(int(requested)); err != nil {
			return nil, err
		}
		s.requestedCount.CompareAndSwap(requested, 0)
	}
	for {
		transaction, err := s.current.Next()
		if !errors.Is(err, errStripesRead) {
			return transaction, err
		}
		if err := s.changeConnections(s.connectionCount); err != nil {
			return nil, err
		}
	}
}

// takeSample describes the time that wait takes.
func (s *adaptiveStream) takeSample(wait func() error) (readSample, error) {
	s.mutex.Lock()
	first, startTime := s.counters, time.Now()
	s.mutex.Unlock()
	if err := wait(); err != nil {
		return readSample{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seconds := time.Since(startTime).Seconds()
	sample := readSample{
		connectionCount: cmp.Or(int(s.requestedCount.Load()), s.connectionCount),
		bytesPerSecond:  float64(s.counters.byteCount-first.byteCount) / seconds,
		waitShare:       (s.counters.waitTime - first.waitTime).Seconds() / seconds,
	}
	end := cmp.Or(s.options.Until, s.options.Progress.sourceGTIDSet.Load())
	if readCount := s.counters.transactionCount - first.transactionCount; end != nil && readCount > 0 {
		sample.backlogSeconds = seconds * float64(end.Subtract(s.gtidSet).Count()) / float64(readCount)
	}
	return sample, nil
}

func (s *adaptiveStream) controlConnections() {
	var policy connectionPolicy
	for {
		sample, err := s.takeSample(func() error { return poll.Sleep(s.ctx, policyInterval) })
		if err != nil {
			return
		}
		if sample.connectionCount > 1 || !policy.shouldStartProbe(sample) {
			continue
		}
		running := &probe{singleRate: sample.bytesPerSecond}
		if err := s.runProbe(running); err != nil && s.ctx.Err() == nil {
			s.options.Logger.Warn("the stream continues on one connection", "cause", err)
			s.requestedCount.Store(1)
		}
		policy.finishProbe(running)
	}
}

// runProbe returns when the stream is on one connection again, or has been asked to be.
func (s *adaptiveStream) runProbe(running *probe) error {
	isHealthy, wait := true, func() error { return poll.Sleep(s.ctx, policyInterval) }
	if !s.options.Source.IgnoresHealth {
		probe, err := source.OpenHealthProbe(s.ctx, s.options.Source, baselineDuration)
		if err != nil {
			return err
		}
		defer probe.Close()
		wait = func() (err error) {
			isHealthy, err = probe.CheckHealth(s.ctx, policyInterval)
			return err
		}
	}
	s.requestedCount.Store(automaticConnectionCount)
	for {
		sample, err := s.takeSample(wait)
		if err != nil {
			return err
		}
		count, reason := running.selectConnectionCount(sample, isHealthy)
		if count < sample.connectionCount {
			s.options.Logger.Info("the stream uses fewer connections", "connections", count, "reason", reason)
			s.requestedCount.Store(int32(count))
		}
		if count == 1 {
			return nil
		}
	}
}

func (s *adaptiveStream) SetBeforeWait(beforeWait func()) { s.beforeWait = beforeWait }

func (s *adaptiveStream) ServerVersion() int { return s.serverVersion }

// Close must not be called during Next.
func (s *adaptiveStream) Close() {
	s.cancel()
	s.controller.Wait()
	s.current.Close()
}
