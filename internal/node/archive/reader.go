package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/node/backup"
)

// Reader is the content of an archive at one moment.
type Reader struct {
	store  objectstore.Store
	source gtid.Source
	// backups has at least one element, and the oldest is first.
	backups        []BackupID
	missingBackups []BackupID
	heads          map[uint64]head
	segments       []segmentID
}

// Open lists the archive in store. It fails with ErrNoArchive if there is none.
func Open(ctx context.Context, store objectstore.Store) (*Reader, error) {
	identity, err := readOwner(ctx, store)
	if err != nil {
		return nil, err
	}
	// A head names earlier segments and backups, but the first head precedes its timeline's backup. If the cluster writes meanwhile,
	// no order of the listings is therefore consistent, unless the heads have the same names before and after.
	const maxAttemptCount = 5
	headIDs, err := listHeads(ctx, store)
	for attemptCount := 1; err == nil; attemptCount++ {
		reader := &Reader{store: store, source: gtid.Source{UUID: identity.ServerUUID}, heads: map[uint64]head{}}
		listingErr, previousIDs := reader.listContent(ctx, headIDs), headIDs
		if headIDs, err = listHeads(ctx, store); maps.Equal(headIDs, previousIDs) || attemptCount == maxAttemptCount {
			return reader, cmp.Or(listingErr, err)
		}
	}
	return nil, err
}

func (r *Reader) listContent(ctx context.Context, headIDs map[uint64]headID) (err error) {
	for timeline, id := range headIDs {
		if r.heads[timeline], err = readDocument[head](ctx, r.store, id.formatName()); errors.Is(err, backup.ErrDamaged) {
			r.heads[timeline] = head{damage: err}
		} else if err != nil {
			return err
		}
	}
	if r.backups, err = listBackups(ctx, r.store); err != nil {
		return err
	}
	if len(r.backups) == 0 {
		return cmp.Or(r.checkLastBackup(), errors.New("the archive has no complete backup yet"))
	}
	if r.missingBackups, err = listMissingBackups(ctx, r.store, r.backups); err != nil {
		return err
	}
	r.segments, err = listIDs(ctx, r.store, segmentDirectory, parseSegmentName)
	return err
}

func (r *Reader) checkLastBackup() error {
	for _, end := range r.heads {
		if end.LastBackup != nil && !slices.ContainsFunc(r.backups, func(id BackupID) bool { return id.Generation >= end.LastBackup.Generation }) {
			return fmt.Errorf("%w: %s is missing", backup.ErrDamaged, end.LastBackup.formatName())
		}
	}
	return nil
}

// checkHead fails if the end of timeline is unknown.
func (r *Reader) checkHead(timeline uint64) error {
	end, exists := r.heads[timeline]
	if timeline != 0 && !exists {
		return fmt.Errorf("%w: %s/%016d-TERM.json is missing", backup.ErrDamaged, headDirectory, timeline)
	}
	return end.damage
}

// getSequence returns the binlog after the backup id.
func (r *Reader) getSequence(id BackupID) binlogfile.Sequence {
	end := r.heads[id.Timeline]
	sequence := binlogfile.Sequence{Source: r.source, OpenFile: r.openSegment, LastNumber: max(end.LastNumber, id.LastNumber), EndTime: end.Time}
	for _, segment := range r.segments {
		// Beyond the head, parallel uploads may have left a gap.
		if segment.timeline == id.Timeline && segment.lastNumber > id.LastNumber && segment.firstNumber <= sequence.LastNumber+1 {
			sequence.Files = append(sequence.Files, binlogfile.File{Name: segment.formatName(), FirstNumber: segment.firstNumber, LastNumber: segment.lastNumber})
			sequence.LastNumber = max(sequence.LastNumber, segment.lastNumber)
		}
	}
	return sequence
}

// getEndTime returns the time of the backup id, or of its timeline's head if that is later.
func (r *Reader) getEndTime(id BackupID) time.Time {
	return slices.MaxFunc([]time.Time{id.Time, r.heads[id.Timeline].Time}, time.Time.Compare)
}

func (r *Reader) openSegment(ctx context.Context, name string) (io.ReadCloser, error) {
	stored, err := r.store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	// Without concurrency, a decoder needs no Close.
	decoder, err := zstd.NewReader(stored, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{decoder, stored}, nil
}

// Range is a period to any moment of which the archive can be restored.
type Range struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// GTIDs are the transactions after the first backup.
	GTIDs   gtid.Set   `json:"gtids"`
	Backups []BackupID `json:"backups"`
}

// FormatTime returns a value for --stop-before-time.
func FormatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000000Z") }

// ListRanges returns one Range for each timeline, and for each backup without one.
func (r *Reader) ListRanges() (ranges []Range) {
	for index, id := range r.backups {
		if index == 0 || id.Timeline == 0 || id.Timeline != r.backups[index-1].Timeline {
			sequence := r.getSequence(id)
			ranges = append(ranges, Range{Start: id.Time, End: r.getEndTime(id), GTIDs: sequence.BuildSet(id.LastNumber+1, sequence.LastNumber)})
		}
		last := &ranges[len(ranges)-1]
		last.Backups = append(last.Backups, id)
	}
	return ranges
}

// Plan is what a restore reads.
type Plan struct {
	Backup backup.Stored
	// Binlog is nil if the cluster followed a source.
	Binlog *binlogfile.Sequence
	// Settings is nil if Binlog is.
	Settings *SettingsHistory
	// Warning is set if the cluster had later writes than the restore reaches.
	Warning string
}

const listHint = "`transload archive list` shows what it covers"

// selectBackup returns the last backup before target, or that of generation unless it is zero.
func (r *Reader) selectBackup(target binlogfile.Target, generation uint64) (BackupID, error) {
	candidates := slices.DeleteFunc(slices.Clone(r.backups), func(id BackupID) bool {
		return generation != 0 && id.Generation != generation || !target.StopTime.IsZero() && id.Time.After(target.StopTime) ||
			target.StopGTID != nil && (id.Timeline == 0 || id.LastNumber >= target.StopGTID.Number)
	})
	if len(candidates) == 0 {
		return BackupID{}, errors.Join(errors.New("the archive has no backup that precedes the target and matches --backup; "+listHint), describeMissingBackups(r.missingBackups))
	}
	return candidates[len(candidates)-1], nil
}

// OpenBackup returns the backup of PlanRestore, for a replay from elsewhere.
func (r *Reader) OpenBackup(ctx context.Context, target binlogfile.Target, generation uint64) (backup.Stored, error) {
	id, err := r.selectBackup(target, generation)
	if err != nil {
		return backup.Stored{}, err
	}
	stored, _, err := r.readManifest(ctx, id)
	return stored, err
}

// PlanRestore starts from the last backup before target, or from that of generation unless it is zero.
func (r *Reader) PlanRestore(ctx context.Context, target binlogfile.Target, generation uint64) (plan Plan, err error) {
	id, err := r.selectBackup(target, generation)
	if err != nil {
		return plan, err
	}
	sequence := r.getSequence(id)
	if id.Timeline == 0 && !target.StopTime.IsZero() {
		return plan, fmt.Errorf("the archive has a gap at the stop time, because the cluster followed a source; pass --backup %d instead, for the state of %s",
			id.Generation, FormatTime(id.Time))
	}
	if target.StopTime.After(sequence.EndTime) {
		return plan, cmp.Or(r.checkHead(id.Timeline), fmt.Errorf("the archive ends or has a gap at %s, before the stop time; %s", FormatTime(r.getEndTime(id)), listHint))
	}
	if target == (binlogfile.Target{}) && generation == 0 {
		if err := errors.Join(r.checkLastBackup(), r.checkHead(id.Timeline)); err != nil {
			return plan, fmt.Errorf("%w; pass --backup %d to restore what remains", err, id.Generation)
		}
	}
	if target == (binlogfile.Target{}) && r.findLastWriteTime().After(r.getEndTime(id)) {
		plan.Warning = fmt.Sprintf("The binlog after backup %d ends at %s, and the cluster ran beyond that. Its later writes are not restored.",
			id.Generation, FormatTime(r.getEndTime(id)))
	}
	var settings SettingsHistory
	if plan.Backup, settings, err = r.readManifest(ctx, id); id.Timeline != 0 {
		plan.Binlog, plan.Settings = &sequence, &settings
	}
	return plan, err
}

// findLastWriteTime returns the time of the newest backup or head.
func (r *Reader) findLastWriteTime() time.Time {
	lastTime := r.backups[len(r.backups)-1].Time
	for _, end := range r.heads {
		if end.Time.After(lastTime) {
			lastTime = end.Time
		}
	}
	return lastTime
}

func (r *Reader) readManifest(ctx context.Context, id BackupID) (backup.Stored, SettingsHistory, error) {
	stored, err := readDocument[manifest](ctx, r.store, id.formatName())
	settings := SettingsHistory{r.store, changeID{id.Timeline, stored.ChangeCount + 1}, r.heads[id.Timeline].ChangeCount}
	return backup.Stored{Manifest: stored.Backup, Store: r.store, GetObjectName: stored.getObjectName}, settings, err
}

// WriteBinlog writes one binlog file with the transactions after the backup of generation, or after the oldest if that is zero.
// It fails at the first gap that omits a transaction.
func (r *Reader) WriteBinlog(ctx context.Context, output io.Writer, generation uint64) error {
	index := slices.IndexFunc(r.backups, func(id BackupID) bool { return id.Generation == generation || generation == 0 })
	if index < 0 {
		return fmt.Errorf("the archive has no backup %d", generation)
	}
	_, err := io.WriteString(output, binlog.FileMagic)
	lastNumber := r.backups[index].LastNumber
	for _, id := range r.backups[index:] {
		switch sequence := r.getSequence(id); {
		case err != nil:
		case id.LastNumber > lastNumber:
			err = fmt.Errorf("the output ends at a gap: the archive lacks %s; pass --backup %d for the later transactions", sequence.BuildSet(lastNumber+1, id.LastNumber), id.Generation)
		case sequence.LastNumber > lastNumber:
			err, lastNumber = sequence.WriteEvents(ctx, output, lastNumber+1, sequence.LastNumber), sequence.LastNumber
		}
	}
	return err
}
