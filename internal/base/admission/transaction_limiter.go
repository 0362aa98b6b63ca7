package admission

import (
	"container/list"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

// ErrOverloaded means that a transaction has waited for about as long as its client is expected to.
var ErrOverloaded = errors.New("the transaction was not admitted in time")

const (
	minTransactionsPerProcessor = 32
	// At each controlInterval the limit falls by one limitStepDivisor-th if a runnable goroutine, and so also one of Raft, waits
	// for longer than maxSchedulingDelay. Otherwise it rises by one for each processor, so a short stall does not admit all waiters.
	limitStepDivisor                    = 16
	controlInterval, maxSchedulingDelay = 10 * time.Millisecond, 5 * time.Millisecond
	// A transaction counts in its generation and the next, so that idle and blocked ones do not exclude others.
	generationDuration = 500 * time.Millisecond
	// After maxOrderedWait, or half of the queue's timeout, the oldest waiter may be about to give up. It then gets only every
	// oldestPeriod-th ticket, and the newest the others.
	maxOrderedWait, oldestPeriod = 2 * time.Second, 4
)

// TransactionLimiter delays new transactions while the processors are saturated, so that open ones and consensus run first.
// It rejects transactions early only once clients give up. It is safe for concurrent use. See journal/overload.md.
type TransactionLimiter struct {
	minLimit               int
	measureSchedulingDelay func() time.Duration

	mutex sync.Mutex
	limit int
	// openCounts is indexed by the parity of the generation.
	openCounts    [2]int
	generation    Ticket
	waiters       list.List // of *transactionWaiter, oldest first
	admittedCount int
	isControlling bool
	queueTimeout  queueTimeout
}

// Ticket is the generation of an admitted transaction. It is never zero.
type Ticket uint64

type transactionWaiter struct {
	startTime time.Time
	// result receives zero for a rejection.
	result chan Ticket
}

// NewTransactionLimiter returns a limiter for processorCount processors.
func NewTransactionLimiter(processorCount int) *TransactionLimiter {
	minLimit := minTransactionsPerProcessor * processorCount
	return &TransactionLimiter{minLimit: minLimit, limit: minLimit, generation: 1, measureSchedulingDelay: measureSchedulingDelay}
}

// measureSchedulingDelay passes through the global run queue, as a goroutine does that the network has woken.
func measureSchedulingDelay() time.Duration {
	startTime := time.Now()
	runtime.Gosched()
	return time.Since(startTime)
}

// Acquire returns a ticket for Release, ErrOverloaded, or the error of ctx.
func (l *TransactionLimiter) Acquire(ctx context.Context) (Ticket, error) {
	l.mutex.Lock()
	if l.countOpen() < l.limit {
		defer l.mutex.Unlock()
		return l.issueTicket(), nil
	}
	w := &transactionWaiter{startTime: time.Now(), result: make(chan Ticket, 1)}
	element := l.waiters.PushBack(w)
	if !l.isControlling {
		l.isControlling = true
		go l.controlLimit()
	}
	l.mutex.Unlock()
	ReleaseSlot(ctx)
	select {
	case ticket := <-w.result:
		if ticket == 0 {
			return 0, ErrOverloaded
		}
		return ticket, nil
	case <-ctx.Done():
		l.abandonWait(w, element)
		return 0, ctx.Err()
	}
}

func (l *TransactionLimiter) abandonWait(w *transactionWaiter, element *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiters.Remove(element); len(w.result) > 0 {
		l.releaseLocked(<-w.result)
	}
	l.queueTimeout.recordAbandonment(time.Since(w.startTime))
}

// GetWaiterCount returns the number of transactions that wait for a ticket.
func (l *TransactionLimiter) GetWaiterCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.waiters.Len()
}

// Release ends the transaction of ticket.
func (l *TransactionLimiter) Release(ticket Ticket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releaseLocked(ticket)
}

func (l *TransactionLimiter) releaseLocked(ticket Ticket) {
	if ticket != 0 && ticket+1 >= l.generation {
		l.openCounts[ticket%2]--
		l.admitWaiters()
	}
}

func (l *TransactionLimiter) countOpen() int { return l.openCounts[0] + l.openCounts[1] }

func (l *TransactionLimiter) issueTicket() Ticket {
	l.openCounts[l.generation%2]++
	return l.generation
}

func (l *TransactionLimiter) hasWaiterOlderThan(duration time.Duration) bool {
	return l.waiters.Len() > 0 && time.Since(l.waiters.Front().Value.(*transactionWaiter).startTime) > duration
}

func (l *TransactionLimiter) resolveWaiter(element *list.Element, ticket Ticket) {
	l.waiters.Remove(element).(*transactionWaiter).result <- ticket
}

func (l *TransactionLimiter) admitWaiters() {
	for l.waiters.Len() > 0 && l.countOpen() < l.limit {
		next := l.waiters.Front()
		if l.admittedCount++; l.admittedCount%oldestPeriod != 0 && l.hasWaiterOlderThan(min(maxOrderedWait, l.queueTimeout.getDuration()/2)) {
			next = l.waiters.Back()
		}
		l.resolveWaiter(next, l.issueTicket())
	}
}

// controlLimit runs until minLimit suffices again.
func (l *TransactionLimiter) controlLimit() {
	for generationTime, isControlling := time.Now(), true; isControlling; {
		time.Sleep(controlInterval)
		isSaturated := l.measureSchedulingDelay() > maxSchedulingDelay
		l.mutex.Lock()
		if isSaturated {
			l.limit = max(l.minLimit, l.limit-l.limit/limitStepDivisor)
		} else if l.waiters.Len() > 0 {
			l.limit += l.minLimit / minTransactionsPerProcessor
		}
		if time.Since(generationTime) >= generationDuration {
			l.generation++
			l.openCounts[l.generation%2], generationTime = 0, time.Now()
		}
		l.admitWaiters()
		for l.hasWaiterOlderThan(l.queueTimeout.getDuration()) {
			l.resolveWaiter(l.waiters.Front(), 0)
		}
		if isControlling = l.countOpen() >= l.minLimit/2; !isControlling {
			l.limit, l.isControlling = l.minLimit, false
		}
		l.mutex.Unlock()
	}
}
