package consensus

import (
	"time"

	"github.com/transload/transload/internal/consensus/witness"
)

// A copy of a directory that starts on another machine with Config.TrustDisk tells no quorum of its incarnation, so nothing
// would contradict the witness on the previous machine. That witness therefore expires before the copy takes part in Raft.
// These durations do not scale with the election timeout, which may differ between the two starts.
const (
	// watermarkLifetime is how long a witness stays valid after its process has ended.
	watermarkLifetime = 40 * time.Second
	// trustDelay is the idle duration at which Config.TrustDisk takes effect. Its margin allows for clock adjustments.
	trustDelay = watermarkLifetime + 5*time.Second
)

// mayHaveRemotePeers reports whether the member can have peers, or later copies, that a partition hides from it.
func (s *store) mayHaveRemotePeers() bool {
	return s.settings.PeerAddress != "" && !s.settings.IsSingleMachine
}

// mayHavePermanentWatermark reports whether an earlier copy of the directory could still vote after trustDelay.
func (s *store) mayHavePermanentWatermark() bool {
	return s.mayHaveRemotePeers() && !s.identity.HasExpiringWatermark && !s.settings.HasNoEarlierCopy
}

func (s *store) checkWatermark() error {
	s.watermark = witness.New(s.settings.WatermarkDirectory, s.identity.Configuration.ClusterID, s.identity.ID)
	verdict, idleDuration := s.watermark.Check(s.identity.WatermarkToken, s.log.State().Sequence)
	s.earlierCopyExpiryTime = time.Now().Add(trustDelay - idleDuration)
	s.identity.HasExpiringWatermark = s.identity.HasExpiringWatermark || verdict == witness.Current
	switch {
	case verdict == witness.Current && (idleDuration < watermarkLifetime || !s.mayHaveRemotePeers()):
		s.isCurrent = !s.identity.HasLostEntries
		return s.numberUpgradedDirectory()
	case verdict == witness.Behind:
		s.settings.Logger.Warn("the data directory lacks entries that this member acknowledged")
		s.identity.HasLostEntries = true
		s.adoptExternalMembership()
	case s.settings.TrustDisk && !s.identity.HasLostEntries && !s.mayHavePermanentWatermark():
		s.settings.Logger.Warn("trusting the data directory without evidence that it is current; do not keep this override for later starts")
		s.trustTime = s.earlierCopyExpiryTime
		s.isCurrent = s.isTrusted() || !s.mayHaveRemotePeers()
	default:
		s.adoptExternalMembership()
	}
	if err := s.beginIncarnation(s.identity.Incarnation); err != nil {
		return err
	}
	return s.handleWatermarkError(s.watermark.MarkUnverified(s.identity.WatermarkToken, idleDuration))
}

// isTrusted reports whether Config.TrustDisk makes the log current by now.
func (s *store) isTrusted() bool { return !s.trustTime.IsZero() && time.Now().After(s.trustTime) }

// formatOverrideHint names the operator's option for a node that cannot prove that its disk is current.
func (s *store) formatOverrideHint() string {
	if s.mayHavePermanentWatermark() {
		return "an earlier release last used this data directory, and its copy on a previous machine could still vote; " +
			"if this one is certainly the newest, delete any such copy and start the node once with --trust-disk --no-earlier-copy"
	}
	if s.trustTime.IsZero() {
		return "if this data directory is certainly the newest copy, start the node once with --trust-disk"
	}
	return "--trust-disk takes effect at " + s.trustTime.Format(time.TimeOnly) + ", when any earlier copy's witness has expired"
}

// markWatermarkExpiring records that the member takes part in Raft with this release. No replica may be running.
func (s *store) markWatermarkExpiring() error {
	if s.identity.HasExpiringWatermark {
		return nil
	}
	s.identity.HasExpiringWatermark = true
	return s.writeIdentity()
}

// activateWatermark declares the log current.
func (s *store) activateWatermark() error {
	s.isCurrent, s.trustTime = true, time.Time{}
	return s.handleWatermarkError(s.watermark.Activate(s.identity.WatermarkToken, s.log.State().Sequence))
}

// recordWatermark mirrors the last batch, if the witness is active.
func (s *store) recordWatermark() error {
	return s.handleWatermarkError(s.watermark.Record(s.log.State().Sequence))
}

// handleWatermarkError continues without a witness. A stale one must not remain,
// since it would make an old copy of the directory appear current.
func (s *store) handleWatermarkError(err error) error {
	if err == nil {
		return nil
	}
	s.settings.Logger.Warn("continuing without a witness file; after a restart this node will poll its peers before it votes", "error", err)
	return s.watermark.Remove()
}
