package binlogserver

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/mysql/binlog"
)

// The manifest is a manifestHeader, a fileRecord for each file, and the CRC-32 of both, in
// little-endian order. In compressedManifestVersion each record is followed by file.storedSize, which is zero for a plain file.
const (
	manifestName              = "manifest"
	plainManifestVersion      = 1
	compressedManifestVersion = 2
)

type manifestHeader struct {
	Version    uint32
	ServerUUID [16]byte
	NextNumber uint64
	// Dependencies lets the transactions that are replayed after a crash get the same bytes again.
	Dependencies dependencyTracker
}

type fileRecord struct {
	FirstNumber uint64
	Size        int64
	// LastCommitTime is the largest commit time in the file, in Unix microseconds.
	LastCommitTime int64
}

var errDamaged = errors.New("binlog is damaged")

// Sync makes all observed transactions durable. It does not block Observe while it waits for the disk.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()

	l.lockWriter()
	if err := l.flushBuffer(); err != nil || !l.isDirty {
		l.unlockWriter()
		return err
	}
	manifest, activeWriter, retiredWriters, obsoleteFiles := l.encodeManifest(), l.writer, l.retiredWriters, l.obsoleteFiles
	l.retiredWriters, l.obsoleteFiles, l.isDirty = nil, nil, false
	l.unlockWriter()

	var err error
	for _, writer := range retiredWriters {
		err = errors.Join(err, writer.SyncData(), writer.Close())
	}
	if activeWriter != nil {
		err = errors.Join(err, activeWriter.SyncData())
	}
	if err == nil {
		err = l.writeManifest(manifest)
	}
	for _, obsolete := range obsoleteFiles {
		if err == nil {
			err = l.options.FS.Remove(l.getPath(obsolete.getName()))
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recordError(err)
}

func (l *Log) encodeManifest() []byte {
	header := manifestHeader{plainManifestVersion, l.serverUUID, l.nextNumber, l.dependencies}
	if slices.ContainsFunc(l.files, func(listed *file) bool { return listed.isCompressed }) {
		header.Version = compressedManifestVersion
	}
	// Appending fails only for types without a fixed size.
	manifest, _ := binary.Append(nil, binary.LittleEndian, &header)
	for _, listed := range l.files {
		manifest, _ = binary.Append(manifest, binary.LittleEndian, &listed.fileRecord)
		if header.Version == compressedManifestVersion {
			manifest = binary.LittleEndian.AppendUint64(manifest, uint64(listed.storedSize))
		}
	}
	return binary.LittleEndian.AppendUint32(manifest, crc32.ChecksumIEEE(manifest))
}

func (l *Log) writeManifest(manifest []byte) error {
	temporaryPath := l.getPath(manifestName + ".tmp")
	writer, err := l.options.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = writer.Write(manifest)
	// The directory entries of new files must be durable before the manifest that lists them.
	if err := errors.Join(err, writer.Sync(), writer.Close(), diskfile.SyncDirectory(l.options.FS, l.directory)); err != nil {
		return err
	}
	if err := l.options.FS.Rename(temporaryPath, l.getPath(manifestName)); err != nil {
		return err
	}
	return diskfile.SyncDirectory(l.options.FS, l.directory)
}

// recoverFiles returns to the state of the manifest. Damage does not stop the node:
// the affected files count as purged until Backfill restores them.
func (l *Log) recoverFiles() error {
	fileSystem := l.options.FS
	if err := fileSystem.MkdirAll(l.directory, 0o700); err != nil {
		return err
	}
	if err := diskfile.SyncDirectory(l.options.FS, fileSystem.PathDir(l.directory)); err != nil {
		return err
	}
	if err := l.loadManifest(); errors.Is(err, errDamaged) {
		l.options.Logger.Error("the binlog counts as purged until its files are verified", "directory", l.directory, "cause", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := l.unlistIncompleteFiles(); err != nil {
		return err
	}
	if err := l.detachUnlistedFiles(); err != nil {
		return err
	}
	if l.rebaseWriteTimes(); len(l.files) == 0 {
		return nil
	}
	l.encoder = binlog.NewEncoder(GetServerID(l.serverUUID))
	active := l.getActiveFile()
	opened, err := fileSystem.OpenReadWrite(l.getPath(active.getName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The replay may write fewer bytes than a crash has left, and a reader without the manifest would take the rest for corruption.
	if err := diskfile.Truncate(opened, active.getDiskSize()); err != nil {
		return errors.Join(err, opened.Close())
	}
	l.writer = active.attachContent(opened)
	return nil
}

func (l *Log) loadManifest() error {
	reader, err := l.options.FS.Open(l.getPath(manifestName))
	if err != nil {
		return err
	}
	manifest, err := io.ReadAll(reader)
	if err := errors.Join(err, reader.Close()); err != nil {
		return err
	}
	end := len(manifest) - crc32.Size
	if end < 4 || crc32.ChecksumIEEE(manifest[:end]) != binary.LittleEndian.Uint32(manifest[end:]) {
		return fmt.Errorf("%w: the manifest has an invalid checksum", errDamaged)
	}
	if version := binary.LittleEndian.Uint32(manifest); version < plainManifestVersion || version > compressedManifestVersion {
		return fmt.Errorf("the manifest has format version %d, expected %d to %d", version, plainManifestVersion, compressedManifestVersion)
	}
	var header manifestHeader
	content := bytes.NewReader(manifest[:end])
	if err := binary.Read(content, binary.LittleEndian, &header); err != nil {
		return fmt.Errorf("decode the manifest: %w", err)
	}
	l.serverUUID, l.nextNumber, l.dependencies = header.ServerUUID, header.NextNumber, header.Dependencies
	for content.Len() > 0 {
		listed := newFile(l.serverUUID, fileRecord{})
		err := binary.Read(content, binary.LittleEndian, &listed.fileRecord)
		if err == nil && header.Version == compressedManifestVersion {
			err = binary.Read(content, binary.LittleEndian, &listed.storedSize)
		}
		if err != nil {
			return fmt.Errorf("decode the manifest: %w", err)
		}
		if listed.isCompressed = listed.storedSize > 0; len(l.files) > 0 {
			l.getActiveFile().successor = listed
		}
		l.files = append(l.files, listed)
	}
	return nil
}

// unlistIncompleteFiles keeps the files after the last one that is missing or too short.
func (l *Log) unlistIncompleteFiles() error {
	for i, listed := range slices.Backward(l.files) {
		info, err := l.options.FS.Stat(l.getPath(listed.getName()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err != nil || info.Size() < listed.getDiskSize() {
			l.options.Logger.Error("a binlog file is missing or truncated; it and all earlier ones count as purged until a peer supplies it",
				"path", l.getPath(listed.getName()), "expected_size", listed.getDiskSize())
			l.files, l.isDirty = l.files[i+1:], true
			l.markIncomplete()
			break
		}
		listed.writeTime = info.ModTime()
	}
	return l.err
}

// rebaseWriteTimes keeps the ages of the files as of the last write, because the clock may have jumped since then.
func (l *Log) rebaseWriteTimes() {
	files, now := slices.Concat(l.detachedFiles, l.files), time.Now()
	if len(files) == 0 {
		return
	}
	lastWriteTime := slices.MaxFunc(files, func(a, b *file) int { return a.writeTime.Compare(b.writeTime) }).writeTime
	for _, each := range files {
		each.writeTime = now.Add(each.writeTime.Sub(lastWriteTime))
	}
}

// detachUnlistedFiles keeps the files before the first listed one. Replay writes those after the last one again.
func (l *Log) detachUnlistedFiles() error {
	names, err := l.options.FS.List(l.directory)
	l.loadAlignment(names)
	isListed := map[string]bool{}
	for _, listed := range l.files {
		isListed[listed.getName()] = true
	}
	for _, name := range names {
		if unlisted := parseFileName(name); unlisted != nil && !isListed[name] {
			info, err := l.options.FS.Stat(l.getPath(name))
			if err != nil {
				return err
			}
			unlisted.Size, unlisted.writeTime = info.Size(), info.ModTime() // Only getDiskSize reads the Size of a detached file.
			l.detachedFiles = append(l.detachedFiles, unlisted)
		}
	}
	slices.SortFunc(l.detachedFiles, func(a, b *file) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) })
	l.removeDetachedFiles(func(detached *file) bool { return len(l.files) > 0 && detached.FirstNumber > l.files[0].FirstNumber })
	return err
}
