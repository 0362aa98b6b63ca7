package source

import (
	"slices"
	"sync"

	"github.com/transload/transload/internal/mysql/binlog"
)

// Feed passes what the stream receives to other readers of the binlog, so that the source sends it once. A subscriber gets
// the transactions in commit order, but gets some again after the stream has reconnected. A nil Feed publishes nothing.
type Feed struct {
	mutex       sync.Mutex
	subscribers []*func(*binlog.Transaction)
}

// Publish calls each subscriber with transaction, which may be a part or a heartbeat.
func (f *Feed) Publish(transaction *binlog.Transaction) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, receive := range f.subscribers {
		(*receive)(transaction)
	}
}

// Subscribe returns a function after which receive is no longer called. The stream waits for each call of receive.
func (f *Feed) Subscribe(receive func(*binlog.Transaction)) (unsubscribe func()) {
	if f == nil {
		return func() {}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.subscribers = append(f.subscribers, &receive)
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.subscribers = slices.DeleteFunc(f.subscribers, func(other *func(*binlog.Transaction)) bool { return other == &receive })
	}
}

// backlogSubscription keeps the GTIDs and statements that a Feed publishes while a snapshot opens. The stream
// applies nothing then, so its read-ahead bounds them.
type backlogSubscription struct {
	unsubscribe func()

	mutex   sync.Mutex
	backlog []*binlog.Transaction
	receive func(*binlog.Transaction)
}

func (f *Feed) subscribeWithBacklog() *backlogSubscription {
	s := &backlogSubscription{}
	s.receive = func(transaction *binlog.Transaction) {
		s.backlog = append(s.backlog, &binlog.Transaction{GTIDEvent: transaction.GTIDEvent, Kind: transaction.Kind, Statement: transaction.Statement})
	}
	s.unsubscribe = f.Subscribe(func(transaction *binlog.Transaction) {
		// Only the first part has the statement, so a later one must not make a transaction count as seen.
		if !transaction.IsContinuation {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.receive(transaction)
		}
	})
	return s
}

// start passes the backlog and all later transactions to receive.
func (s *backlogSubscription) start(receive func(*binlog.Transaction)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, transaction := range s.backlog {
		receive(transaction)
	}
	s.backlog, s.receive = nil, receive
}
