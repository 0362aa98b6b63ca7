package scan

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/schemachange"
)

const (
	// DefaultRangeQueryBytes amortizes the syncs of a commit and still ends within a fraction of a second.
	DefaultRangeQueryBytes = 32 << 20
	minimumRangeQueryBytes = 2 << 20
	// minimumPacedQueryBytes amortizes the three statements of a range query.
	minimumPacedQueryBytes = 512 << 10
	// firstRangeQueryBytes applies until the speed of a table is known. A slow source sends it within the time limit.
	firstRangeQueryBytes = 4 << 20
	// maximumRangeQueryKeys bounds the rows and index entries of a range query, so that a chunk sorts in memory.
	maximumRangeQueryKeys = 400_000
	// maximumRangeQueryDuration ends a range query before it would yield to DDL, and far from its time limit.
	maximumRangeQueryDuration = source.YieldDelay / 2
	defaultRowBytes           = 1024
	// maximumRangeQueryShift limits the effect of Options.StalledRunCount to a 256th.
	maximumRangeQueryShift = 8
	// minimumOffloadedBytes take even a slow node only a few seconds.
	minimumOffloadedBytes = 64 << 20
)

// Options configures Run.
type Options struct {
	// Limiter grants bytes. Nil is unlimited, and also ignores the source's health.
	Limiter *rate.Limiter
	// MaximumAge is the time after which no more range queries start, once the started atomic jobs have ended. Zero is unlimited.
	MaximumAge time.Duration
	// ShouldEndEarly, if set, is called after each range query. True has the effect of MaximumAge.
	ShouldEndEarly func() bool
	// RangeQueryBytes is the size that range queries aim for. Zero is DefaultRangeQueryBytes.
	RangeQueryBytes int64
	// WorkerCount is the number of range queries in process at once. It is raised to the number of connections.
	WorkerCount int
	// StalledRunCount is the number of runs in a row that DDL ended before any range query. Each makes the first range queries smaller,
	// since a long read yields to DDL.
	StalledRunCount int
	// Evaluator serves to find the indexed values of virtual columns. Without it, they have the values that a source.Conn computes.
	Evaluator schemachange.Evaluator
	// Members, if set, decode rows of large jobs while this node is short of processor time.
	Members offload.Members
	// FindSplitBounds, if set, replaces the source in dividing keys among workers. It returns ascending bounds strictly inside keys,
	// or none if that has at most rowLimit rows.
	FindSplitBounds func(table *catalog.Table, keys Range, rowLimit int) ([]Bound, error)
}

type scheduler struct {
	snapshot              *source.Snapshot
	conns                 *connPool
	options               Options
	pool                  *offload.Pool
	workerCount           int
	getGlobalTimeZone     func() (*time.Location, error)
	memory, outlierMemory rowMemory
	// unconfirmed has the processed range queries whose check for DDL is pending.
	unconfirmed chan pendingCheck
	// stopContext ends when no more range queries are to start, except those of started atomic jobs.
	stopContext context.Context
	stop        context.CancelFunc

	mutex       sync.Mutex
	changed     *sync.Cond
	jobs        []*Job
	activeCount int
	// rangeQueryShift divides the size of range queries by a power of two. It falls with each range query that succeeds.
	rangeQueryShift int
	// isExpired is set after Options.MaximumAge.
	isExpired bool
}

// Run calls process concurrently with range queries that together cover the jobs;
// earlier jobs have priority. process must call RangeQuery.Read once, unless RangeQuery.MatchDigest succeeds. Run returns nil when all
// range queries are processed or the snapshot has reached MaximumAge, and their checks for DDL have succeeded.
//
// If DDL after the snapshot invalidates a read, Run lets the running range queries and atomic jobs end, and
// returns an error that source.IsCausedByDDL.
func Run(ctx context.Context, snapshot *source.Snapshot, jobs []*Job, options Options, process func(context.Context, *RangeQuery) error) error {
	group, ctx := errgroup.WithContext(ctx)
	s := &scheduler{snapshot: snapshot, conns: newConnPool(snapshot), options: options, workerCount: max(options.WorkerCount, len(snapshot.Connections)), jobs: slices.Clone(jobs)}
	s.memory, s.changed = newRowMemory(getMemoryBudget()), sync.NewCond(&s.mutex)
	s.outlierMemory = newRowMemory(getMemoryBudget())
	s.getGlobalTimeZone = sync.OnceValues(func() (*time.Location, error) { return readGlobalTimeZone(ctx, snapshot) })
	s.stopContext, s.stop = context.WithCancel(ctx)
	defer s.stop()
	if options.MaximumAge > 0 {
		defer time.AfterFunc(options.MaximumAge, s.expire).Stop()
	}
	s.options.RangeQueryBytes = selectRangeQueryBytes(jobs, options.RangeQueryBytes, s.workerCount)
	s.rangeQueryShift = min(2*options.StalledRunCount, maximumRangeQueryShift)

	if options.Members != nil && (estimateTotalBytes(jobs) >= minimumOffloadedBytes || offload.IsForced()) {
		s.pool = offload.NewPool(ctx, options.Members)
		defer s.pool.Close()
	}
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	if options.Limiter != nil {
		go snapshot.MonitorHealth(monitorContext, s.changed.Broadcast)
	}

	changeErrors := make([]error, s.workerCount+1)
	start := func(index int, run func() error) {
		group.Go(func() error {
			err := run()
			if source.IsCausedByDDL(err) {
				changeErrors[index] = err
				return nil
			}
			return err
		})
	}
	s.unconfirmed = make(chan pendingCheck, maximumPendingCheckCount)
	var workers sync.WaitGroup
	for i := range s.workerCount {
		workers.Add(1)
		start(i, func() error {
			defer workers.Done()
			return s.runWorker(ctx, process)
		})
	}
	start(s.workerCount, func() error { return s.confirmRangeQueries(ctx) })
	workers.Wait()
	stopMonitor()
	close(s.unconfirmed)
	if err := group.Wait(); err != nil {
		return err
	}
	if index := slices.IndexFunc(changeErrors, func(err error) bool { return err != nil }); index >= 0 {
		return changeErrors[index]
	}
	return nil
}

// selectRangeQueryBytes makes the range queries of a small database small enough to occupy every connection.
func selectRangeQueryBytes(jobs []*Job, configured int64, workerCount int) int64 {
	if configured > 0 {
		return configured
	}
	return min(DefaultRangeQueryBytes, max(minimumRangeQueryBytes, estimateTotalBytes(jobs)/int64(4*workerCount)))
}

func estimateTotalBytes(jobs []*Job) (totalBytes int64) {
	for _, job := range jobs {
		totalBytes += SumEstimatedBytes(job.Targets)
	}
	return totalBytes
}

func (s *scheduler) runWorker(ctx context.Context, process func(context.Context, *RangeQuery) error) error {
	for ctx.Err() == nil {
		job, target, rangeQuery, idleCount := s.takeRangeQuery()
		if rangeQuery == nil {
			break
		}
		rangeQuery.snapshot, rangeQuery.conns, rangeQuery.ddlCheck = s.snapshot, s.conns, s.snapshot.NewDDLCheck(rangeQuery.Table)
		rangeQuery.evaluator, rangeQuery.getGlobalTimeZone, rangeQuery.pool = s.options.Evaluator, s.getGlobalTimeZone, s.pool
		rangeQuery.outlier = outlierReservation{memory: s.outlierMemory, meanRowBytes: rangeQuery.estimatedRowBytes}
		err := s.splitRangeQuery(ctx, target, rangeQuery, idleCount)
		if err == nil {
			err = s.memory.use(ctx, rangeQuery.estimatedRowBytes, func() error { return process(ctx, rangeQuery) })
		}
		if err != nil {
			s.abandonJob(job)
			return err
		}
		s.finishRangeQuery(job, target, rangeQuery)
		s.queueCheck(ctx, rangeQuery)
		if s.options.ShouldEndEarly != nil && s.options.ShouldEndEarly() {
			s.expire()
		}
		throttleContext := s.stopContext
		if job.IsAtomic {
			throttleContext = ctx
		}
		// The end of throttleContext is seen by the next iteration.
		_ = rangeQuery.throttle(throttleContext)
	}
	return context.Cause(ctx)
}

// takeRangeQuery waits for work and returns it with the number of other workers that have none. It
// returns a nil range query when there will be no more.
func (s *scheduler) takeRangeQuery() (*Job, *Target, *RangeQuery, int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		var selectedJob *Job
		var selected *Target
		availableCount := 0
		workerLimit := s.getWorkerLimit()
		for _, job := range s.jobs {
			if availableCount >= workerLimit || s.activeCount >= workerLimit {
				break
			}
			if !s.isReady(job) {
				continue
			}
			for _, target := range job.Targets {
				if selected == nil && len(target.Ranges) > 0 {
					selectedJob, selected = job, target
				}
				availableCount += len(target.Ranges)
			}
		}
		if selected != nil {
			idleCount := workerLimit - s.activeCount - availableCount
			if selectedJob.canInterleave() {
				selectedJob = cmp.Or(selectInterleavedJob(s.jobs, s.isReady), selectedJob)
				selected = selectedJob.Targets[0]
				// The ranges of other tables must not leave this one to a single worker.
				idleCount = max(idleCount, (workerLimit+1)/2-len(selected.Ranges)-selectedJob.activeCount)
			}
			rangeQuery := &RangeQuery{Table: selected.Table, Range: selected.Ranges[0], limiter: s.options.Limiter, rowLimit: s.selectRowLimit(selected)}
			rangeQuery.estimatedRowBytes, rangeQuery.estimatedTableBytes = selected.estimateRowBytes(), max(selected.EstimatedBytes, selected.readBytes)
			rangeQuery.paths, rangeQuery.estimatedValueBytes = selected.paths, selected.estimateValueBytes()
			rangeQuery.underestimateShift, rangeQuery.isLargeTable = selected.underestimateShift, selected.EstimatedBytes > 2*s.options.RangeQueryBytes
			if selected.needsSample() {
				// Each part would start with a sample, whose rows cost the source six times as much.
				idleCount = 0
			}
			selected.Ranges = selected.Ranges[1:]
			selected.requestedRowCount += int64(rangeQuery.rowLimit)
			selectedJob.isStarted = true
			selectedJob.activeCount++
			s.activeCount++
			return selectedJob, selected, rangeQuery, idleCount
		}
		if s.activeCount == 0 {
			return nil, nil, nil, 0
		}
		s.changed.Wait()
	}
}

// getWorkerLimit returns the number of workers that keep the permitted reads busy. More would only wait, and need ranges split for them.
func (s *scheduler) getWorkerLimit() int {
	const workersPerRead = 3
	if s.options.Limiter == nil {
		return s.workerCount
	}
	return min(s.workerCount, workersPerRead*s.snapshot.GetReadLimit())
}

func (s *scheduler) expire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isExpired = true
	s.stopIfExpired()
}

// stopIfExpired lets other jobs use the snapshot for as long as an atomic job needs it.
func (s *scheduler) stopIfExpired() {
	if s.isExpired && !slices.ContainsFunc(s.jobs, func(job *Job) bool { return job.IsAtomic && job.isStarted && !job.isDone() }) {
		s.stop()
	}
}

func (s *scheduler) isReady(job *Job) bool {
	if s.isExpired && job.IsAtomic && !job.isStarted {
		return false
	}
	if s.stopContext.Err() != nil && (!job.IsAtomic || !job.isStarted) {
		return false
	}
	return !slices.ContainsFunc(job.After, func(earlier *Job) bool { return !earlier.isDone() })
}

func (s *scheduler) selectRowLimit(target *Target) int {
	duration := maximumRangeQueryDuration
	if s.options.MaximumAge > 0 {
		duration = min(duration, s.options.MaximumAge/2)
	}
	rangeQueryBytes := float64(s.options.RangeQueryBytes >> s.rangeQueryShift)
	if s.options.Limiter != nil {
		rangeQueryBytes = min(rangeQueryBytes, float64(s.options.Limiter.Limit())/float64(s.workerCount)*duration.Seconds()/2)
	}
	rowLimit := min(rangeQueryBytes/target.estimateRowBytes(), maximumRangeQueryKeys/float64(1+len(target.Table.Indexes)))
	if target.rowsPerSecond > 0 {
		rowLimit = min(rowLimit, target.rowsPerSecond*duration.Seconds())
	} else {
		rowLimit = min(rowLimit, firstRangeQueryBytes/target.estimateRowBytes())
	}
	if pacedDuration := s.snapshot.GetQueryDuration(); pacedDuration > 0 && s.options.Limiter != nil {
		rowLimit = min(rowLimit, max(target.rowsPerSecond*pacedDuration.Seconds(), minimumPacedQueryBytes/target.estimateRowBytes()))
	}
	if target.hasDeferredRows {
		rowLimit = min(rowLimit, maximumDeferredBytes/2/(target.estimateRowBytes()+float64(len(target.Table.Columns)*valueOverheadBytes)))
	}
	if target.needsSample() {
		rowLimit = min(rowLimit, sampleRowCount)
	}
	return max(1, int(rowLimit))
}

// splitRangeQuery hands the later part of the range query's range to idle workers.
func (s *scheduler) splitRangeQuery(ctx context.Context, target *Target, rangeQuery *RangeQuery, idleCount int) error {
	if idleCount <= 0 || !IsOrdered(rangeQuery.Table) {
		return nil
	}
	bounds, err := s.findSplitBounds(ctx, rangeQuery, idleCount)
	if err != nil || len(bounds) == 0 {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	parts := rangeQuery.Range.splitAt(bounds)
	rangeQuery.Range, target.Ranges = parts[0], append(target.Ranges, parts[1:]...)
	s.changed.Broadcast()
	return nil
}

func (s *scheduler) findSplitBounds(ctx context.Context, rangeQuery *RangeQuery, idleCount int) (bounds []Bound, err error) {
	if s.options.FindSplitBounds != nil {
		return s.options.FindSplitBounds(rangeQuery.Table, rangeQuery.Range, rangeQuery.rowLimit)
	}
	err = rangeQuery.conns.use(ctx, rangeQuery.Table, func(conn *source.Conn) (err error) {
		if bounds, err = rangeQuery.findSplitBounds(ctx, conn, idleCount); err != nil {
			return err
		}
		return conn.ReleaseMetadataLocks(ctx)
	})
	return bounds, err
}

func (s *scheduler) finishRangeQuery(job *Job, target *Target, rangeQuery *RangeQuery) {
	if rangeQuery.rowCount > 0 {
		rangeQuery.paths = rangeQuery.samplers.derivePaths(rangeQuery.rowCount)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if rangeQuery.remainder != nil {
		target.Ranges = append(target.Ranges, *rangeQuery.remainder)
		if rangeQuery.isEstimatedShort {
			target.underestimateShift = max(target.underestimateShift, rangeQuery.underestimateShift+1)
		}
	}
	if rangeQuery.remainder != nil || rangeQuery.rowCount == int64(rangeQuery.rowLimit) {
		s.rangeQueryShift = max(0, s.rangeQueryShift-1)
		target.RowBytes = float64(rangeQuery.byteCount) / float64(rangeQuery.rowCount)
		target.rowsPerSecond = target.readRate.addQuery(rangeQuery.rowCount, rangeQuery.readDuration)
	}
	if rangeQuery.rowCount > 0 {
		target.paths, target.hasDeferredRows = rangeQuery.paths, rangeQuery.hasDeferredRows
		target.readBytes += rangeQuery.byteCount
	}
	target.requestedRowCount += rangeQuery.rowCount - int64(rangeQuery.rowLimit)
	job.hasFinishedQuery = true
	job.activeCount--
	s.activeCount--
	if job.isDone() {
		s.removeJob(job)
		s.stopIfExpired()
	}
	s.changed.Broadcast()
}

// removeJob moves the jobs before job, which are few, and not those after it.
func (s *scheduler) removeJob(job *Job) {
	if index := slices.Index(s.jobs, job); index >= 0 {
		copy(s.jobs[1:], s.jobs[:index])
		s.jobs = s.jobs[1:]
	}
}

// abandonJob stops the run. The job keeps its activeCount, so it never counts as done.
func (s *scheduler) abandonJob(job *Job) {
	s.stop()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeJob(job)
	s.activeCount--
	s.changed.Broadcast()
}
