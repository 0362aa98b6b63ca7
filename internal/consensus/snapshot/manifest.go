// Package snapshot copies a checkpoint of the state machine between members.
//
// The receiver drives a transfer. Both sides keep their files and the manifest
// on disk, so a transfer resumes at the first missing file after either crashes.
//
//	receiver: request          sender: Manifest
//	receiver: missing files    sender: their content, in checksummed frames
//
// A large transfer divides the missing files among several such streams.
// A receiver that has most of the data fetches patches instead of the files.
package snapshot

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion = 1
	readService   = "snapshot-read"
	// releaseService tells the sender that it can delete a checkpoint.
	releaseService = "snapshot-release"
	// rejectService tells the sender that a file of its checkpoint was corrupt on arrival.
	rejectService = "snapshot-reject"

	manifestName       = "manifest"
	filesDirectoryName = "files"
	chunkSize          = 256 << 10
	// idleTimeout ends a transfer that makes no progress. No timeout applies to
	// the whole transfer.
	idleTimeout = 30 * time.Second
)

// Manifest describes a checkpoint.
type Manifest struct {
	ID string `json:"id"`
	// Index and Term identify the last entry that the checkpoint contains.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// SenderTerm is a term in which Index is known to be committed.
	SenderTerm uint64 `json:"sender_term"`
	Files      []File `json:"files"`
}

// File is one file of a checkpoint.
type File struct {
	// Path is relative to the checkpoint's directory.
	Path string `json:"path"`
	Size int64  `json:"size"`
}

type request struct {
	// ResumeID names the checkpoint to send if the sender still has it.
	ResumeID     string `json:"resume_id,omitempty"`
	MinimumIndex uint64 `json:"minimum_index"`
}

func (m *Manifest) computeSize() (size int64) {
	for _, file := range m.Files {
		size += file.Size
	}
	return size
}

func (m *Manifest) validate() error {
	for _, file := range m.Files {
		if !filepath.IsLocal(file.Path) || file.Size < 0 {
			return fmt.Errorf("snapshot %s has an invalid file %q of size %d", m.ID, file.Path, file.Size)
		}
	}
	return nil
}

// listFiles returns the files under root/relativePath.
func listFiles(filesystem vfs.FS, root, relativePath string) ([]File, error) {
	names, err := filesystem.List(filesystem.PathJoin(root, relativePath))
	if err != nil {
		return nil, err
	}
	var files []File
	for _, name := range names {
		path := filesystem.PathJoin(relativePath, name)
		info, err := filesystem.Stat(filesystem.PathJoin(root, path))
		if err != nil {
			return nil, err
		}
		nested := []File{{Path: path, Size: info.Size()}}
		if info.IsDir() {
			if nested, err = listFiles(filesystem, root, path); err != nil {
				return nil, err
			}
		}
		files = append(files, nested...)
	}
	return files, nil
}
