package witness

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/consensus/membership"
)

const formatVersion = 1

// DefaultPersistentDirectory returns a directory for the current user that survives a reboot.
func DefaultPersistentDirectory() string { return fmt.Sprintf("/var/tmp/transload-%d", os.Getuid()) }

// Membership is a committed configuration, and the incarnation and initial peers of the node that had adopted it.
type Membership struct {
	Configuration *membership.Configuration `json:"configuration"`
	Incarnation   uint64                    `json:"incarnation"`
	InitialPeers  []string                  `json:"initial_peers"`
}

// MembershipFile stores a Membership in each of several directories. Unlike a Witness, it is found by the node's
// settings alone, so it outlasts the loss of the data directory.
type MembershipFile struct {
	directories []string
	name        string
}

// NewMembershipFile returns the file of the node with settings, without touching it.
func NewMembershipFile(directories []string, settings ...string) MembershipFile {
	return MembershipFile{directories, fmt.Sprintf("membership-%x", sha256.Sum256([]byte(strings.Join(settings, "\n"))))}
}

// Write replaces the file in every directory in which that is possible.
func (f MembershipFile) Write(content Membership) (err error) {
	for _, directory := range f.directories {
		writeErr := createPrivateDirectory(directory)
		if writeErr == nil {
			writeErr = diskfile.WriteJSON(vfs.Default, filepath.Join(directory, f.name), formatVersion, content)
		}
		err = errors.Join(err, writeErr)
	}
	return err
}

// Remove deletes the file from every directory.
func (f MembershipFile) Remove() (err error) {
	for _, directory := range f.directories {
		err = errors.Join(err, removeIfVisible(filepath.Join(directory, f.name)))
	}
	return err
}

// Read returns the first intact copy that only the current user could have written, or the zero value.
func (f MembershipFile) Read() Membership {
	for _, directory := range f.directories {
		if checkPrivateDirectory(directory) != nil {
			continue
		}
		if content, err := diskfile.ReadJSON[Membership](vfs.Default, filepath.Join(directory, f.name), formatVersion); err == nil {
			return content
		}
	}
	return Membership{}
}
