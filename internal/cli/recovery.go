package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/node"
)

func newRestoreCommand(version string) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Make an empty data directory the first node of a new cluster, with the data of a backup or an archive",
		Long: "Verifies a backup or an archive and makes an empty data directory the first node of a new cluster.\n" +
			"It takes the flags with which that node will run. The other --peers join with empty directories.",
		Example: "  transload restore --config /etc/transload/transload.toml --input /backups/2027-01-07\n" +
			"  transload restore --data-dir drill --input s3://backups/orders --tables shop.orders --stop-before-time 2027-01-07T14:30:00Z",
	}
	var restoreFlags restoreFlags
	restoreFlags.register(command)
	return addNodeFlags(command, version, func(flags *serverFlags, command *cobra.Command) error {
		request, err := restoreFlags.resolve(command, flags.config.Password)
		if err != nil {
			return err
		}
		display := progress.NewDisplay(command.ErrOrStderr())
		request.ReportProgress = func(copiedBytes, totalBytes int64) {
			display.Update("restoring", float64(copiedBytes)/float64(totalBytes), progress.FormatBytes(copiedBytes))
		}
		restoration, err := node.Restore(command.Context(), flags.config, request)
		if display.End(err == nil); err != nil {
			return err
		}
		printRestoration(command.OutOrStdout(), restoration)
		printRecovery(command.OutOrStdout(), restoration.Recovery)
		return nil
	})
}

func newRecoverCommand(version string) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Make a stopped survivor the first node of a new cluster, after a majority is permanently lost",
		Long: "Makes a stopped node the first node of a new cluster. It takes the flags with which that node will run.\n" +
			"Use the survivor whose last log entry in `transload status` has the highest term, and then index, and stop all others first.",
		Example: "  transload recover --config /etc/transload/transload.toml --accept-data-loss",
	}
	isConfirmed := command.Flags().Bool("accept-data-loss", false, "confirm that acknowledged writes which this node lacks are lost")
	return addNodeFlags(command, version, func(flags *serverFlags, command *cobra.Command) error {
		if !*isConfirmed {
			return errors.New("recovery loses every acknowledged write that this node has not received, and commits those in its log " +
				"whose outcome was unknown; if a majority cannot be restarted, pass --accept-data-loss")
		}
		recovery, err := node.Recover(flags.config)
		if err == nil {
			printRecovery(command.OutOrStdout(), recovery)
		}
		return err
	})
}

func printRecovery(output io.Writer, recovery consensus.Recovery) {
	fmt.Fprintf(output, "This node is now the first member of a new cluster, with the data up to log index %d.\n", recovery.Index)
	if recovery.DroppedEntryCount > 0 {
		fmt.Fprintf(output, "%d later log entries were dropped, because a file that they need is missing.\n", recovery.DroppedEntryCount)
	}
	fmt.Fprintln(output, "Start it, then start the other nodes with empty data directories.")
	fmt.Fprintln(output, "It may wait for them, and for up to 45 s, before it serves. If it must serve alone, start it once with --trust-disk.")
}
