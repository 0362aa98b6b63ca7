package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/snapshot"
	"github.com/transload/transload/internal/store/storage"
)

const (
	// The source of a partial transfer is awaited for minimumSourceTimeout,
	// plus the time that it would take to fetch the staged bytes again, or to compare them at comparisonBytesPerSecond.
	minimumSourceTimeout     relativeDuration = 10
	comparisonBytesPerSecond                  = 400 << 20
	// maximumSourceFailureCount is how often a reachable source may fail without
	// progress before another is tried.
	maximumSourceFailureCount = 3
)

func (r *replica) needsSnapshot() bool {
	return r.requiredSnapshotIndex.Load() > r.node.appliedIndex.Load()
}

// requireSnapshot records that the log cannot bring this node to index.
func (r *replica) requireSnapshot(index uint64) {
	for previous := r.requiredSnapshotIndex.Load(); previous < index; previous = r.requiredSnapshotIndex.Load() {
		r.requiredSnapshotIndex.CompareAndSwap(previous, index)
	}
	notify(r.wakeFetcher)
}

// fetchSnapshots stages a snapshot whenever one is required, while Raft keeps
// running, and ends the replica once it is complete.
func (r *replica) fetchSnapshots() error {
	node, receiver := r.node, r.node.snapshotReceiver
	defer node.reads.setAwaitingSnapshot(false)
	failureCounts := map[string]int{}
	if r.snapshotLog.isAwaitingInstall {
		r.requireSnapshot(node.log.State().CompactedIndex)
	}
	for lastProgressTime := time.Now(); ; {
		node.reads.setAwaitingSnapshot(r.needsSnapshot())
		if staged := receiver.Progress(); staged.Source != "" && staged.Index <= node.appliedIndex.Load() {
			receiver.ReleaseSource(r.ctx)
			if err := receiver.Discard(); err != nil {
				return fmt.Errorf("discard a staged snapshot: %w", err)
			}
		}
		if !r.needsSnapshot() {
			select {
			case <-r.wakeFetcher:
			case <-time.After(minimumSourceTimeout.scale(node.config.ElectionTimeout)):
			case <-r.ctx.Done():
				return nil
			}
			lastProgressTime = time.Now()
			continue
		}
		node.prepareDeltaBase(r.ctx)
		if source := r.selectSnapshotSource(failureCounts, lastProgressTime); source.ID != 0 {
			before, previousFailureCount := receiver.Progress(), failureCounts[source.PeerAddress]
			manifest, err := r.downloadSnapshot(source)
			if err == nil {
				r.stagedManifest = manifest
				return errSnapshotStaged
			} else if errors.Is(err, errLogResetRequired) {
				return err
			}
			if receiver.Progress().ReceivedBytes > before.ReceivedBytes {
				failureCounts[source.PeerAddress], lastProgressTime = 0, time.Now()
			} else if r.waitForNextReport(source.ID) {
				failureCounts[source.PeerAddress]++
			}
			if storage.IsCorruption(err) {
				node.logger.Error("refused a corrupt snapshot", "source", source.PeerAddress, "cause", err)
				failureCounts[source.PeerAddress] = previousFailureCount + maximumSourceFailureCount
			}
			if r.ctx.Err() == nil && r.needsSnapshot() {
				r.snapshotFailure.Store(new(fmt.Sprintf("; the last attempt, from %s, failed: %v", source.PeerAddress, err)))
			}
		} else if r.snapshotLog.isAwaitingInstall {
			r.announceCommit()
		}
		if poll.Sleep(r.ctx, node.config.ElectionTimeout/2) != nil {
			return nil
		}
	}
}

// waitForNextReport returns false if the member id stays silent. Its last report remains recent for a while after its process has ended.
func (r *replica) waitForNextReport(id uint64) bool {
	startTime := time.Now()
	for isReachable := true; isReachable && poll.Sleep(r.ctx, transferRetryDelay) == nil; {
		var last report
		if last, isReachable = r.node.loadReport(id); last.receiveTime.After(startTime) {
			return true
		}
	}
	return false
}

// selectSnapshotSource prefers the source of the staged transfer, then one with the disk space for a checkpoint, then one in
// this zone, then a follower, which keeps the reads away from the leader. A zero Member means to wait.
func (r *replica) selectSnapshotSource(failureCounts map[string]int, lastProgressTime time.Time) Member {
	node, staged, requiredIndex := r.node, r.node.snapshotReceiver.Progress(), r.requiredSnapshotIndex.Load()
	if node.isAwaitingZoneReports() {
		return Member{}
	}
	peers := node.listReachablePeers()
	if staged.Source != "" && staged.Index >= requiredIndex && failureCounts[staged.Source] < maximumSourceFailureCount {
		if found := slices.IndexFunc(peers, func(other reachablePeer) bool { return other.PeerAddress == staged.Source }); found >= 0 {
			return peers[found].Member
		}
		bytesPerSecond := node.config.SnapshotBytesPerSecond
		if staged.IsReusable() {
			bytesPerSecond = comparisonBytesPerSecond
		}
		refetchTime := time.Duration(staged.ReceivedBytes/bytesPerSecond) * time.Second
		if time.Since(lastProgressTime) < min(snapshot.Expiry, minimumSourceTimeout.scale(node.config.ElectionTimeout)+refetchTime) {
			return Member{}
		}
	}
	peers = slices.DeleteFunc(peers, func(other reachablePeer) bool { return other.appliedIndex < requiredIndex })
	// The leader's messages usually arrive first, and a transfer stays with its source for hours.
	isIncomplete := len(peers) < len(node.views.load().configuration.ListPeers(r.id))
	if isIncomplete && len(peers) == 1 && peers[0].role == RoleLeader && time.Since(lastProgressTime) < reportTimeout.scale(node.config.ElectionTimeout) {
		return Member{}
	}
	if len(peers) == 0 {
		return Member{}
	}
	computePenalty := func(other reachablePeer) int {
		penalty := 4*failureCounts[other.PeerAddress] + node.computeTransferPenalty(other)
		if other.diskLevel >= diskspace.LevelLow {
			penalty += 4 * maximumSourceFailureCount
		}
		return penalty
	}
	return slices.MinFunc(peers, func(a, b reachablePeer) int {
		return cmp.Or(cmp.Compare(computePenalty(a), computePenalty(b)), cmp.Compare(b.appliedIndex, a.appliedIndex))
	}).Member
}

// computeTransferPenalty is below 4. It prefers a source in this zone, and then a follower.
func (n *Node) computeTransferPenalty(source reachablePeer) (penalty int) {
	if source.Zone != n.config.Zone {
		penalty += 2
	}
	if source.role == RoleLeader {
		penalty++
	}
	return penalty
}

// ListTransferSources returns the other reachable members, in the order in which to ask them for much data.
func (n *Node) ListTransferSources() (sources []Member) {
	peers := n.listReachablePeers()
	slices.SortStableFunc(peers, func(a, b reachablePeer) int { return n.computeTransferPenalty(a) - n.computeTransferPenalty(b) })
	for _, peer := range peers {
		sources = append(sources, peer.Member)
	}
	return sources
}

// downloadSnapshot gives up early if the source stops reporting, if its disk is full before it has sent anything, or if the log
// brings this node up to date after all.
func (r *replica) downloadSnapshot(source Member) (snapshot.Manifest, error) {
	node := r.node
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	before, startTime, timeout := node.snapshotReceiver.Progress(), time.Now(), minimumSourceTimeout.scale(node.config.ElectionTimeout)
	r.workers.Go(func() {
		for poll.Sleep(ctx, node.config.ElectionTimeout) == nil {
			last, _ := node.loadReport(source.ID)
			isStalled := last.diskLevel == diskspace.LevelExhausted && node.snapshotReceiver.Progress() == before && time.Since(startTime) > timeout
			if !r.needsSnapshot() || isStalled || time.Since(last.receiveTime) > timeout {
				cancel()
			}
		}
	})
	node.logger.Info("receiving a snapshot", "source", source.PeerAddress, "applied_index", node.appliedIndex.Load())
	return node.snapshotReceiver.Download(ctx, source.PeerAddress, r.requiredSnapshotIndex.Load(), r.checkLogContinues)
}

// installSnapshot replaces the state with the staged snapshot, while no replica
// runs. After a crash between its steps, alignLog completes it at the next start.
func (n *Node) installSnapshot(senderTerm uint64) error {
	staged := n.snapshotReceiver.Progress()
	if staged.Index <= n.appliedIndex.Load() {
		return nil // The next replica discards it.
	}
	// A leader of an earlier term may lack the entries that the snapshot covers.
	if err := n.raiseTerm(senderTerm, 0); err != nil {
		return err
	}
	n.installMutex.Lock()
	defer n.installMutex.Unlock()
	n.isCatchingUp.Store(true)
	if err := n.snapshotReceiver.Install(n.ctx, n.machine.Install); storage.IsCorruption(err) {
		n.logger.Error("discarded a corrupt snapshot", "cause", err)
		return n.snapshotReceiver.Discard() // The state is unchanged, so the next replica fetches another.
	} else if err != nil {
		return fmt.Errorf("install the snapshot of index %d: %w", staged.Index, err)
	}
	index, _, _ := n.machine.Applied()
	if index != staged.Index {
		return fmt.Errorf("install the snapshot of index %d: the state machine is at index %d", staged.Index, index)
	}
	if err := n.alignLog(n.machine); err != nil {
		return err
	}
	if err := n.writeIdentity(); err != nil {
		return err
	}
	n.appliedIndex.Store(index)
	n.reads.releaseApplied()
	n.logger.Info("installed a snapshot", "index", index, "bytes", staged.TotalBytes, "is_delta", staged.IsDelta, "network_bytes", staged.NetworkBytes)
	return nil
}

func (n *Node) createCheckpoint(directory string) (snapshot.Manifest, error) {
	n.installMutex.RLock()
	defer n.installMutex.RUnlock()
	index, term, _, err := n.machine.Checkpoint(directory)
	return snapshot.Manifest{Index: index, Term: term, SenderTerm: n.log.State().Term}, err
}
