package witness

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// VoterList is a file with the peer addresses of a node's last known voters. Unlike a Witness, it is found by the node's
// settings alone, so it outlasts the loss of the data directory.
type VoterList struct{ path string }

// NewVoterList returns the list of the node with settings, without touching its file.
func NewVoterList(directory string, settings ...string) VoterList {
	return VoterList{filepath.Join(directory, fmt.Sprintf("voters-%x", sha256.Sum256([]byte(strings.Join(settings, "\n")))))}
}

// WriteAddresses replaces the list.
func (l VoterList) WriteAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return os.RemoveAll(l.path)
	}
	if err := createPrivateDirectory(filepath.Dir(l.path)); err != nil {
		return err
	}
	return os.WriteFile(l.path, []byte(strings.Join(addresses, "\n")), 0o600)
}

// ReadAddresses returns nil if there is no list that only the current user could have written.
func (l VoterList) ReadAddresses() []string {
	content, err := os.ReadFile(l.path)
	if err != nil || checkPrivateDirectory(filepath.Dir(l.path)) != nil {
		return nil
	}
	return strings.Fields(string(content))
}
