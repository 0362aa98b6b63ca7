package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/admin"
	"github.com/transload/transload/internal/backup"
	"github.com/transload/transload/internal/progress"
	"github.com/transload/transload/internal/sqlclient"
)

const backupBlockTimeout = time.Minute

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "backup",
		Short:   "Copy one committed state from the first node of --cluster that can serve it",
		Example: "  transload backup --cluster db3:4000 --output /backups/2027-01-07",
	}
	directory := command.Flags().String("output", "", "empty or new `directory` on this machine")
	requireFlags(command, "output")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		if err := backup.CreateEmptyDirectory(*directory); err != nil {
			return err
		}
		var failures error
		for _, endpoint := range session.endpoints {
			export, err := admin.BeginBackup.CallNode(ctx, endpoint, admin.Empty{})
			if err == nil {
				return saveBackup(ctx, session, endpoint, export, *directory)
			}
			failures = errors.Join(failures, err)
		}
		return failures
	})
}

func saveBackup(ctx context.Context, session *remote, endpoint sqlclient.Endpoint, export backup.Export, directory string) error {
	// If this call fails, the node releases the checkpoint after its idle timeout.
	defer func() { _, _ = admin.EndBackup.CallNode(ctx, endpoint, export.ID) }()
	display, totalBytes := progress.NewDisplay(session.progressOutput), export.Manifest.SumSizes()
	var copiedBytes atomic.Int64
	manifest, err := backup.Save(ctx, directory, export.Manifest, func(ctx context.Context, file backup.File) io.Reader {
		return export.NewReader(file, func(request backup.BlockRequest) (backup.Block, error) {
			ctx, cancel := context.WithTimeout(ctx, backupBlockTimeout)
			defer cancel()
			block, err := admin.ReadBackupBlock.CallNode(ctx, endpoint, request)
			byteCount := copiedBytes.Add(int64(len(block.Data)))
			display.Update("copying", float64(byteCount)/float64(totalBytes), progress.FormatBytes(byteCount))
			return block, err
		})
	})
	if display.End(err == nil); err != nil {
		return err
	}
	return printResult(session, manifest, func(output io.Writer, manifest backup.Manifest) {
		fmt.Fprintf(output, "Saved %s from %s, at log index %d, in %s.\n", progress.FormatBytes(totalBytes), endpoint.Address, manifest.LogIndex, directory)
	})
}
