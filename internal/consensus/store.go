package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/consensus/witness"
)

// The layout of Config.Directory.
const (
	lockName              = "LOCK"
	identityName          = "identity"
	logDirectoryName      = "log"
	filesDirectoryName    = "files"
	outgoingDirectoryName = "snapshots-out"
	incomingDirectoryName = "snapshot-in"

	identityFormatVersion = 1
	maximumLogCacheSize   = 32 << 20
)

// identity says which member a directory belongs to.
type identity struct {
	ID          uint64 `json:"id"`
	PeerAddress string `json:"peer_address"`
	// Configuration is nil until the node joins. It may be older than the one
	// in the log or the state machine.
	Configuration *membership.Configuration `json:"configuration,omitempty"`
	// WatermarkToken is replaced whenever the node starts without a valid witness.
	WatermarkToken uint64 `json:"witness_token"`
	// Incarnation increases whenever a member replaces WatermarkToken.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// CountsIncarnations is false for a directory from a release that started copies without raising Incarnation.
	CountsIncarnations bool `json:"counts_incarnations,omitempty"`
	// HasExpiringWatermark is false if the member may last have run on another machine with a release whose witness never expires.
	// Such a release drops the field at each start.
	HasExpiringWatermark bool `json:"has_expiring_witness,omitempty"`
	// Stop is nil unless other voters may hold a record of the last stop.
	Stop *recordedStop `json:"stop,omitempty"`
	// HasLedUnverified is true once the node has run as the only voter, with no witness and no peer to show that its directory was current.
	HasLedUnverified bool `json:"has_led_unverified,omitempty"`
	// HasLostEntries forbids any further use of ID.
	HasLostEntries bool `json:"has_lost_entries,omitempty"`
	// SalvagedCommitIndex is the highest commit index of a log that was replaced because it was corrupt.
	SalvagedCommitIndex uint64 `json:"salvaged_commit_index,omitempty"`
	// SalvagedEnd is the end of that log, or nil if it is unknown.
	SalvagedEnd *logEnd `json:"salvaged_end,omitempty"`
	// AwaitedSnapshotIndex is the index to which resetLogToSnapshot has reset the log. It is zero once the state has reached the log.
	AwaitedSnapshotIndex uint64 `json:"awaited_snapshot_index,omitempty"`
	// IsRecoveryIncomplete is true from the start of ForceNewCluster to its end.
	IsRecoveryIncomplete bool `json:"is_recovery_incomplete,omitempty"`
	// IsRestoreUnchecked is true from the restore of a backup until confirmRestore accepts it.
	IsRestoreUnchecked bool `json:"is_restore_unchecked,omitempty"`
	// RestoredStartTime is when confirmRestore accepted the directory, or zero.
	RestoredStartTime time.Time `json:"restored_start_time,omitzero"`
}

// newMemberID returns a random id that a JSON number holds exactly.
func newMemberID() uint64 { return 1 + rand.Uint64N(1<<53-1) }

// store is the durable state of a node. Apart from the log, it belongs to the
// supervisor, and to the appender while a replica runs.
type store struct {
	settings Config
	lock     io.Closer
	log      *logstore.Log
	identity identity
	// isNew is true if the directory had no identity.
	isNew bool
	// isCurrent is true while the log is known to hold everything that
	// identity.ID ever acknowledged. Only then is the witness active.
	isCurrent bool
	watermark *witness.Watermark
	// earlierCopyExpiryTime is when the witness of any copy on a previous machine has expired.
	earlierCopyExpiryTime time.Time
	// trustTime is when Config.TrustDisk takes effect. It is zero without that setting, and once the log is current.
	trustTime time.Time
}

func (s *store) formatPath(name string) string {
	return s.settings.FS.PathJoin(s.settings.Directory, name)
}

// openStore locks the directory and reads it.
// Unless machine is nil, it replaces a corrupt identity or log, which the other members then refill.
func openStore(config Config, machine StateMachine) (*store, error) {
	opened := &store{settings: config}
	if err := diskfile.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := config.FS.Lock(opened.formatPath(lockName))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", config.Directory, err)
	}
	opened.lock = lock
	if err := opened.loadContent(machine); err != nil {
		if opened.log != nil {
			err = errors.Join(err, opened.log.Close())
		}
		return nil, errors.Join(err, lock.Close())
	}
	return opened, nil
}

func (s *store) loadContent(machine StateMachine) (err error) {
	s.identity, err = readIdentity(s.settings)
	isCorrupt := machine != nil && errors.Is(err, diskfile.ErrCorrupt)
	if s.isNew = errors.Is(err, fs.ErrNotExist); err != nil && !s.isNew && !isCorrupt {
		return err
	}
	if machine == nil {
		return s.openLog()
	}
	logErr := s.openUnmarkedLog()
	isLogCorrupt := errors.Is(logErr, diskfile.ErrCorrupt)
	switch {
	case logErr != nil && !isLogCorrupt:
		return logErr
	case isCorrupt:
		return s.replaceIdentity(machine, err, logErr)
	case s.isNew && (isLogCorrupt || s.log.State().Sequence > 0):
		// A member stores its identity before the first batch of its log.
		return s.replaceIdentity(machine, fmt.Errorf("%w (`transload recover` creates it for a cluster of one)", err), logErr)
	case isLogCorrupt:
		return s.replaceLog(logErr)
	}
	return nil
}

func readIdentity(config Config) (identity, error) {
	return diskfile.ReadJSON[identity](config.FS, config.FS.PathJoin(config.Directory, identityName), identityFormatVersion)
}

// openUnmarkedLog is openLog, unless the previous process has marked the log as corrupt.
func (s *store) openUnmarkedLog() error {
	if err := GetLogQuarantine(s.settings).TakeMarker(); err != nil {
		return err
	}
	return s.openLog()
}

func (s *store) openLog() (err error) {
	s.log, err = logstore.Open(logstore.Options{
		FS: s.settings.FS, Directory: s.formatPath(logDirectoryName), SegmentSize: s.settings.segmentSize, ObserveSync: s.settings.ObserveLogSync,
		CacheSize: s.settings.getLogCacheSize(), Annotate: annotateEntry, MeasureSavedBytes: measureSavedBytes,
	})
	return err
}

func (s *store) closeStore() error {
	if s.watermark != nil {
		s.watermark.Close()
	}
	return errors.Join(s.log.Close(), s.lock.Close())
}

func (s *store) writeIdentity() error {
	return diskfile.WriteJSON(s.settings.FS, s.formatPath(identityName), identityFormatVersion, s.identity)
}

// prepareForStart refuses a directory that does not fit the configuration or the
// machine, and finds out whether it may be an old copy.
func (s *store) prepareForStart(machine StateMachine) error {
	appliedIndex, _, encoded := machine.Applied()
	applied, err := membership.Decode(encoded)
	if err != nil {
		return err
	}
	own, directory := s.identity.Configuration, s.settings.Directory
	switch {
	case own == nil && (appliedIndex > 0 || s.log.State().Sequence > 0):
		return fmt.Errorf("the data directory has data but %s names no cluster: empty the directory to rejoin, or recover a cluster from it", s.formatPath(identityName))
	case own == nil:
		return s.prepareEmpty()
	case s.identity.IsRecoveryIncomplete:
		return fmt.Errorf("a forced recovery of %s was interrupted: run it again", directory)
	}
	if err := checkSameCluster(own, applied); err != nil {
		return err
	}
	// The witness is checked first, since aligning the log advances its sequence.
	if err := s.checkWatermark(); err != nil {
		return err
	}
	if err := s.alignLog(machine); err != nil {
		return err
	}
	if own = s.identity.Configuration; s.identity.PeerAddress != s.settings.PeerAddress && len(own.Members) > 1 {
		return fmt.Errorf("%w: %s belongs to the member at %q, and the peer address is %q", ErrForeignDirectory, directory, s.identity.PeerAddress, s.settings.PeerAddress)
	}
	s.identity.PeerAddress = s.settings.PeerAddress
	return s.writeIdentity()
}

// checkSameCluster refuses a state machine whose configuration, which may be nil,
// is from a cluster that own does not continue.
func checkSameCluster(own, applied *membership.Configuration) error {
	if applied != nil && applied.ClusterID != own.ClusterID && !slices.Contains(own.Predecessors, applied.ClusterID) {
		return fmt.Errorf("%w: the tables are from cluster %s, and the log is from cluster %s", ErrForeignDirectory, applied.ClusterID, own.ClusterID)
	}
	return nil
}

// prepareEmpty stores the id under which the node will found or join a cluster.
// An id that was read from disk may have been used, by a newer copy of it.
func (s *store) prepareEmpty() error {
	if s.isNew || s.identity.PeerAddress != s.settings.PeerAddress {
		s.identity, s.isCurrent = identity{ID: newMemberID(), PeerAddress: s.settings.PeerAddress, CountsIncarnations: true, HasExpiringWatermark: true}, true
	}
	s.identity.WatermarkToken = rand.Uint64()
	return s.writeIdentity()
}

// alignLog makes the log continue from the machine's last entry, which completes
// an interrupted snapshot install, and adopts the newest committed configuration.
func (s *store) alignLog(machine StateMachine) error {
	index, term, encoded := machine.Applied()
	if !s.log.Contains(index, term) {
		if err := s.log.Reset(index, term); err != nil {
			return err
		}
	}
	if !s.isAwaitingInstall(index) {
		s.identity.AwaitedSnapshotIndex = 0
	}
	configuration, err := findNewestConfiguration(s.identity.Configuration, encoded, s.log.ListAnnotations(0, max(index, s.log.State().Commit)+1))
	if err == nil {
		s.identity.Configuration = configuration
	}
	return err
}

// adoptIdentity durably becomes the member id of configuration.
func (s *store) adoptIdentity(id uint64, configuration *membership.Configuration) error {
	previous := s.watermark
	if id != s.identity.ID {
		s.identity.HasLostEntries, s.isCurrent = false, true // The id has acknowledged nothing.
		s.identity.SalvagedCommitIndex, s.identity.SalvagedEnd, s.identity.Stop = 0, nil, nil
	}
	s.identity.ID, s.identity.Configuration = id, configuration
	s.watermark = witness.New(s.settings.WatermarkDirectory, configuration.ClusterID, id)
	if err := s.writeIdentity(); err != nil || previous == nil {
		return err
	}
	return previous.Remove()
}

// raiseTerm durably moves to at least term. A nonzero vote is recorded unless
// the node has voted in the resulting term.
func (s *store) raiseTerm(term, vote uint64) error {
	state := s.log.State()
	next := logstore.HardState{Term: state.Term, Vote: state.Vote}
	if term > next.Term {
		next = logstore.HardState{Term: term}
	}
	if next.Vote == 0 {
		next.Vote = vote
	}
	return s.log.Append(next, nil)
}
