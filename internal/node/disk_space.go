package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/commit"
)

const (
	diskPollInterval = 100 * time.Millisecond
	reclaimInterval  = 2 * time.Second
	// While space is low, readers may keep obsolete data of one pinnedSpaceDivisor-th of the required free space. Beyond that,
	// checkpoints are deleted, and transactions that are older than maxPinningTransactionAge end.
	pinnedSpaceDivisor       = 8
	maxPinningTransactionAge = 10 * time.Second
)

// findLimitingMember returns the voter with the least disk space, or false if growth may continue. All members store the same
// data, so one that is low usually precedes the others by little, and must stay able to apply the deletions. It is ignored only if
// it does not lead and a quorum has unconstrained space.
func findLimitingMember(members []consensus.MemberStatus) (limiting consensus.MemberStatus, found bool) {
	ignoresFollowers := hasAmpleQuorum(members)
	for _, member := range members {
		if member.Reachable && !member.Learner && (member.Role == consensus.RoleLeader || !ignoresFollowers) && member.DiskLevel > limiting.DiskLevel {
			limiting = member
		}
	}
	return limiting, limiting.DiskLevel >= diskspace.LevelLow
}

// computeSpareBytes returns the size of the rows that fit on every voter that findLimitingMember does not ignore, and on a quorum.
func computeSpareBytes(members []consensus.MemberStatus, ownBytes int64) int64 {
	var sizes []int64
	voterCount := 0
	for _, member := range members {
		if member.Learner {
			continue
		}
		if voterCount++; member.Reachable {
			sizes = append(sizes, member.SpareDiskBytes)
		}
	}
	if slices.Sort(sizes); hasAmpleQuorum(members) {
		sizes = sizes[len(sizes)-(voterCount/2+1):]
	}
	return slices.Min(append(sizes, ownBytes))
}

func isAmpleVoter(member consensus.MemberStatus) bool {
	return member.Reachable && !member.Learner && member.DiskLevel == diskspace.LevelUnconstrained
}

func hasAmpleQuorum(members []consensus.MemberStatus) bool {
	balance := 0
	for _, member := range members {
		if isAmpleVoter(member) {
			balance++
		} else if !member.Learner {
			balance--
		}
	}
	return balance > 0
}

// spaceChecker implements commit.SpaceChecker.
type spaceChecker struct {
	*diskspace.Guard
	refreshSpace func()
	// limitingMember is nil while growth may continue.
	limitingMember atomic.Pointer[consensus.MemberStatus]
	spareBytes     atomic.Int64
}

func (c *spaceChecker) CheckGrowth(byteCount int64) error {
	if member := c.limitingMember.Load(); member != nil {
		return fmt.Errorf("%w on node %s; writes resume once it has space, which DELETE, DROP and TRUNCATE can free", commit.ErrDiskFull, member.SQLAddress)
	}
	return c.checkRowsFit(byteCount)
}

// checkRowsFit refuses rows whose binlog would fill the disks. Once they are committed, no node could apply any later entry.
func (c *spaceChecker) checkRowsFit(byteCount int64) error {
	if spareBytes := c.spareBytes.Load(); byteCount > spareBytes {
		return fmt.Errorf("%w: the log of %d bytes of changed rows exceeds the %d bytes that are spare; change fewer rows at once", commit.ErrDiskFull, byteCount, spareBytes)
	}
	return nil
}

func (c *spaceChecker) CheckDeletion(byteCount int64) error {
	if c.checkDeletionFits(byteCount) == nil {
		return nil
	}
	// The last measurement may include the temporary files of a statement that has just been refused.
	c.refreshSpace()
	return c.checkDeletionFits(byteCount)
}

func (c *spaceChecker) checkDeletionFits(byteCount int64) error {
	// A deleted row is written to the transaction's temporary storage, the Raft log and the binlog.
	const copyCount = 3
	member, status := c.limitingMember.Load(), c.GetStatus()
	if member == nil {
		return c.checkRowsFit(byteCount)
	}
	if member.DiskLevel == diskspace.LevelExhausted || copyCount*byteCount > min(status.UsableBytes, status.RequiredBytes) {
		return fmt.Errorf("%w on node %s, and the log of %d bytes of changed rows does not fit; delete fewer rows at once, or use DROP or TRUNCATE",
			commit.ErrDiskFull, member.SQLAddress, byteCount)
	}
	return nil
}

// refreshDiskSpace updates n.disk from this node's file system and the peers' reports.
func (n *node) refreshDiskSpace() {
	status := n.consensus.Status()
	if err := n.disk.Refresh(n.machine.Size() + status.LogBytes); err != nil {
		n.Logger.Warn("cannot measure or reserve disk space", "error", err)
	}
	members := n.consensus.Status().Members
	n.disk.spareBytes.Store(computeSpareBytes(members, n.getDiskStatus().SpareBytes))
	if member, found := findLimitingMember(members); !found {
		if n.disk.limitingMember.Swap(nil) != nil {
			n.Logger.Info("there is disk space again; writes resume")
		}
	} else if n.disk.limitingMember.Swap(&member) == nil {
		n.Logger.Error("a disk is nearly full; inserts and updates are refused, and a migration pauses", "node", member.SQLAddress)
	}
}

func (n *node) monitorDiskSpace(ctx context.Context) {
	for poll.Sleep(ctx, diskPollInterval) == nil {
		n.refreshDiskSpace()
	}
}

// runWhileSpaceIsLow calls action periodically whenever this node's space is low. Each action needs its own goroutine,
// because one that writes waits for as long as the disk is full.
func (n *node) runWhileSpaceIsLow(ctx context.Context, action func(context.Context) error) {
	for poll.Sleep(ctx, reclaimInterval) == nil {
		if n.disk.GetStatus().Level < diskspace.LevelLow {
			continue
		}
		if err := action(ctx); err != nil && ctx.Err() == nil {
			n.Logger.Warn("cannot reclaim disk space", "error", err)
		}
	}
}

// reclaimSpaceWhileLow frees what this node stores without need, and hands leadership over, whenever its space is low.
func (n *node) reclaimSpaceWhileLow(ctx context.Context) {
	var group sync.WaitGroup
	for _, action := range []func(context.Context) error{n.transferToVoterWithSpace, n.machine.ReclaimSpace, n.releasePinnedSpace} {
		group.Go(func() { n.runWhileSpaceIsLow(ctx, action) })
	}
	group.Wait()
}

// transferToVoterWithSpace hands leadership over if only this node's disk would stop the cluster's writes.
func (n *node) transferToVoterWithSpace(ctx context.Context) error {
	status := n.consensus.Status()
	if status.Role != consensus.RoleLeader || !hasAmpleQuorum(status.Members) {
		return nil
	}
	return n.transferAfterEvents(ctx, "")
}

// releasePinnedSpace ends the backups, snapshot transfers and old transactions that keep much obsolete data on disk.
func (n *node) releasePinnedSpace(ctx context.Context) (err error) {
	status := n.disk.GetStatus()
	if status.Level < diskspace.LevelLow {
		return nil
	}
	limit := status.RequiredBytes / pinnedSpaceDivisor
	if pinnedBytes := n.machine.GetStatistics().ObsoleteBytes; pinnedBytes > limit {
		if ids := n.sqlServer.Load().KillOldSnapshots(ctx, time.Now().Add(-maxPinningTransactionAge)); len(ids) > 0 {
			n.Logger.Warn("closed connections whose snapshots keep obsolete data on a nearly full disk", "connection_ids", ids, "bytes", pinnedBytes)
		}
	}
	if pinnedBytes := diskspace.MeasureUnsharedBytes(n.getPath(backupDirectory)); pinnedBytes > limit {
		n.Logger.Warn("ending the backups that keep obsolete files on a nearly full disk", "bytes", pinnedBytes)
		err = n.exporter.EndAll()
	}
	return errors.Join(err, n.consensus.LimitCheckpointSpace(limit))
}
