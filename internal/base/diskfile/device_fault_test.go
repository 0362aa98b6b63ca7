package diskfile

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyADeviceErrorUnderTheDirectoryIsAFault(t *testing.T) {
	for err, expected := range map[error]bool{
		&fs.PathError{Path: "/data/raft/file", Err: syscall.EIO}:    true,
		&os.LinkError{New: "/data/raft/file", Err: syscall.EROFS}:   true,
		&fs.PathError{Path: "/data/raft/file", Err: syscall.ENOSPC}: false,
		&fs.PathError{Path: "/data-dump/file", Err: syscall.EIO}:    false,
		syscall.EIO: false,
	} {
		require.Equal(t, expected, IsDeviceFault(fmt.Errorf("load: %w", err), "/data/"), err)
	}
}
