package consensus

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/consensus/bulk"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/consensus/witness"
	"github.com/transload/transload/internal/store/logentry"
)

// Recovery describes the cluster that ForceNewCluster created.
type Recovery struct {
	ClusterID string `json:"cluster_id"`
	// PreviousClusterID is empty if the data names no cluster.
	PreviousClusterID string `json:"previous_cluster_id,omitempty"`
	// Index and Term identify the last entry of the previous cluster that is kept.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// DroppedEntryCount counts the entries of the local log that were not kept,
	// because a bulk file that one of them references, or the snapshot that precedes them, is missing.
	DroppedEntryCount uint64 `json:"dropped_entry_count"`
}

// ForceNewCluster turns a stopped node into the only voter of a new cluster that
// continues machine's data. It serves a restored checkpoint, with an empty
// config.Directory, and the survivor of a cluster that lost its majority, whose
// log it applies first, uncommitted entries included. Acknowledged writes that
// this node never received are lost.
//
// The other addresses in config.InitialPeers are admitted as learners: they join
// when they start with empty directories, and the node waits for a majority. The new cluster has a new id, so the
// members of the previous one cannot disturb it. After an error or a crash, call
// it again before starting the node.
func ForceNewCluster(config Config, machine StateMachine) (_ Recovery, err error) {
	if config, err = resolveConfig(config); err != nil {
		return Recovery{}, err
	}
	opened, err := openStore(config, nil)
	if err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, opened.closeStore()) }()

	recovery := Recovery{ClusterID: rand.Text()}
	self := Member{ID: newMemberID(), PeerAddress: config.PeerAddress, SQLAddress: config.SQLAddress}
	configuration := &membership.Configuration{ClusterID: recovery.ClusterID, Version: 1, Members: []Member{self}}
	for _, address := range config.InitialPeers {
		if address != self.PeerAddress {
			configuration.Members = append(configuration.Members, Member{ID: newMemberID(), PeerAddress: address, Learner: true})
		}
	}
	_, _, encoded := machine.Applied()
	applied, err := membership.Decode(encoded)
	if err != nil {
		return Recovery{}, err
	}
	for _, previous := range []*membership.Configuration{applied, opened.identity.Configuration} {
		if previous != nil {
			recovery.PreviousClusterID = previous.ClusterID
			configuration.Predecessors = slices.Concat(configuration.Predecessors, previous.Predecessors, []string{previous.ClusterID})
		}
	}
	slices.Sort(configuration.Predecessors)
	configuration.Predecessors = slices.Compact(configuration.Predecessors)

	if own := opened.identity.Configuration; own != nil {
		if err := checkSameCluster(own, applied); err != nil {
			return Recovery{}, err
		}
		// The node is about to apply entries that its cluster may never commit,
		// so it must not start as a member of that cluster again.
		opened.identity.IsRecoveryIncomplete = true
		if err := opened.writeIdentity(); err != nil {
			return Recovery{}, err
		}
		if recovery.DroppedEntryCount, err = applyRemainingLog(opened, machine); err != nil {
			return Recovery{}, err
		}
	}
	if err := machine.Flush(); err != nil {
		return Recovery{}, err
	}
	recovery.Index, recovery.Term, _ = machine.Applied()
	if err := opened.log.Reset(recovery.Index, recovery.Term); err != nil {
		return Recovery{}, err
	}
	for _, name := range []string{filesDirectoryName, outgoingDirectoryName, incomingDirectoryName} {
		if err := config.FS.RemoveAll(opened.formatPath(name)); err != nil {
			return Recovery{}, err
		}
	}
	opened.identity = identity{
		ID: self.ID, PeerAddress: self.PeerAddress, Configuration: configuration,
		HasExpiringWatermark: true, IsRestoreUnchecked: opened.identity.Configuration == nil,
	}
	if err := opened.beginIncarnation(0); err != nil {
		return Recovery{}, err
	}
	opened.watermark = witness.New(config.WatermarkDirectory, configuration.ClusterID, self.ID)
	if len(configuration.Members) == 1 {
		return recovery, opened.activateWatermark()
	}
	// A copy of this directory may form the cluster with the peers, so the first start polls them. No copy has a witness that must expire first.
	return recovery, opened.handleWatermarkError(opened.watermark.MarkUnverified(opened.identity.WatermarkToken, trustDelay))
}

// FindLastRecoverableEntry returns the last entry that ForceNewCluster would keep: the one before the first that is missing or lacks a file.
func (n *Node) FindLastRecoverableEntry() (index, term uint64) {
	n.installMutex.RLock()
	index, term, _ = n.machine.Applied()
	n.installMutex.RUnlock()
	if index < n.log.State().CompactedIndex {
		return index, term
	}
	for _, annotation := range n.log.ListAnnotations(n.appliedIndex.Load()+1, math.MaxUint64) {
		files := listReferencedFiles(n.log, annotation.Index, annotation.Index+1)
		if len(slices.DeleteFunc(files, n.containsFile)) == 0 {
			continue
		}
		// An error means that the entry was applied and compacted meanwhile.
		if term, err := n.log.Term(annotation.Index - 1); err == nil {
			return annotation.Index - 1, term
		}
	}
	return n.log.LastEntry()
}

// applyRemainingLog applies the log up to the first entry that lacks a file.
func applyRemainingLog(opened *store, machine StateMachine) (droppedCount uint64, err error) {
	if err := opened.alignLog(machine); err != nil {
		return 0, err
	}
	files, err := bulk.Open(bulk.Options{FS: opened.settings.FS, Directory: opened.formatPath(filesDirectoryName)})
	if err != nil {
		return 0, err
	}
	defer files.Close()
	lastIndex, _ := opened.log.LastEntry()
	for {
		appliedIndex, _, _ := machine.Applied()
		if appliedIndex == lastIndex || appliedIndex > 0 && opened.isAwaitingInstall(appliedIndex) {
			return lastIndex - appliedIndex, nil
		}
		stored, err := opened.log.ReadEntries(appliedIndex+1, lastIndex+1, maximumApplyReadSize)
		if err != nil {
			return 0, fmt.Errorf("read the log after index %d: %w", appliedIndex, err)
		}
		entries, _, err := convertEntries(stored, nil, files, func(file logentry.FileReference) bool { return files.Verify(file, diskfile.SkipThrottling) == nil })
		if err != nil || len(entries) == 0 {
			return lastIndex - appliedIndex, err
		}
		if err := machine.Apply(entries); err != nil {
			return 0, fmt.Errorf("apply the log after index %d: %w", appliedIndex, err)
		}
	}
}
