package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
)

// TemporarySuffix ends the name of an unfinished Put in a directory, which starts with the object's name.
// List includes such files, so that their owner can delete those of a crashed process.
const TemporarySuffix = ".tmp"

const copyBufferSize = 1 << 20

type directoryStore string

func (d directoryStore) getPath(name string) string { return filepath.Join(string(d), name) }

// createDirectory durably creates directory and its ancestors, for their owner only.
func createDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return diskfile.SyncDirectory(vfs.Default, parent)
}

func (d directoryStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	finalPath := d.getPath(name)
	if err := errors.Join(ctx.Err(), createDirectory(filepath.Dir(finalPath))); err != nil {
		return err
	}
	temporaryPath := finalPath + "." + rand.Text() + TemporarySuffix
	file, err := diskfile.CreateLarge(vfs.Default, temporaryPath)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	var writtenSize int64
	if err = os.Chmod(temporaryPath, 0o600); err == nil {
		writtenSize, err = io.CopyBuffer(file, content, make([]byte, min(size+1, copyBufferSize)))
	}
	if err == nil && writtenSize != size {
		err = fmt.Errorf("write %s: expected %d bytes, got %d", name, size, writtenSize)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if err := diskfile.SyncAndClose(file); err != nil {
		return err
	}
	return diskfile.RenameDurably(vfs.Default, temporaryPath, finalPath)
}

func (d directoryStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

func (d directoryStore) List(_ context.Context, directory string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(string(d)), path.Clean(directory), func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return fmt.Errorf("list %s: %w", d, err)
		case name == "lost+found": // The root of an ext4 file system has it.
			return fs.SkipDir
		case !entry.IsDir():
			names = append(names, name)
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (d directoryStore) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return diskfile.SyncDirectory(vfs.Default, filepath.Dir(d.getPath(name)))
}
