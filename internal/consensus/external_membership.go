package consensus

import (
	"slices"
	"time"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/consensus/witness"
)

// A node that is cut off learns nothing of the voters that neither its initial peers nor its empty or old directory name.
// While there are such voters, it therefore keeps its configuration outside the data directory too.

// membershipRefreshInterval keeps the file from being deleted as an unused temporary one.
const membershipRefreshInterval = 24 * time.Hour

func (s *store) getMembershipFile() witness.MembershipFile {
	return witness.NewMembershipFile([]string{s.settings.WatermarkDirectory, s.settings.persistentDirectory}, s.settings.Directory, s.settings.PeerAddress)
}

// readPreviousConfiguration returns the configuration of an empty node's earlier directory, or nil. Other initial peers
// than those of that time select a cluster by themselves.
func (s *store) readPreviousConfiguration() *membership.Configuration {
	if stored := s.getMembershipFile().Read(); slices.Equal(stored.InitialPeers, s.settings.InitialPeers) {
		return stored.Configuration
	}
	return nil
}

// listAddedVoters returns the peer addresses of the other voters of configuration, which may be nil, that are no initial peers.
func (s *store) listAddedVoters(configuration *membership.Configuration) (addresses []string) {
	if configuration == nil {
		return nil
	}
	for _, member := range configuration.Members {
		if !member.Learner && member.PeerAddress != s.settings.PeerAddress && !slices.Contains(s.settings.InitialPeers, member.PeerAddress) {
			addresses = append(addresses, member.PeerAddress)
		}
	}
	return addresses
}

// listPreviousVoters returns the addresses that must answer before an empty node forms a cluster, besides its initial peers.
func (s *store) listPreviousVoters() []string {
	return s.listAddedVoters(s.readPreviousConfiguration())
}

func (s *store) writeExternalMembership(configuration *membership.Configuration) {
	var err error
	// After a removal, an old directory takes a silent initial peer for a removed one; see hasSilentFuturePeer.
	mayIgnoreInitialPeers := len(configuration.RemovedIDs) > 0 && hasOtherVoter(configuration, s.settings.PeerAddress)
	if file := s.getMembershipFile(); len(s.listAddedVoters(configuration)) == 0 && !mayIgnoreInitialPeers {
		err = file.Remove()
	} else {
		err = file.Write(witness.Membership{Configuration: configuration, Incarnation: s.identity.Incarnation, InitialPeers: s.settings.InitialPeers})
	}
	if err != nil {
		s.settings.Logger.Warn("cannot store the membership outside the data directory", "error", err)
	}
}

// adoptExternalMembership gives an old copy of the directory the configuration that its original went on to adopt.
func (s *store) adoptExternalMembership() {
	stored := s.getMembershipFile().Read()
	// A later incarnation is no prefix of the original: it has started on another machine.
	mayHaveDiverged := s.identity.HasLedUnverified && s.identity.Incarnation > stored.Incarnation
	if stored.Configuration.Supersedes(s.identity.Configuration) && !mayHaveDiverged {
		s.identity.Configuration, s.identity.HasLedUnverified = stored.Configuration, false
	}
}
