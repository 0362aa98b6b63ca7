package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/node/backup"
)

// Verify reads once every object that any restore needs, and names each that is missing or corrupt.
func (r *Reader) Verify(ctx context.Context) error {
	// An object belongs to the newest backup that needs it, because pruning deletes both together.
	failuresByGeneration, isVerified := map[uint64]error{}, map[string]bool{}
	var successor BackupID
	for _, id := range slices.Backward(r.backups) {
		sequence := r.getSequence(id)
		var err error
		if id.Timeline != 0 && id.Timeline == successor.Timeline {
			sequence.LastNumber = min(sequence.LastNumber, successor.LastNumber)
		} else {
			err = r.checkHead(id.Timeline)
		}
		if err = errors.Join(err, r.verifyFiles(ctx, id, isVerified), verifySegments(ctx, sequence, id.LastNumber+1)); isInterruption(ctx, err) {
			return cmp.Or(err, ctx.Err())
		}
		failuresByGeneration[id.Generation], successor = err, id
	}
	remaining, err := listBackups(ctx, r.store)
	if err != nil || len(remaining) == 0 {
		remaining = r.backups
	}
	for _, id := range remaining {
		err = errors.Join(err, failuresByGeneration[id.Generation])
	}
	return errors.Join(r.checkLastBackup(), describeMissingBackups(r.missingBackups), err)
}

func isInterruption(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, objectstore.ErrUnavailable)
}

// verifyFiles covers the files of a backup and the changes after it. It skips the objects in isVerified, and adds the others to it.
func (r *Reader) verifyFiles(ctx context.Context, id BackupID, isVerified map[string]bool) error {
	stored, settings, err := r.readManifest(ctx, id)
	if err == nil && id.Timeline != 0 {
		next := settings.first
		err = settings.visitChanges(ctx, func(settingsChange) bool {
			isVerified[next.formatName()] = true
			next.sequenceNumber++
			return !isVerified[next.formatName()]
		})
	}
	stored.Files = slices.DeleteFunc(stored.Files, func(file backup.File) bool { return isVerified[stored.GetObjectName(file)] })
	for _, file := range stored.Files {
		isVerified[stored.GetObjectName(file)] = true
	}
	return errors.Join(err, stored.Verify(ctx))
}

// verifySegments continues after a damaged segment.
func verifySegments(ctx context.Context, sequence binlogfile.Sequence, nextNumber uint64) error {
	var failures []error
	for files := sequence.Files; nextNumber <= sequence.LastNumber; files = files[min(1, len(files)):] {
		lastNumber := sequence.LastNumber
		if sequence.Files = files[:min(1, len(files))]; len(files) > 0 {
			lastNumber = min(lastNumber, files[0].LastNumber)
		}
		err := sequence.WriteEvents(ctx, io.Discard, nextNumber, lastNumber)
		if isInterruption(ctx, err) {
			return err
		}
		failures, nextNumber = append(failures, err), max(nextNumber, lastNumber+1)
	}
	return errors.Join(failures...)
}
