// Package witness mirrors the position of a node's log into a memory-backed file
// outside its data directory.
//
// The file survives a restart of the process and not of the machine, and a
// restored backup or a rolled-back disk does not roll it back. If it exists and
// the log is not behind it, the log holds everything that the node acknowledged on
// this machine. Its modification time is when the node last took part in Raft there.
package witness

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
)

const (
	// A record is a checksum u32, a recordKind u32, a token u64 and a sequence u64.
	recordSize = 24
	// refreshInterval separates the updates of an active file's modification time.
	refreshInterval = time.Second
	// Files that were not written for retention belong to deleted nodes. Removing
	// one too early costs its node a poll of its peers and nothing else.
	retention = 30 * 24 * time.Hour
)

// recordKind also serves as the record's format version.
type recordKind uint32

const (
	kindActive recordKind = iota + 1
	// kindUnverified is that of a log that may be an old copy. It only keeps the modification time.
	kindUnverified
	// kindClock is that of the file beside a witness. Its sequence is the result of readBootTime at the last refresh.
	kindClock
)

// Verdict is what a witness says about a log.
type Verdict int

const (
	// Unknown means that there is no witness for this log.
	Unknown Verdict = iota
	// Current means that the log has every batch that the node acknowledged.
	Current
	// Behind means that the log lacks a batch that the node may have acknowledged.
	Behind
)

// DefaultDirectory returns a directory for the current user in /dev/shm.
func DefaultDirectory() string { return fmt.Sprintf("/dev/shm/transload-%d", os.Getuid()) }

// Watermark is the file of one member. It is not safe for concurrent use.
type Watermark struct {
	path  string
	file  *os.File // nil until Activate succeeds
	token uint64
	// readBootTime is the function of that name, except in tests.
	readBootTime func() (bootTime time.Time, isKnown bool)
	// stopRefresh ends the goroutine of Activate.
	stopRefresh context.CancelFunc
	refresher   sync.WaitGroup
}

// New returns the witness of a member without touching its file.
func New(directory, clusterID string, memberID uint64) *Watermark {
	return &Watermark{path: filepath.Join(directory, fmt.Sprintf("%s-%d", clusterID, memberID)), readBootTime: readBootTime}
}

// DescribeLocation returns a text that is equal only for two Watermarks whose file is the same one, also if its directory was deleted.
func (w *Watermark) DescribeLocation() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var parent syscall.Stat_t
	err = syscall.Stat(filepath.Dir(filepath.Dir(w.path)), &parent)
	return fmt.Sprintf("%s %d:%d %s", bytes.TrimSpace(bootID), parent.Dev, parent.Ino, w.path), err
}

// Check compares the file with a log whose last batch has the given sequence.
// The token distinguishes the histories of copies of one data directory.
// idleDuration is a lower bound on the time since the member last took part in Raft with that log.
// If the clock was set since then, that time is unknown, and so is a log that is not Behind.
func (w *Watermark) Check(token, sequence uint64) (verdict Verdict, idleDuration time.Duration) {
	record, readErr := os.ReadFile(w.path)
	info, statErr := os.Stat(w.path)
	if errors.Join(readErr, statErr, checkPrivateDirectory(filepath.Dir(w.path))) != nil || len(record) != recordSize {
		return Unknown, 0
	}
	kind, recorded := recordKind(binary.LittleEndian.Uint32(record[4:])), binary.LittleEndian.Uint64(record[16:])
	switch idleDuration = time.Since(info.ModTime()); {
	case [recordSize]byte(record) != encodeRecord(kind, token, recorded):
		return Unknown, 0
	case sequence < recorded:
		return Behind, 0
	case idleDuration < 0 || w.wasClockSet():
		return Unknown, 0
	case kind == kindActive:
		return Current, idleDuration
	default:
		return Unknown, idleDuration
	}
}

// Activate starts to mirror a log that is known to be current. After an error
// Record does nothing, and the caller must Remove the file.
func (w *Watermark) Activate(token, sequence uint64) error {
	w.Close()
	if err := w.writeRecord(encodeRecord(kindActive, token, sequence)); err != nil {
		return err
	}
	file, err := os.OpenFile(w.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	w.file, w.token, w.stopRefresh = file, token, cancel
	w.refresher.Go(func() {
		for poll.Sleep(ctx, refreshInterval) == nil {
			// It fails if the file was deleted, which Check then reports.
			if os.Chtimes(w.path, time.Time{}, time.Now()) == nil {
				_ = w.recordClock() // After a failure, Check can only overestimate a step of the clock.
			}
		}
	})
	return nil
}

// MarkUnverified makes the log with token Unknown, with an idle duration that continues from idleDuration.
func (w *Watermark) MarkUnverified(token uint64, idleDuration time.Duration) error {
	if err := w.writeRecord(encodeRecord(kindUnverified, token, 0)); err != nil {
		return err
	}
	return os.Chtimes(w.path, time.Time{}, time.Now().Add(-idleDuration))
}

func (w *Watermark) writeRecord(record [recordSize]byte) error {
	directory := filepath.Dir(w.path)
	if err := createPrivateDirectory(directory); err != nil {
		return err
	}
	removeExpiredFiles(directory)
	if err := overwriteFile(w.path, record); err != nil {
		return err
	}
	return w.recordClock()
}

func overwriteFile(path string, record [recordSize]byte) error {
	// Without O_TRUNC, a crash leaves the previous record.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(record[:])
	return errors.Join(err, file.Close())
}

// Record mirrors a synced batch. It must precede every response that depends on
// that batch. After an error the caller must Remove the file.
func (w *Watermark) Record(sequence uint64) error {
	if w.file == nil {
		return nil
	}
	record := encodeRecord(kindActive, w.token, sequence)
	_, err := w.file.WriteAt(record[:], 0)
	if err != nil {
		w.Close()
	}
	return err
}

// Remove deletes the file, so that a later Check returns Unknown.
func (w *Watermark) Remove() error {
	w.Close()
	return errors.Join(removeIfVisible(w.path), removeIfVisible(w.path+clockSuffix))
}

// removeIfVisible ignores a path that cannot be inspected, since it cannot be read either.
func removeIfVisible(path string) error {
	if _, err := os.Lstat(path); err != nil {
		return nil
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close stops mirroring and keeps the file.
func (w *Watermark) Close() {
	if w.file != nil {
		w.stopRefresh()
		w.refresher.Wait()
		_ = w.file.Close()
		w.file = nil
	}
}

func encodeRecord(kind recordKind, token, sequence uint64) (record [recordSize]byte) {
	binary.LittleEndian.PutUint32(record[4:], uint32(kind))
	binary.LittleEndian.PutUint64(record[8:], token)
	binary.LittleEndian.PutUint64(record[16:], sequence)
	binary.LittleEndian.PutUint32(record[:], diskfile.UpdateChecksum(0, record[4:]))
	return record
}

func createPrivateDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return checkPrivateDirectory(directory)
}

// checkPrivateDirectory refuses a directory that another user could write to.
func checkPrivateDirectory(directory string) error {
	info, err := os.Lstat(directory)
	if err != nil {
		return err
	}
	status, isUnix := info.Sys().(*syscall.Stat_t)
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || !isUnix || int(status.Uid) != os.Getuid() {
		return fmt.Errorf("%s is not a directory that only the current user can write to", directory)
	}
	return nil
}

func removeExpiredFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() && info.Size() == recordSize && time.Since(info.ModTime()) > retention {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
