package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/bulk"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// maximumTransferCount bounds the files in transit to one member.
	maximumTransferCount = 8
	transferRetryDelay   = 20 * time.Millisecond
	// reverificationDelay is the time without an acknowledgement after which the leader verifies its own copy.
	reverificationDelay relativeDuration = 4
)

// NewFilePath returns an unused path for a file to pass to ReplicateFile.
func (n *Node) NewFilePath() string { return n.files.NewScratchPath() }

// ReplicateFile takes over written, even on failure, and returns
// once a quorum has synced it. One proposal of term may reference the result.
func (n *Node) ReplicateFile(ctx context.Context, term uint64, written diskfile.WrittenFile) (logentry.FileReference, error) {
	path := written.Path
	current, id := n.views.load(), bulk.NewID(term)
	if current.role != RoleLeader || current.term != term || !n.uploads.addFile(term, id) {
		_ = n.config.FS.Remove(path) // A restart removes what is left.
		return logentry.FileReference{}, fmt.Errorf("%w of term %d", ErrNotLeader, term)
	}
	defer n.uploads.transfers.Done()
	reference, err := n.files.Import(id, written)
	if diskfile.IsDeviceFault(err, n.config.Directory) {
		n.cancel(fmt.Errorf("import file %s: %w", path, err))
	} else if err == nil {
		err = n.waitForQuorumCompaction(ctx, current)
	}
	if err == nil {
		err = n.syncFileOnQuorum(ctx, current, reference)
	}
	if err == nil && !n.uploads.markReplicated(reference) {
		err = ErrNotLeader
	}
	if err != nil {
		_ = n.config.FS.Remove(path)
		n.DiscardFile(logentry.FileReference{ID: id})
		return logentry.FileReference{}, fmt.Errorf("replicate file %s: %w", path, err)
	}
	return reference, nil
}

// DiscardFile deletes a replicated file that will not be proposed. It does
// nothing for a file that was proposed. The other members delete their copies at
// their next sweep.
func (n *Node) DiscardFile(file logentry.FileReference) {
	if n.uploads.removeUnproposed(file.ID) {
		_ = n.files.Remove(file.ID) // The next sweep retries.
	}
}

// syncFileOnQuorum offers the file to every member and waits for a quorum. The
// transfers that have started by then continue.
func (n *Node) syncFileOnQuorum(ctx context.Context, leading *view, file logentry.FileReference) error {
	offerContext, stopOffering := context.WithCancel(leading.leadership)
	defer stopOffering()
	route := n.newFileRoute(file.Size)
	syncedIDs := make(chan uint64)
	offered, holderIDs := map[uint64]bool{}, n.uploads.listHolderIDs(file.ID)
	for {
		current := n.views.load()
		for _, member := range current.configuration.Members {
			if member.ID != current.id && !offered[member.ID] {
				offered[member.ID] = true
				isReserved := n.reserveTransfer(member.ID)
				n.uploads.transfers.Go(func() {
					if n.transferFile(offerContext, leading.leadership, member, route, file, isReserved) {
						select {
						case syncedIDs <- member.ID:
						case <-offerContext.Done():
						}
					}
				})
			}
		}
		if hasFileQuorum(current.configuration, holderIDs) {
			n.uploads.setHolderIDs(file.ID, holderIDs)
			route.recordQuorum(holderIDs)
			return nil
		}
		if !slices.Contains(holderIDs, current.id) {
			if err := n.files.Sync(file.ID); err != nil {
				n.cancel(fmt.Errorf("sync file %s: %w", n.files.FormatPath(file.ID), err))
				return err
			}
			holderIDs = append(holderIDs, current.id)
			continue
		}
		select {
		case id := <-syncedIDs:
			holderIDs = append(holderIDs, id)
		case <-current.replaced:
		case <-route.expired:
			route.replaceRelay()
		case <-time.After(reverificationDelay.scale(n.config.ElectionTimeout)):
			// No member accepts a file that was corrupted after its import.
			if err := n.files.Verify(file, diskfile.SkipThrottling); err != nil {
				return err
			}
		case <-leading.leadership.Done():
			return ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *Node) reserveTransfer(id uint64) bool {
	_, reachable := n.loadReport(id)
	return reachable && n.uploads.reserveTransfer(id)
}

// transferFile starts attempts until one succeeds or offerContext ends. A member
// that misses the file fetches it when it applies the entry.
func (n *Node) transferFile(offerContext, leadership context.Context, member Member, route *fileRoute, file logentry.FileReference, isReserved bool) bool {
	for ; ; isReserved = n.reserveTransfer(member.ID) {
		if isReserved {
			err := n.requestStore(leadership, member, route, file)
			n.uploads.releaseTransfer(member.ID)
			if err == nil {
				return true
			}
			n.logger.Debug("file transfer failed", "peer", member.PeerAddress, "error", err)
		}
		if poll.Sleep(offerContext, transferRetryDelay) != nil {
			return false
		}
	}
}

// requestStore returns once member has synced the file. It repeats the request whenever the relay is replaced.
func (n *Node) requestStore(leadership context.Context, member Member, route *fileRoute, file logentry.FileReference) error {
	for {
		assignment := route.assignment.Load()
		ctx, cancel := context.WithCancel(leadership)
		context.AfterFunc(assignment.ctx, cancel)
		n.relays.addTransfers(member.ID, assignment.relays[member.Zone].ID, 1)
		err := n.files.RequestStore(ctx, member.PeerAddress, file, assignment.listSources(member, n.config.PeerAddress))
		n.relays.addTransfers(member.ID, assignment.relays[member.Zone].ID, -1)
		if cancel(); err == nil || assignment.ctx.Err() == nil {
			return err
		}
	}
}

// uploadTable tracks the files of the term in which this node last led.
type uploadTable struct {
	// transfers counts the ReplicateFile calls and their goroutines.
	transfers sync.WaitGroup

	mutex sync.Mutex
	term  uint64
	// files has every file of term that is neither discarded nor compacted.
	files map[string]upload
	// transferCounts has the transfers in progress to each member.
	transferCounts map[uint64]int
	lastFileTime   time.Time
}

type upload struct {
	// reference is zero until a quorum has synced the file.
	reference  logentry.FileReference
	isProposed bool
	// holderIDs are members that have synced the file.
	holderIDs []uint64
}

func (t *uploadTable) beginTerm(term uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.term, t.files = term, map[string]upload{}
}

// addFile registers a file, and one count in transfers, if term is current.
func (t *uploadTable) addFile(term uint64, id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term == t.term {
		t.files[id], t.lastFileTime = upload{}, time.Now()
		t.transfers.Add(1)
	}
	return term == t.term
}

func (t *uploadTable) getLastFileTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastFileTime
}

// addTransfer registers one count in transfers, if term is current.
func (t *uploadTable) addTransfer(term uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term == t.term {
		t.transfers.Add(1)
	}
	return term == t.term
}

func (t *uploadTable) listHolderIDs(id string) []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.files[id].holderIDs)
}

func (t *uploadTable) setHolderIDs(id string, holderIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file, found := t.files[id]; found {
		file.holderIDs = holderIDs
		t.files[id] = file
	}
}

func (t *uploadTable) markReplicated(file logentry.FileReference) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.files[file.ID]
	if found {
		t.files[file.ID] = upload{reference: file, holderIDs: t.files[file.ID].holderIDs}
	}
	return found
}

var errFileNotReplicated = errors.New("is not a file that was replicated in this term and not yet proposed")

// markProposed changes all of the files or none.
func (t *uploadTable) markProposed(files []logentry.FileReference, isProposed bool) error {
	if len(files) == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range files {
		if known := t.files[file.ID]; known.reference != file || known.isProposed == isProposed || file.ID == "" {
			return fmt.Errorf("%q %w", file.ID, errFileNotReplicated)
		}
	}
	for _, file := range files {
		t.files[file.ID] = upload{file, isProposed, t.files[file.ID].holderIDs}
	}
	return nil
}

func (t *uploadTable) removeUnproposed(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	file, found := t.files[id]
	if found && !file.isProposed {
		delete(t.files, id)
	}
	return found && !file.isProposed
}

// removeCompacted forgets the files of compacted entries.
func (t *uploadTable) removeCompacted(files []logentry.FileReference) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range files {
		delete(t.files, file.ID)
	}
}

// mayBeNeeded reports whether a retained or future entry may reference a file of term.
func (t *uploadTable) mayBeNeeded(term uint64, id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.files[id]
	return found || term != t.term
}

func (t *uploadTable) reserveTransfer(id uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.transferCounts[id] >= maximumTransferCount {
		return false
	}
	if t.transferCounts == nil {
		t.transferCounts = map[uint64]int{}
	}
	t.transferCounts[id]++
	return true
}

func (t *uploadTable) releaseTransfer(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.transferCounts[id]--
}

// waitForTransfers refuses new files and waits for the transfers, which end with
// the leadership.
func (t *uploadTable) waitForTransfers() {
	t.beginTerm(0)
	t.transfers.Wait()
}
