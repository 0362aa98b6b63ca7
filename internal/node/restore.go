package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/store/statemachine"
)

// RestoreRequest selects the state that Restore creates.
type RestoreRequest struct {
	// Location has a backup or an archive. Generation, unless it is zero, selects a backup of an archive.
	Location   string
	Generation uint64
	// ReplayServer is a node of the original cluster, and ReplayDirectory has its binlog files. Either replaces the binlog of an archive.
	ReplayServer    *source.Config
	ReplayDirectory string
	Target          binlogfile.Target
	// Tables is empty for all.
	Tables source.TableNames
	// IsReadOnly sets super_read_only.
	IsReadOnly bool
	// ReportProgress is called concurrently.
	ReportProgress func(copiedBytes, totalBytes int64)
}

func (r RestoreRequest) hasExternalBinlog() bool {
	return r.ReplayServer != nil || r.ReplayDirectory != ""
}

// Restoration is the result of Restore.
type Restoration struct {
	consensus.Recovery
	Backup      backup.Manifest
	CopiedBytes int64
	// Replayed is nil if there was no binlog.
	Replayed *stream.ReplayResult
	Warnings []string
}

// Restore fills an empty data directory from a backup or an archive, as the first member of a new cluster. After an interruption
// of the copy, the next call continues it. After any other error the directory is empty again.
func Restore(ctx context.Context, config Config, request RestoreRequest) (restoration Restoration, err error) {
	n := newNode(config)
	lock, err := n.lockEmptyDirectory()
	if err != nil {
		return restoration, err
	}
	defer lock.Close()
	plan, err := planRestore(ctx, request, config.EncryptionKey)
	if err != nil {
		return restoration, err
	}
	if restoration.Backup = plan.Backup.Manifest; plan.Warning != "" {
		restoration.Warnings = []string{plan.Warning}
	}
	restoration.CopiedBytes, err = n.extractBackup(ctx, plan.Backup, request)
	if err != nil && (ctx.Err() != nil || errors.Is(err, objectstore.ErrUnavailable)) {
		return restoration, fmt.Errorf("%w; repeat the command to continue the copy", err)
	}
	if err == nil {
		err = n.unsealPasswords(&restoration)
	}
	if err == nil {
		err = n.runWithStorage(func() (err error) {
			if err = n.machine.Install(n.getPath(restoreDirectory)); err == nil {
				err = n.advanceBackup(ctx, request, plan, &restoration)
			}
			if err == nil {
				restoration.Recovery, err = consensus.ForceNewCluster(n.getConsensusConfig(), n.machine)
			}
			return err
		})
	}
	if err == nil {
		// After a power loss, restoreDirectory would keep the node from starting.
		return restoration, errors.Join(os.RemoveAll(n.getPath(restoreDirectory)),
			diskfile.SyncDirectory(vfs.Default, n.DataDirectory), diskfile.SyncDirectory(vfs.Default, filepath.Join(n.DataDirectory, "..")))
	}
	// restoreDirectory is last, because it keeps a node from starting on the others.
	for _, name := range []string{consensusDirectory, stateDirectory, binlogDirectory, lockFileName, restoreDirectory} {
		if removalError := os.RemoveAll(n.getPath(name)); removalError != nil {
			return restoration, errors.Join(err, removalError)
		}
	}
	return restoration, err
}

// unsealPasswords changes the checkpoint in restoreDirectory.
func (n *node) unsealPasswords(restoration *Restoration) error {
	sealer := backup.NewPasswordSealer(n.Password)
	return statemachine.RewriteRecords(vfs.Default, n.getPath(restoreDirectory), func(name string, value []byte) ([]byte, error) {
		value, isIncomplete, err := sealer.UnsealRecord(name, value)
		if isIncomplete {
			restoration.Warnings = append(restoration.Warnings, "The source's password is not restored, because that needs the --password-file or $"+
				secret.PasswordVariable+" of the node that took the backup. If the migration still needs it, run `transload migrate resume --source URL`.")
		}
		return value, err
	})
}

// lockEmptyDirectory excludes a concurrent restore. The data directory may only hold an interrupted copy.
func (n *node) lockEmptyDirectory() (*os.File, error) {
	if err := os.MkdirAll(n.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(n.DataDirectory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %s is in use by another restore: %w", n.DataDirectory, err), directory.Close())
	}
	names, err := directory.Readdirnames(0)
	// The root of a fresh ext4 file system has lost+found.
	if slices.ContainsFunc(names, func(name string) bool {
		return name != "lost+found" && (name != restoreDirectory || !n.hasInterruptedCopy())
	}) {
		err = fmt.Errorf("directory %s is not empty; stop its node and move its files away, or pass another --data-dir", n.DataDirectory)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// copyMarkerName, in restoreDirectory, distinguishes an interrupted copy from an operator's directory of that name.
const copyMarkerName = "INCOMPLETE-COPY"

func (n *node) hasInterruptedCopy() bool {
	_, err := os.Stat(filepath.Join(n.getPath(restoreDirectory), copyMarkerName))
	return err == nil
}

func planRestore(ctx context.Context, request RestoreRequest, key *objectstore.Key) (plan archive.Plan, err error) {
	store, err := objectstore.Open(request.Location, key)
	if err != nil {
		return plan, fmt.Errorf("--input: %w", err)
	}
	reader, err := archive.Open(ctx, store)
	switch {
	case err == nil && request.hasExternalBinlog():
		plan.Backup, err = reader.OpenBackup(ctx, request.Target, request.Generation)
		return plan, err
	case err == nil:
		return reader.PlanRestore(ctx, request.Target, request.Generation)
	case !errors.Is(err, archive.ErrNoArchive) || request.Generation != 0:
		return plan, err
	}
	if plan.Backup, err = backup.Open(ctx, store); errors.Is(err, fs.ErrNotExist) {
		return plan, fmt.Errorf("%w, and %w", err, archive.ErrNoArchive)
	}
	switch stopTime := request.Target.StopTime; {
	case err != nil:
	case request.Target != binlogfile.Target{} && !request.hasExternalBinlog():
		err = errors.New("--stop-before-gtid and --stop-before-time require --replay-from, or an archive as --input")
	case !stopTime.IsZero() && stopTime.Before(plan.Backup.CreatedAt):
		err = fmt.Errorf("the backup was taken at %s, after the stop time; use an earlier backup", plan.Backup.CreatedAt.Format(time.RFC3339Nano))
	}
	return plan, err
}

// extractBackup leaves a checkpoint in restoreDirectory, and returns the size of the files that it needed.
func (n *node) extractBackup(ctx context.Context, stored backup.Stored, request RestoreRequest) (_ int64, err error) {
	directory, totalBytes := n.getPath(restoreDirectory), stored.SumSizes()
	markerPath := filepath.Join(directory, copyMarkerName)
	if err := errors.Join(os.MkdirAll(directory, 0o700), stored.RemoveForeignFiles(directory), os.WriteFile(markerPath, nil, 0o600)); err != nil {
		return 0, err
	}
	var copiedBytes atomic.Int64
	reportFile := func(file backup.File) { request.ReportProgress(copiedBytes.Add(file.Size), totalBytes) }
	if len(request.Tables) == 0 {
		err = stored.Extract(ctx, directory, stored.Files, reportFile)
	} else {
		err = stored.ExtractTables(ctx, directory, func(schema *catalog.Catalog) []*catalog.Table {
			named, _ := partitionTables(schema, request.Tables)
			return named
		}, reportFile)
	}
	if err != nil {
		return 0, err
	}
	return copiedBytes.Load(), os.Remove(markerPath)
}
