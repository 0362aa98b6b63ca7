package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

// The writes after a cutover are restorable once the running backup and one more have ended. maxCutoverBackupDuration keeps that within a minute.
const maxCutoverBackupDuration = 15 * time.Second

// backupPeriod is the time that a successful backup took.
type backupPeriod struct{ startTime, endTime time.Time }

// PrepareCutover takes backups until the one after a cutover will be short, or ctx ends. It does nothing without an archive.
func (m *Manager) PrepareCutover(ctx context.Context) error {
	startTime := time.Now()
	m.cutoverCount.Add(1)
	defer m.cutoverCount.Add(-1)
	for {
		state := m.config.GetState()
		if !state.AccessPolicy.Mode.AcceptsSource() || !decodeRecord[settingRecord](state, settingRecordName).isActive(state) {
			return nil
		}
		if current := m.writer.Load(); current != nil {
			if last := current.lastBackup.Load(); last != nil && last.startTime.After(startTime) && last.endTime.Sub(last.startTime) <= maxCutoverBackupDuration {
				return nil
			}
		}
		if poll.Sleep(ctx, settingCheckInterval) != nil {
			return fmt.Errorf("the archive is behind, so it could not restore the first writes after the cutover; repeat the command once "+
				"`transload archive status` shows no error and a backup takes under %s, raise --backup-rate, or run `transload archive disable`", maxCutoverBackupDuration)
		}
	}
}

func (w *writer) isBackupDue(progress progressRecord) bool {
	return progress.isBackupDue(w.setting.Setting, time.Now()) || progress.isFollowing() && w.cutoverCount.Load() > 0
}
