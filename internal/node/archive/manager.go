package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const settingCheckInterval = 200 * time.Millisecond

// Config has the parts of a node that a Manager uses.
type Config struct {
	Pipeline *commit.Pipeline
	GetState func() *statemachine.State
	Binlog   *binlogserver.Server
	Exporter *backup.Exporter
	// Key is nil for an archive without encryption.
	Key *objectstore.Key
	// SpillDirectory holds the segments in transfer.
	SpillDirectory string
	Logger         *slog.Logger
}

// Manager writes the archive while its node leads.
type Manager struct {
	config Config
	// writer is nil unless one runs.
	writer atomic.Pointer[writer]
	// cutoverCount is the number of running calls of PrepareCutover.
	cutoverCount atomic.Int32
}

// NewManager returns a Manager, which is idle until Run.
func NewManager(config Config) *Manager { return &Manager{config: config} }

// Run runs a writer for each term of leadership and each setting, until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	for poll.Sleep(ctx, settingCheckInterval) == nil {
		epoch, err := m.config.Pipeline.WaitForEpoch(ctx)
		if err != nil {
			return
		}
		state := m.config.GetState()
		if setting := decodeRecord[settingRecord](state, settingRecordName); setting.isActive(state) {
			m.runWriter(ctx, &writer{
				Config: m.config, epoch: epoch, setting: setting, encodedSetting: state.Record(settingRecordName),
				cutoverCount: &m.cutoverCount, errorsByTask: map[string]string{},
			})
		}
	}
}

func (m *Manager) runWriter(ctx context.Context, current *writer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.writer.Store(current)
	defer m.writer.Store(nil)
	done := make(chan struct{})
	go func() {
		defer close(done)
		current.run(ctx)
	}()
	for current.epoch.Context().Err() == nil && bytes.Equal(m.config.GetState().Record(settingRecordName), current.encodedSetting) {
		if poll.Sleep(ctx, settingCheckInterval) != nil {
			break
		}
	}
	cancel()
	// A call to a network file system can block forever. Its writer can then only do what a deposed leader can.
	const stopTimeout = 5 * time.Second
	select {
	case <-done:
	case <-time.After(stopTimeout):
	}
}

// Claim is a Setting with the archive that the leader has found or created at its location.
type Claim struct {
	Setting
	ArchiveID string `json:"archive_id,omitempty"`
}

// ClaimRequest is the request of `archive enable`.
type ClaimRequest struct {
	Setting
	AllowsNoEncryption bool `json:"allows_no_encryption,omitempty"`
}

// Claim validates request, and makes its location the archive of this cluster without enabling it.
func (m *Manager) Claim(ctx context.Context, request ClaimRequest) (Claim, error) {
	setting := request.Setting
	if request.AllowsNoEncryption && m.config.Key != nil {
		return Claim{}, errors.New("--no-encryption: the nodes have --encryption-key-file, which encrypts every archive")
	}
	epoch, store, err := m.openLocation(setting)
	if err != nil {
		return Claim{}, err
	}
	running := decodeRecord[settingRecord](epoch.State(), settingRecordName)
	isRunning := running.isActive(epoch.State()) && running.Location == setting.Location
	if err := objectstore.RequireKey(setting.Location, m.config.Key); err != nil && !isRunning && !request.AllowsNoEncryption {
		return Claim{}, fmt.Errorf("%w; start every node with --encryption-key-file, or pass --no-encryption", err)
	}
	current, err := claimStore(ctx, store, owner{ServerUUID: epoch.State().ServerUUID, ArchiveID: rand.Text()})
	return Claim{setting, current.ArchiveID}, err
}

func (m *Manager) openLocation(setting Setting) (*commit.Epoch, objectstore.Store, error) {
	epoch, err := m.config.Pipeline.Epoch()
	if err := cmp.Or(err, setting.validateValues()); err != nil {
		return nil, nil, err
	}
	store, err := objectstore.Open(setting.Location, m.config.Key)
	return epoch, store, err
}

// Probe fails unless this node can read the archive that Claim has created.
func (m *Manager) Probe(ctx context.Context, claim Claim) error {
	store, err := objectstore.Open(claim.Location, m.config.Key)
	if err != nil {
		return err
	}
	return checkOwner(ctx, store, owner{m.config.GetState().ServerUUID, claim.ArchiveID})
}

// Enable starts the archive, or changes its setting.
func (m *Manager) Enable(ctx context.Context, claim Claim) (*Status, error) {
	epoch, store, err := m.openLocation(claim.Setting)
	if err != nil {
		return nil, err
	}
	claimed := owner{epoch.State().ServerUUID, claim.ArchiveID}
	if err := checkOwner(ctx, store, claimed); err != nil {
		return nil, err
	}
	backups, err := listBackups(ctx, store)
	if err != nil {
		return nil, err
	}
	state := epoch.State()
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{Records: []logentry.RecordWrite{{Name: settingRecordName, Value: state.Record(settingRecordName)}}}}
	record := decodeRecord[settingRecord](state, settingRecordName)
	if record.Location != claim.Location || record.owner != claimed {
		progress := progressRecord{Generation: 1, UpdateIndex: m.config.GetState().AppliedIndex}
		if len(backups) > 0 {
			progress.Generation += backups[len(backups)-1].Generation
		}
		record.owner, record.EnableTime = claimed, time.Now().UTC()
		transaction.Records = append(transaction.Records, encodeRecord(progressRecordName, progress))
	}
	record.Setting = claim.Setting
	transaction.Records = append(transaction.Records, encodeRecord(settingRecordName, record))
	err = epoch.Commit(ctx, transaction)
	return m.GetStatus(), err
}

// Disable stops the archive, and leaves its objects.
func (m *Manager) Disable(ctx context.Context) (*Status, error) {
	epoch, err := m.config.Pipeline.Epoch()
	if err != nil {
		return nil, err
	}
	deletions := append(listChangeDeletions(epoch.State(), math.MaxUint64), logentry.RecordWrite{Name: settingRecordName}, logentry.RecordWrite{Name: progressRecordName})
	return nil, epoch.Commit(ctx, &logentry.Transaction{Records: deletions})
}

// Status describes an enabled archive.
type Status struct {
	Setting
	IsEncrypted bool `json:"is_encrypted"`
	// FollowsSource means that the archive advances only by backups.
	FollowsSource bool `json:"follows_source"`
	// RecoveryTime is the time to which a restore gets, or zero while the archive has no intact backup.
	RecoveryTime time.Time `json:"recovery_time,omitzero"`
	// LagSeconds is the age of RecoveryTime, and BackupAgeSeconds that of LastBackup. Both count from `archive enable` until that exists.
	LagSeconds       float64   `json:"lag_seconds"`
	BackupAgeSeconds float64   `json:"backup_age_seconds"`
	LastBackup       *BackupID `json:"last_backup,omitempty"`
	LastGap          *Gap      `json:"last_gap,omitempty"`
	// Only the leader knows the running backup, and the errors of its last attempts.
	BackupSavedBytes int64  `json:"backup_saved_bytes,omitempty"`
	BackupTotalBytes int64  `json:"backup_total_bytes,omitempty"`
	Error            string `json:"error,omitempty"`
}

// GetStatus returns nil if the archive is disabled.
func (m *Manager) GetStatus() *Status {
	state := m.config.GetState()
	setting, progress := decodeRecord[settingRecord](state, settingRecordName), decodeRecord[progressRecord](state, progressRecordName)
	if setting.Location == "" {
		return nil
	}
	status := &Status{
		Setting: setting.Setting, IsEncrypted: m.config.Key != nil, FollowsSource: progress.isFollowing(),
		RecoveryTime: progress.RecoveryTime, LastBackup: progress.LastBackup, LastGap: progress.LastGap,
		LagSeconds:       time.Since(cmp.Or(progress.RecoveryTime, setting.EnableTime)).Seconds(),
		BackupAgeSeconds: time.Since(cmp.Or(progress.LastBackup, &BackupID{Time: setting.EnableTime}).Time).Seconds(),
	}
	if setting.ServerUUID != state.ServerUUID {
		status.Error = "this cluster was restored or recovered, so it does not write to the original cluster's archive; run `transload archive enable` with a new location"
	} else if current := m.writer.Load(); current != nil && current.setting.Location == setting.Location {
		// The writer of the previous location runs until it notices the new setting.
		status.BackupSavedBytes, status.BackupTotalBytes, status.Error = current.savedBytes.Load(), current.totalBytes.Load(), current.formatErrors()
	}
	if progress.Damage != "" {
		status.Error = strings.TrimSuffix(progress.Damage+"; "+status.Error, "; ")
	}
	return status
}
