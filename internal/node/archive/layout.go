// Package archive keeps backups and the binlog of a cluster in an object store, and finds in it what a restore needs.
//
//	cluster/UUID.json                      the owner and the format version
//	files/GENERATION-SHA256                a file of one or more backups
//	backups/GENERATION-TERM-....json       the manifest of a backup, written after its files
//	markers/GENERATION-TERM-....json       an empty object, written and pruned before the manifest of that name
//	binlog/TIMELINE/FIRST-LAST.zst         a segment: a binlog file with these GTID numbers
//	changes/TIMELINE-NUMBER.json           the settings that the binlog lacks, after one change of them
//	heads/TIMELINE-TERM.json               the end of a timeline, written after its segments
//	fences/upload.json                     the log index of the last upload, written before its objects
//	fences/TERM-GENERATION                 an empty object: no earlier term has committed this generation or a later one
//
// A timeline is a period in which the binlog has every change of the rows. Each backup can be replayed to the end of its timeline.
// A generation is the period in which one backup is taken, by however many leaders. Both numbers are replicated, and only grow.
// A generation is abandoned only if it has no marker, so each one with a marker that precedes the last backup must have a manifest.
//
// A request of a deposed leader may reach the store at any later time. It is harmless, without a lock in the store:
//
//   - Only committed data is written. The name of a file, a segment or a change determines its content, and the other names contain the term.
//   - Of the manifests of one generation, that of the highest term counts. A fence keeps it so after that one is pruned.
//   - A backup refers only to files of its own generation and to those of the last committed backup.
//     Pruning deletes neither, so what it selects is never needed again.
package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/node/backup"
)

const formatVersion = 1

const (
	ownerDirectory   = "cluster"
	fileDirectory    = "files"
	backupDirectory  = "backups"
	markerDirectory  = "markers"
	segmentDirectory = "binlog"
	changeDirectory  = "changes"
	headDirectory    = "heads"
	fenceDirectory   = "fences"

	// The numbers have fixed widths, so that names sort by them.
	fileNameFormat    = fileDirectory + "/%010d-%s"
	backupNameFormat  = backupDirectory + "/%010d-%010d-%016d-%016d-%016d.json"
	segmentNameFormat = segmentDirectory + "/%016d/%016d-%016d.zst"
	changeNameFormat  = changeDirectory + "/%016d-%016d.json"
	headNameFormat    = headDirectory + "/%016d-%010d.json"
	fenceNameFormat   = fenceDirectory + "/%010d-%010d"
)

// BackupID is the name of a manifest. It has all that the selection of a backup needs.
type BackupID struct {
	Generation uint64    `json:"generation"`
	Term       uint64    `json:"term"`
	Time       time.Time `json:"time"`
	// Timeline is zero if the cluster followed a source, so that no binlog continues the backup.
	Timeline uint64 `json:"timeline"`
	// LastNumber is the cluster's last own GTID number in the backup.
	LastNumber uint64 `json:"last_number"`
}

func (id BackupID) formatName() string {
	return fmt.Sprintf(backupNameFormat, id.Generation, id.Term, id.Time.UnixMicro(), id.Timeline, id.LastNumber)
}

func parseBackupName(name string) (id BackupID, err error) {
	var microseconds int64
	_, err = fmt.Sscanf(name, backupNameFormat, &id.Generation, &id.Term, &microseconds, &id.Timeline, &id.LastNumber)
	id.Time = time.UnixMicro(microseconds).UTC()
	return id, err
}

func (id BackupID) formatMarkerName() string {
	return markerDirectory + strings.TrimPrefix(id.formatName(), backupDirectory)
}

func parseMarkerName(name string) (BackupID, error) {
	return parseBackupName(backupDirectory + strings.TrimPrefix(name, markerDirectory))
}

type segmentID struct{ timeline, firstNumber, lastNumber uint64 }

func (id segmentID) formatName() string {
	return fmt.Sprintf(segmentNameFormat, id.timeline, id.firstNumber, id.lastNumber)
}

func formatTimelineDirectory(timeline uint64) string {
	return fmt.Sprintf("%s/%016d", segmentDirectory, timeline)
}

func parseSegmentName(name string) (id segmentID, err error) {
	_, err = fmt.Sscanf(name, segmentNameFormat, &id.timeline, &id.firstNumber, &id.lastNumber)
	return id, err
}

type changeID struct{ timeline, sequenceNumber uint64 }

func (id changeID) formatName() string {
	return fmt.Sprintf(changeNameFormat, id.timeline, id.sequenceNumber)
}

func parseChangeName(name string) (id changeID, err error) {
	_, err = fmt.Sscanf(name, changeNameFormat, &id.timeline, &id.sequenceNumber)
	return id, err
}

type headID struct{ timeline, term uint64 }

func (id headID) formatName() string { return fmt.Sprintf(headNameFormat, id.timeline, id.term) }

func parseHeadName(name string) (id headID, err error) {
	_, err = fmt.Sscanf(name, headNameFormat, &id.timeline, &id.term)
	return id, err
}

type fileID struct {
	generation uint64
	checksum   string
}

func (id fileID) formatName() string { return fmt.Sprintf(fileNameFormat, id.generation, id.checksum) }

func parseFileName(name string) (id fileID, err error) {
	_, err = fmt.Sscanf(name, fileNameFormat, &id.generation, &id.checksum)
	return id, err
}

type fenceID struct{ term, generation uint64 }

func (id fenceID) formatName() string { return fmt.Sprintf(fenceNameFormat, id.term, id.generation) }

func parseFenceName(name string) (id fenceID, err error) {
	_, err = fmt.Sscanf(name, fenceNameFormat, &id.term, &id.generation)
	return id, err
}

func isTemporary(name string) bool { return strings.HasSuffix(name, objectstore.TemporarySuffix) }

// listIDs returns the complete objects of a directory, in ascending order. It omits a copy whose name has a further suffix.
func listIDs[ID interface{ formatName() string }](ctx context.Context, store objectstore.Store, directory string, parseName func(string) (ID, error)) (ids []ID, err error) {
	names, err := store.List(ctx, directory)
	for _, name := range names {
		if id, err := parseName(name); err == nil && !isTemporary(name) && path.Base(id.formatName()) == path.Base(name) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// listBackups returns the manifest that counts of each generation, oldest first.
func listBackups(ctx context.Context, store objectstore.Store) ([]BackupID, error) {
	return listGenerations(ctx, store, backupDirectory, parseBackupName)
}

// listMissingBackups returns the manifests that were deleted, but not by pruning. backups is an earlier result of listBackups.
func listMissingBackups(ctx context.Context, store objectstore.Store, backups []BackupID) ([]BackupID, error) {
	markers, err := listGenerations(ctx, store, markerDirectory, parseMarkerName)
	return slices.DeleteFunc(markers, func(marker BackupID) bool {
		index, exists := slices.BinarySearchFunc(backups, marker, compareGenerations)
		return exists || index == len(backups)
	}), err
}

func compareGenerations(a, b BackupID) int { return cmp.Compare(a.Generation, b.Generation) }

// describeMissingBackups returns nil if ids is empty.
func describeMissingBackups(ids []BackupID) (err error) {
	for _, id := range ids {
		err = errors.Join(err, fmt.Errorf("%w: %s is missing; put it back, or delete %s to give that backup up", backup.ErrDamaged, id.formatName(), id.formatMarkerName()))
	}
	return err
}

// listGenerations returns the last name of each generation in directory that no fence excludes.
func listGenerations(ctx context.Context, store objectstore.Store, directory string, parseName func(string) (BackupID, error)) ([]BackupID, error) {
	ids, err := listIDs(ctx, store, directory, parseName)
	if err != nil {
		return nil, err
	}
	fences, err := listIDs(ctx, store, fenceDirectory, parseFenceName)
	ids = slices.DeleteFunc(ids, func(id BackupID) bool {
		return slices.ContainsFunc(fences, func(fence fenceID) bool { return id.Term < fence.term && id.Generation >= fence.generation })
	})
	slices.Reverse(ids)
	ids = slices.CompactFunc(ids, func(a, b BackupID) bool { return a.Generation == b.Generation })
	slices.Reverse(ids)
	return ids, err
}

// listHeads returns the head of the highest term by timeline.
func listHeads(ctx context.Context, store objectstore.Store) (map[uint64]headID, error) {
	ids, err := listIDs(ctx, store, headDirectory, parseHeadName)
	newest := map[uint64]headID{}
	for _, id := range ids {
		newest[id.timeline] = id
	}
	return newest, err
}

type manifest struct {
	Backup backup.Manifest `json:"backup"`
	// Generations has the generation of each file's object, by SHA-256.
	Generations map[string]uint64 `json:"generations"`
	// ChangeCount is the sequence number of the last settingsChange in the backup.
	ChangeCount uint64 `json:"change_count,omitempty"`
	// UnobservedTime is that of the progress.
	UnobservedTime time.Duration `json:"unobserved_time_ns,omitempty"`
}

func (m manifest) getObjectName(file backup.File) string {
	return fileID{m.Generations[file.SHA256], file.SHA256}.formatName()
}

// head lets a reader detect that the last segment, change or backup is missing. That of timeline zero has only LastBackup.
type head struct {
	// LastNumber ends the transactions that were acknowledged before Time.
	LastNumber uint64    `json:"last_number"`
	Time       time.Time `json:"time"`
	LastBackup *BackupID `json:"last_backup,omitempty"`
	// ChangeCount is the sequence number of the last settingsChange.
	ChangeCount uint64 `json:"change_count,omitempty"`
	// UpdateIndex is that of the progress, or zero if release 96ea947 could lead at that time.
	UpdateIndex uint64 `json:"update_index,omitempty"`
	// damage is set, instead of the other fields, if the object is corrupt.
	damage error
}

// document is the stored form of a manifest, a change, a head or an owner.
type document struct {
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

func putDocument(ctx context.Context, store objectstore.Store, name string, value any) error {
	content, err := json.Marshal(value)
	if err == nil {
		content, err = json.Marshal(document{fmt.Sprintf("%x", sha256.Sum256(content)), content})
	}
	if err != nil {
		return err
	}
	return objectstore.PutBytes(ctx, store, name, content)
}

func readDocument[Value any](ctx context.Context, store objectstore.Store, name string) (value Value, err error) {
	var stored document
	content, err := objectstore.ReadBytes(ctx, store, name)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.SHA256 != fmt.Sprintf("%x", sha256.Sum256(stored.Content)) {
		err = errors.New("its checksum does not match")
	}
	if err == nil {
		err = json.Unmarshal(stored.Content, &value)
	}
	if errors.Is(err, objectstore.ErrWrongKey) && strings.HasPrefix(name, ownerDirectory) {
		return value, err
	}
	return value, backup.DescribeReadError(name, err)
}
