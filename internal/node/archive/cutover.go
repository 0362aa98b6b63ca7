package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// The writes after a cutover are restorable once the running backup and one more have ended. maxCutoverBackupDuration keeps that within a minute.
	maxCutoverBackupDuration = 15 * time.Second
	cutoverWaitTimeout       = 45 * time.Second
)

// backupPeriod is the time that a successful backup took.
type backupPeriod struct{ startTime, endTime time.Time }

// PrepareCutover takes backups until the one after a cutover will be short. It does nothing unless this node leads a following cluster with an archive.
func (m *Manager) PrepareCutover(ctx context.Context) error {
	startTime := time.Now()
	m.cutoverCount.Add(1)
	defer m.cutoverCount.Add(-1)
	for {
		state := m.config.GetState()
		if _, err := m.config.Pipeline.Epoch(); err != nil || state.AccessPolicy.Mode != logentry.AccessFollowing ||
			!decodeRecord[settingRecord](state, settingRecordName).isActive(state) {
			return nil //nolint:nilerr // The cutover reports that this node does not lead.
		}
		if current := m.writer.Load(); current != nil {
			if last := current.lastBackup.Load(); last != nil && last.startTime.After(startTime) && last.endTime.Sub(last.startTime) <= maxCutoverBackupDuration {
				return nil
			}
		}
		if time.Since(startTime) > cutoverWaitTimeout {
			return fmt.Errorf("the archive has not caught up within %s, so it could not restore the first writes after the cutover; "+
				"repeat the command once `transload archive status` shows no error and backups of under %s, raise --backup-rate, or run `transload archive disable`",
				cutoverWaitTimeout, maxCutoverBackupDuration)
		}
		if err := poll.Sleep(ctx, settingCheckInterval); err != nil {
			return err
		}
	}
}

func (w *writer) isBackupDue(progress progressRecord) bool {
	return progress.isBackupDue(w.setting.Setting, time.Now()) || progress.isFollowing() && w.cutoverCount.Load() > 0
}
