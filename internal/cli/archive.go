package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/node/backup"
)

func newArchiveCommand() *cobra.Command {
	return newGroupCommand("archive", "Keep backups and all later changes outside the cluster",
		newArchiveEnableCommand(),
		newRemoteCommand(&cobra.Command{
			Use: "disable", Short: "Stop writing to the archive, and leave its objects", Example: "  transload archive disable --cluster db1:4000",
		}, func(ctx context.Context, session *remote) error {
			return callAndPrint(ctx, session, admin.DisableArchive, admin.Empty{}, printArchiveStatus)
		}),
		newRemoteCommand(&cobra.Command{
			Use: "status", Short: "Show the archive's lag, last backup and errors", Example: "  transload archive status --cluster db1:4000 --json",
		}, func(ctx context.Context, session *remote) error {
			status, err := session.client.WaitForKnownPhase(ctx)
			if err != nil {
				return err
			}
			return printResult(session, status.Archive, printArchiveStatus)
		}),
		newArchiveListCommand(), newArchiveVerifyCommand(), newArchiveBinlogCommand())
}

func newArchiveEnableCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "enable", Short: "Start the archive, or change its settings",
		Example: "  transload archive enable --cluster db1:4000 --to s3://backups/orders",
	}
	setting, flags := archive.Setting{BackupBytesPerSecond: backup.DefaultBytesPerSecond}, command.Flags()
	flags.StringVar(&setting.Location, "to", "", "`location` of the archive: s3://BUCKET/PREFIX, or a directory that all nodes share")
	flags.DurationVar(&setting.ShipInterval, "ship-interval", 10*time.Second, "time between uploads of the binlog")
	flags.DurationVar(&setting.BackupInterval, "backup-interval", 24*time.Hour, "time between backups")
	flags.DurationVar(&setting.Retention, "archive-retention", 7*24*time.Hour, "age of the oldest state that stays restorable")
	flags.Var((*byteSize)(&setting.BackupBytesPerSecond), "backup-rate", backupRateUsage)
	isUnencrypted := addNoEncryptionFlag(command)
	requireFlags(command, "to")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		claim, err := admin.ClaimArchive.Call(ctx, session.client, archive.ClaimRequest{Setting: setting, AllowsNoEncryption: *isUnencrypted})
		if err != nil {
			return err
		}
		if err := probeArchive(ctx, session, claim); err != nil {
			return err
		}
		return callAndPrint(ctx, session, admin.EnableArchive, claim, printArchiveStatus)
	})
}

// probeArchive fails if a member could not continue the archive as the leader.
func probeArchive(ctx context.Context, session *remote, claim archive.Claim) error {
	status, err := session.client.WaitForLeader(ctx)
	for _, member := range status.Nodes {
		endpoint := session.endpoints[0]
		endpoint.Address = member.SQLAddress
		_, err := admin.ProbeArchive.CallLiveNode(ctx, endpoint, claim)
		if _, isRejection := errors.AsType[*admin.RejectionError](err); isRejection {
			return fmt.Errorf("member %s cannot use the archive: %w", member.SQLAddress, err)
		} else if err != nil {
			fmt.Fprintf(session.progressOutput, "Warning: the access of member %s was not checked: %v\n", cmp.Or(member.SQLAddress, member.PeerAddress), err)
		}
	}
	return err
}

func printArchiveStatus(output io.Writer, status *archive.Status) {
	if status == nil {
		fmt.Fprintln(output, "The archive is disabled.")
		return
	}
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintf(table, "Archive:\t%s\n", status.Location)
	fmt.Fprintf(table, "Settings:\tbinlog every %s, backup every %s, retention %s, encrypted: %t\n", status.ShipInterval, status.BackupInterval, status.Retention, status.IsEncrypted)
	if status.LastBackup == nil {
		fmt.Fprintln(table, "Restores to:\tnothing until the first backup is complete")
	} else if status.RecoveryTime.IsZero() {
		fmt.Fprintln(table, "Restores to:\tno certain time until the next backup is complete")
	} else {
		fmt.Fprintf(table, "Restores to:\t%s, %.0f s ago\n", archive.FormatTime(status.RecoveryTime), status.LagSeconds)
		fmt.Fprintf(table, "Last backup:\t%s, number %d\n", archive.FormatTime(status.LastBackup.Time), status.LastBackup.Generation)
	}
	if status.FollowsSource {
		fmt.Fprintln(table, "Mode:\tthe cluster follows a source, so frequent backups replace the binlog")
	}
	if status.BackupTotalBytes > 0 {
		fmt.Fprintf(table, "Running backup:\t%s of %s\n", progress.FormatBytes(status.BackupSavedBytes), progress.FormatBytes(status.BackupTotalBytes))
	}
	if gap := status.LastGap; gap != nil {
		end := "the next backup"
		if !gap.End.IsZero() {
			end = archive.FormatTime(gap.End)
		}
		fmt.Fprintf(table, "Last gap:\tfrom %s until %s: %s\n", archive.FormatTime(gap.Start), end, gap.Cause)
	}
	if status.Error != "" {
		fmt.Fprintf(table, "Error:\t%s\n", status.Error)
	}
}
