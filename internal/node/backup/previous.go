package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/objectstore"
)

// Previous is an earlier backup, whose files a new one shares through hard links.
type Previous struct {
	// ReportFailure is called, concurrently, with the cause for which a file must be copied instead.
	ReportFailure func(File, error)

	stored                     Stored
	directory, outputDirectory string
	// filesByChecksum ignores names, because each node numbers its own files.
	filesByChecksum map[string]File
}

// OpenPrevious reads the manifest in directory, and checks that its files can be linked into outputDirectory.
func OpenPrevious(ctx context.Context, directory, outputDirectory string, key *objectstore.Key) (*Previous, error) {
	if objectstore.FindScheme(outputDirectory) != "" {
		return nil, errors.New("both backups must be directories; `transload archive` takes incremental backups to an object store")
	}
	store, err := objectstore.Open(directory, key)
	if err != nil {
		return nil, err
	}
	stored, err := Open(ctx, store)
	if err != nil {
		return nil, err
	}
	probePath := filepath.Join(outputDirectory, incompletePrefix+"link-probe")
	if err := errors.Join(os.MkdirAll(filepath.Join(outputDirectory, dataDirectory), 0o700), os.Link(filepath.Join(directory, manifestFileName), probePath)); err != nil {
		return nil, fmt.Errorf("both backups must be on one file system that has hard links: %w", err)
	}
	previous := &Previous{stored: stored, directory: directory, outputDirectory: outputDirectory, filesByChecksum: map[string]File{}}
	for _, file := range stored.Files {
		previous.filesByChecksum[file.SHA256] = file
	}
	return previous, os.Remove(probePath)
}

// reuseFile reports whether it has linked a file with the checksum of file.
func (p *Previous) reuseFile(ctx context.Context, file File) bool {
	original, isFound := p.filesByChecksum[file.SHA256]
	if !isFound {
		return false
	}
	err := p.linkFile(ctx, original, filepath.Join(p.outputDirectory, file.GetObjectName()))
	if err != nil {
		p.ReportFailure(file, err)
	}
	return err == nil
}

func (p *Previous) linkFile(ctx context.Context, original File, linkPath string) error {
	if err := p.stored.verifyFile(ctx, original); err != nil {
		return err
	}
	// A link to a symbolic link would leave the new backup dependent on its target.
	originalPath, err := filepath.EvalSymlinks(filepath.Join(p.directory, original.GetObjectName()))
	if err != nil {
		return err
	}
	// The earlier backup may be a copy that its maker did not sync.
	if err := diskfile.SyncFile(vfs.Default, originalPath); err != nil {
		return err
	}
	return errors.Join(os.Link(originalPath, linkPath), diskfile.SyncDirectory(vfs.Default, filepath.Dir(linkPath)))
}
