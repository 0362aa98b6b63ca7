package consensus

import (
	"cmp"
	"errors"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

// getEntryFormatVersion returns the newest format that member can apply, or zero if that is unknown.
func (n *Node) getEntryFormatVersion(member Member) uint64 {
	if member.ID == n.views.load().id {
		return logentry.NewestFormatVersion
	}
	last, _ := n.loadReport(member.ID)
	return cmp.Or(last.entryFormatVersion, member.EntryFormatVersion)
}

// GetCommonFormatVersion returns the highest entry format version that every member is known to support.
// An address that was added and has not joined does not count.
func (n *Node) GetCommonFormatVersion() byte {
	configuration := n.views.load().configuration
	if configuration == nil {
		return logentry.MinimumFormatVersion
	}
	version := uint64(logentry.NewestFormatVersion)
	for _, member := range configuration.Members {
		if known := n.getEntryFormatVersion(member); known != 0 || member.HasJoined() {
			version = min(version, known)
		}
	}
	return byte(max(version, logentry.MinimumFormatVersion))
}

// validatePeerVersion rejects the handshake of a peer whose release precedes 89daf07a, and logs that once for each address.
func (n *Node) validatePeerVersion(hello transport.Hello) error {
	if hello.EntryFormatVersion >= logentry.MinimumFormatVersion && hello.FunctionsVersion >= logentry.MinimumFunctionsVersion {
		return nil
	}
	err := errors.New("the node runs a release before 89daf07a; upgrade every node to 89daf07a first, or stop all nodes for the upgrade")
	if _, isLogged := n.outdatedPeerAddresses.LoadOrStore(hello.FromAddress, true); !isLogged {
		n.logger.Error("rejecting a peer that runs an unsupported release", "peer", hello.FromAddress, "error", err)
	}
	return err
}
