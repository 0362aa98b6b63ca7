package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A seccomp filter passes each sync of a node to the benchmark, which lets it continue after a delay. Attaching strace would
// also slow every other system call.

const (
	interceptCommand = "intercept-syncs"
	// listenerDescriptor is where the node keeps the filter's listener.
	listenerDescriptor = 200
)

// executeWithSyncFilter replaces this process with command.
func executeWithSyncFilter(command []string) error {
	runtime.LockOSThread()
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return fmt.Errorf("install a seccomp filter: %w", errno)
	}
	if err := unix.Dup3(int(listener), listenerDescriptor, 0); err != nil {
		return err
	}
	return unix.Exec(command[0], command, os.Environ())
}

// syncNotification and syncResponse are the kernel's seccomp_notif and seccomp_notif_resp.
type syncNotification struct {
	id uint64
	_  [72]byte
}

type syncResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

type disk struct {
	// syncDelay is a time.Duration. A change also applies to the syncs that are waiting.
	syncDelay atomic.Int64
}

// attachDisk serves the syncs of a process that executeWithSyncFilter has started, until it exits.
func attachDisk(processID int) (*disk, error) {
	process, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(process)
	listener, err := unix.PidfdGetfd(process, listenerDescriptor, 0)
	if err != nil {
		return nil, err
	}
	d := &disk{}
	go d.serveSyncs(listener)
	return d, nil
}

func (d *disk) serveSyncs(listener int) {
	var delayed sync.WaitGroup
	defer unix.Close(listener)
	defer delayed.Wait()
	defer d.syncDelay.Store(0)
	for {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(descriptors, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if descriptors[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var notification syncNotification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno != 0 {
			continue
		}
		if d.syncDelay.Load() == 0 {
			d.continueSync(listener, notification.id)
		} else {
			delayed.Go(func() { d.continueSync(listener, notification.id) })
		}
	}
}

func (d *disk) continueSync(listener int, id uint64) {
	for startTime := time.Now(); time.Since(startTime) < time.Duration(d.syncDelay.Load()); {
		time.Sleep(5 * time.Millisecond)
	}
	response := syncResponse{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response))) // The process may have exited.
}
