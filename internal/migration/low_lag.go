package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/copier"
)

func (c *leaderController) waitForLowLag(ctx context.Context) error {
	startTime := time.Now()
	var status Status
	err := poll.WaitUntil(ctx, func() error {
		status = c.manager.Status()
		return checkLag(status, time.Since(startTime))
	})
	if status.Failure != "" {
		return errors.New("cannot cut over: the migration has stopped: " + status.Failure)
	}
	return err
}

// preferredLag is the lag that a cutover briefly waits for, because the freeze lasts about as long.
const preferredLag = 150 * time.Millisecond

// checkLag returns why a cutover that has waited for waitTime still waits. It returns nil if the stream has ended.
func checkLag(status Status, waitTime time.Duration) error {
	const preferenceTime = 2 * time.Second
	switch {
	case status.Failure != "" || !status.IsFollowing:
		return nil
	case status.IsRecopying && !status.IsCaughtUp():
		return copier.ErrRecopying
	case status.Stream == nil || !status.Stream.Connected:
		return errors.New("the stream is not connected. " + status.RetryError)
	case !status.IsCaughtUp() || (status.Stream.LagSeconds > preferredLag.Seconds() && waitTime < preferenceTime):
		return fmt.Errorf("the lag is %.1f s; run `transload migrate wait` first", status.Stream.LagSeconds)
	default:
		return nil
	}
}
