package storage

import (
	"errors"

	"golang.org/x/sys/unix"
)

// readFromPageCache never waits for the disk. wouldBlock is true if the rest of buffer may be on the disk.
func readFromPageCache(descriptor uintptr, buffer []byte, offset int64) (isComplete, wouldBlock bool) {
	byteCount, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return byteCount == len(buffer), err == nil || errors.Is(err, unix.EAGAIN)
}
