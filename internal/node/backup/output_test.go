package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/objectstore"
)

// newSource returns a checkpoint with contents, by file name.
func newSource(contents map[string]string) (Manifest, Source) {
	manifest := Manifest{FormatVersion: formatVersion}
	for name, content := range contents {
		manifest.Files = append(manifest.Files, File{Name: name, Size: int64(len(content))})
	}
	return manifest, Source{
		ReportFile: func(File, bool) {},
		OpenFile:   func(_ context.Context, file File) io.Reader { return strings.NewReader(contents[file.Name]) },
		CheckFile: func(_ context.Context, file File) (string, error) {
			return fmt.Sprintf("%x", sha256.Sum256([]byte(contents[file.Name]))), nil
		},
	}
}

func openOutput(t *testing.T, directory string) *Output {
	output, err := OpenOutput(t.Context(), directory, testKey)
	require.NoError(t, err)
	return output
}

var testKey = &objectstore.Key{1}

// saveContents returns the number of reused files.
func saveContents(t *testing.T, directory string, previous *Previous, contents map[string]string) int64 {
	var reusedCount atomic.Int64
	manifest, source := newSource(contents)
	source.ReportFile = func(_ File, isReused bool) {
		if isReused {
			reusedCount.Add(1)
		}
	}
	output := openOutput(t, directory)
	output.Previous = previous
	_, err := output.Save(t.Context(), manifest, source)
	require.NoError(t, err)
	return reusedCount.Load()
}

func openStored(t *testing.T, directory string) Stored {
	store, err := objectstore.Open(directory, testKey)
	require.NoError(t, err)
	stored, err := Open(t.Context(), store)
	require.NoError(t, err)
	return stored
}

func TestInterruptedBackupKeepsOnlyUnchangedFiles(t *testing.T) {
	directory := t.TempDir()
	interrupted := openOutput(t, directory)
	manifest, source := newSource(map[string]string{"unchanged": "aaaa", "changed": "bbbb", "obsolete": "cccc"})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var savedCount atomic.Int64
	source.ReportFile = func(File, bool) {
		if savedCount.Add(1) == 3 {
			cancel()
		}
	}
	_, err := interrupted.Save(ctx, manifest, source)
	require.ErrorIs(t, err, context.Canceled)

	require.EqualValues(t, 1, saveContents(t, directory, nil, map[string]string{"unchanged": "aaaa", "changed": "dddd", "empty": ""}))
	require.NoFileExists(t, filepath.Join(directory, dataDirectory, "obsolete"))
	require.ErrorIs(t, interrupted.PutFile(t.Context(), File{Name: "changed", Size: 4}, strings.NewReader("bbbb")), errOutputTaken)
	require.NoError(t, openStored(t, directory).Verify(t.Context()))
}

func TestFileThatChangesAfterItsCheckIsNotStored(t *testing.T) {
	for _, content := range []string{"aaab", "aaa", "aaaaa"} {
		directory := t.TempDir()
		manifest, source := newSource(map[string]string{"table": "aaaa"})
		source.OpenFile = func(context.Context, File) io.Reader { return strings.NewReader(content) }
		_, err := openOutput(t, directory).Save(t.Context(), manifest, source)
		require.ErrorIs(t, err, errContentMismatch)
		require.NoFileExists(t, filepath.Join(directory, dataDirectory, "table"))
	}
}

func TestFilesAreReusedByContentOnly(t *testing.T) {
	first, second, extracted := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "checkpoint")
	saveContents(t, first, nil, map[string]string{"changed": "aaaa", "obsolete": "bbbb"})
	previous, err := OpenPrevious(t.Context(), first, second, testKey)
	require.NoError(t, err)
	expected := map[string]string{"changed": "dddd", "renamed": "aaaa"}
	saveContents(t, second, previous, expected)

	stored := openStored(t, second)
	require.NoError(t, stored.Extract(t.Context(), extracted, stored.Files, func(File) {}))
	for name, content := range expected {
		actual, err := os.ReadFile(filepath.Join(extracted, name))
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	}
	require.NoFileExists(t, filepath.Join(second, dataDirectory, "obsolete"))
	original, err := os.Stat(filepath.Join(first, dataDirectory, "changed"))
	require.NoError(t, err)
	link, err := os.Stat(filepath.Join(second, dataDirectory, "renamed"))
	require.NoError(t, err)
	require.True(t, os.SameFile(original, link))
}

// lateStore keeps the requests for lateName, which fail, for a later execution.
type lateStore struct {
	objectstore.Store
	lateName string
	content  *[]byte
}

func (s lateStore) Put(ctx context.Context, name string, content io.Reader, size int64) (err error) {
	if name != s.lateName {
		return s.Store.Put(ctx, name, content, size)
	}
	*s.content, err = io.ReadAll(content)
	return errors.Join(err, context.Canceled)
}

func TestLateRequestOfAnInterruptedAttemptDamagesNothing(t *testing.T) {
	for _, lateName := range []string{dataDirectory + "/changed", manifestFileName} {
		directory := t.TempDir()
		interrupted := openOutput(t, directory)
		late := lateStore{interrupted.store, lateName, new([]byte)}
		interrupted.store = late
		manifest, source := newSource(map[string]string{"changed": "aaaa"})
		_, err := interrupted.Save(t.Context(), manifest, source)
		require.ErrorIs(t, err, context.Canceled)

		saveContents(t, directory, nil, map[string]string{"changed": "bbbbb"})
		require.NoError(t, objectstore.PutBytes(t.Context(), late.Store, lateName, *late.content))
		stored := openStored(t, directory)
		require.EqualValues(t, 5, stored.SumSizes())
		require.NoError(t, stored.Verify(t.Context()))
	}
}

func TestBackupIsRepeatedAfterAKillDuringAnyWrite(t *testing.T) {
	for _, name := range []string{ownerName, manifestFileName} {
		directory := t.TempDir()
		if name != ownerName {
			require.NoError(t, objectstore.PutBytes(t.Context(), openOutput(t, directory).store, ownerName, nil))
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name+".ABC"+objectstore.TemporarySuffix), nil, 0o600))
		saveContents(t, directory, nil, map[string]string{"table": "aaaa"})
		require.NoError(t, openStored(t, directory).Verify(t.Context()))
	}
}
