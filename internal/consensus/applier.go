package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/bulk"
	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// maximumApplySize is the decompressed data at which the entries of one Apply end.
	maximumApplySize = 8 << 20
	// maximumApplyReadSize bounds their stored size, unless there is only one.
	maximumApplyReadSize = maximumApplySize / 4
)

// ErrEntriesLost means that the log no longer has an applied entry.
var ErrEntriesLost = errors.New("the log lacks an applied entry")

// applyEntries feeds the committed log to the state machine.
func (r *replica) applyEntries() error {
	for r.ctx.Err() == nil {
		appliedIndex, target := r.node.appliedIndex.Load(), r.applyTarget.Load()
		if appliedIndex >= target {
			select {
			case <-r.wakeApplier:
			case <-r.ctx.Done():
			}
			continue
		}
		if target = r.node.limitApplyTarget(appliedIndex, target); target == appliedIndex {
			_ = poll.Sleep(r.ctx, transferRetryDelay) // The loop checks the context.
			continue
		}
		switch missingFiles, err := r.node.applyNextEntries(target); {
		case errors.Is(err, raft.ErrCompacted):
			return r.waitForReplacementState(appliedIndex)
		case err != nil:
			return err
		case len(missingFiles) > 0:
			r.downloadFiles(appliedIndex+1, missingFiles)
		default:
			r.fileFailure.Store(nil)
		}
	}
	return nil
}

// startReplay applies the entries that the log marks as committed, while no replica runs. Even an
// old disk holds a valid prefix, so the replay after a reboot need not wait for the other voters.
// Whatever needs a peer is left to the next replica.
func (n *Node) startReplay() (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for target := n.log.State().Commit; ctx.Err() == nil && n.appliedIndex.Load() < target; {
			if missingFiles, err := n.applyNextEntries(target); len(missingFiles) > 0 || errors.Is(err, raft.ErrCompacted) {
				return
			} else if err != nil {
				n.cancel(err)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// applyNextEntries applies one batch of the entries through target, or returns the files that the first one lacks.
func (n *Node) applyNextEntries(target uint64) (missingFiles []logentry.FileReference, err error) {
	firstIndex := n.appliedIndex.Load() + 1
	stored, err := n.log.ReadEntries(firstIndex, target+1, maximumApplyReadSize)
	if err != nil {
		return nil, err
	}
	n.preparer.prepareCommitted(stored)
	entries, missingFiles, err := convertEntries(stored, n.preparer, n.files, n.containsFile)
	if err != nil || len(entries) == 0 {
		return missingFiles, err
	}
	last := entries[len(entries)-1]
	// The next call reports a discarded file as missing.
	if files := listReferencedFiles(n.log, firstIndex, last.Index+1); len(files) > 0 {
		n.isApplyingFiles.Store(true)
		defer n.isApplyingFiles.Store(false)
		if hasDiscarded, err := n.discardCorruptFiles(files); hasDiscarded || err != nil {
			return nil, err
		}
	}
	if err := n.machine.Apply(entries); err != nil {
		return nil, fmt.Errorf("apply entries %d to %d: %w", firstIndex, last.Index, err)
	}
	n.appliedIndex.Store(last.Index)
	n.proposals.resolveApplied(entries)
	n.reads.releaseApplied()
	n.preparer.discardThrough(last.Index)
	if last.Term != n.views.load().appliedTerm {
		n.views.update(func(next *view) { next.appliedTerm = last.Term })
	}
	return nil, nil
}

// ReadAppliedEntries returns at least the first of the entries from firstIndex through lastIndex, which must be applied. It does not verify their
// files. The error is ErrEntriesLost if the log does not have them intact. It works after Close too.
func (n *Node) ReadAppliedEntries(firstIndex, lastIndex uint64) ([]logentry.Entry, error) {
	stored, err := n.log.ReadEntries(firstIndex, lastIndex+1, maximumApplyReadSize)
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) || errors.Is(err, logstore.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %w", ErrEntriesLost, err)
	} else if err != nil {
		return nil, err
	}
	entries, _, err := convertEntries(stored, nil, n.files, func(logentry.FileReference) bool { return true })
	return entries, err
}

// discardCorruptFiles verifies several files at once, because one entry of a load has gigabytes and all later entries wait.
func (n *Node) discardCorruptFiles(files []logentry.FileReference) (hasDiscarded bool, err error) {
	const workerCount = 4
	var group errgroup.Group
	group.SetLimit(workerCount)
	isAbsent := make([]bool, len(files))
	for i, file := range files {
		group.Go(func() (err error) {
			isAbsent[i], err = n.discardIfCorrupt(file, diskfile.SkipThrottling)
			return err
		})
	}
	err = group.Wait()
	return slices.Contains(isAbsent, true), err
}

// waitForReplacementState handles a state machine that is older than the log's
// first entry, as when only its files were deleted or restored.
func (r *replica) waitForReplacementState(appliedIndex uint64) error {
	compactedIndex := r.node.log.State().CompactedIndex
	if len(r.node.Members()) == 1 {
		return fmt.Errorf("the tables are at log index %d, and the log starts at index %d: restore a backup", appliedIndex, compactedIndex+1)
	}
	r.requireSnapshot(compactedIndex)
	<-r.ctx.Done()
	return nil
}

// convertEntries converts stored up to the first entry that lacks a file, and
// returns the files that this entry lacks. It ends early once the decompressed data has maximumApplySize bytes. preparer may be nil.
func convertEntries(stored []*raftpb.Entry, preparer *entryPreparer, files *bulk.Store,
	isAvailable func(logentry.FileReference) bool) (entries []logentry.Entry, missingFiles []logentry.FileReference, err error) {
	entries = make([]logentry.Entry, 0, len(stored))
	size := 0
	for _, entry := range stored {
		decoded, err := decodePayload(entry.GetType(), entry.Data)
		converted := logentry.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Configuration: decoded.configuration}
		if err == nil {
			converted.Data, converted.StoredWrites, err = preparer.loadData(entry, decoded)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		for _, file := range decoded.files {
			converted.FilePaths = append(converted.FilePaths, files.FormatPath(file.ID))
		}
		if missingFiles = slices.DeleteFunc(decoded.files, isAvailable); len(missingFiles) > 0 {
			return entries, missingFiles, nil
		}
		entries = append(entries, converted)
		if size += len(converted.Data); size >= maximumApplySize {
			break
		}
	}
	return entries, nil, nil
}
