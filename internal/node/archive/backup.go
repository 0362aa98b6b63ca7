package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/store/statemachine"
)

const maxPruneInterval = 15 * time.Minute

func (w *writer) maintainBackups(ctx context.Context) {
	for backoff := (poll.Backoff{Minimum: settingCheckInterval, Maximum: 6 * w.setting.ShipInterval}); backoff.Wait(ctx) == nil; {
		progress := decodeRecord[progressRecord](w.GetState(), progressRecordName)
		if !w.isBackupDue(progress) || w.recordResult(ctx, "take a backup", w.takeBackup(ctx)) {
			backoff.Reset()
		}
	}
}

// pruneContinuously runs beside the backups, because it reads every retained manifest.
func (w *writer) pruneContinuously(ctx context.Context) {
	for backoff := (poll.Backoff{Minimum: settingCheckInterval, Maximum: 6 * w.setting.ShipInterval}); backoff.Wait(ctx) == nil; {
		if w.recordResult(ctx, "prune", w.pruneArchive(ctx)) {
			backoff.Reset()
			_ = poll.Sleep(ctx, min(w.setting.Retention/4, maxPruneInterval)) // The loop checks ctx.
		}
	}
}

// prepareTask returns the committed progress, if the store is still this cluster's archive.
func (w *writer) prepareTask(ctx context.Context) (progress progressRecord, err error) {
	if err = checkOwner(ctx, w.store, w.setting.owner); err == nil {
		err = w.updateProgress(ctx, func(*progressRecord) {}) // It advances the clock.
	}
	if err == nil {
		_, progress, err = w.readCommittedState(ctx)
	}
	return progress, err
}

func (w *writer) pruneArchive(ctx context.Context) error {
	w.pruneMutex.Lock()
	defer w.pruneMutex.Unlock()
	progress, err := w.prepareTask(ctx)
	if err != nil {
		return err
	}
	// The running backup needs the segments of its timeline, even if that has ended. One that starts later finds it ended.
	if timeline := w.backupTimeline.Load(); timeline != 0 {
		progress.Timeline = min(progress.Timeline, timeline)
	}
	return pruneStore(ctx, w.store, progress, w.setting.Retention, progress.UpdateTime)
}

func (w *writer) takeBackup(ctx context.Context) (err error) {
	startTime := time.Now()
	// The timeline is read before the checkpoint, so its segments start at or before that.
	progress, err := w.prepareTask(ctx)
	if err != nil {
		return err
	}
	w.backupTimeline.Store(progress.getBackupTimeline())
	defer w.backupTimeline.Store(0)
	destination, err := newUploader(ctx, w.store, progress)
	if err != nil {
		return err
	}
	destination.updateIndex = w.getHeadIndex()
	export, err := w.Exporter.Begin()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Exporter.End(export.ID)) }()
	state, err := statemachine.ReadCheckpointWithoutCatalog(vfs.Default, w.Exporter.GetDirectory(export.ID))
	if err != nil {
		return err
	}
	if !progress.lastsUntil(state) || !w.isBackupDue(progress) {
		return nil // A new timeline is about to start, and the backup is then due again.
	}
	id := BackupID{
		Generation: progress.Generation, Term: w.epoch.Term(), Time: export.Manifest.CreatedAt.Truncate(time.Microsecond),
		Timeline: progress.getBackupTimeline(), LastNumber: state.ClientTransactionCount,
	}
	export.Manifest.CreatedAt = id.Time
	uploadContext, release := w.cancelAfterFollowing(ctx, progress)
	defer release()
	uploadStartTime := time.Now()
	copied, err := w.copyExport(uploadContext, export, destination)
	finished := &finishedBackup{startTime, time.Since(uploadStartTime)}
	if err != nil && errors.Is(context.Cause(uploadContext), errFollowingEnded) {
		return nil
	} else if err != nil {
		return errors.Join(err, w.abandonIfOutdated(ctx, destination))
	}
	if err := w.updateProgress(ctx, func(*progressRecord) {}); err != nil { // It advances UpdateIndex beyond the checkpoint.
		return err
	}
	if err := w.announceUpload(ctx); err != nil {
		return err
	}
	stored := manifest{Backup: copied, ChangeCount: getChangeCount(state), UnobservedTime: progress.UnobservedTime}
	if err := destination.putManifest(ctx, id, stored, w.epoch.ConfirmLeadership); err != nil {
		return err
	}
	failpoint.Trigger("archive-manifest-saved")
	w.Logger.Info("saved a backup in the archive", "generation", id.Generation, "bytes", copied.SumSizes())
	// The store may have lost an object since the backup began.
	damage := auditStore(ctx, w.store, id, decodeRecord[progressRecord](w.GetState(), progressRecordName))
	if damage != nil && !errors.Is(damage, backup.ErrDamaged) {
		return damage
	}
	err = w.updateProgress(ctx, func(progress *progressRecord) {
		if progress.addBackup(id, startTime.UTC(), computeSettingsDigest(state)); damage != nil {
			progress.setDamage(damage)
		}
	})
	if err = errors.Join(damage, err); err == nil {
		w.lastBackup.Store(finished)
	}
	return err
}

// lastsUntil reports whether the timeline of p lasts until the checkpoint with state.
func (p *progressRecord) lastsUntil(state *statemachine.State) bool {
	progress := decodeRecord[progressRecord](state, progressRecordName)
	_, err := progress.listUnshippedChanges(state)
	return err == nil && progress.Timeline == p.Timeline
}

// abandonIfOutdated lets pruning delete the files of failed attempts, which could otherwise fill the store for good.
func (w *writer) abandonIfOutdated(ctx context.Context, failed *uploader) error {
	mayAbandon, err := failed.mayAbandonGeneration(ctx)
	if err != nil || !mayAbandon {
		return err
	}
	if err := w.updateProgress(ctx, (*progressRecord).abandonGeneration); err != nil {
		return err
	}
	return w.pruneArchive(ctx)
}

// fileVersion identifies the content of a checkpoint's file on this node.
type fileVersion struct {
	name                    string
	size, modificationNanos int64
}

// copyExport reads only the files that the previous call has not. A failure clears that cache, in case a file was corrupt.
func (w *writer) copyExport(ctx context.Context, export backup.Export, destination backup.Destination) (backup.Manifest, error) {
	versions, checksums := map[string]fileVersion{}, w.checksums
	for _, file := range export.Manifest.Files {
		info, err := os.Stat(filepath.Join(w.Exporter.GetDirectory(export.ID), file.Name))
		if err != nil {
			return backup.Manifest{}, err
		}
		versions[file.Name] = fileVersion{file.Name, file.Size, info.ModTime().UnixNano()}
	}
	w.totalBytes.Store(export.Manifest.SumSizes())
	defer w.totalBytes.Store(0)
	defer w.savedBytes.Store(0)
	copied, err := backup.Source{
		BytesPerSecond: w.setting.BackupBytesPerSecond,
		OpenFile: func(_ context.Context, file backup.File) io.Reader {
			return export.NewReader(file, w.Exporter.ReadBlock)
		},
		ReportFile: func(file backup.File, _ bool) { w.savedBytes.Add(file.Size) },
		CheckFile: func(_ context.Context, file backup.File) (string, error) {
			if checksum, isKnown := checksums[versions[file.Name]]; isKnown {
				return checksum, nil
			}
			return w.Exporter.CheckFile(backup.CheckRequest{ExportID: export.ID, File: file})
		},
	}.CopyFiles(ctx, export.Manifest, destination)
	if errors.Is(err, context.Canceled) || errors.Is(err, errFollowingEnded) {
		return copied, err
	}
	if w.checksums = map[fileVersion]string{}; err == nil {
		for _, file := range copied.Files {
			w.checksums[versions[file.Name]] = file.SHA256
		}
	}
	return copied, err
}

// uploader is the backup.Destination of one generation.
type uploader struct {
	store                      objectstore.Store
	generation, firstAbandoned uint64
	updateIndex                uint64
	// reusable has the generation of each stored file that the backup may refer to, by SHA-256.
	reusable map[string]uint64
	// earlierCount is the number of files that earlier attempts of the generation have stored. This one has reused reusedCount of them.
	earlierCount               int64
	reusedCount, uploadedCount atomic.Int64
}

func newUploader(ctx context.Context, store objectstore.Store, progress progressRecord) (_ *uploader, err error) {
	var last manifest
	if progress.LastBackup != nil {
		if last, err = readDocument[manifest](ctx, store, progress.LastBackup.formatName()); err != nil && !errors.Is(err, backup.ErrDamaged) {
			return nil, err
		}
	}
	files, err := listIDs(ctx, store, fileDirectory, parseFileName)
	result := &uploader{store: store, generation: progress.Generation, firstAbandoned: progress.FirstAbandoned, reusable: map[string]uint64{}}
	for _, file := range files {
		if file.generation == progress.Generation || file.generation == last.Generations[file.checksum] {
			result.reusable[file.checksum] = file.generation
		}
		if file.generation == progress.Generation {
			result.earlierCount++
		}
	}
	return result, err
}

func (u *uploader) ReuseFile(_ context.Context, file backup.File) bool {
	if u.reusable[file.SHA256] == u.generation {
		u.reusedCount.Add(1)
	}
	return u.reusable[file.SHA256] != 0
}

// mayAbandonGeneration reports, after a failed attempt, whether most files of the generation are of no use, and no manifest can refer to one.
func (u *uploader) mayAbandonGeneration(ctx context.Context) (bool, error) {
	if u.earlierCount-u.reusedCount.Load() <= u.reusedCount.Load()+u.uploadedCount.Load() {
		return false, nil
	}
	markers, err := listIDs(ctx, u.store, markerDirectory, parseMarkerName)
	return !slices.ContainsFunc(markers, func(marker BackupID) bool { return marker.Generation == u.generation }), err
}

func (u *uploader) PutFile(ctx context.Context, file backup.File, content io.Reader) error {
	err := u.store.Put(ctx, fileID{u.generation, file.SHA256}.formatName(), content, file.Size)
	if err == nil {
		u.uploadedCount.Add(1)
	}
	return err
}

// putManifest calls confirmLeadership after it has written the marker, so every later leader sees that before a late manifest.
func (u *uploader) putManifest(ctx context.Context, id BackupID, stored manifest, confirmLeadership func(context.Context) error) error {
	if u.firstAbandoned != 0 { // A late marker of those generations must not count as a missing backup.
		if err := objectstore.PutBytes(ctx, u.store, fenceID{id.Term, u.firstAbandoned}.formatName(), nil); err != nil {
			return err
		}
	}
	if err := objectstore.PutBytes(ctx, u.store, id.formatMarkerName(), nil); err != nil {
		return err
	}
	if err := confirmLeadership(ctx); err != nil {
		return err
	}
	stored.Generations = map[string]uint64{}
	for _, file := range stored.Backup.Files {
		stored.Generations[file.SHA256] = cmp.Or(u.reusable[file.SHA256], u.generation)
	}
	if err := putDocument(ctx, u.store, id.formatName(), stored); err != nil || id.Timeline != 0 {
		return err
	}
	return putDocument(ctx, u.store, headID{term: id.Term}.formatName(), head{LastBackup: &id, UpdateIndex: u.updateIndex})
}
