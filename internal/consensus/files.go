package consensus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/bulk"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

const (
	obsoleteFilesService = "obsolete-files"
	// prefetchFileCount is the number of files that a node that is behind fetches at once.
	prefetchFileCount = 4
	// prefetchEntryCount bounds how far ahead of the applied index it looks for them.
	prefetchEntryCount = 256
)

func (n *Node) containsFile(file logentry.FileReference) bool { return n.files.Contains(file.ID) }

// downloadFiles makes one attempt to obtain the first of the files that the entry
// at index lacks, and starts on those that follow.
func (r *replica) downloadFiles(index uint64, missing []logentry.FileReference) {
	node := r.node
	if node.isAwaitingZoneReports() {
		_ = poll.Sleep(r.ctx, transferRetryDelay) // The caller checks the context.
		return
	}
	for _, file := range listReferencedFiles(node.log, index+1, min(index+prefetchEntryCount, r.applyTarget.Load())+1) {
		if len(missing) < prefetchFileCount && !node.containsFile(file) {
			missing = append(missing, file)
		}
	}
	hasWaitedForReports := node.reports.tickCount.Load() > reportTickCount
	peers := node.listReachablePeers()
	hasAllReports := hasWaitedForReports || len(peers) == len(node.Members())-1
	var first *bulk.Download
	for _, file := range missing[:min(len(missing), prefetchFileCount)] {
		if download := node.files.StartDownload(file, orderSources(peers, node.config.Zone, index)); first == nil {
			first = download
		}
	}
	err := first.Wait(r.ctx)
	if errors.Is(err, bulk.ErrNotFound) {
		// That attempt may have begun earlier, as a prefetch with fewer sources.
		err = node.files.StartDownload(missing[0], orderSources(peers, node.config.Zone, index)).Wait(r.ctx)
	}
	if err == nil {
		return
	}
	r.fileFailure.Store(new(fmt.Sprintf("a peer to supply the file %s of entry %d", missing[0].ID, index)))
	// A peer that applied the entry and lacks the file has compacted it away. That
	// is worth a snapshot only if every running peer was asked.
	if errors.Is(err, bulk.ErrNotFound) && hasAllReports && slices.ContainsFunc(peers, func(other reachablePeer) bool { return other.appliedIndex >= index }) {
		r.requireSnapshot(index)
	}
	node.logger.Debug("file download failed", "index", index, "error", err)
	_ = poll.Sleep(r.ctx, node.config.ElectionTimeout/heartbeatTickCount) // The caller checks the context.
}

// obsoleteFilesRequest asks the leader of Term which of its files no entry after
// AppliedIndex references or ever will.
type obsoleteFilesRequest struct {
	Term         uint64   `json:"term"`
	AppliedIndex uint64   `json:"applied_index"`
	IDs          []string `json:"ids"`
}

func (n *Node) selectObsoleteFiles(_ context.Context, request obsoleteFilesRequest) ([]string, error) {
	// A proposed file leaves the upload table only after its entry is compacted,
	// so the table is checked first.
	ids := slices.DeleteFunc(request.IDs, func(id string) bool { return n.uploads.mayBeNeeded(request.Term, id) })
	if request.AppliedIndex < n.log.State().CompactedIndex {
		return nil, nil
	}
	return ids, nil
}

// removeReferencedIDs drops the ids that the log references.
func (n *Node) removeReferencedIDs(ids []string) []string {
	referenced := map[string]bool{}
	for _, file := range listReferencedFiles(n.log, 0, math.MaxUint64) {
		referenced[file.ID] = true
	}
	return slices.DeleteFunc(ids, func(id string) bool { return referenced[id] })
}

// sweepFiles deletes the files that no retained or future entry references. Only
// an entry of a file's own term can reference it, so a file of a term before the
// applied one is decided locally, and one of the current term by the leader.
func (r *replica) sweepFiles() error {
	node := r.node
	ids, err := node.files.ListIDs()
	if err != nil || len(ids) == 0 {
		return err
	}
	appliedIndex, appliedTerm, _ := node.machine.Applied()
	current := node.views.load()
	request := obsoleteFilesRequest{Term: current.term, AppliedIndex: appliedIndex}
	var obsolete []string
	for _, id := range node.removeReferencedIDs(ids) {
		if term, _ := bulk.ParseTerm(id); term < appliedTerm {
			obsolete = append(obsolete, id)
		} else if term == current.term {
			request.IDs = append(request.IDs, id)
		}
	}
	if leader, found := current.findLeader(); found && len(request.IDs) > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, node.config.ElectionTimeout)
		defer cancel()
		// After an error the files stay until the next sweep.
		var selected []string
		if leader.ID == r.id {
			selected, _ = node.selectObsoleteFiles(ctx, request)
		} else {
			selected, _ = transport.Call[[]string](ctx, node.dialService, leader.PeerAddress, obsoleteFilesService, request)
		}
		obsolete = append(obsolete, selected...)
	}
	for _, id := range obsolete {
		if _, valid := bulk.ParseTerm(id); valid {
			err = errors.Join(err, node.files.Remove(id))
		}
	}
	return err
}
