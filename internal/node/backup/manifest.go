// Package backup copies a checkpoint of one node's database into an object store, and back.
//
// A backup holds the checkpoint's files and a manifest. The manifest is written last,
// so a location without one is an interrupted backup.
package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"
)

const (
	formatVersion = 1
	// checksumNamesFormatVersion is that of a backup with File.HasChecksumInName.
	checksumNamesFormatVersion = 2
	manifestFileName           = "manifest.json"
	dataDirectory              = "data"
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	CreatedAt     time.Time `json:"created_at"`
	// LogIndex is the committed log entry whose state the backup holds.
	LogIndex uint64 `json:"log_index"`
	Files    []File `json:"files"`
	// SHA256 covers the JSON form of the other fields.
	SHA256 string `json:"sha256,omitempty"`
}

// File is one file of a checkpoint.
type File struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256,omitempty"`
	// HasChecksumInName applies to the object of a single backup.
	HasChecksumInName bool `json:"has_checksum_in_name,omitempty"`
}

func (f File) validateName() error {
	if name := f.Name + f.SHA256; name != filepath.Base(name) || !filepath.IsLocal(f.Name) {
		return fmt.Errorf("the manifest has the invalid file name %q", f.Name)
	}
	return nil
}

// SumSizes returns the size of all files.
func (m Manifest) SumSizes() (byteCount int64) {
	for _, file := range m.Files {
		byteCount += file.Size
	}
	return byteCount
}

func (m Manifest) computeChecksum() (string, error) {
	m.SHA256 = ""
	encoded, err := json.Marshal(m)
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}
