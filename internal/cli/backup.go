package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/node/backup"
)

const (
	// backupBlockTimeout ends a read whose connection has stalled while the node answers on others.
	backupBlockTimeout   = time.Minute
	backupReleaseTimeout = 2 * time.Second
	backupRateUsage      = "bytes per second at which to copy a backup, or 0 for no limit"
)

type backupResult struct {
	backup.Manifest
	ReusedBytes int64 `json:"reused_bytes,omitempty"`
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup",
		Short:   "Copy one committed state from the first node of --cluster that can serve it",
		Example: "  transload backup --cluster db3:4000 --output /backups/2027-01-07",
	}
	location := command.Flags().String("output", "", "`location` of the backup: a directory on this machine or s3://BUCKET/PREFIX; empty, new or an interrupted backup")
	previousDirectory := command.Flags().String("previous", "", "`directory` of an earlier backup on the same file system, whose unchanged files are linked instead of copied")
	bytesPerSecond := byteSize(backup.DefaultBytesPerSecond)
	command.Flags().Var(&bytesPerSecond, "backup-rate", backupRateUsage)
	var keyPath string
	addEncryptionKeyFlag(command, &keyPath)
	isUnencrypted := addNoEncryptionFlag(command)
	command.MarkFlagsMutuallyExclusive("encryption-key-file", "no-encryption")
	requireFlags(command, "output")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		key, err := objectstore.ReadKey(keyPath)
		if err != nil {
			return err
		}
		if err := objectstore.RequireKey(*location, key); err != nil && !*isUnencrypted {
			return fmt.Errorf("--output: %w; pass --encryption-key-file or --no-encryption", err)
		}
		destination, err := backup.OpenOutput(ctx, *location, key)
		if err != nil {
			return fmt.Errorf("--output: %w", err)
		}
		if *previousDirectory != "" {
			if destination.Previous, err = backup.OpenPrevious(ctx, *previousDirectory, *location, key); err != nil {
				return fmt.Errorf("--previous: %w", err)
			}
		}
		// After any other failure, each node's attempt reports its own.
		status, err := session.client.GetStatus(ctx)
		if errors.Is(err, admin.ErrSeveralClusters) {
			return err
		}
		for _, endpoint := range session.endpoints {
			var result backupResult
			err := checkCluster(ctx, endpoint, status.Reporter.ClusterID)
			if err == nil {
				result, err = saveBackup(ctx, session, endpoint, destination, int64(bytesPerSecond))
			}
			if err == nil {
				return printResult(session, result, func(output io.Writer, result backupResult) {
					fmt.Fprintf(output, "Saved %s from %s, at log index %d, in %s.\n",
						progress.FormatBytes(result.SumSizes()), endpoint.Address, result.LogIndex, *location)
					if *previousDirectory != "" {
						fmt.Fprintf(output, "%s of that is shared with %s.\n", progress.FormatBytes(result.ReusedBytes), *previousDirectory)
					} else if result.ReusedBytes > 0 {
						fmt.Fprintf(output, "%s of that is from an interrupted attempt.\n", progress.FormatBytes(result.ReusedBytes))
					}
				})
			}
			fmt.Fprintf(session.progressOutput, "The backup from %s failed: %v\n", endpoint.Address, err)
		}
		return errors.New("no node of --cluster supplied a backup")
	})
}

// checkCluster fails if endpoint is a node of another cluster than expectedID, unless that is empty.
func checkCluster(ctx context.Context, endpoint sqlclient.Endpoint, expectedID string) error {
	status, err := admin.GetStatus.CallLiveNode(ctx, endpoint, admin.Empty{})
	if id := status.Reporter.ClusterID; err == nil && id != "" && expectedID != "" && id != expectedID {
		return fmt.Errorf("it is a node of cluster %s, and the other addresses are those of cluster %s", id, expectedID)
	}
	return err
}

func saveBackup(ctx context.Context, session *remote, endpoint sqlclient.Endpoint, destination *backup.Output, bytesPerSecond int64) (backupResult, error) {
	export, err := admin.BeginBackup.CallLiveNode(ctx, endpoint, admin.Empty{})
	if err != nil {
		return backupResult{}, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(ctx, backupReleaseTimeout)
		defer cancel()
		// If this call fails, the node releases the checkpoint after a timeout.
		_, _ = admin.EndBackup.CallNode(ctx, endpoint, export.ID)
	}()
	pool := endpoint.Open("")
	defer pool.Close()
	pool.SetMaxIdleConns(backup.ParallelFileCount)
	display, totalBytes := progress.NewDisplay(session.progressOutput), export.Manifest.SumSizes()
	if destination.Previous != nil {
		destination.Previous.ReportFailure = func(file backup.File, err error) {
			display.Printf("%s is copied from the node instead of --previous: %v", file.Name, err)
		}
	}
	var savedBytes, reusedBytes atomic.Int64
	manifest, err := destination.Save(ctx, export.Manifest, backup.Source{
		BytesPerSecond: bytesPerSecond,
		OpenFile: func(ctx context.Context, file backup.File) io.Reader {
			return export.NewReader(file, func(request backup.BlockRequest) ([]byte, error) {
				ctx, cancel := context.WithTimeout(ctx, backupBlockTimeout)
				defer cancel()
				return admin.ReadBackupBlock.CallLivePool(ctx, pool, endpoint, request)
			})
		},
		CheckFile: func(ctx context.Context, file backup.File) (string, error) {
			ctx, cancel := context.WithTimeout(ctx, backupBlockTimeout)
			defer cancel()
			return admin.CheckBackupFile.CallLivePool(ctx, pool, endpoint, backup.CheckRequest{ExportID: export.ID, File: file})
		},
		ReportFile: func(file backup.File, isReused bool) {
			if isReused {
				reusedBytes.Add(file.Size)
			}
			byteCount := savedBytes.Add(file.Size)
			display.Update("copying", float64(byteCount)/float64(totalBytes), progress.FormatBytes(byteCount))
		},
	})
	display.End(err == nil)
	return backupResult{manifest, reusedBytes.Load()}, err
}
