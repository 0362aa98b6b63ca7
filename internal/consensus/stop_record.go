package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/consensus/witness"
	"github.com/transload/transload/internal/transport"
)

// A new container has no witness. If its voter is needed for a quorum, no leader can commit a barrier for it either. So a voter that
// is stopped in that state leaves a record in the memory of the remaining voters, the holders, and names them in its directory.
// The next start from that directory is current if every holder still has the record, because each other way to take part in Raft ends it:
//
//   - A start with the local witness first revokes it at every holder, or waits until it has expired.
//   - A poll of all voters shows each holder another incarnation.
//   - A barrier needs a new configuration first, in a quorum without this voter. That quorum has a holder.
//   - The operator's overrides take effect after it has expired.
//
// The local witness must likewise be useless after a claim. In a container, a start with it therefore needs the holders, who refuse it after
// a claim. Elsewhere it must not depend on them, so only a start that has overwritten it may claim. See journal/containers.md.

const (
	storeStopService  = "store-stop"
	claimStopService  = "claim-stop"
	revokeStopService = "revoke-stop"
)

// errPlannedStop is the cause with which CloseAfter ends a node.
var errPlannedStop = fmt.Errorf("%w", ErrClosed)

// stopRecord describes the directory of a voter that has sent its last Raft message. In a claim, Incarnation is that of the new process.
type stopRecord struct {
	MemberID             uint64 `json:"member_id"`
	Token                uint64 `json:"token"`
	Incarnation          uint64 `json:"incarnation"`
	ConfigurationVersion uint64 `json:"configuration_version"`
}

// recordedStop is the part of a directory's identity that names its stopRecord.
type recordedStop struct {
	Token           uint64   `json:"token"`
	LogSequence     uint64   `json:"log_sequence"`
	HolderAddresses []string `json:"holder_addresses"`
	// WitnessLocation is the only one from which the record may be claimed. It is empty after a stop in a container.
	WitnessLocation string `json:"witness_location,omitempty"`
}

type heldStopRecord struct {
	stopRecord
	storeTime time.Time
	// nextIncarnation is the member's first other incarnation that has connected, or 0. Only that one can claim the record.
	nextIncarnation uint64
}

// isExpired also reads the wall clock, because the monotonic one stands still in a suspended machine.
func (r *heldStopRecord) isExpired() bool {
	return max(time.Since(r.storeTime), time.Since(r.storeTime.Round(0))) >= watermarkLifetime
}

// stopRecordTable has the records that this node holds, by member id.
type stopRecordTable struct {
	mutex   sync.Mutex
	records map[uint64]*heldStopRecord
}

func (t *stopRecordTable) storeRecord(record stopRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.records == nil {
		t.records = map[uint64]*heldStopRecord{}
	}
	t.records[record.MemberID] = &heldStopRecord{stopRecord: record, storeTime: time.Now()}
}

func (t *stopRecordTable) observeIncarnation(memberID, incarnation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held := t.records[memberID]; held != nil && held.nextIncarnation == 0 && incarnation != held.Incarnation {
		held.nextIncarnation = incarnation
	}
}

// claimRecord requires the ConfigurationVersion of claim to be the holder's present one.
func (t *stopRecordTable) claimRecord(claim stopRecord) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.records[claim.MemberID]
	return held != nil && !held.isExpired() &&
		held.Token == claim.Token && held.nextIncarnation == claim.Incarnation && held.ConfigurationVersion == claim.ConfigurationVersion
}

func (t *stopRecordTable) deleteRecord(memberID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.records, memberID)
}

func (n *Node) registerStopServices() {
	n.transport.Handle(storeStopService, transport.NewCallHandler(n.serveStopRecord))
	n.transport.Handle(claimStopService, n.storeIncarnationBefore(transport.NewCallHandler(n.serveStopClaim)))
	n.transport.Handle(revokeStopService, transport.NewCallHandler(n.serveStopRevocation))
}

func (n *Node) serveStopRecord(_ context.Context, record stopRecord) (isStored bool, _ error) {
	configuration, err := n.readNewestConfiguration()
	if isStored = err == nil && configuration.Version == record.ConfigurationVersion; isStored {
		n.stopRecords.storeRecord(record)
	}
	return isStored, err
}

func (n *Node) serveStopClaim(_ context.Context, claim stopRecord) (bool, error) {
	configuration, err := n.readNewestConfiguration()
	if err != nil {
		return false, err
	}
	claim.ConfigurationVersion = configuration.Version
	if recorded, _ := configuration.FindByID(claim.MemberID); recorded.Incarnation == claim.Incarnation {
		claim.ConfigurationVersion-- // One change is from the requester's own attempt at a barrier.
	}
	return n.stopRecords.claimRecord(claim), nil
}

// serveStopRevocation reports whether the record is unclaimed. A claim raises the incarnation before it reads the record.
func (n *Node) serveStopRevocation(_ context.Context, record stopRecord) (bool, error) {
	n.stopRecords.deleteRecord(record.MemberID)
	return n.findPeerIncarnation(record.MemberID) <= record.Incarnation, nil
}

// readNewestConfiguration returns the newest one that this node has stored, which may be uncommitted.
func (n *Node) readNewestConfiguration() (*membership.Configuration, error) {
	n.installMutex.RLock()
	defer n.installMutex.RUnlock()
	committed := n.views.load().configuration
	if committed == nil {
		return nil, errNotMember
	}
	appended, err := n.findAppendedConfiguration(committed)
	if err != nil {
		return nil, err
	}
	// The applier may have passed a configuration that the view does not have yet.
	compactedIndex := n.log.State().CompactedIndex
	appliedIndex, _, encoded := n.machine.Applied()
	if compactedIndex > appliedIndex {
		return nil, errors.New("the log continues from a snapshot that is not installed yet")
	}
	applied, err := membership.Decode(encoded)
	if applied.Supersedes(appended) {
		return applied, err
	}
	return appended, err
}

// callStopService returns those of addresses that answer true within an election timeout.
func (n *Node) callStopService(ctx context.Context, service string, addresses []string, record stopRecord) (confirmedAddresses []string) {
	ctx, cancel := context.WithTimeout(ctx, n.config.ElectionTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if isConfirmed, err := transport.Call[bool](ctx, n.dialService, address, service, record); err == nil && isConfirmed {
				mutex.Lock()
				defer mutex.Unlock()
				confirmedAddresses = append(confirmedAddresses, address)
			}
		})
	}
	calls.Wait()
	slices.Sort(confirmedAddresses)
	return confirmedAddresses
}

// recordStop follows the last replica. It changes the directory only if the responding voters need this one for a quorum.
func (n *Node) recordStop() error {
	configuration := n.views.load().configuration
	if !n.isCurrent || n.identity.Stop != nil || !n.mayHaveRemotePeers() || configuration == nil || !configuration.IsVoter(n.identity.ID) {
		return nil
	}
	var voterAddresses []string
	for _, member := range configuration.ListPeers(n.identity.ID) {
		if !member.Learner {
			voterAddresses = append(voterAddresses, member.PeerAddress)
		}
	}
	record := stopRecord{MemberID: n.identity.ID, Token: rand.Uint64(), Incarnation: n.identity.Incarnation, ConfigurationVersion: configuration.Version}
	holderAddresses := n.callStopService(context.Background(), storeStopService, voterAddresses, record)
	if len(holderAddresses) != configuration.Quorum()-1 || len(holderAddresses) == len(voterAddresses) {
		return nil
	}
	stop := &recordedStop{Token: record.Token, LogSequence: n.log.State().Sequence, HolderAddresses: holderAddresses}
	if !n.config.isWitnessEphemeral {
		var err error
		if stop.WitnessLocation, err = n.watermark.DescribeLocation(); err != nil {
			return err
		}
	}
	// With a new token, the local witness is valid for no copy of the directory that lacks the holders.
	n.identity.WatermarkToken, n.identity.Stop = record.Token, stop
	if err := n.writeIdentity(); err != nil {
		return err
	}
	return n.activateWatermark()
}

// claimStopRecord reports whether the holders show that the directory is the one with which the member last stopped.
func (n *Node) claimStopRecord() bool {
	stop := n.identity.Stop
	if stop == nil || stop.LogSequence != n.log.State().Sequence {
		return false
	}
	if stop.WitnessLocation != "" {
		if location, _ := n.watermark.DescribeLocation(); location != stop.WitnessLocation {
			return false
		}
	}
	claim := stopRecord{MemberID: n.identity.ID, Token: stop.Token, Incarnation: n.identity.Incarnation}
	return len(n.callStopService(n.ctx, claimStopService, stop.HolderAddresses, claim)) == len(stop.HolderAddresses)
}

// revokeStopRecord discards the local witness, unless no copy of the directory has claimed its record, and none still can.
func (n *Node) revokeStopRecord() error {
	holderAddresses, record := n.identity.Stop.HolderAddresses, stopRecord{MemberID: n.identity.ID, Incarnation: n.identity.Incarnation}
	for len(n.callStopService(n.ctx, revokeStopService, holderAddresses, record)) < len(holderAddresses) {
		result := n.queryPeers(n.ctx, n.identity.ID, n.identity.Configuration)
		// A leader that has a quorum without this node can commit a barrier.
		_, hasLeader := result.findLeader(n.identity.Configuration.ClusterID)
		hasQuorum := n.identity.Configuration.HasQuorum(func(voter Member) bool {
			_, hasResponded := result.descriptions[voter.PeerAddress]
			return hasResponded
		})
		incarnation, hasExpired := result.findOwnIncarnation(), time.Now().After(n.earlierCopyExpiryTime)
		if verdict, _ := n.watermark.Check(n.identity.WatermarkToken, n.log.State().Sequence); hasExpired && verdict == witness.Current && n.identity.Stop.WitnessLocation != "" {
			return nil
		}
		if hasLeader && hasQuorum || incarnation > record.Incarnation || hasExpired {
			return n.discardWatermark(incarnation)
		}
		n.setWaitingFor("%s to confirm that no copy of this data directory has started since its last stop%s", strings.Join(holderAddresses, " and "), result.formatFailures())
		if err := poll.Sleep(n.ctx, n.config.ElectionTimeout/5); err != nil {
			return err
		}
	}
	return nil
}

// forgetStopRecord precedes a replica.
func (s *store) forgetStopRecord() error {
	if s.identity.Stop == nil {
		return nil
	}
	s.identity.Stop = nil
	return s.writeIdentity()
}
