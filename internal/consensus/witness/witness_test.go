package witness

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getVerdict(watermark *Watermark, token, sequence uint64) Verdict {
	verdict, _ := watermark.Check(token, sequence)
	return verdict
}

func TestIdleDuration(t *testing.T) {
	watermark := New(filepath.Join(t.TempDir(), "witness"), "cluster", 1)
	setAge := func(age time.Duration) {
		require.NoError(t, os.Chtimes(watermark.path, time.Time{}, time.Now().Add(-age)))
	}
	requireCheck := func(token uint64, expectedVerdict Verdict, expectedDuration time.Duration) {
		t.Helper()
		verdict, idleDuration := watermark.Check(token, 4)
		require.Equal(t, expectedVerdict, verdict)
		require.Equal(t, expectedDuration, idleDuration.Round(time.Hour))
	}
	require.NoError(t, watermark.Activate(7, 4))
	setAge(time.Hour)
	require.Eventually(t, func() bool {
		_, idleDuration := watermark.Check(7, 4)
		return idleDuration < time.Minute
	}, time.Minute, refreshInterval/10, "an active witness is refreshed without writes")
	watermark.Close()
	setAge(time.Hour)
	requireCheck(7, Current, time.Hour)
	setAge(-time.Hour)
	requireCheck(7, Unknown, 0)

	require.NoError(t, watermark.MarkUnverified(8, time.Hour))
	requireCheck(8, Unknown, time.Hour)
	requireCheck(7, Unknown, 0)
}

func TestVerdicts(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "witness")
	watermark := New(directory, "cluster", 1)
	require.Equal(t, Unknown, getVerdict(watermark, 7, 0))
	require.NoError(t, watermark.Record(3), "an inactive witness ignores records")
	require.Equal(t, Unknown, getVerdict(watermark, 7, 3))

	require.NoError(t, watermark.Activate(7, 4))
	require.NoError(t, watermark.Record(5))
	watermark.Close()
	require.Equal(t, Behind, getVerdict(watermark, 7, 4))
	require.Equal(t, Current, getVerdict(watermark, 7, 5))
	require.Equal(t, Current, getVerdict(watermark, 7, 6))
	require.Equal(t, Unknown, getVerdict(watermark, 8, 5), "another history of the directory")
	require.Equal(t, Unknown, getVerdict(New(directory, "cluster", 2), 7, 5))

	require.NoError(t, os.Chmod(directory, 0o777))
	require.Equal(t, Unknown, getVerdict(watermark, 7, 5))
	require.Error(t, watermark.Activate(7, 5))
	require.NoError(t, os.Chmod(directory, 0o700))

	record, err := os.ReadFile(watermark.path)
	require.NoError(t, err)
	record[16]--
	require.NoError(t, os.WriteFile(watermark.path, record, 0o600))
	require.Equal(t, Unknown, getVerdict(watermark, 7, 5))
	require.NoError(t, watermark.Remove())
	require.NoFileExists(t, watermark.path)
}

func TestSettingTheClockMakesTheIdleDurationUnknown(t *testing.T) {
	watermark := New(filepath.Join(t.TempDir(), "witness"), "cluster", 1)
	bootTime := time.Now()
	watermark.readBootTime = func() (time.Time, bool) { return bootTime, true }
	// The process has been down for two hours. A step of the clock moves the boot time, and changes the file's age.
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		require.NoError(t, watermark.Activate(7, 4))
		watermark.Close()
		require.Equal(t, Current, getVerdict(watermark, 7, 4))
		bootTime = bootTime.Add(step)
		require.NoError(t, os.Chtimes(watermark.path, time.Time{}, time.Now().Add(-2*time.Hour-step)))
		verdict, idleDuration := watermark.Check(7, 4)
		require.Equal(t, Unknown, verdict)
		require.Zero(t, idleDuration)
		require.Equal(t, Behind, getVerdict(watermark, 7, 3))
	}
}
