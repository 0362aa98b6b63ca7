package diskfile

import (
	"errors"
	"slices"
	"syscall"
)

var shortageErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}

// IsResourceShortage reports whether err is a lack of disk space, file descriptors or memory on this machine. It says nothing about
// the data or the other nodes, and may end at any time.
func IsResourceShortage(err error) bool {
	return slices.ContainsFunc(shortageErrors, func(shortage error) bool { return errors.Is(err, shortage) })
}
