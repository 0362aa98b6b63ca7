package archive

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// writer maintains the archive for one setting and one term. It derives its work from the replicated progress, so it has no recovery path.
type writer struct {
	Config
	epoch          *commit.Epoch
	setting        settingRecord
	encodedSetting []byte
	store          objectstore.Store

	// checksums belongs to maintainBackups.
	checksums map[fileVersion]string
	// backupTimeline is that of the running backup, or zero.
	backupTimeline atomic.Uint64
	pruneMutex     sync.Mutex
	// nextAuditTime belongs to shipContinuously.
	nextAuditTime time.Time

	savedBytes, totalBytes atomic.Int64
	cutoverCount           *atomic.Int32
	lastBackup             atomic.Pointer[finishedBackup]
	// progressMutex serializes updateProgress, and protects lastUpdateTime.
	progressMutex  sync.Mutex
	lastUpdateTime time.Time
	errorMutex     sync.Mutex
	errorsByTask   map[string]string
}

func (w *writer) run(ctx context.Context) {
	w.lastUpdateTime = time.Now()
	for {
		var err error
		if w.store, err = objectstore.Open(w.setting.Location, w.Key); err == nil {
			err = w.checkHistory(ctx)
		}
		if w.recordResult(ctx, "open the store", err) {
			break
		}
		if poll.Sleep(ctx, w.setting.ShipInterval) != nil {
			return
		}
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { w.maintainBackups(ctx) })
	tasks.Go(func() { w.pruneContinuously(ctx) })
	w.shipContinuously(ctx)
	tasks.Wait()
}

// recordResult keeps the error of a task's last attempt for the status, and reports whether it is nil.
func (w *writer) recordResult(ctx context.Context, task string, err error) (hasSucceeded bool) {
	w.errorMutex.Lock()
	defer w.errorMutex.Unlock()
	if err == nil {
		delete(w.errorsByTask, task)
	} else if ctx.Err() == nil {
		w.Logger.Warn("an archive task failed and will be repeated", "task", task, "error", err)
		w.errorsByTask[task] = task + ": " + err.Error()
	}
	return err == nil
}

func (w *writer) formatErrors() string {
	w.errorMutex.Lock()
	defer w.errorMutex.Unlock()
	return strings.Join(slices.Sorted(maps.Values(w.errorsByTask)), "; ")
}

// readCommittedState returns a state with every transaction that was submitted before the call.
func (w *writer) readCommittedState(ctx context.Context) (*statemachine.State, progressRecord, error) {
	err := w.epoch.Barrier(ctx)
	if err == nil {
		err = w.epoch.ConfirmLeadership(ctx)
	}
	state := w.GetState()
	if err == nil && !bytes.Equal(state.Record(settingRecordName), w.encodedSetting) {
		err = errors.New("the archive's setting has changed")
	}
	return state, decodeRecord[progressRecord](state, progressRecordName), err
}

// updateProgress commits a change, unless the term or the setting has changed.
func (w *writer) updateProgress(ctx context.Context, change func(*progressRecord)) error {
	w.progressMutex.Lock()
	defer w.progressMutex.Unlock()
	state := w.epoch.State()
	progress := decodeRecord[progressRecord](state, progressRecordName)
	now := time.Now()
	progress.advanceClock(now.UTC(), now.Sub(w.lastUpdateTime))
	w.lastUpdateTime, progress.UpdateIndex = now, w.GetState().AppliedIndex
	change(&progress)
	progress.advanceRecoveryTime()
	return w.epoch.Commit(ctx, &logentry.Transaction{
		Records: append(listChangeDeletions(state, progress.ShippedChangeCount), encodeRecord(progressRecordName, progress)),
		Conditions: logentry.Conditions{Records: []logentry.RecordWrite{
			{Name: settingRecordName, Value: w.encodedSetting}, {Name: progressRecordName, Value: state.Record(progressRecordName)},
		}},
	})
}
