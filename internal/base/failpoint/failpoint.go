// Package failpoint ends or stops the process at an exact step, for tests on real processes. It does
// nothing unless the binary is built with the tag failpoints.
//
// A test arms a failpoint by creating a file of that name in $TRANSLOAD_FAILPOINT_DIRECTORY. The
// first process to reach it removes the file, so it fires once per cluster.
package failpoint

import (
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// DirectoryVariable is the environment variable that names the directory of armed failpoints.
const DirectoryVariable = "TRANSLOAD_FAILPOINT_DIRECTORY"

// StopAction, as the content of a failpoint's file, selects SIGSTOP instead of SIGKILL.
const StopAction = "stop"

// WaitAction, as the content of a failpoint's file, blocks only the calling goroutine. The file gets the suffix WaitingSuffix,
// and the goroutine continues once the test has removed it.
const (
	WaitAction    = "wait"
	WaitingSuffix = ".waiting"
)

var directory = os.Getenv(DirectoryVariable)

// IsArmed reports whether Trigger(name) would fire.
func IsArmed(name string) bool {
	if !Enabled || directory == "" {
		return false
	}
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// Trigger sends SIGKILL or SIGSTOP to this process, or waits, if the failpoint is armed.
func Trigger(name string) {
	if !IsArmed(name) {
		return
	}
	path := filepath.Join(directory, name)
	action, _ := os.ReadFile(path)
	if string(action) == WaitAction {
		for isWaiting := os.Rename(path, path+WaitingSuffix) == nil; isWaiting; isWaiting = IsArmed(name + WaitingSuffix) {
			time.Sleep(time.Millisecond)
		}
		return
	}
	if os.Remove(path) != nil {
		return
	}
	signal := syscall.SIGKILL
	if string(action) == StopAction {
		signal = syscall.SIGSTOP
	}
	_ = syscall.Kill(os.Getpid(), signal)
	// Another thread may take the signal, and this one must not run ahead of it.
	time.Sleep(100 * time.Millisecond)
}
