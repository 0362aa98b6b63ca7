package transport

import (
	"container/list"
	"io"
	"sync"
	"time"
)

// evictionDelay is the age at which a connection yields its slot to a new one.
const evictionDelay = 500 * time.Millisecond

// ConnectionLimit bounds the connections that have not authenticated. At the limit it closes the oldest, so that idle ones
// cannot keep others out.
type ConnectionLimit struct {
	slots chan struct{}

	mutex sync.Mutex
	// holders has the slotHolder of each slot, the oldest first.
	holders list.List
}

type slotHolder struct {
	connection io.Closer
	admitTime  time.Time
}

// NewConnectionLimit returns a ConnectionLimit of slotCount connections.
func NewConnectionLimit(slotCount int) *ConnectionLimit {
	return &ConnectionLimit{slots: make(chan struct{}, slotCount)}
}

// Admit waits for a slot. The caller must call release, also once connection has been evicted.
func (l *ConnectionLimit) Admit(connection io.Closer) (release func()) {
	for isAdmitted := false; !isAdmitted; {
		select {
		case l.slots <- struct{}{}:
			isAdmitted = true
		default:
			timer := time.NewTimer(l.evictOldest())
			select {
			case l.slots <- struct{}{}:
				isAdmitted = true
			case <-timer.C:
			}
			timer.Stop()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element := l.holders.PushBack(slotHolder{connection, time.Now()})
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.holders.Remove(element)
		<-l.slots
	})
}

// evictOldest closes the oldest connection if it has reached evictionDelay, and returns the time until the next attempt.
func (l *ConnectionLimit) evictOldest() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if oldest := l.holders.Front(); oldest != nil {
		holder := oldest.Value.(slotHolder)
		if age := time.Since(holder.admitTime); age < evictionDelay {
			return evictionDelay - age
		}
		l.holders.Remove(oldest)
		_ = holder.connection.Close() // Its owner sees the error, and releases the slot.
	}
	return evictionDelay
}
