package diskfile

import (
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Truncate removes the bytes of file after size. The in-memory files of tests have no descriptor, and keep them.
func Truncate(file vfs.File, size int64) error {
	info, err := file.Stat()
	if err != nil || info.Size() <= size || file.Fd() == vfs.InvalidFd {
		return err
	}
	return os.NewSyscallError("ftruncate", syscall.Ftruncate(int(file.Fd()), size))
}
