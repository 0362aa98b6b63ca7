package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/node/backup"
)

const (
	// auditIntervalFactor times the duration of an audit precedes the next one, which bounds the requests to a large archive.
	auditIntervalFactor = 100
	maxAuditInterval    = 15 * time.Minute
)

// auditStore fails with backup.ErrDamaged unless store has every object that a restore from the backup id to the end of progress reads.
// It reads only the manifest.
func auditStore(ctx context.Context, store objectstore.Store, id BackupID, progress progressRecord) error {
	stored, err := readDocument[manifest](ctx, store, id.formatName())
	if err != nil {
		return err
	}
	var fileNames, changeNames []string
	for _, file := range stored.Backup.Files {
		fileNames = append(fileNames, stored.getObjectName(file))
	}
	if err := requireObjects(ctx, store, fileDirectory, fileNames); err != nil || id.Timeline != progress.Timeline {
		return err
	}
	for sequenceNumber := stored.ChangeCount + 1; sequenceNumber <= progress.ShippedChangeCount; sequenceNumber++ {
		changeNames = append(changeNames, changeID{id.Timeline, sequenceNumber}.formatName())
	}
	return cmp.Or(requireObjects(ctx, store, changeDirectory, changeNames), requireSegments(ctx, store, segmentID{id.Timeline, id.LastNumber + 1, progress.ShippedNumber}))
}

func requireObjects(ctx context.Context, store objectstore.Store, directory string, required []string) error {
	if len(required) == 0 {
		return nil
	}
	names, err := store.List(ctx, directory)
	for _, name := range required {
		if _, exists := slices.BinarySearch(names, name); !exists {
			return cmp.Or(err, fmt.Errorf("%w: %s is missing", backup.ErrDamaged, name))
		}
	}
	return err
}

// requireSegments requires that segments cover the GTID numbers of required.
func requireSegments(ctx context.Context, store objectstore.Store, required segmentID) error {
	if required.firstNumber > required.lastNumber {
		return nil
	}
	directory := formatTimelineDirectory(required.timeline)
	segments, err := listIDs(ctx, store, directory, parseSegmentName)
	for _, segment := range segments {
		if segment.firstNumber <= required.firstNumber {
			required.firstNumber = max(required.firstNumber, segment.lastNumber+1)
		}
	}
	if err == nil && required.firstNumber <= required.lastNumber {
		return fmt.Errorf("%w: %s lacks the segment with GTID number %d", backup.ErrDamaged, directory, required.firstNumber)
	}
	return err
}

// auditLastBackup withdraws the recovery time, and makes a backup due, if the store has lost an object that this time depends on.
func (w *writer) auditLastBackup(ctx context.Context, progress progressRecord) error {
	startTime := time.Now()
	if progress.LastBackup == nil || progress.Damage != "" || startTime.Before(w.nextAuditTime) {
		return nil
	}
	err := auditStore(ctx, w.store, *progress.LastBackup, progress)
	if err == nil {
		w.nextAuditTime = startTime.Add(min(auditIntervalFactor*time.Since(startTime), maxAuditInterval))
	}
	if !errors.Is(err, backup.ErrDamaged) {
		return err
	}
	w.Logger.Warn("the archive has lost an object, so a new backup starts", "cause", err)
	return w.updateProgress(ctx, func(current *progressRecord) {
		// After a later backup, pruning may have deleted the object.
		if current.LastBackup != nil && *current.LastBackup == *progress.LastBackup {
			current.setDamage(err)
		}
	})
}
