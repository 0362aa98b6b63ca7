package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/consensus/bulk"
)

// maximumApplySize bounds the entries of one Apply, unless it has only one.
const maximumApplySize = 8 << 20

// applyEntries feeds the committed log to the state machine.
func (r *replica) applyEntries() error {
	node := r.node
	_, appliedTerm, _ := node.machine.Applied()
	for r.ctx.Err() == nil {
		appliedIndex, target := node.appliedIndex.Load(), r.applyTarget.Load()
		if appliedIndex >= target {
			select {
			case <-r.wakeApplier:
			case <-r.ctx.Done():
			}
			continue
		}
		stored, err := node.log.ReadEntries(appliedIndex+1, target+1, maximumApplySize)
		if errors.Is(err, raft.ErrCompacted) {
			return r.waitForReplacementState(appliedIndex)
		}
		if err != nil {
			return err
		}
		entries, missingFiles, err := convertEntries(stored, node.files, node.containsFile)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			r.downloadFiles(appliedIndex+1, missingFiles)
			continue
		}
		last := entries[len(entries)-1]
		if err := node.machine.Apply(entries); err != nil {
			return fmt.Errorf("apply entries %d to %d: %w", appliedIndex+1, last.Index, err)
		}
		node.appliedIndex.Store(last.Index)
		r.fileFailure.Store(nil)
		node.proposals.resolveApplied(entries)
		node.reads.releaseApplied()
		if last.Term != appliedTerm {
			appliedTerm = last.Term
			node.views.update(func(next *view) { next.appliedTerm = appliedTerm })
		}
	}
	return nil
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
// returns the files that this entry lacks.
func convertEntries(stored []*raftpb.Entry, files *bulk.Store, isAvailable func(command.FileReference) bool) (entries []command.Entry, missingFiles []command.FileReference, err error) {
	entries = make([]command.Entry, 0, len(stored))
	for _, entry := range stored {
		decoded, err := decodePayload(entry.GetType(), entry.Data)
		if err != nil {
			return nil, nil, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
		}
		converted := command.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: decoded.data, Configuration: decoded.configuration}
		for _, file := range decoded.files {
			converted.FilePaths = append(converted.FilePaths, files.FormatPath(file.ID))
		}
		if missingFiles = slices.DeleteFunc(decoded.files, isAvailable); len(missingFiles) > 0 {
			return entries, missingFiles, nil
		}
		entries = append(entries, converted)
	}
	return entries, nil, nil
}
