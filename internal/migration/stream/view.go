package stream

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

var errStreamStopped = fmt.Errorf("the stream stopped before it reached the snapshot's GTID set: %w", source.ErrRetry)

type viewRequest struct {
	ctx          context.Context
	openSnapshot func(context.Context) (first, last gtid.Set, err error)
	first, last  gtid.Set
	// remainingCount is the number of transactions of first that are not resolved yet.
	remainingCount uint64
	// done is closed once views is complete or err is set.
	done  chan struct{}
	views Views
	err   error
}

// Views are consecutive states of the cluster.
type Views []*statemachine.View

// Close closes each view.
func (v Views) Close() {
	for _, view := range v {
		view.Close()
	}
}

// ViewAt returns a view of the cluster at exactly the GTID set that openSnapshot returns. The stream
// waits only while openSnapshot runs, which keeps it from passing that set. The caller closes the view.
func (f *Follower) ViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	views, err := f.OpenViewsBetween(ctx, func(ctx context.Context) (first, last gtid.Set, err error) {
		first, err = openSnapshot(ctx)
		return first, first, err
	})
	if err != nil {
		return nil, err
	}
	return views[0], nil
}

// OpenViewsBetween is ViewAt for first, and for each later transaction until the cluster has last. Each of those takes a log entry of its own.
func (f *Follower) OpenViewsBetween(ctx context.Context, openSnapshot func(context.Context) (first, last gtid.Set, err error)) (Views, error) {
	request := &viewRequest{ctx: ctx, openSnapshot: openSnapshot, done: make(chan struct{})}
	select {
	case f.viewRequests <- request:
	case <-f.stopped:
		return nil, errStreamStopped
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	select {
	case <-request.done:
		return request.views, request.err
	case <-ctx.Done():
		go func() {
			<-request.done
			request.views.Close()
		}()
		return nil, context.Cause(ctx)
	}
}

// advance reports whether a view must follow id.
func (v *viewRequest) advance(id gtid.GTID) bool {
	if v.first.Contains(id) {
		v.remainingCount--
	}
	return v.remainingCount == 0
}

func (v *viewRequest) finish(err error) {
	if v.err = err; err != nil {
		v.views.Close()
		v.views = nil
	}
	close(v.done)
}

func (r *resolver) startViewRequest(ctx context.Context, request *viewRequest) (err error) {
	if request.first, request.last, err = request.openSnapshot(request.ctx); err != nil {
		request.finish(err)
		return nil
	}
	r.viewRequest = request
	if request.remainingCount = request.first.Subtract(r.submitted.Union(r.pending.open.gtids)).Count(); request.remainingCount > 0 {
		return nil
	}
	return r.serveViewRequest(ctx)
}

func (r *resolver) serveViewRequest(ctx context.Context) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	request := r.viewRequest
	if extra := r.submitted.Subtract(request.first); len(request.views) == 0 && !extra.IsEmpty() {
		request.finish(fmt.Errorf("the snapshot lacks the applied transactions %s: %w", extra, source.ErrRetry))
	} else if r.lacksSkippedIndex() { // Only the snapshot of a replica can be that old.
		request.finish(fmt.Errorf("the snapshot has an index that the source has dropped: %w", source.ErrRetry))
	} else if request.views = append(request.views, r.epoch.Machine().View()); r.submitted.ContainsSet(request.last) {
		request.finish(nil)
	} else {
		return nil
	}
	r.viewRequest = nil
	return nil
}

func (r *resolver) cancelViewRequest() {
	if r.viewRequest != nil {
		r.viewRequest.finish(errStreamStopped)
	}
}
