package binlogserver

import (
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
)

// sharedContent is the one open instance of a listed file, so that all its users see the same write buffer and the same frames.
type sharedContent struct {
	*binlogfile.Content
	// handleCount rises only with Log.mutex, and never from zero.
	handleCount atomic.Int64
}

// fileHandle is one goroutine's access to a listed file.
type fileHandle struct {
	*sharedContent
	io.ReaderAt
}

// openHandle requires l.mutex, so that the file is not removed meanwhile.
func (l *Log) openHandle(listed *file) (*fileHandle, error) {
	if shared := listed.content; shared != nil {
		for count := shared.handleCount.Load(); count > 0; count = shared.handleCount.Load() {
			if shared.handleCount.CompareAndSwap(count, count+1) {
				return &fileHandle{shared, shared.NewReader()}, nil
			}
		}
	}
	opened, err := l.options.FS.OpenReadWrite(l.getPath(listed.getName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return listed.attachContent(opened), nil
}

// attachContent returns the first handle of opened.
func (f *file) attachContent(opened vfs.File) *fileHandle {
	f.content = &sharedContent{Content: f.newContent(diskfile.WithBackgroundWriteback(opened))}
	f.content.handleCount.Store(1)
	return &fileHandle{f.content, f.content.NewReader()}
}

func (f *file) newContent(opened vfs.File) *binlogfile.Content {
	if f.isCompressed {
		return binlogfile.NewCompressedContent(opened, f.storedSize)
	}
	return binlogfile.NewPlainContent(opened)
}

// Close closes the file with its last handle.
func (h *fileHandle) Close() error {
	if h.handleCount.Add(-1) > 0 {
		return nil
	}
	content := h.Content
	h.Content = nil // It frees the buffers and the index of a file that stays listed.
	return content.Close()
}

// getDiskSize includes the unwritten bytes of a plain file.
func (f *file) getDiskSize() int64 {
	if f.isCompressed {
		return f.storedSize
	}
	return f.Size
}
