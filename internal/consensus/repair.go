package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/logentry"
)

// repairStagger separates the repairs of members that find corruption at the same time, so that each sees the previous one.
const repairStagger relativeDuration = 3

// ErrNoRepairSource explains why a node with corrupt data stops.
var ErrNoRepairSource = errors.New("no other voter is known from which to repair it: restore a backup")

// GetLogQuarantine returns the quarantine of the log in config.Directory. config.FS must be set.
func GetLogQuarantine(config Config) diskfile.Quarantine {
	return diskfile.Quarantine{FS: config.FS, Path: config.FS.PathJoin(config.Directory, logDirectoryName)}
}

// HasRepairSource reports whether the identity in config.Directory names another voter. If it is corrupt, the initial
// peers decide. config.FS must be set.
func HasRepairSource(config Config) bool {
	stored, err := readIdentity(config)
	if errors.Is(err, diskfile.ErrCorrupt) {
		return hasOtherInitialPeer(config)
	}
	return err == nil && hasOtherVoter(stored.Configuration, stored.PeerAddress)
}

func hasOtherInitialPeer(config Config) bool {
	return slices.ContainsFunc(config.InitialPeers, func(address string) bool { return address != config.PeerAddress })
}

// maintainIdentity stores each configuration that the replica adopts.
func (r *replica) maintainIdentity() error {
	for recordedVersion, recordTime := uint64(0), (time.Time{}); ; {
		current := r.node.views.load()
		if current.configuration.Version != recordedVersion || time.Since(recordTime) > membershipRefreshInterval {
			recordedVersion, recordTime = current.configuration.Version, time.Now()
			r.node.writeExternalMembership(current.configuration)
		}
		if err := r.node.refreshIdentity(current.configuration); err != nil {
			return err
		}
		select {
		case <-current.replaced:
		case <-time.After(r.node.config.ElectionTimeout):
		case <-r.ctx.Done():
			return nil
		}
	}
}

// refreshIdentity rewrites an identity file that is corrupt, or that predates configuration.
// Nothing modifies n.identity while a replica runs.
func (n *Node) refreshIdentity(configuration *membership.Configuration) error {
	refreshed := n.identity
	refreshed.Configuration = configuration
	stored, err := readIdentity(n.config)
	isOutdated := errors.Is(err, fs.ErrNotExist) || err == nil && (stored.Configuration == nil || !bytes.Equal(stored.Configuration.Encode(), configuration.Encode()))
	if !isOutdated && !errors.Is(err, diskfile.ErrCorrupt) {
		return nil
	}
	return diskfile.WriteJSON(n.config.FS, n.formatPath(identityName), identityFormatVersion, refreshed)
}

func hasOtherVoter(configuration *membership.Configuration, peerAddress string) bool {
	return configuration != nil && slices.ContainsFunc(configuration.Members, func(member Member) bool {
		return !member.Learner && member.PeerAddress != peerAddress
	})
}

// replaceLog moves a corrupt log into its quarantine and opens an empty one. The member has then forgotten votes
// and acknowledgements, so it rejoins under a new id, as with an old disk.
func (s *store) replaceLog(cause error) error {
	if !hasOtherVoter(s.identity.Configuration, s.identity.PeerAddress) {
		return fmt.Errorf("%w; %w", cause, ErrNoRepairSource)
	}
	s.settings.Logger.Error("repairing the Raft log from the other members", "cause", cause)
	salvage, err := s.salvageLog()
	if err != nil {
		return err
	}
	if salvage.HasIntactEnd && !s.identity.HasLostEntries {
		s.identity.SalvagedEnd = &logEnd{Term: salvage.Term, LastEntry: entryID{Index: salvage.LastIndex, Term: salvage.LastTerm}}
	}
	s.identity.HasLostEntries, s.identity.SalvagedCommitIndex = true, max(salvage.CommitIndex, s.identity.SalvagedCommitIndex)
	if err := s.writeIdentity(); err != nil {
		return err
	}
	return s.quarantineLog()
}

// logEnd bounds the votes and acknowledgements of a member whose log is corrupt only before its end.
type logEnd struct {
	Term      uint64  `json:"term"`
	LastEntry entryID `json:"last_entry"`
}

func (s *store) salvageLog() (logstore.Salvage, error) {
	return logstore.SalvageLog(s.settings.FS, s.formatPath(logDirectoryName))
}

func (s *store) quarantineLog() error {
	if opened := s.log; opened != nil {
		s.log = nil
		if err := opened.Close(); err != nil {
			return err
		}
	}
	if err := GetLogQuarantine(s.settings).MoveDirectory(); err != nil {
		return err
	}
	return s.openLog()
}

// replaceIdentity replaces a corrupt or missing identity with one that rejoins under a new id. logErr is not nil if the log is corrupt too.
func (s *store) replaceIdentity(machine StateMachine, cause, logErr error) error {
	appliedIndex, _, encoded := machine.Applied()
	if logErr == nil {
		for _, annotation := range s.log.ListAnnotations(appliedIndex+1, s.log.State().Commit+1) {
			if decoded, _ := decodePayload(annotation.Type, annotation.Data); decoded.configuration != nil {
				encoded = decoded.configuration
			}
		}
	}
	configuration, err := membership.Decode(encoded)
	// If no intact file names the cluster, the node joins as an empty one.
	s.isNew = configuration == nil && appliedIndex == 0 && hasOtherInitialPeer(s.settings)
	if err != nil || !s.isNew && !hasOtherVoter(configuration, s.settings.PeerAddress) {
		return errors.Join(fmt.Errorf("%w; %w", cause, ErrNoRepairSource), err)
	}
	s.settings.Logger.Error("replacing the identity of this member", "cause", errors.Join(cause, logErr))
	salvage, err := s.salvageLog()
	if err != nil {
		return err
	}
	if s.isNew || logErr != nil {
		if err := s.quarantineLog(); err != nil {
			return err
		}
	}
	s.identity = identity{ID: newMemberID(), PeerAddress: s.settings.PeerAddress, Configuration: configuration, HasLostEntries: !s.isNew, SalvagedCommitIndex: salvage.CommitIndex}
	return s.writeIdentity()
}

// discardIfCorrupt deletes a bulk file that differs from its reference, so that it is downloaded again.
func (n *Node) discardIfCorrupt(file logentry.FileReference, throttle diskfile.Throttle) (isAbsent bool, err error) {
	switch err := n.files.Verify(file, throttle); {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case !errors.Is(err, diskfile.ErrCorrupt):
		return false, err
	case !hasOtherVoter(n.views.load().configuration, n.config.PeerAddress):
		return false, fmt.Errorf("%w; %w", err, ErrNoRepairSource)
	default:
		n.logger.Error("repairing a bulk file from the other members", "cause", err)
		return true, n.files.Remove(file.ID)
	}
}

// ScrubLog verifies the checksum of every retained entry.
func (n *Node) ScrubLog(throttle diskfile.Throttle) error { return n.log.Scrub(throttle) }

// ScrubFiles verifies the retained bulk files of applied entries, and downloads those again that are corrupt.
func (n *Node) ScrubFiles(throttle diskfile.Throttle) error {
	for _, file := range listReferencedFiles(n.log, 0, n.appliedIndex.Load()+1) {
		if !n.containsFile(file) {
			continue
		}
		isAbsent, err := n.discardIfCorrupt(file, throttle)
		if err != nil {
			return err
		}
		if isAbsent {
			// A member that later finds no copy of the file fetches a snapshot.
			n.files.StartDownload(file, orderSources(n.listReachablePeers(), n.config.Zone, math.MaxUint64))
		}
	}
	return nil
}

// WaitUntilRedundant returns once the other voters that have applied this node's state form a quorum. A node whose
// corruption is latent serves until then, so that repairs never take a majority out of service.
func (n *Node) WaitUntilRedundant(ctx context.Context) error {
	index := n.appliedIndex.Load()
	for lastRequiredTime := time.Now(); ; {
		if err := poll.Sleep(ctx, n.config.ElectionTimeout/heartbeatTickCount); err != nil {
			return err
		}
		current := n.views.load()
		voters := slices.DeleteFunc(n.listReachablePeers(), func(other reachablePeer) bool { return other.Learner || other.appliedIndex < index })
		if len(voters) == 0 || len(voters) < current.configuration.Quorum() {
			lastRequiredTime = time.Now()
			continue
		}
		rank := slices.IndexFunc(current.configuration.Members, func(member Member) bool { return member.ID == current.id })
		if time.Since(lastRequiredTime) >= time.Duration(rank)*repairStagger.scale(n.config.ElectionTimeout) {
			return nil
		}
	}
}
