package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

// The writes after a cutover are restorable once one more backup has ended. maxUnarchivedUploadTime bounds its new bytes to
// what the store takes in that time. The rest of a backup depends on the number of files, which waiting would not reduce.
const maxUnarchivedUploadTime = 30 * time.Second

var errFollowingEnded = errors.New("the cluster no longer follows its source")

// finishedBackup describes a successful backup.
type finishedBackup struct {
	startTime time.Time
	// uploadTime is what the files took that the archive lacked.
	uploadTime time.Duration
}

// PrepareCutover takes backups until the one after a cutover will have few new bytes, or ctx ends. It does nothing without an archive.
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
			if last := current.lastBackup.Load(); last != nil && last.startTime.After(startTime) && last.uploadTime <= maxUnarchivedUploadTime {
				return nil
			}
		}
		if poll.Sleep(ctx, settingCheckInterval) != nil {
			return fmt.Errorf("the archive is behind, so it could not restore the first writes after the cutover; repeat the command once "+
				"`transload archive status` shows no error and a backup uploads its new files within %s, raise --backup-rate, or run `transload archive disable`", maxUnarchivedUploadTime)
		}
	}
}

func (w *writer) isBackupDue(progress progressRecord) bool {
	return progress.isBackupDue(w.setting.Setting, time.Now()) || progress.isFollowing() && w.cutoverCount.Load() > 0
}

// cancelAfterFollowing returns the context for the upload of a backup with progress. A backup from before a cutover
// would only delay the one after it, which reuses its uploaded files.
func (w *writer) cancelAfterFollowing(ctx context.Context, progress progressRecord) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for progress.isFollowing() && poll.Sleep(ctx, settingCheckInterval) == nil {
			if !w.GetState().AccessPolicy.Mode.AcceptsSource() {
				cancel(errFollowingEnded)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
