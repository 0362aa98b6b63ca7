package dump

import (
	"fmt"
	"os"
	"sync"
	"time"
)

// pendingRead is a call of the file system that has not returned. A hung network file system blocks one without an error.
type pendingRead struct {
	path      string
	startTime time.Time
}

// pendingReads has each *pendingRead of this process as a key.
var pendingReads sync.Map

func beginRead(path string) (end func()) {
	read := &pendingRead{path, time.Now()}
	pendingReads.Store(read, nil)
	return func() { pendingReads.Delete(read) }
}

// observedFile registers each read as a pendingRead.
type observedFile struct{ file *os.File }

func (f observedFile) Read(buffer []byte) (int, error) {
	defer beginRead(f.file.Name())()
	return f.file.Read(buffer)
}

// observeCall registers call, such as os.Stat, as a pendingRead.
func observeCall[T any](call func(path string) (T, error), path string) (T, error) {
	defer beginRead(path)()
	return call(path)
}

// DescribeLongestWait names the file whose read has lasted longest, or returns "" if none has lasted for minimumDuration.
func DescribeLongestWait(minimumDuration time.Duration) (description string) {
	pendingReads.Range(func(key, _ any) bool {
		read := key.(*pendingRead)
		if duration := time.Since(read.startTime); duration > minimumDuration {
			minimumDuration, description = duration, fmt.Sprintf("a read of the dump's file %s for %s", read.path, duration.Truncate(time.Second))
		}
		return true
	})
	return description
}
