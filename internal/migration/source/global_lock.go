package source

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/poll"
	"github.com/transload/transload/internal/sqlerror"
)

// takeGlobalReadLock runs FLUSH TABLES WITH READ LOCK on locker, and uses canceller to end tries early.
//
// The lock waits for running write statements, and blocks new ones. If a running one waits for a row lock
// whose holder has been blocked, MySQL detects no deadlock, and all writes stall until the lock times out,
// which takes at least a second. With hot rows that is frequent, so there are many short tries first.
func takeGlobalReadLock(ctx context.Context, locker, canceller *Conn) error {
	const statement = "FLUSH TABLES WITH READ LOCK"
	const firstTimeout, lastTimeout, triesPerTimeout = 25 * time.Millisecond, 200 * time.Millisecond, 8
	for timeout := firstTimeout; timeout <= lastTimeout && !locker.IsTransload(); timeout *= 2 {
		for range triesPerTimeout {
			cancelled := make(chan struct{})
			timer := time.AfterFunc(timeout, func() {
				defer close(cancelled)
				// After a failure the try ends by lock_wait_timeout.
				_ = canceller.Execute(ctx, fmt.Sprintf("KILL QUERY %d", locker.client.GetConnectionID()))
			})
			err := locker.Execute(ctx, statement)
			if !timer.Stop() {
				<-cancelled
			}
			if GetErrorNumber(err) != sqlerror.QueryInterrupted {
				return err
			}
			if err := poll.Sleep(ctx, timeout); err != nil {
				return err
			}
		}
	}
	return locker.Execute(ctx, statement)
}
