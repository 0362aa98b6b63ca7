package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/store/storage"
)

// ErrDamaged means that an object is missing or corrupt.
var ErrDamaged = errors.New("the backup is damaged")

// Stored is a complete backup.
type Stored struct {
	Manifest
	Store         objectstore.Store
	GetObjectName func(File) string
}

// GetObjectName returns the name of the file in a single backup.
func (f File) GetObjectName() string {
	if f.HasChecksumInName {
		return dataDirectory + "/" + f.SHA256 + "-" + f.Name
	}
	return dataDirectory + "/" + f.Name
}

// repeatedManifestPattern excludes an operator's files, such as manifest.json.sha256 or a copy with a date.
var repeatedManifestPattern = regexp.MustCompile("^" + regexp.QuoteMeta(repeatedManifestPrefix) + `0\d{5}$`)

// readManifest returns the manifest of the last attempt. A late request of an earlier one may have replaced manifestFileName.
func readManifest(ctx context.Context, store objectstore.Store) (content []byte, name string, err error) {
	if content, err = objectstore.ReadBytes(ctx, store, manifestFileName); err != nil {
		return nil, "", err
	}
	names, err := store.List(ctx, "")
	if names = slices.DeleteFunc(names, func(name string) bool { return !repeatedManifestPattern.MatchString(name) }); err != nil || len(names) == 0 {
		return content, manifestFileName, err
	}
	name = slices.Max(names)
	content, err = objectstore.ReadBytes(ctx, store, name)
	return content, name, err
}

// Open reads the manifest of the backup that an Output has saved in store.
func Open(ctx context.Context, store objectstore.Store) (Stored, error) {
	stored := Stored{Store: store, GetObjectName: File.GetObjectName}
	content, name, err := readManifest(ctx, store)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, fmt.Errorf("this is not a complete backup: %w", err)
	} else if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(content, &stored.Manifest); err != nil {
		return stored, fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
	}
	if stored.FormatVersion != formatVersion && stored.FormatVersion != checksumNamesFormatVersion {
		return stored, fmt.Errorf("the backup has format version %d, and this release reads versions up to %d", stored.FormatVersion, checksumNamesFormatVersion)
	}
	if checksum, err := stored.computeChecksum(); err != nil || checksum != stored.SHA256 {
		return stored, fmt.Errorf("%w: the checksum of %s does not match", ErrDamaged, name)
	}
	for _, file := range stored.Files {
		err = errors.Join(err, file.validateName())
	}
	return stored, err
}

// DescribeReadError names the object in a failure to read it, and adds ErrDamaged unless only the access has failed.
func DescribeReadError(objectName string, err error) error {
	if err == nil || errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, context.Canceled) || errors.Is(err, fs.ErrPermission) {
		return err
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, objectName, err)
}

// objectReader applies DescribeReadError, and ends with ctx.
type objectReader struct {
	ctx   context.Context
	input io.Reader
	name  string
}

func (r objectReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	length, err := r.input.Read(buffer)
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		err = DescribeReadError(r.name, err)
	}
	return length, err
}

func (s Stored) readFile(ctx context.Context, file File, consume func(io.Reader) error) error {
	name := s.GetObjectName(file)
	content, err := s.Store.Open(ctx, name)
	if err != nil {
		return DescribeReadError(name, err)
	}
	defer content.Close()
	return consume(objectReader{ctx, newVerifyingReader(content, file), name})
}

func (s Stored) verifyFile(ctx context.Context, file File) error {
	return s.readFile(ctx, file, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
}

// Verify reads every file, and names all that are damaged.
func (s Stored) Verify(ctx context.Context) error {
	var mutex sync.Mutex
	var failures []error
	err := processFiles(ctx, s.Files, func(ctx context.Context, file *File) error {
		err := s.verifyFile(ctx, *file)
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		failures = append(failures, err)
		return nil
	})
	return errors.Join(append(failures, err)...)
}

// RemoveForeignFiles deletes from directory whatever is not named like a file of s.
func (s Stored) RemoveForeignFiles(directory string) error {
	isUsed := map[string]bool{}
	for _, file := range s.Files {
		isUsed[file.Name] = true
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return isUsed[entry.Name()] }) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// Extract copies files to directory and verifies them. It keeps those that an interrupted call has copied.
// It calls reportFile, concurrently, after each file.
func (s Stored) Extract(ctx context.Context, directory string, files []File, reportFile func(File)) error {
	output, err := objectstore.Open(directory, nil)
	if err != nil {
		return err
	}
	extracted := Stored{Store: output, GetObjectName: func(file File) string { return file.Name }}
	return processFiles(ctx, files, func(ctx context.Context, file *File) error {
		if extracted.verifyFile(ctx, *file) != nil {
			if err := s.readFile(ctx, *file, func(content io.Reader) error { return output.Put(ctx, file.Name, content, file.Size) }); err != nil {
				return err
			}
		}
		// The SHA-256 covers only what happened after the node computed it.
		if err := storage.ValidateFile(vfs.Default, filepath.Join(directory, file.Name), file.Name); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		failpoint.Trigger("restore-file-extracted")
		reportFile(*file)
		return nil
	})
}
