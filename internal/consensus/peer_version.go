package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

// A peer states its entry format version in the handshake. Releases up to 637b8e9 state it only in their reports. Such a peer
// may therefore always open the control link, where only its reports are accepted until its version is known to be supported.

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

// HasCommonFunctionsVersion reports whether every member that has joined has stated logentry.NewestFunctionsVersion since this node started.
func (n *Node) HasCommonFunctionsVersion() bool {
	current := n.views.load()
	return current.configuration != nil && !slices.ContainsFunc(current.configuration.Members, func(member Member) bool {
		stored, _ := n.peerFunctionsVersions.Load(member.ID)
		version, _ := stored.(int)
		return member.ID != current.id && member.HasJoined() && version < logentry.NewestFunctionsVersion
	})
}

// validateFeature returns an error unless every member supports feature.
func (n *Node) validateFeature(feature logentry.Feature) error {
	if version := n.GetCommonFormatVersion(); version < byte(feature) {
		return fmt.Errorf("a member has format version %d, and this needs %d; upgrade every node first", version, feature)
	}
	return nil
}

// validateJoiningVersion rejects a node that would drop a setting of configuration as the leader.
func validateJoiningVersion(configuration *membership.Configuration, joining Member) error {
	hasNonVoters := slices.ContainsFunc(configuration.Members, func(member Member) bool { return member.NeverVotes })
	if hasNonVoters && joining.EntryFormatVersion < uint64(logentry.FeatureNonVoters) ||
		len(configuration.PreferredZones) > 0 && joining.EntryFormatVersion < uint64(logentry.FeatureZones) {
		return fmt.Errorf("the release of %s does not support this cluster's non-voters or preferred zones; upgrade that node", joining.PeerAddress)
	}
	return nil
}

// hasSupportedVersion reports whether the sender of hello is known to have at least logentry.MinimumFormatVersion.
func (n *Node) hasSupportedVersion(hello transport.Hello) bool {
	sender := Member{ID: hello.From}
	if configuration := n.views.load().configuration; configuration != nil {
		recorded, _ := configuration.FindByID(hello.From)
		sender.EntryFormatVersion = recorded.EntryFormatVersion
	}
	return cmp.Or(hello.EntryFormatVersion, n.getEntryFormatVersion(sender)) >= logentry.MinimumFormatVersion
}

// validatePeerVersion rejects the handshake of a peer that has reported a version below logentry.MinimumFormatVersion.
func (n *Node) validatePeerVersion(hello transport.Hello) error {
	last, _ := n.loadReport(hello.From)
	if version := cmp.Or(hello.EntryFormatVersion, last.entryFormatVersion); version != 0 && hello.Service != controlService {
		return validateFormatVersion(version)
	}
	return nil
}

func validateFormatVersion(version uint64) error {
	if version >= logentry.MinimumFormatVersion {
		return nil
	}
	return fmt.Errorf("entry format version %d is below the minimum version %d (release 637b8e9); upgrade the node with the earlier release",
		version, logentry.MinimumFormatVersion)
}

// recordReport stores the report of hello's sender. A sender with an unsupported version counts as unreachable.
func (n *Node) recordReport(hello transport.Hello, received report) {
	n.peerFunctionsVersions.Store(hello.From, hello.FunctionsVersion)
	if err := validateFormatVersion(received.entryFormatVersion); err == nil {
		n.reports.record(hello.From, received)
	} else if n.reports.recordOnlyVersion(hello.From, received.entryFormatVersion) {
		n.logger.Error("rejecting a peer that runs an unsupported release", "peer", hello.FromAddress, "error", err)
	}
}
