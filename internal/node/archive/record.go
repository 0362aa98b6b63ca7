package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	settingRecordName  = "archive/setting"
	progressRecordName = "archive/progress"

	minShipInterval = 100 * time.Millisecond
	maxShipInterval = 30 * time.Second
)

// Setting is the request of `archive enable`. It has no credentials.
type Setting struct {
	Location             string        `json:"location"`
	ShipInterval         time.Duration `json:"ship_interval_ns"`
	BackupInterval       time.Duration `json:"backup_interval_ns"`
	Retention            time.Duration `json:"retention_ns"`
	BackupBytesPerSecond int64         `json:"backup_bytes_per_second"`
}

func (s Setting) validateValues() error {
	switch {
	case objectstore.FindScheme(s.Location) == "" && !filepath.IsAbs(s.Location):
		return fmt.Errorf("--to: expected an s3:// URL or the absolute path of a directory that all nodes share, got %q", s.Location)
	case s.ShipInterval < minShipInterval || s.ShipInterval > maxShipInterval:
		return fmt.Errorf("--ship-interval must be between %s and %s, got %s", minShipInterval, maxShipInterval, s.ShipInterval)
	case s.BackupInterval < time.Second:
		return fmt.Errorf("--backup-interval must be at least 1s, got %s", s.BackupInterval)
	case s.Retention < time.Second:
		return fmt.Errorf("--archive-retention must be at least 1s, got %s", s.Retention)
	}
	return nil
}

type settingRecord struct {
	Setting
	// The owner keeps a restored copy of the cluster from writing to the original's archive.
	owner
	EnableTime time.Time `json:"enable_time"`
}

// isActive reports whether the cluster of state writes to the archive.
func (r settingRecord) isActive(state *statemachine.State) bool {
	return r.Location != "" && r.ServerUUID == state.ServerUUID
}

// Gap is a period to which the archive cannot be restored.
type Gap struct {
	Cause string    `json:"cause"`
	Start time.Time `json:"start"`
	// End is zero until the next backup is complete.
	End time.Time `json:"end,omitzero"`
}

type progressRecord struct {
	// Timeline is the log index at which the state got Fingerprint, or at which the binlog had a gap.
	Timeline    uint64 `json:"timeline"`
	Fingerprint string `json:"fingerprint"`
	// ShippedNumber and ShippedTime are those of the timeline's head. ShippedTime is zero until that exists.
	ShippedNumber uint64    `json:"shipped_number"`
	ShippedTime   time.Time `json:"shipped_time,omitzero"`
	// ShippedChangeCount is the sequence number of the last settingsChange that is shipped or precedes the timeline.
	ShippedChangeCount uint64 `json:"shipped_change_count,omitempty"`
	// Generation is that of the next backup.
	Generation uint64    `json:"generation"`
	LastBackup *BackupID `json:"last_backup,omitempty"`
	// FirstAbandoned is the first generation after LastBackup that was abandoned, or zero.
	FirstAbandoned uint64 `json:"first_abandoned,omitempty"`
	// SettingsDigest covers the unloggedSettings at the head, and SavedSettingsDigest those in LastBackup.
	SettingsDigest      string `json:"settings_digest"`
	SavedSettingsDigest string `json:"saved_settings_digest"`
	// A restore has every write that was acknowledged before RecoveryTime.
	RecoveryTime time.Time `json:"recovery_time,omitzero"`
	LastGap      *Gap      `json:"last_gap,omitempty"`
	// Damage names a lost object that a restore from LastBackup needs. RecoveryTime is then zero.
	Damage string `json:"damage,omitempty"`
	// UpdateIndex is the applied index before the commit of this record.
	UpdateIndex uint64 `json:"update_index,omitempty"`
	// UnobservedTime is the advance of the leaders' wall clocks up to UpdateTime that no leader's monotonic clock has confirmed,
	// such as downtime or a jump. It does not count as the age of a backup.
	UpdateTime     time.Time     `json:"update_time,omitzero"`
	UnobservedTime time.Duration `json:"unobserved_time_ns,omitempty"`
}

// followingFingerprint is that of a cluster that follows a source, whose transactions are not in its binlog.
const followingFingerprint = "following"

// computeFingerprint returns a value that changes when the cluster applies transactions of a source.
func computeFingerprint(state *statemachine.State) string {
	if state.AccessPolicy.Mode.AcceptsSource() {
		return followingFingerprint
	}
	return fmt.Sprintf("%x", sha256.Sum256(state.SourceGTIDSet().AppendBinary(nil)))
}

func (p *progressRecord) isFollowing() bool { return p.Fingerprint == followingFingerprint }

// getBackupTimeline returns the BackupID.Timeline of a backup that starts now.
func (p *progressRecord) getBackupTimeline() uint64 {
	if p.isFollowing() {
		return 0
	}
	return p.Timeline
}

func (p *progressRecord) hasCurrentBackup() bool {
	return p.LastBackup != nil && p.Damage == "" && p.LastBackup.Timeline == p.getBackupTimeline()
}

func (p *progressRecord) startTimeline(state *statemachine.State, cause string) {
	p.Timeline, p.Fingerprint = max(state.AppliedIndex, p.Timeline+1), computeFingerprint(state)
	p.ShippedNumber, p.ShippedTime, p.ShippedChangeCount = state.ClientTransactionCount, time.Time{}, getChangeCount(state)
	if p.LastBackup != nil {
		p.LastGap = &Gap{Cause: cause, Start: cmp.Or(p.RecoveryTime, p.LastBackup.Time)}
	}
}

// addBackup takes the time before the checkpoint, because the backup lacks some commits before id.Time.
func (p *progressRecord) addBackup(id BackupID, startTime time.Time, settingsDigest string) {
	p.LastBackup, p.Generation, p.FirstAbandoned, p.SavedSettingsDigest, p.Damage = &id, id.Generation+1, 0, settingsDigest, ""
	p.extendRecoveryTime(startTime)
}

func (p *progressRecord) setDamage(cause error) {
	p.Damage, p.RecoveryTime = cause.Error(), time.Time{}
}

// extendRecoveryTime also replaces a time in the future, which the clock of an earlier leader has left.
func (p *progressRecord) extendRecoveryTime(coveredTime time.Time) {
	if coveredTime.After(p.RecoveryTime) || !p.UpdateTime.IsZero() && p.RecoveryTime.After(p.UpdateTime) {
		p.RecoveryTime = coveredTime
	}
}

// advanceClock takes the wall clock's time, and the monotonic time that this leader has observed since the previous call.
func (p *progressRecord) advanceClock(now time.Time, observedTime time.Duration) {
	if !p.UpdateTime.IsZero() {
		p.UnobservedTime += now.Sub(p.UpdateTime) - observedTime
	}
	p.UpdateTime = now
}

func (p *progressRecord) abandonGeneration() {
	p.FirstAbandoned, p.Generation = cmp.Or(p.FirstAbandoned, p.Generation), p.Generation+1
}

// advanceRecoveryTime follows each change of p.
func (p *progressRecord) advanceRecoveryTime() {
	if !p.hasCurrentBackup() {
		return
	}
	if !p.ShippedTime.IsZero() {
		p.extendRecoveryTime(p.ShippedTime)
	}
	if p.LastGap != nil && p.LastGap.End.IsZero() {
		p.LastGap.End = p.LastBackup.Time
	}
}

// unloggedIntervalFactor times the ship interval separates backups while the cluster has changes that its binlog lacks.
const unloggedIntervalFactor = 3

func (p *progressRecord) isBackupDue(setting Setting, now time.Time) bool {
	interval := setting.BackupInterval
	if p.isFollowing() || p.SettingsDigest != p.SavedSettingsDigest {
		interval = min(interval, unloggedIntervalFactor*setting.ShipInterval)
	}
	return (p.isFollowing() || !p.ShippedTime.IsZero()) && (!p.hasCurrentBackup() || now.Sub(p.LastBackup.Time).Abs() >= interval)
}

// decodeRecord returns the zero value if the record is absent.
func decodeRecord[Record any](state *statemachine.State, name string) (record Record) {
	_ = json.Unmarshal(state.Record(name), &record) // encodeRecord has written it.
	return record
}

func encodeRecord(name string, record any) logentry.RecordWrite {
	value, _ := json.Marshal(record) // No record has a field that can fail.
	return logentry.RecordWrite{Name: name, Value: value}
}

// GetFirstUnshippedNumber returns the first GTID number that the binlog must keep for the archive.
func GetFirstUnshippedNumber(state *statemachine.State) uint64 {
	progress := decodeRecord[progressRecord](state, progressRecordName)
	if progress.Timeline == 0 || progress.isFollowing() || !decodeRecord[settingRecord](state, settingRecordName).isActive(state) {
		return math.MaxUint64
	}
	return progress.ShippedNumber + 1
}
