//go:build !linux

package sqlserver

import "golang.org/x/sys/unix"

const peerClosedEvent = unix.POLLHUP
