package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
)

func TestBackupCoversNoCommitAfterItsStart(t *testing.T) {
	startTime := time.Unix(1e9, 0)
	id := BackupID{Generation: 1, Timeline: 1, Time: startTime.Add(time.Second)}
	progress := progressRecord{Timeline: 1, ShippedTime: startTime.Add(-time.Second)}
	progress.addBackup(id, startTime, "")
	progress.advanceRecoveryTime()
	require.Equal(t, startTime, progress.RecoveryTime)

	reader := Reader{backups: []BackupID{id}, heads: map[uint64]head{1: {Time: progress.ShippedTime}}}
	_, err := reader.PlanRestore(t.Context(), binlogfile.Target{StopTime: id.Time}, 0)
	require.ErrorContains(t, err, "before the stop time")
}

func TestRecoveryTimeOfAFastClockIsReplaced(t *testing.T) {
	now := time.Unix(1e9, 0)
	progress := progressRecord{Timeline: 1, LastBackup: &BackupID{Timeline: 1}, RecoveryTime: now.AddDate(0, 1, 0), ShippedTime: now, UpdateTime: now}
	progress.advanceRecoveryTime()
	require.Equal(t, now, progress.RecoveryTime)
}
