package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/compression"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport"
)

// readTimeout is how long a source may send nothing before the next one is tried.
const readTimeout = 3 * time.Second

var errRedirected = errors.New("the download has other sources")

// Source is a peer from which to download.
type Source struct {
	Address string `json:"address"`
	// Upstream, if set, makes the source a relay: it downloads the file from
	// Upstream and forwards each chunk as it arrives.
	Upstream string `json:"upstream,omitempty"`
}

// startOrRedirectDownload is StartDownload, except that a download in progress continues from sources.
func (s *Store) startOrRedirectDownload(reference logentry.FileReference, sources []Source) *Download {
	download := s.StartDownload(reference, sources)
	download.mutex.Lock()
	defer download.mutex.Unlock()
	if len(sources) > 0 && !slices.Equal(sources, download.requestedSources) {
		download.requestedSources, download.remainingSources = sources, sources
		if download.cancelSource != nil {
			download.cancelSource(errRedirected)
		}
	}
	return download
}

func (d *Download) hasSource() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.remainingSources) > 0
}

// selectSource returns the first remaining source, which must exist. A redirection calls cancel.
func (d *Download) selectSource(cancel context.CancelCauseFunc) Source {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cancelSource = cancel
	return d.remainingSources[0]
}

func (d *Download) removeSource(failed Source) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingSources = slices.DeleteFunc(slices.Clone(d.remainingSources), func(source Source) bool { return source == failed })
}

// sourceReader reads a file's content from the current source of its download. After a redirection it continues at its offset.
type sourceReader struct {
	store     *Store
	download  *Download
	reference logentry.FileReference
	offset    int64

	// These belong to the current stream, which ends with ctx.
	source  Source
	content io.Reader
	ctx     context.Context
	cancel  context.CancelCauseFunc
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	if r.offset += int64(count); err != nil && r.isRedirected() {
		err = r.openStream()
	}
	return count, err
}

func (r *sourceReader) isRedirected() bool { return errors.Is(context.Cause(r.ctx), errRedirected) }

func (r *sourceReader) closeStream() { r.cancel(nil) }

func (r *sourceReader) openStream() error {
	for {
		r.ctx, r.cancel = context.WithCancelCause(r.store.ctx)
		r.source = r.download.selectSource(r.cancel)
		if err := r.requestContent(); err == nil || !r.isRedirected() {
			return err
		}
	}
}

func (r *sourceReader) requestContent() error {
	dialContext, cancel := context.WithTimeout(r.ctx, readTimeout)
	defer cancel()
	stream, err := r.store.options.Dial(dialContext, r.source.Address, readService)
	if err != nil {
		return err
	}
	transport.CloseWhenDone(r.ctx, stream)
	limited := transport.IdleLimitedStream{Stream: stream, Timeout: readTimeout}
	response, err := transport.Exchange[json.RawMessage](limited, readRequest{Reference: r.reference, Upstream: r.source.Upstream, Offset: r.offset})
	r.content = compression.NewHuffmanReader(limited)
	switch {
	case err != nil, string(response) == responseResumed, string(response) == responseCoded:
		return err
	default:
		return ErrNotFound
	}
}
