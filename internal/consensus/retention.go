package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/snapshot"
)

const (
	// The default retention for a member that is behind is a fraction of the state's size, both as stored. A delta would read
	// all of that state on two members, and then replay the log of its own duration.
	retentionDivisor      = 4
	minimumRetentionBytes = 2 << 30
	// retentionSpaceDivisor bounds it by a fraction of the space that the log could grow into.
	retentionSpaceDivisor = 4
	// The log's index takes 12 bytes of memory for each entry. One is retained for each stateBytesPerEntry, and at least minimumRetainedCount.
	minimumRetainedCount = 16 << 20
	stateBytesPerEntry   = 32 << 10
	// tailSegmentCount sets the log that is kept although no member needs it.
	tailSegmentCount = 2
	// flushSegmentCount sets the log that a restart may have to replay. It exceeds the log of a memtable and of the time of its paced flush.
	flushSegmentCount = 24

	// A pinned log may take pinBudgetFraction of the space that it could grow into. Beyond that the pin is released, and its member
	// continues with a delta. No pin slows the writes: a member that a quorum needs holds the commits back by itself.
	pinBudgetFraction = 0.75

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
			(reachable && log.MeasureContentAfter(node.appliedIndex.Load()) < proposalWindowSize && node.loadLastEntry().Index >= leader.appliedIndex) {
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
	index := min(r.planRetention(), node.machine.GetCompactableIndex(), node.appliedIndex.Load())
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

// planRetention returns the index through which the peers allow compaction, and publishes their pins.
func (r *replica) planRetention() (index uint64) {
	node := r.node
	stateSize := node.machine.Size()
	retentionBytes := cmp.Or(node.config.LogRetentionBytes, max(minimumRetentionBytes, stateSize/retentionDivisor))
	retentionIndex := r.findIndexWithin(node.log.MeasureContentAfter, cmp.Or(node.config.LogRetentionBytes, minimumRetentionBytes))
	if node.config.LogRetentionBytes == 0 {
		retentionIndex = min(retentionIndex, r.findIndexWithin(node.log.MeasureBytesAfter, stateSize/retentionDivisor))
	}
	var pinBudget int64 = math.MaxInt64
	if usage, err := node.config.FS.GetDiskUsage(node.config.Directory); err == nil {
		space := int64(usage.AvailBytes) + node.log.MeasureBytesAfter(0)
		retentionBytes = min(retentionBytes, space/retentionSpaceDivisor)
		retentionIndex = max(retentionIndex, r.findIndexWithin(node.log.MeasureBytesAfter, retentionBytes))
		pinBudget = max(retentionBytes, int64(pinBudgetFraction*float64(space-node.config.MeasureRequiredFreeBytes())))
	}
	lastIndex := node.loadLastEntry().Index
	retentionIndex = max(retentionIndex, lastIndex-min(lastIndex, uint64(max(minimumRetainedCount, stateSize/stateBytesPerEntry))))
	tailIndex := max(retentionIndex, r.findIndexWithin(node.log.MeasureContentAfter, tailSegmentCount*node.config.segmentSize))

	index = tailIndex
	var pins []LogPin
	compactedIndex, previousPins := node.log.State().CompactedIndex, node.logPins.load()
	for _, member := range node.views.load().configuration.ListPeers(r.id) {
		last, isReachable := node.loadReport(member.ID)
		pin := LogPin{Member: member, IsReachable: isReachable, LimitBytes: retentionBytes}
		requiredIndex := max(last.appliedIndex, last.pinnedIndex, retentionIndex)
		if pin.IsForSnapshot = last.isPinning && time.Since(last.receiveTime) <= snapshot.Expiry; pin.IsForSnapshot {
			pin.index, pin.LimitBytes = last.pinnedIndex, pinBudget
			wasReleased := slices.ContainsFunc(previousPins, func(previous LogPin) bool {
				return previous.IsReleased && previous.ID == member.ID && previous.index == pin.index && pin.index < compactedIndex
			})
			if pin.IsReleased = wasReleased || node.log.MeasureBytesAfter(pin.index) > pinBudget; !pin.IsReleased {
				requiredIndex = min(requiredIndex, max(pin.index, compactedIndex))
			}
		}
		if pin.Bytes = node.log.MeasureBytesAfter(requiredIndex); pin.IsForSnapshot || requiredIndex < tailIndex {
			pins = append(pins, pin)
		}
		index = min(index, requiredIndex)
	}
	node.logPins.store(pins)
	return index
}

// LogPin is the log that this node keeps for a member that is behind.
type LogPin struct {
	Member
	IsReachable bool
	// IsForSnapshot is true while the member receives a snapshot, or replays the log after it.
	IsForSnapshot bool
	// IsReleased means that the log after that snapshot has exceeded LimitBytes, so the member will need a delta.
	IsReleased        bool
	Bytes, LimitBytes int64

	// index is report.pinnedIndex if IsForSnapshot.
	index uint64
}

// logPinList publishes the last result of planRetention.
type logPinList struct{ pins atomic.Pointer[[]LogPin] }

func (l *logPinList) store(pins []LogPin) { l.pins.Store(&pins) }

func (l *logPinList) load() []LogPin {
	if pins := l.pins.Load(); pins != nil {
		return *pins
	}
	return nil
}

// findIndexWithin returns the lowest index after which the log has at most size bytes, as measureAfter counts them.
func (r *replica) findIndexWithin(measureAfter func(index uint64) int64, size int64) uint64 {
	low := r.node.log.State().CompactedIndex
	return low + uint64(sort.Search(int(r.node.loadLastEntry().Index-low), func(offset int) bool {
		return measureAfter(low+uint64(offset)) <= size
	}))
}

// LimitCheckpointSpace deletes the checkpoints of snapshot transfers if they keep over limit bytes of obsolete files.
func (n *Node) LimitCheckpointSpace(limit int64) error { return n.snapshotSender.LimitSpace(limit) }

// flushMachineAbove flushes the state machine if its applied entries after DurableIndex exceed byteLimit.
func (n *Node) flushMachineAbove(byteLimit int64) error {
	if n.log.MeasureContentAfter(n.machine.DurableIndex())-n.log.MeasureContentAfter(n.appliedIndex.Load()) <= byteLimit {
		return nil
	}
	if err := n.machine.Flush(); err != nil {
		return fmt.Errorf("flush the state machine: %w", err)
	}
	return nil
}

// ListCheckpointReceivers returns the peer addresses of the members for which this node keeps a checkpoint.
func (n *Node) ListCheckpointReceivers() []string { return n.snapshotSender.ListReceivers() }
