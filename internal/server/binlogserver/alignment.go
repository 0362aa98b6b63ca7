package binlogserver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/store/statemachine"
)

// After a snapshot installation or a repair, a node starts a file where its peers do not, so its coordinates are valid nowhere else.
// Such a log is unaligned. It becomes aligned again in two steps, which a restart repeats:
//
//  1. Every node ends its file at the same log entry. All later files are then equal.
//  2. The node detaches its earlier files, and Backfill restores their transactions from an aligned peer if it can.

// unalignedNameFormat names an empty file that stores Log.firstUnalignedNumber.
const unalignedNameFormat = "unaligned-%d"

// Rotate ends the active file at state, unless it is empty or the files have later transactions from before a restart.
func (l *Log) Rotate(state *statemachine.State) error {
	l.selectFileFormat(state)
	l.lockWriter()
	defer l.unlockWriter()
	if l.checkReadable() != nil || l.nextNumber != state.ClientTransactionCount+1 {
		return l.err
	}
	if l.commonBoundary = l.nextNumber; l.getActiveFile().FirstNumber == l.nextNumber {
		return nil
	}
	return l.rotate()
}

// markSkippedRotation precedes a Restore of state. A snapshot without a new transaction may still include a rotation.
func (l *Log) markSkippedRotation(state *statemachine.State) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSnapshot := l.isRestored && l.checkReadable() == nil && state.ServerUUID == l.serverUUID
	if l.isRestored = true; isSnapshot && l.nextNumber == state.ClientTransactionCount+1 && l.getActiveFile().FirstNumber < l.nextNumber {
		return l.markUnaligned(l.getActiveFile().FirstNumber)
	}
	return nil
}

// markUnaligned notes that the files from firstNumber on may differ from those of the peers. It requires l.mutex.
func (l *Log) markUnaligned(firstNumber uint64) error {
	if l.needsRotation, l.commonBoundary = true, 0; l.firstUnalignedNumber == 0 {
		l.firstUnalignedNumber = firstNumber
		l.createMarker(l.getUnalignedPath())
	}
	l.markIncomplete()
	return l.err
}

// createMarker requires l.mutex, and sets l.err if it fails.
func (l *Log) createMarker(path string) {
	marker, err := l.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = marker.Close() // The next manifest syncs the directory first.
	}
	_ = l.recordError(err)
}

// markAligned requires l.mutex.
func (l *Log) markAligned() {
	if l.firstUnalignedNumber != 0 {
		_ = l.options.FS.Remove(l.getUnalignedPath()) // If it remains, the next start aligns the log again.
	}
	l.firstUnalignedNumber, l.needsRotation = 0, false
}

func (l *Log) getUnalignedPath() string {
	return l.getPath(fmt.Sprintf(unalignedNameFormat, l.firstUnalignedNumber))
}

// loadAlignment takes the names in the directory.
func (l *Log) loadAlignment(names []string) {
	l.needsRotation = slices.ContainsFunc(names, func(name string) bool {
		_, err := fmt.Sscanf(name, unalignedNameFormat, &l.firstUnalignedNumber)
		return err == nil
	})
	l.isIncomplete = l.isIncomplete || l.needsRotation || slices.Contains(names, incompleteName)
}

// alignActiveFile returns once the log lists only files that its peers have too, or the cluster cannot rotate.
func (l *Log) alignActiveFile(ctx context.Context) error {
	l.mutex.Lock()
	needsRequest := l.needsRotation && l.commonBoundary == 0
	l.mutex.Unlock()
	var err error
	if needsRequest {
		err = l.options.RotateCluster(ctx)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		l.markAligned()
	case !l.needsRotation:
	case l.commonBoundary == 0:
		return errors.Join(errUnaligned, err)
	default:
		l.detachFiles(max(slices.IndexFunc(l.files, func(listed *file) bool { return listed.FirstNumber >= l.commonBoundary }), 0))
		l.needsRotation = false
	}
	return nil
}

var errUnaligned = errors.New("the node has yet to end its binlog file together with the other members")
