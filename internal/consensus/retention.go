package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/snapshot"
)

const (
	// The default retention for a member that is behind is a fraction of the
	// state's size, since replaying that much log beats sending the state.
	retentionDivisor      = 4
	minimumRetentionBytes = 2 << 30
	// maximumRetainedCount bounds the memory of the log's index, 8 bytes an entry.
	maximumRetainedCount = 16 << 20
	// tailSegmentCount sets the log that is kept although no member needs it.
	tailSegmentCount = 2
	// flushSegmentCount sets the log that a restart may have to replay.
	flushSegmentCount = 16

	// A pinned log may take pinBudgetFraction of the space that it could grow into.
	// From throttleThreshold of that budget on, writes slow from maximumThrottledRate
	// down to minimumThrottledRate. At pinReleaseThreshold the pin is given up.
	pinBudgetFraction    = 0.5
	throttleThreshold    = 0.75
	pinReleaseThreshold  = 1.25
	maximumThrottledRate = 64 << 20
	minimumThrottledRate = 64 << 10

	// roundsPerSweep is the number of retention rounds between sweeps of the bulk files.
	roundsPerSweep = 10
	// startupGracePeriod lets the peers' pins arrive before anything is compacted.
	startupGracePeriod relativeDuration = 6
)

// maintainStorage compacts the log and deletes the files that nobody needs.
func (r *replica) maintainStorage() error {
	node := r.node
	for round := 1; poll.Sleep(r.ctx, node.config.ElectionTimeout) == nil; round++ {
		if err := r.compactLog(); err != nil {
			return err
		}
		if round%roundsPerSweep == 0 {
			if err := errors.Join(r.sweepFiles(), node.snapshotSender.RemoveExpired()); err != nil {
				return fmt.Errorf("delete obsolete files: %w", err)
			}
		}
	}
	return nil
}

func (r *replica) compactLog() error {
	node, log := r.node, r.node.log
	if node.isCatchingUp.Load() {
		if leader, reachable := node.loadReport(node.views.load().leaderID); node.views.load().role == RoleLeader ||
			(reachable && log.MeasureBytesAfter(node.appliedIndex.Load()) < proposalWindowSize && node.loadLastEntry().Index >= leader.appliedIndex) {
			node.isCatchingUp.Store(false)
		}
	}
	unflushedLimit := min(flushSegmentCount*node.config.segmentSize, cmp.Or(node.config.LogRetentionBytes, math.MaxInt64))
	if err := node.flushMachineAbove(unflushedLimit); err != nil {
		return err
	}
	if len(node.Members()) > 1 && time.Since(node.startTime) < startupGracePeriod.scale(node.config.ElectionTimeout) {
		return nil
	}
	index, throttledRate := r.planRetention()
	node.proposals.setRateLimit(throttledRate)
	index = min(index, node.machine.DurableIndex(), node.appliedIndex.Load())
	if index <= log.State().CompactedIndex {
		return nil
	}
	files := listReferencedFiles(log, 0, index+1)
	if err := log.Compact(index); err != nil {
		return err
	}
	node.uploads.removeCompacted(files)
	for _, file := range files {
		if err := node.files.Remove(file.ID); err != nil {
			return fmt.Errorf("delete a compacted file: %w", err)
		}
	}
	return nil
}

// planRetention returns the index through which the peers allow compaction, and
// the rate in bytes per second to which their pins limit writes, or zero.
func (r *replica) planRetention() (index uint64, throttledRate int64) {
	node := r.node
	retentionBytes := cmp.Or(node.config.LogRetentionBytes, max(minimumRetentionBytes, node.machine.Size()/retentionDivisor))
	pinBudget := math.Inf(1)
	if usage, err := node.config.FS.GetDiskUsage(node.config.Directory); err == nil {
		pinBudget = pinBudgetFraction * (float64(usage.AvailBytes) + float64(node.log.MeasureBytesAfter(0)))
		retentionBytes = min(retentionBytes, int64(pinBudget/2))
	}
	lastIndex := node.loadLastEntry().Index
	retentionIndex := max(r.findIndexWithin(retentionBytes), lastIndex-min(lastIndex, maximumRetainedCount))
	index = max(retentionIndex, r.findIndexWithin(tailSegmentCount*node.config.segmentSize))

	compactedIndex := node.log.State().CompactedIndex
	for _, member := range node.views.load().configuration.ListPeers(r.id) {
		last, _ := node.loadReport(member.ID)
		index = min(index, max(last.appliedIndex, retentionIndex))
		if !last.isPinning || time.Since(last.receiveTime) > snapshot.Expiry {
			continue
		}
		usage := float64(node.log.MeasureBytesAfter(last.pinnedIndex)) / pinBudget
		if usage >= pinReleaseThreshold {
			continue
		}
		index = min(index, max(last.pinnedIndex, compactedIndex))
		// Slowing down helps only a member that the log can still bring up to date.
		if usage > throttleThreshold && last.pinnedIndex >= compactedIndex {
			headroom := max(0, (1-usage)/(1-throttleThreshold))
			throttledRate = min(cmp.Or(throttledRate, math.MaxInt64), max(minimumThrottledRate, int64(headroom*headroom*maximumThrottledRate)))
		}
	}
	return index, throttledRate
}

// findIndexWithin returns the lowest index after which the log has at most size bytes.
func (r *replica) findIndexWithin(size int64) uint64 {
	log := r.node.log
	low := log.State().CompactedIndex
	return low + uint64(sort.Search(int(r.node.loadLastEntry().Index-low), func(offset int) bool {
		return log.MeasureBytesAfter(low+uint64(offset)) <= size
	}))
}

// LimitCheckpointSpace deletes the checkpoints of snapshot transfers if they keep over limit bytes of obsolete files.
func (n *Node) LimitCheckpointSpace(limit int64) error { return n.snapshotSender.LimitSpace(limit) }

// flushMachineAbove flushes the state machine if its applied entries after DurableIndex exceed byteLimit.
func (n *Node) flushMachineAbove(byteLimit int64) error {
	if n.log.MeasureBytesAfter(n.machine.DurableIndex())-n.log.MeasureBytesAfter(n.appliedIndex.Load()) <= byteLimit {
		return nil
	}
	if err := n.machine.Flush(); err != nil {
		return fmt.Errorf("flush the state machine: %w", err)
	}
	return nil
}
