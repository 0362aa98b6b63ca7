package tempfile

import (
	"cmp"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
)

// Together, the temporary files of a process hold at most one descriptor for each of these slots, however many they are.
var (
	keptSlots      = make(chan struct{}, min(diskfile.GetOpenFileLimit()/16, 512))
	transientSlots = make(chan struct{}, 16)
)

type randomAccessFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// descriptor keeps its file open if it has one of keptSlots. Otherwise it opens the file for each transfer.
type descriptor struct {
	open func() (randomAccessFile, error)
	kept randomAccessFile
}

func openDescriptor(open func() (randomAccessFile, error)) (*descriptor, error) {
	select {
	case keptSlots <- struct{}{}:
	default:
		return &descriptor{open: open}, nil
	}
	file, err := open()
	if err != nil {
		<-keptSlots
		return nil, err
	}
	return &descriptor{kept: file}, nil
}

func (d *descriptor) transfer(operation func(randomAccessFile, []byte, int64) (int, error), data []byte, offset int64) (int, error) {
	if d.kept != nil {
		return operation(d.kept, data, offset)
	}
	transientSlots <- struct{}{}
	defer func() { <-transientSlots }()
	file, err := d.open()
	if err != nil {
		return 0, err
	}
	size, err := operation(file, data, offset)
	return size, cmp.Or(err, file.Close())
}

func (d *descriptor) close() error {
	file := d.kept
	if file == nil {
		return nil
	}
	d.kept, d.open = nil, func() (randomAccessFile, error) { return nil, fs.ErrClosed }
	defer func() { <-keptSlots }()
	return file.Close()
}

// LimitDescriptors returns filesystem with an Open whose files share the descriptors of every File. It is for temporary sstables,
// which have their own checksums. Such a file must keep its name until it is closed.
func LimitDescriptors(filesystem vfs.FS) vfs.FS { return limitedFS{filesystem} }

type limitedFS struct{ vfs.FS }

func (l limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	info, err := l.Stat(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := openDescriptor(func() (randomAccessFile, error) { return l.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	return &limitedFile{File: vfs.NewMemFile(nil), descriptor: descriptor, info: info}, nil
}

// limitedFile takes the methods that do not read from an empty, read-only file.
type limitedFile struct {
	vfs.File
	descriptor *descriptor
	info       vfs.FileInfo
	offset     int64
}

func (f *limitedFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.descriptor.transfer(randomAccessFile.ReadAt, destination, offset)
}

func (f *limitedFile) Read(destination []byte) (int, error) {
	size, err := f.ReadAt(destination, f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *limitedFile) Stat() (vfs.FileInfo, error) { return f.info, nil }

func (f *limitedFile) Close() error { return f.descriptor.close() }
