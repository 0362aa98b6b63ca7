package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/objectstore"
)

// maxFollowingRetention applies to the frequent backups of a cluster that follows a source, except for the last of each day.
const maxFollowingRetention = 3 * time.Hour

// selectRetainedBackups returns those of backups that a restore to any time within retention needs.
func selectRetainedBackups(backups []BackupID, last BackupID, retention time.Duration, isOlder func(BackupID, time.Duration) bool) []BackupID {
	retained := []BackupID{last}
	for index, id := range backups {
		if id.Generation < last.Generation && index+1 < len(backups) {
			next, limit := backups[index+1], retention
			if id.Timeline == 0 && id.Time.YearDay() == next.Time.YearDay() {
				limit = min(limit, maxFollowingRetention)
			}
			if isOlder(next, limit) {
				continue
			}
		}
		retained = append(retained, id)
	}
	return retained
}

// findRetainedBackups fails if the manifest of one is missing, since its files must stay. Nothing expires before progress has a backup.
func findRetainedBackups(ctx context.Context, store objectstore.Store, backups []BackupID, progress progressRecord, retention time.Duration, now time.Time) ([]BackupID, error) {
	missing, err := listMissingBackups(ctx, store, backups)
	retained := slices.SortedFunc(slices.Values(slices.Concat(backups, missing)), compareGenerations)
	if progress.LastBackup != nil {
		retained = selectRetainedBackups(retained, *progress.LastBackup, retention, func(id BackupID, limit time.Duration) bool {
			if now.Sub(id.Time) <= limit {
				return false
			}
			stored, _ := readDocument[manifest](ctx, store, id.formatName()) // Without it, all unobserved time is subtracted.
			return now.Sub(id.Time)-(progress.UnobservedTime-stored.UnobservedTime) > limit
		})
	}
	missing = slices.DeleteFunc(missing, func(id BackupID) bool { return !slices.Contains(retained, id) })
	return retained, cmp.Or(err, describeMissingBackups(missing))
}

// pruneStore deletes each object before those that it refers to, so an interruption leaves only unused objects.
// progress must be committed, and may be outdated.
func pruneStore(ctx context.Context, store objectstore.Store, progress progressRecord, retention time.Duration, now time.Time) error {
	backups, err := listBackups(ctx, store)
	if err != nil {
		return err
	}
	retainedBackups, err := findRetainedBackups(ctx, store, backups, progress, retention, now)
	if err != nil {
		return err
	}
	// A full store rejects the fences, and must be pruned nevertheless. Without one, a late manifest of an expired generation counts until the next pruning.
	fenceErr := putFences(ctx, store, backups, progress.Generation)
	// firstNumbers has the first transaction that a retained backup lacks, by timeline, and firstChanges the first change.
	isUsed, firstNumbers, firstChanges := map[string]bool{}, map[uint64]uint64{}, map[uint64]uint64{}
	for _, id := range retainedBackups {
		retained, err := readDocument[manifest](ctx, store, id.formatName())
		if err != nil {
			return err
		}
		for _, file := range retained.Backup.Files {
			isUsed[retained.getObjectName(file)] = true
		}
		isUsed[id.formatName()], isUsed[id.formatMarkerName()] = true, true
		firstNumbers[id.Timeline] = min(id.LastNumber+1, cmp.Or(firstNumbers[id.Timeline], math.MaxUint64))
		firstChanges[id.Timeline] = min(retained.ChangeCount+1, cmp.Or(firstChanges[id.Timeline], math.MaxUint64))
	}
	isExpired := func(timeline uint64) bool { return timeline < progress.Timeline && firstNumbers[timeline] == 0 }
	heads, err := listHeads(ctx, store)
	hasEnded := func(id BackupID) bool { return id.Generation < progress.Generation }
	if err == nil {
		err = pruneDirectory(ctx, store, markerDirectory, parseMarkerName, isUsed, hasEnded)
	}
	if err == nil {
		err = pruneDirectory(ctx, store, backupDirectory, parseBackupName, isUsed, hasEnded)
	}
	if err == nil {
		err = pruneDirectory(ctx, store, fileDirectory, parseFileName, isUsed, func(id fileID) bool { return id.generation < progress.Generation })
	}
	if err == nil {
		err = pruneDirectory(ctx, store, headDirectory, parseHeadName, nil, func(id headID) bool {
			return isExpired(id.timeline) || id.term < heads[id.timeline].term
		})
	}
	if err == nil {
		err = pruneDirectory(ctx, store, segmentDirectory, parseSegmentName, nil, func(id segmentID) bool {
			return isExpired(id.timeline) || id.lastNumber < firstNumbers[id.timeline]
		})
	}
	if err == nil {
		err = pruneDirectory(ctx, store, changeDirectory, parseChangeName, nil, func(id changeID) bool {
			return isExpired(id.timeline) || id.sequenceNumber < firstChanges[id.timeline]
		})
	}
	return errors.Join(fenceErr, err)
}

// putFences gives a fence to each term that has a backup before endGeneration.
func putFences(ctx context.Context, store objectstore.Store, backups []BackupID, endGeneration uint64) error {
	fences, err := listIDs(ctx, store, fenceDirectory, parseFenceName)
	for _, id := range backups {
		if err == nil && id.Generation < endGeneration && !slices.ContainsFunc(fences, func(fence fenceID) bool { return fence.term == id.Term }) {
			fences = append(fences, fenceID{id.Term, id.Generation})
			err = objectstore.PutBytes(ctx, store, fences[len(fences)-1].formatName(), nil)
		}
	}
	return err
}

// pruneDirectory deletes the objects that are obsolete and not used, with their temporary files. It leaves names that it cannot parse.
func pruneDirectory[ID any](ctx context.Context, store objectstore.Store, directory string,
	parseName func(string) (ID, error), isUsed map[string]bool, isObsolete func(ID) bool,
) error {
	names, err := store.List(ctx, directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		id, err := parseName(name)
		return err != nil || isUsed[name] || !isObsolete(id)
	})
	if err != nil || len(names) == 0 {
		return err
	}
	defer failpoint.Trigger("archive-pruned-" + directory)
	return objectstore.DeleteAll(ctx, store, names)
}
