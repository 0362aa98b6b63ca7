package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"
)

const (
	blockSize = 4 << 20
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

// HashRequest names an exported file.
type HashRequest struct {
	ExportID string `json:"export_id"`
	File     File   `json:"file"`
}

// Block is a part of an exported file. Data is empty at its end.
type Block struct {
	Data []byte `json:"data"`
	CRC  uint32 `json:"crc"`
}

// Exporter is the node's side of a backup.
type Exporter struct {
	directory        string
	createCheckpoint func(directory string) (logIndex uint64, err error)

	mutex      sync.Mutex
	idleTimers map[string]*time.Timer
}

// NewExporter keeps checkpoints under directory, and deletes those of an earlier process.
func NewExporter(directory string, createCheckpoint func(directory string) (logIndex uint64, err error)) (*Exporter, error) {
	exporter := &Exporter{directory: directory, createCheckpoint: createCheckpoint, idleTimers: map[string]*time.Timer{}}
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
	directory := filepath.Join(e.directory, export.ID)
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
	return os.OpenInRoot(filepath.Join(e.directory, exportID), name)
}

// HashFile returns the SHA-256 of a file.
func (e *Exporter) HashFile(request HashRequest) (string, error) {
	file, err := e.openFile(request.ExportID, request.File.Name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return copyAndVerify(io.Discard, file, request.File)
}

// ReadBlock returns the next part of a file.
func (e *Exporter) ReadBlock(request BlockRequest) (Block, error) {
	file, err := e.openFile(request.ExportID, request.Name)
	if err != nil {
		return Block{}, err
	}
	defer file.Close()
	data := make([]byte, blockSize)
	length, err := file.ReadAt(data, request.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return Block{}, err
	}
	return Block{data[:length], crc32.ChecksumIEEE(data[:length])}, nil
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
	return os.RemoveAll(filepath.Join(e.directory, exportID))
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
func (e Export) NewReader(file File, readBlock func(BlockRequest) (Block, error)) io.Reader {
	return &blockReader{request: BlockRequest{ExportID: e.ID, Name: file.Name}, size: file.Size, readBlock: readBlock}
}

type blockReader struct {
	request   BlockRequest
	size      int64
	readBlock func(BlockRequest) (Block, error)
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
		if len(block.Data) == 0 || crc32.ChecksumIEEE(block.Data) != block.CRC {
			return 0, fmt.Errorf("the block at offset %d was damaged in transit", r.request.Offset)
		}
		r.unread = block.Data
		r.request.Offset += int64(len(block.Data))
	}
	length := copy(destination, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}
