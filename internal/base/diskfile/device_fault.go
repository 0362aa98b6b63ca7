package diskfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// IsDeviceFault reports whether err is an I/O error, or one of a read-only file system, on a path under directory.
func IsDeviceFault(err error, directory string) bool {
	var path string
	if pathError, found := errors.AsType[*fs.PathError](err); found {
		path = pathError.Path
	} else if linkError, found := errors.AsType[*os.LinkError](err); found {
		path = linkError.New
	}
	relativePath, relativeError := filepath.Rel(directory, path)
	return path != "" && relativeError == nil && filepath.IsLocal(relativePath) && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS))
}
