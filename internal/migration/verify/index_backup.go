package verify

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

// The sums of a table's indexes belong to one view, so one member computes them all, and a slow one would delay the whole comparison.
// In each round another member therefore starts the same check. It continues only if it is much faster, and the first result counts.
const (
	// minimumBackupBytes take a member longer to check than the trial of a backup does.
	minimumBackupBytes = 128 << 20
	// A backup must have scanned minimumBackupRatio times as much as the assigned member in its last poll of trialPollCount.
	trialPollCount     = 3
	minimumBackupRatio = 2
)

// pollIndexCheck returns the result of assignment, or an unfinished response once shouldContinue returns false. That gets
// the entries that were scanned since the previous poll, which is zero at the first.
func pollIndexCheck(ctx context.Context, members Members, assignment indexAssignment, shouldContinue func(scannedCount int64) bool) (IndexResponse, error) {
	for previousCount := int64(-1); ; {
		callContext, cancel := context.WithTimeout(ctx, indexCallTimeout)
		response, err := members.CheckIndexes(callContext, assignment.MemberID, assignment.Request)
		if cancel(); previousCount < 0 {
			previousCount = response.ScannedCount
		}
		if err != nil || response.IsFinished || !shouldContinue(response.ScannedCount-previousCount) {
			return response, err
		}
		previousCount = response.ScannedCount
	}
}

// cancelIndexCheck does not wait. A check that it does not reach expires.
func cancelIndexCheck(ctx context.Context, members Members, assignment indexAssignment) {
	if assignment.Request.IsCanceled = true; assignment.MemberID == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_, _ = members.CheckIndexes(ctx, assignment.MemberID, assignment.Request)
	}()
}

// waitForIndexCheck records the result of c.Assignment, or that of a backup. It fails if c.Assignment does.
func (c *tableComparison) waitForIndexCheck(ctx context.Context, members Members) error {
	assigned := c.Assignment
	assignedContext, stopAssigned := context.WithCancel(ctx)
	defer stopAssigned()
	var assignedCount atomic.Int64
	var backupResponse IndexResponse
	stopBackup := poll.StartGoroutine(ctx, func(ctx context.Context) {
		if backupResponse = c.runBackupCheck(ctx, members, assigned, &assignedCount); backupResponse.IsFinished {
			stopAssigned()
		}
	})
	response, err := pollIndexCheck(assignedContext, members, assigned, func(scannedCount int64) bool {
		assignedCount.Store(scannedCount)
		return true
	})
	stopBackup()
	switch {
	case err == nil:
		cancelIndexCheck(ctx, members, c.backup)
	case backupResponse.IsFinished:
		cancelIndexCheck(ctx, members, assigned)
		response = backupResponse
	default:
		return err
	}
	c.backup = indexAssignment{}
	c.setDifferingIndexes(response.DifferingIndexes)
	return nil
}

// runBackupCheck continues c.backup, or tries another follower. It returns an unfinished response if that fails or is not faster.
func (c *tableComparison) runBackupCheck(ctx context.Context, members Members, assigned indexAssignment, assignedCount *atomic.Int64) IndexResponse {
	pollCount := trialPollCount
	if c.backup.MemberID == 0 {
		followerIDs, _ := members.ListMemberIDs()
		if followerIDs = slices.DeleteFunc(followerIDs, func(id uint64) bool { return id == assigned.MemberID }); len(followerIDs) == 0 || c.estimatedBytes < minimumBackupBytes {
			return IndexResponse{}
		}
		c.backup, pollCount = indexAssignment{followerIDs[mathrand.IntN(len(followerIDs))], assigned.Request}, 0
		c.backup.Request.ID = rand.Text()
	}
	response, err := pollIndexCheck(ctx, members, c.backup, func(scannedCount int64) bool {
		pollCount++
		return pollCount != trialPollCount || scannedCount > minimumBackupRatio*assignedCount.Load()
	})
	if err == nil && response.IsFinished {
		return response
	}
	if ctx.Err() == nil || pollCount < trialPollCount {
		cancelIndexCheck(ctx, members, c.backup)
		c.backup = indexAssignment{}
	}
	return IndexResponse{}
}
