package admission

import (
	"container/list"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"
)

// ErrClientLeft means that a client disconnected while its login waited for a slot.
var ErrClientLeft = errors.New("the client disconnected before its login was admitted")

// LoginStage orders the waiting logins by the work that would be lost if their clients timed out.
type LoginStage int

// The stages of a login, in their order.
const (
	// StageGreeting precedes the server's first packet.
	StageGreeting LoginStage = iota
	// StageResponse reads the response to the greeting, and computes the keys of a TLS handshake.
	StageResponse
	// StageCompletion is the rest of the TLS handshake, and the check of a password.
	StageCompletion
)

const (
	// Within a stage the newest waiter goes first, since its client is the least likely to time out. The oldest gets every
	// oldestLoginPeriod-th slot, so that none starves.
	oldestLoginPeriod = 8
	// disconnectPollInterval bounds the time for which a client that has left counts as a connection.
	disconnectPollInterval = 200 * time.Millisecond
)

// LoginLimiter bounds the logins that compute at once, so that clients which time out and reconnect cannot take all processors for
// handshakes that end too late. A login holds no slot while it waits for its client. It is safe for concurrent use.
// See journal/login-admission.md.
type LoginLimiter struct {
	mutex      sync.Mutex
	freeCount  int
	grantCount [StageCompletion + 1]int
	// waiters has a list of chan struct{} for each stage, oldest first.
	waiters [StageCompletion + 1]list.List
}

// NewLoginLimiter returns a limiter that leaves one of processorCount processors to other work.
func NewLoginLimiter(processorCount int) *LoginLimiter {
	return &LoginLimiter{freeCount: max(1, processorCount-1)}
}

// AcquireSlot returns nil if and only if the caller holds a slot. It calls hasClientLeft only during and after a wait.
func (l *LoginLimiter) AcquireSlot(ctx context.Context, stage LoginStage, hasClientLeft func() bool) (err error) {
	l.mutex.Lock()
	if l.freeCount > 0 {
		l.freeCount--
		l.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{}, 1)
	element := l.waiters[stage].PushBack(granted)
	l.mutex.Unlock()

	ticker := time.NewTicker(disconnectPollInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-granted:
			if hasClientLeft() {
				l.ReleaseSlot()
				return ErrClientLeft
			}
			// A woken goroutine runs next on the processor that woke it, so logins would pass the slot on ahead of all other work.
			runtime.Gosched()
			return nil
		case <-ticker.C:
			if hasClientLeft() {
				err = ErrClientLeft
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiters[stage].Remove(element); len(granted) > 0 {
		l.releaseLocked()
	}
	return err
}

// ReleaseSlot passes the caller's slot to a waiter of the latest stage.
func (l *LoginLimiter) ReleaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releaseLocked()
}

func (l *LoginLimiter) releaseLocked() {
	for stage := StageCompletion; stage >= StageGreeting; stage-- {
		waiters := &l.waiters[stage]
		if next := waiters.Back(); next != nil {
			if l.grantCount[stage]++; l.grantCount[stage]%oldestLoginPeriod == 0 {
				next = waiters.Front()
			}
			waiters.Remove(next).(chan struct{}) <- struct{}{}
			return
		}
	}
	l.freeCount++
}

// GetWaiterCount returns the number of logins that wait for a slot.
func (l *LoginLimiter) GetWaiterCount() (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for stage := range l.waiters {
		count += l.waiters[stage].Len()
	}
	return count
}
