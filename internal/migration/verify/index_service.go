package verify

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// indexPollDuration is how long IndexService.CheckIndexes waits for a result.
	indexPollDuration = time.Second
	// indexJobTimeout ends a check for which no request arrives. It exceeds the time of a leader change.
	indexJobTimeout = time.Minute
)

// IndexRequest asks a member to check the secondary indexes of one table against its rows.
type IndexRequest struct {
	// ID is random. A request with the same one continues the same check, also from another leader.
	ID      string `json:"id"`
	TableID uint32 `json:"table_id"`
	// AppliedIndex is the earliest log index at which the member may read the table.
	AppliedIndex uint64 `json:"applied_index"`
	// IsCanceled ends the check instead.
	IsCanceled bool `json:"is_canceled,omitempty"`
}

// IndexResponse is the state of a check. The request must be repeated until IsFinished.
type IndexResponse struct {
	IsFinished       bool     `json:"is_finished"`
	DifferingIndexes []string `json:"differing_indexes,omitempty"`
	// ScannedCount is the number of rows and entries that an unfinished check has read.
	ScannedCount int64 `json:"scanned_count,omitempty"`
}

// IndexService checks indexes on the copy of one member. That needs neither the source nor the leader.
type IndexService struct {
	machine       *statemachine.Machine
	readFreeBytes func() (uint64, error)
	workers       *semaphore.Weighted
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup

	// mutex guards jobs, and orders their starts before Close.
	mutex sync.Mutex
	jobs  map[IndexRequest]*indexJob
}

type indexJob struct {
	expiration   *time.Timer
	scannedCount atomic.Int64
	// done is closed once differingIndexes and err are set.
	done             chan struct{}
	differingIndexes []string
	err              error
}

// NewIndexService returns a service that must be closed before machine. readFreeBytes is Options.ReadFreeBytes.
func NewIndexService(machine *statemachine.Machine, readFreeBytes func() (uint64, error)) *IndexService {
	// A quarter of the processors stays free for replication.
	workerCount := runtime.GOMAXPROCS(0) - runtime.GOMAXPROCS(0)/4
	s := &IndexService{machine: machine, readFreeBytes: readFreeBytes, workers: semaphore.NewWeighted(int64(workerCount)), jobs: map[IndexRequest]*indexJob{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close ends all checks.
func (s *IndexService) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// CheckIndexes starts the check of request unless it is running. The check outlasts ctx.
func (s *IndexService) CheckIndexes(ctx context.Context, request IndexRequest) (IndexResponse, error) {
	if request.IsCanceled {
		s.cancelJob(request)
		return IndexResponse{}, nil
	}
	job, err := s.startJob(request)
	if err != nil {
		return IndexResponse{}, err
	}
	select {
	case <-job.done:
		return IndexResponse{IsFinished: true, DifferingIndexes: job.differingIndexes}, job.err
	case <-time.After(indexPollDuration):
		return IndexResponse{ScannedCount: job.scannedCount.Load()}, nil
	case <-ctx.Done():
		return IndexResponse{}, context.Cause(ctx)
	}
}

func (s *IndexService) cancelJob(request IndexRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.IsCanceled = false; s.jobs[request] != nil {
		s.jobs[request].expiration.Reset(0)
	}
}

func (s *IndexService) startJob(request IndexRequest) (*indexJob, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	if job := s.jobs[request]; job != nil {
		job.expiration.Reset(indexJobTimeout)
		return job, nil
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	job := &indexJob{done: make(chan struct{}), expiration: time.AfterFunc(indexJobTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		cancel(nil)
		delete(s.jobs, request)
	})}
	s.jobs[request] = job
	s.goroutines.Go(func() { cancel(monitorFreeSpace(ctx, s.readFreeBytes)) })
	s.goroutines.Go(func() {
		defer close(job.done)
		defer cancel(nil)
		job.differingIndexes, job.err = s.runJob(ctx, request, &job.scannedCount)
	})
	return job, nil
}

func (s *IndexService) runJob(ctx context.Context, request IndexRequest, scannedCount *atomic.Int64) (_ []string, err error) {
	// A member that stays behind fails, so that another one takes the table.
	applyContext, cancel := context.WithTimeout(ctx, indexCallTimeout)
	defer cancel()
	for applied := s.machine.State(); applied.AppliedIndex < request.AppliedIndex; {
		if applied, err = s.machine.WaitForChange(applyContext, applied.AppliedIndex); err != nil {
			return nil, err
		}
	}
	view := s.machine.View()
	defer view.Close()
	failpoint.Trigger("index-check-started")
	// A table that was dropped or invalidated since has no result that counts.
	table := view.Catalog.TableByID(request.TableID)
	if table == nil || table.Recopy != nil {
		return nil, nil
	}
	return listDifferingIndexes(ctx, view, table, s.workers, scannedCount)
}
