package consensus

import (
	"context"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
)

// A member acknowledges an entry without its bulk files, so Raft does not carry their quorum into the next configuration.
// Node.fileSemaphore orders proposals with files and changes of the voters. A proposal counts its files' copies among the
// voters that precede it, and a change waits until a quorum of the next voters has applied the files that precede it.

const (
	// fileSemaphoreCapacity is the weight with which a change holds Node.fileSemaphore. A proposal has weight 1.
	fileSemaphoreCapacity = math.MaxInt32
	// A change waits for fileCatchUpTimeout while proposals continue, and then for fileSemaphoreTimeout while it excludes them.
	fileCatchUpTimeout   relativeDuration = 16
	fileSemaphoreTimeout relativeDuration = 6
)

// acquireFileQuorum returns, holding n.fileSemaphore with weight 1, once a quorum of the current voters has synced each of files.
func (n *Node) acquireFileQuorum(ctx context.Context, leading *view, files []logentry.FileReference) error {
	for {
		if err := n.fileSemaphore.Acquire(ctx, 1); err != nil {
			return err
		}
		configuration := n.views.load().configuration
		index := slices.IndexFunc(files, func(file logentry.FileReference) bool {
			return !hasFileQuorum(configuration, n.uploads.listHolderIDs(file.ID))
		})
		if index < 0 {
			return nil
		}
		n.fileSemaphore.Release(1)
		if !n.uploads.addTransfer(leading.term) {
			return ErrNotLeader
		}
		err := n.syncFileOnQuorum(ctx, leading, files[index])
		n.uploads.transfers.Done()
		if err != nil {
			return err
		}
	}
}

func hasFileQuorum(configuration *membership.Configuration, holderIDs []uint64) bool {
	return configuration.HasQuorum(func(voter Member) bool { return slices.Contains(holderIDs, voter.ID) })
}

// excludeFileProposals returns, holding all of n.fileSemaphore, once a quorum of next has the files of every proposed entry.
func (n *Node) excludeFileProposals(ctx context.Context, term uint64, next *membership.Configuration) error {
	catchUpContext, cancelCatchUp := context.WithTimeout(ctx, fileCatchUpTimeout.scale(n.config.ElectionTimeout))
	defer cancelCatchUp()
	if err := n.waitForAppliedFiles(catchUpContext, next); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fileSemaphoreTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	if err := n.fileSemaphore.Acquire(ctx, fileSemaphoreCapacity); err != nil {
		return err
	}
	// After the barrier, every earlier proposal is in the log.
	_, err := n.commitBarrier(ctx, term)
	if err == nil {
		err = n.waitForAppliedFiles(ctx, next)
	}
	if err != nil {
		n.fileSemaphore.Release(fileSemaphoreCapacity)
	}
	return err
}

// waitForAppliedFiles returns once a quorum of configuration has applied every entry that may have files, compacted ones included.
func (n *Node) waitForAppliedFiles(ctx context.Context, configuration *membership.Configuration) error {
	var index uint64
	for _, annotation := range n.log.ListAnnotations(0, math.MaxUint64) {
		if annotation.Type == raftpb.EntryNormal {
			index = annotation.Index
		}
	}
	index = max(index, n.log.State().CompactedIndex)
	hasApplied := func(voter Member) bool {
		last, _ := n.loadReport(voter.ID)
		return last.appliedIndex >= index || voter.ID == n.Self().ID && n.appliedIndex.Load() >= index
	}
	for !configuration.HasQuorum(hasApplied) {
		if poll.Sleep(ctx, transferRetryDelay) != nil {
			return fmt.Errorf("%w through index %d; try again when they have caught up", errVotersBehind, index)
		}
	}
	return nil
}
