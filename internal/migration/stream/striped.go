package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	// minStripeCount is the shortest backlog that is read in stripes.
	minStripeCount = 16
	// maxStripeCount bounds the intervals of a request, which the source searches linearly for each transaction.
	maxStripeCount = 4096
	// These count transactions. The default applies while their size is unknown.
	defaultStripeLength = 256
	maxStripeLength     = 4096
)

// stripeLayout divides a backlog into stripes of length transactions.
type stripeLayout struct{ connectionCount, length int }

// newStripeLayout lets a connection queue two stripes, so that it can read one while the other waits for the merge.
// transactionSize is the mean, or zero.
func newStripeLayout(options *Options, connectionCount int, transactionSize int64) stripeLayout {
	if transactionSize == 0 {
		return stripeLayout{connectionCount, defaultStripeLength}
	}
	return stripeLayout{connectionCount, int(min(max(options.getStripeQueueSize()/2/transactionSize, 1), maxStripeLength))}
}

var (
	errStripesRead    = errors.New("the striped backlog is read")
	errStripingFailed = errors.New("the backlog cannot be read in stripes")
)

// stripedStream reads a backlog on several connections, because one dump thread compresses under 200 MB/s. Each connection
// requests every nth stripe of GTIDs. GTIDs need not be in commit order, so the results are merged by their binlog positions.
// It ends with errStripesRead before the first transaction that is in no stripe. See journal/catch-up.md.
type stripedStream struct {
	// readers lacks those that have returned all of their transactions.
	readers []*stripeReader
	// current is not nil between the parts of a transaction.
	current      *stripeReader
	baseName     string
	lastPosition commitPosition
	// requiredCount is the number of transactions that must still be returned for the connections to have been worth opening.
	requiredCount int
	beforeWait    func()
	serverVersion int
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
}

// commitPosition orders the transactions of one server. It has no byte offset, because those overflow at 4 GiB.
type commitPosition struct{ fileNumber, sequenceNumber uint64 }

func (p commitPosition) isBefore(other commitPosition) bool {
	return cmp.Or(cmp.Compare(p.fileNumber, other.fileNumber), cmp.Compare(p.sequenceNumber, other.sequenceNumber)) < 0
}

// getPosition fails if the base name of the files changes, because their numbers then start again.
func (s *stripedStream) getPosition(transaction *binlog.Transaction) (commitPosition, error) {
	baseName := strings.TrimRight(transaction.FileName, "0123456789")
	fileNumber, err := strconv.ParseUint(transaction.FileName[len(baseName):], 10, 64)
	if s.baseName = cmp.Or(s.baseName, baseName); err != nil || baseName != s.baseName || transaction.SequenceNumber == 0 {
		return commitPosition{}, fmt.Errorf("%w: transaction %s has sequence_number %d in file %q",
			errStripingFailed, transaction.GTID, transaction.SequenceNumber, transaction.FileName)
	}
	return commitPosition{fileNumber, transaction.SequenceNumber}, nil
}

// stripeReader is one connection. It receives its own stripes, and every transaction that is in no stripe.
type stripeReader struct {
	stripes        gtid.Set
	remainingCount uint64
	// queue is closed when the connection ends, and err then has the cause.
	queue         chan *binlog.Transaction
	err           error
	queuedSize    *semaphore.Weighted
	maxQueuedSize int64
	// head is the next transaction, or nil if it is not received yet.
	head *binlog.Transaction
}

// assignStripes distributes the start of backlog among the connections.
func (l stripeLayout) assignStripes(backlog gtid.Set) []gtid.Set {
	sets, stripeIndex, stripeLength := make([]gtid.Set, l.connectionCount), 0, uint64(l.length)
	for origin, interval := range backlog.Intervals() {
		for first := interval.First; first <= interval.Last && stripeIndex < maxStripeCount; first += stripeLength {
			sets[stripeIndex%l.connectionCount].AddInterval(origin, gtid.Interval{First: first, Last: min(first+stripeLength-1, interval.Last)})
			stripeIndex++
		}
	}
	return sets
}

// openStripedStream returns nil if the backlog after position is short, or the source is a Transload node.
func openStripedStream(ctx context.Context, options *Options, gtidSet gtid.Set, layout stripeLayout) (*stripedStream, error) {
	conn, err := source.Connect(ctx, options.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	backlog := executed.Subtract(gtidSet)
	if err != nil || !conn.Profile().HasStripedStream || backlog.Count() < uint64(minStripeCount*layout.length) {
		return nil, err
	}
	assignments, covered := layout.assignStripes(backlog), gtidSet
	for _, stripes := range assignments {
		covered = covered.Union(stripes)
	}
	config := options.Source
	config.Compression = cmp.Or(config.Compression, source.CompressionZstd)
	ctx, cancel := context.WithCancel(ctx)
	striped := &stripedStream{serverVersion: conn.Profile().SQLVersion, cancel: cancel, requiredCount: minStripeCount * layout.length}
	for _, stripes := range assignments {
		stream, err := source.OpenBinlogStream(ctx, config, covered.Subtract(stripes))
		if err != nil {
			striped.Close()
			return nil, err
		}
		reader := newStripeReader(stripes, options.getStripeQueueSize())
		striped.readers = append(striped.readers, reader)
		striped.goroutines.Go(func() {
			defer stream.Close()
			reader.err = reader.fillQueue(ctx, stream)
			close(reader.queue)
		})
	}
	options.Logger.Info("reading a backlog in stripes", "transactions", backlog.Count(), "connections", len(assignments))
	return striped, nil
}

func newStripeReader(stripes gtid.Set, maxQueuedSize int64) *stripeReader {
	return &stripeReader{
		stripes: stripes, remainingCount: stripes.Count(), queue: make(chan *binlog.Transaction, 2*maxStripeLength),
		queuedSize: semaphore.NewWeighted(maxQueuedSize), maxQueuedSize: maxQueuedSize,
	}
}

func (r *stripeReader) getWeight(transaction *binlog.Transaction) int64 {
	return min(int64(transaction.Size), r.maxQueuedSize)
}

func (r *stripeReader) fillQueue(ctx context.Context, stream *source.BinlogStream) error {
	for {
		transaction, err := stream.Next()
		switch {
		case err != nil && IsTransient(err):
			return err
		case err != nil:
			// One connection reports the same error only after it has returned every earlier transaction.
			return fmt.Errorf("%w: %w", errStripingFailed, err)
		case transaction.Kind == binlog.KindHeartbeat:
			continue
		}
		if err := r.queuedSize.Acquire(ctx, r.getWeight(transaction)); err != nil {
			return err
		}
		select {
		case r.queue <- transaction:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// receiveHead waits until r.head is not nil.
func (r *stripeReader) receiveHead(beforeWait func()) error {
	if r.head != nil {
		return nil
	}
	if len(r.queue) == 0 {
		beforeWait()
	}
	if r.head = <-r.queue; r.head == nil {
		return r.err
	}
	r.queuedSize.Release(r.getWeight(r.head))
	return nil
}

// selectReader returns the reader whose head was committed first.
func (s *stripedStream) selectReader() (*stripeReader, error) {
	s.readers = slices.DeleteFunc(s.readers, func(reader *stripeReader) bool { return reader.remainingCount == 0 })
	var first *stripeReader
	var firstPosition commitPosition
	for _, reader := range s.readers {
		if err := reader.receiveHead(s.beforeWait); err != nil {
			return nil, err
		}
		position, err := s.getPosition(reader.head)
		if err != nil {
			return nil, err
		}
		if first == nil || position.isBefore(firstPosition) {
			first, firstPosition = reader, position
		}
	}
	isInStripe := first != nil && first.stripes.Contains(first.head.GTID)
	switch {
	case isInStripe && s.lastPosition.isBefore(firstPosition):
		s.lastPosition = firstPosition
		s.requiredCount--
		first.remainingCount--
		return first, nil
	case isInStripe || s.requiredCount > 0:
		// Reconnecting after every few transactions would be slower than one connection.
		return nil, fmt.Errorf("%w: the transaction after position %v is out of order", errStripingFailed, s.lastPosition)
	default:
		return nil, errStripesRead
	}
}

func (s *stripedStream) Next() (transaction *binlog.Transaction, err error) {
	if s.current == nil {
		s.current, err = s.selectReader()
	} else {
		err = s.current.receiveHead(s.beforeWait)
	}
	if err != nil {
		return nil, err
	}
	if transaction, s.current.head = s.current.head, nil; !transaction.HasMore {
		s.current = nil
	}
	return transaction, nil
}

func (s *stripedStream) SetBeforeWait(beforeWait func()) { s.beforeWait = beforeWait }

func (s *stripedStream) ServerVersion() int { return s.serverVersion }

func (s *stripedStream) Close() {
	s.cancel()
	s.goroutines.Wait()
}
