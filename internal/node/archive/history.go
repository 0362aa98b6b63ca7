package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/node/backup"
)

// A cluster that returns from earlier copies of its disks keeps its UUID, and reuses GTID numbers, terms and generations.
// Each head therefore has the UpdateIndex of a committed progress that follows its transactions. Only a writer that has passed
// checkHistory updates the progress, so no commit of a client can hide that the store is ahead.

// uploadIndexName has the UpdateIndex of the last upload that has begun. It covers the objects whose head is not written yet.
// A late request of a deposed leader can only lower it.
const uploadIndexName = fenceDirectory + "/upload.json"

// announceUpload must follow an update of the progress, and precede each object with a state from before that update.
func (w *writer) announceUpload(ctx context.Context) error {
	return putDocument(ctx, w.store, uploadIndexName, w.getHeadIndex())
}

// getHeadIndex returns head.UpdateIndex.
func (w *writer) getHeadIndex() uint64 {
	return decodeRecord[progressRecord](w.GetState(), progressRecordName).UpdateIndex
}

// checkHistory fails if the store has objects from after the cluster's committed state.
func (w *writer) checkHistory(ctx context.Context) error {
	if err := checkOwner(ctx, w.store, w.setting.owner); err != nil {
		return err
	}
	headIDs, err := listHeads(ctx, w.store)
	if err != nil {
		return err
	}
	lastIndex, err := readDocument[uint64](ctx, w.store, uploadIndexName)
	if err != nil && !errors.Is(err, backup.ErrDamaged) {
		return err
	}
	var lastTerm, lastNumber uint64
	for _, id := range headIDs {
		end, err := readDocument[head](ctx, w.store, id.formatName())
		if err != nil && !errors.Is(err, backup.ErrDamaged) {
			return err
		}
		lastTerm, lastIndex = max(lastTerm, id.term), max(lastIndex, end.UpdateIndex)
	}
	// The last segments of an earlier release may lack their head and their announcement.
	timeline := decodeRecord[progressRecord](w.GetState(), progressRecordName).Timeline
	segments, err := listIDs(ctx, w.store, formatTimelineDirectory(timeline), parseSegmentName)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		lastNumber = max(lastNumber, segment.lastNumber)
	}
	state, progress, err := w.readCommittedState(ctx)
	if err == nil && (lastTerm > w.epoch.Term() || lastIndex > progress.UpdateIndex || lastNumber > state.ClientTransactionCount) {
		return fmt.Errorf("%s has a later state than this cluster, which has returned from earlier copies of its disks. It is left as it is, "+
			"and may have writes that the cluster has lost; restore it, or run `transload archive enable` with a new location", w.setting.Location)
	}
	return err
}
