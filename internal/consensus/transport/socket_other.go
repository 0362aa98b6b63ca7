//go:build !linux

package transport

import "syscall"

// limitRetransmission needs TCP_USER_TIMEOUT. Without it, the write timeout ends
// a broken connection once its send buffer is full.
func limitRetransmission(syscall.RawConn) {}
