package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/storage"
)

const (
	blockSize = 1 << 20
	// idleTimeout releases the checkpoint of a client that has gone away; it pins disk space.
	idleTimeout = 2 * time.Minute
)

// exportIDPattern matches the results of rand.Text.
var exportIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// Export is a checkpoint that a node holds for a client. Its manifest has no checksums.
type Export struct {
	ID       string   `json:"id"`
	Manifest Manifest `json:"manifest"`
}

// BlockRequest names a part of an exported file.
type BlockRequest struct {
	ExportID string `json:"export_id"`
	Name     string `json:"name"`
	Offset   int64  `json:"offset"`
}

// CheckRequest names an exported file.
type CheckRequest struct {
	ExportID string `json:"export_id"`
	File     File   `json:"file"`
}

// Exporter is the node's side of a backup.
type Exporter struct {
	directory        string
	createCheckpoint func(directory string) (logIndex uint64, err error)
	reportCorruption func()
	// checkSlots leaves most processors to the clients while the files of a backup are verified.
	checkSlots chan struct{}

	mutex      sync.Mutex
	idleTimers map[string]*time.Timer
}

// NewExporter keeps checkpoints under directory, and deletes those of an earlier process.
func NewExporter(directory string, createCheckpoint func(directory string) (logIndex uint64, err error), reportCorruption func()) (*Exporter, error) {
	exporter := &Exporter{directory: directory, createCheckpoint: createCheckpoint, reportCorruption: reportCorruption, idleTimers: map[string]*time.Timer{}}
	exporter.checkSlots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/8))
	return exporter, errors.Join(RemoveCheckpoints(directory), os.MkdirAll(directory, 0o700))
}

// RemoveCheckpoints deletes the checkpoints of an earlier process from directory, which may also hold an operator's backups.
func RemoveCheckpoints(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if exportIDPattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// Begin creates a checkpoint.
func (e *Exporter) Begin() (Export, error) {
	export := Export{ID: rand.Text(), Manifest: Manifest{FormatVersion: formatVersion}}
	directory := e.GetDirectory(export.ID)
	var err error
	if export.Manifest.LogIndex, err = e.createCheckpoint(directory); err == nil {
		// A point-in-time recovery relies on this time being later than every commit in the checkpoint.
		export.Manifest.CreatedAt = time.Now().UTC()
		export.Manifest.Files, err = listFiles(directory)
	}
	if err != nil {
		return export, errors.Join(err, os.RemoveAll(directory))
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idleTimers[export.ID] = time.AfterFunc(idleTimeout, func() { _ = e.End(export.ID) })
	return export, nil
}

func listFiles(directory string) ([]File, error) {
	entries, err := os.ReadDir(directory)
	files := make([]File, len(entries))
	for index, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		files[index] = File{Name: entry.Name(), Size: info.Size()}
	}
	return files, err
}

func (e *Exporter) openFile(exportID, name string) (*os.File, error) {
	e.mutex.Lock()
	timer := e.idleTimers[exportID]
	e.mutex.Unlock()
	if timer == nil {
		return nil, fmt.Errorf("the node restarted or ran low on disk space, or the backup was idle for %s; start it again", idleTimeout)
	}
	timer.Reset(idleTimeout)
	return os.OpenInRoot(e.GetDirectory(exportID), name)
}

// CheckFile verifies the checksums inside a file, and returns its SHA-256. A copy that has this SHA-256 is therefore not corrupt.
func (e *Exporter) CheckFile(request CheckRequest) (string, error) {
	e.checkSlots <- struct{}{}
	defer func() { <-e.checkSlots }()
	file, err := e.openFile(request.ExportID, request.File.Name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	// The hash comes first, so that the validation finds any corruption that it covers.
	hash := sha256.New()
	if _, err = io.Copy(hash, file); err == nil {
		err = storage.ValidateFile(vfs.Default, file.Name(), request.File.Name)
	}
	if errors.Is(err, diskfile.ErrCorrupt) || diskfile.IsUnreadable(err) {
		e.reportCorruption()
	}
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

// GetDirectory returns the directory of an export's checkpoint.
func (e *Exporter) GetDirectory(exportID string) string { return filepath.Join(e.directory, exportID) }

// ReadBlock returns the next part of a file, followed by its CRC-32.
func (e *Exporter) ReadBlock(request BlockRequest) ([]byte, error) {
	file, err := e.openFile(request.ExportID, request.Name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const trailerCapacity = 16 // The CRC and the caller's framing then need no copy.
	data := make([]byte, blockSize-trailerCapacity, blockSize)
	length, err := file.ReadAt(data, request.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return binary.LittleEndian.AppendUint32(data[:length], crc32.ChecksumIEEE(data[:length])), nil
}

// End deletes a checkpoint.
func (e *Exporter) End(exportID string) error {
	e.mutex.Lock()
	timer := e.idleTimers[exportID]
	delete(e.idleTimers, exportID)
	e.mutex.Unlock()
	if timer == nil {
		return nil
	}
	timer.Stop()
	return os.RemoveAll(e.GetDirectory(exportID))
}

// HasCheckpoint reports whether a backup is running.
func (e *Exporter) HasCheckpoint() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.idleTimers) > 0
}

// EndAll deletes every checkpoint.
func (e *Exporter) EndAll() (err error) {
	e.mutex.Lock()
	exportIDs := slices.Collect(maps.Keys(e.idleTimers))
	e.mutex.Unlock()
	for _, exportID := range exportIDs {
		err = errors.Join(err, e.End(exportID))
	}
	return err
}

// NewReader returns the content of file, which it fetches through readBlock.
func (e Export) NewReader(file File, readBlock func(BlockRequest) ([]byte, error)) io.Reader {
	return &blockReader{request: BlockRequest{ExportID: e.ID, Name: file.Name}, size: file.Size, readBlock: readBlock}
}

type blockReader struct {
	request   BlockRequest
	size      int64
	readBlock func(BlockRequest) ([]byte, error)
	unread    []byte
}

func (r *blockReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.request.Offset >= r.size {
			return 0, io.EOF
		}
		block, err := r.readBlock(r.request)
		if err != nil {
			return 0, err
		}
		dataSize := len(block) - crc32.Size
		if dataSize <= 0 || crc32.ChecksumIEEE(block[:dataSize]) != binary.LittleEndian.Uint32(block[dataSize:]) {
			return 0, fmt.Errorf("the block at offset %d was damaged in transit", r.request.Offset)
		}
		r.unread = block[:dataSize]
		r.request.Offset += int64(dataSize)
	}
	length := copy(destination, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}
