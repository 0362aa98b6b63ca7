package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/snapshot"
)

// A member that the leader's log cannot reach resets its log to the index of a snapshot as soon as the transfer begins. It then stores
// the later entries and their files while the snapshot arrives, so no peer keeps them for it. See journal/log-during-transfer.md.
//
// Until the install, nothing on that member covers the entries before its log. It therefore accepts only entries that are
// committed without it: no quorum depends on it, and it never has a newer log than a possible leader. It does not campaign.

var errLogResetRequired = errors.New("the log must continue from the staged snapshot")

// snapshotLog is a replica's state for the log that follows a snapshot.
type snapshotLog struct {
	// isHinted is true once a leader has found that its log cannot reach this member.
	isHinted atomic.Bool
	// lacksSpace is true while further entries would take disk space that the snapshot needs.
	lacksSpace atomic.Bool
	// storedIndex is a committed index through which the entries after the snapshot and their files are on this member's disk.
	storedIndex atomic.Uint64

	// The Raft loop owns the remaining fields. deferredAppends are from the leader of term, which has announced commitIndex.
	isAwaitingInstall bool
	term, commitIndex uint64
	deferredAppends   []*raftpb.Message
}

// admitAppend returns the appends that Raft may process after message has arrived. To Raft, the others are delayed or lost.
func (l *snapshotLog) admitAppend(message *raftpb.Message) (admitted []*raftpb.Message) {
	if message.GetTerm() < l.term {
		return nil
	}
	if message.GetTerm() > l.term {
		l.term, l.commitIndex, l.deferredAppends = message.GetTerm(), 0, nil
	}
	if l.lacksSpace.Load() && string(message.Context) != snapshotHint {
		l.deferredAppends = nil
		return nil // A rejection would make the leader send the entries again.
	}
	l.commitIndex = max(l.commitIndex, message.GetCommit())
	if len(message.Entries) > 0 && len(l.deferredAppends) < maximumQueueLength {
		l.deferredAppends = append(l.deferredAppends, message)
	}
	for len(l.deferredAppends) > 0 && l.deferredAppends[0].GetIndex()+uint64(len(l.deferredAppends[0].Entries)) <= l.commitIndex {
		admitted = append(admitted, l.deferredAppends[0])
		l.deferredAppends[0], l.deferredAppends = nil, l.deferredAppends[1:]
	}
	if len(message.Entries) == 0 && len(l.deferredAppends) == 0 {
		admitted = append(admitted, message)
	}
	return admitted
}

// checkLogContinues returns errLogResetRequired if the log will not reach the snapshot of manifest.
func (r *replica) checkLogContinues(manifest snapshot.Manifest) error {
	if r.snapshotLog.isHinted.Load() && !r.node.log.Contains(manifest.Index, manifest.Term) {
		r.stagedManifest = manifest
		return errLogResetRequired
	}
	return nil
}

// resetLogToSnapshot makes the log continue from the snapshot of manifest, while no replica runs.
func (n *Node) resetLogToSnapshot(manifest snapshot.Manifest) error {
	if n.log.Contains(manifest.Index, manifest.Term) {
		return nil
	}
	if err := n.machine.Flush(); err != nil {
		return fmt.Errorf("flush the state machine: %w", err)
	}
	n.identity.AwaitedSnapshotIndex = manifest.Index
	if err := errors.Join(n.raiseTerm(manifest.SenderTerm, 0), n.writeIdentity()); err != nil {
		return err
	}
	files := listReferencedFiles(n.log, n.appliedIndex.Load()+1, manifest.Index+1)
	if err := n.log.Reset(manifest.Index, manifest.Term); err != nil {
		return err
	}
	for _, file := range files {
		if err := n.files.Remove(file.ID); err != nil {
			return fmt.Errorf("delete a file that the snapshot of index %d covers: %w", manifest.Index, err)
		}
	}
	return nil
}

// isAwaitingInstall reports whether resetLogToSnapshot has left a gap between appliedIndex and the log.
func (s *store) isAwaitingInstall(appliedIndex uint64) bool {
	return s.identity.AwaitedSnapshotIndex != 0 && appliedIndex < s.log.State().CompactedIndex
}

// storeFilesAfterSnapshot downloads the files of the entries that follow a snapshot, until the member has caught up.
func (r *replica) storeFilesAfterSnapshot() error {
	node, progress := r.node, &r.snapshotLog
	for poll.Sleep(r.ctx, node.config.ElectionTimeout/heartbeatTickCount) == nil {
		for r.ctx.Err() == nil {
			appliedIndex, stagedIndex := node.appliedIndex.Load(), node.snapshotReceiver.Progress().Index
			if stagedIndex <= appliedIndex && !node.isCatchingUp.Load() {
				break
			}
			usage, err := node.config.FS.GetDiskUsage(node.config.Directory)
			progress.lacksSpace.Store(err == nil && int64(usage.AvailBytes) < node.snapshotReceiver.MeasureReservedBytes()+node.config.MeasureRequiredFreeBytes())
			if progress.lacksSpace.Load() || !r.advanceStoredIndex(max(appliedIndex, stagedIndex, r.requiredSnapshotIndex.Load())) {
				break
			}
		}
	}
	return nil
}

// advanceStoredIndex returns true if it has tried to download the files of an entry after firstIndex.
func (r *replica) advanceStoredIndex(firstIndex uint64) bool {
	node, storedIndex, target := r.node, &r.snapshotLog.storedIndex, r.applyTarget.Load()
	if target <= firstIndex {
		return false
	}
	for _, annotation := range node.log.ListAnnotations(max(firstIndex, storedIndex.Load())+1, target+1) {
		if missing := slices.DeleteFunc(listReferencedFiles(node.log, annotation.Index, annotation.Index+1), node.containsFile); len(missing) > 0 {
			storedIndex.Store(annotation.Index - 1)
			r.downloadFiles(annotation.Index, missing)
			return true
		}
	}
	storedIndex.Store(target)
	return false
}
