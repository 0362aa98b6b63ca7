package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/cutover"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/node/admin"
)

const sourcePasswordVariable = "TRANSLOAD_SOURCE_PASSWORD"

func newMigrateCommand() *cobra.Command {
	return newGroupCommand("migrate", "Take over from a MySQL server",
		newCheckCommand(), newStartCommand(), newMigrationStatusCommand(), newWaitCommand(), newPauseCommand(),
		newResumeCommand(), newThrottleCommand(), newVerifyCommand(), newCutoverCommand(), newAbortCommand(), newRollbackCommand(),
		newRecopyCommand(), newResendCommand(), newPromoteCommand(), newProxyCommand(), newFinishCommand(),
	)
}

type sourceFlags struct{ url, loadFromURL, passwordPath string }

func (f *sourceFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "source", "", "`URL` of the source: mysql://USER[:PASSWORD]@HOST:PORT[?ssl-mode=MODE&ssl-ca=FILE]")
	command.Flags().StringVar(&f.loadFromURL, "load-from", "", "`URL` of a replica or restored backup to copy from, or "+migration.NoReplica+
		"; its password defaults to that of the source's file or variable")
	command.Flags().StringVar(&f.passwordPath, "source-password-file", "", "`file` with the source's password, in place of $"+sourcePasswordVariable)
}

// resolveURLs returns URLs that need no file or variable of this machine.
func (f *sourceFlags) resolveURLs() (sourceURL, loadFromURL string, err error) {
	if sourceURL, err = f.resolveURL(f.url, f.passwordPath != ""); err != nil || f.loadFromURL == migration.NoReplica {
		return sourceURL, f.loadFromURL, err
	}
	if loadFromURL, err = f.resolveURL(f.loadFromURL, false); err != nil {
		err = fmt.Errorf("--load-from: %w", err)
	}
	return sourceURL, loadFromURL, err
}

func (f *sourceFlags) resolveURL(url string, replacesPassword bool) (string, error) {
	if url == "" {
		return "", nil
	}
	config, err := source.ParseURL(url)
	if err == nil && (config.Password == "" || replacesPassword) {
		config.Password, err = readPassword(f.passwordPath, sourcePasswordVariable)
	}
	return config.URL(), err
}

// newStartRequestCommand completes command with the flags that `check` and `start` share.
func newStartRequestCommand(command *cobra.Command, run func(context.Context, *remote, migration.StartRequest) error) *cobra.Command {
	var sourceFlags sourceFlags
	var request migration.StartRequest
	sourceFlags.register(command)
	command.Flags().Var((*nameList)(&request.Databases), "databases", "`names` of the databases to migrate (default: all user databases)")
	command.Flags().Var((*nameList)(&request.ExcludedTables), "exclude-tables", "`names` of tables and views to leave on the source, each as DATABASE.TABLE")
	command.Flags().BoolVar(&request.StoresUnencrypted, "store-unencrypted", false, "accept tables that the source encrypts at rest; the cluster does not")
	command.Flags().StringVar(&request.DumpPath, "dump", "", "load this mysqldump file or mydumper directory, a `path` on the nodes, in place of a snapshot")
	command.Flags().Var((*byteSize)(&request.MaxBytesPerSecond), "max-rate", "bytes per second to read from the source (default: unlimited)")
	addExcludeFlag(command, &request.Exclusions)
	requireFlags(command, "source")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) (err error) {
		if request.SourceURL, request.LoadFromURL, err = sourceFlags.resolveURLs(); err != nil {
			return err
		}
		if request.DumpPath != "" {
			if request.DumpPath, err = filepath.Abs(request.DumpPath); err != nil {
				return err
			}
		}
		return run(ctx, session, request)
	})
}

func addExcludeFlag(command *cobra.Command, exclusions *[]string) {
	command.Flags().Var((*nameList)(exclusions), "exclude", "accept that the cluster lacks these `items`, such as event:shop.purge; a refusal prints each value")
}

func newCheckCommand() *cobra.Command {
	return newStartRequestCommand(&cobra.Command{
		Use:     "check",
		Short:   "List what must be fixed before a migration can start",
		Example: "  transload migrate check --cluster db1:4000 --source mysql://migrator@old-db:3306",
	}, func(ctx context.Context, session *remote, request migration.StartRequest) error {
		report, err := admin.CheckMigration.Call(ctx, session.client, request)
		if err == nil {
			err = printResult(session, report, printPreflightReport)
		}
		if err == nil && report.Err() != nil {
			return errors.New("the migration cannot start until the errors above are fixed")
		}
		return err
	})
}

func newStartCommand() *cobra.Command {
	return newStartRequestCommand(&cobra.Command{
		Use:   "start",
		Short: "Check the source, then record a migration that loads and follows it",
		Example: `  TRANSLOAD_SOURCE_PASSWORD=secret transload migrate start --cluster db1:4000 \
    --source 'mysql://migrator@old-db:3306?ssl-mode=verify-ca&ssl-ca=ca.pem' --databases orders,billing --max-rate 200MB`,
	}, func(ctx context.Context, session *remote, request migration.StartRequest) error {
		return callAndPrint(ctx, session, admin.StartMigration, request, printMigrationStatus)
	})
}

func newMigrationStatusCommand() *cobra.Command {
	return newRemoteCommand(&cobra.Command{Use: "status", Short: "Show the phase, progress and lag"},
		func(ctx context.Context, session *remote) error {
			status, err := session.client.WaitForLeader(ctx)
			if err != nil {
				return err
			}
			return reportMigrationStatus(session, status.Migration)
		})
}

// reportMigrationStatus prints status, and returns an error if the operator must act.
func reportMigrationStatus(session *remote, status migration.Status) error {
	switch err := printResult(session, status, printMigrationStatus); {
	case err != nil:
		return err
	case status.Failure != "":
		return errors.New("the migration has stopped")
	case status.RecopyCommand != "":
		return errors.New("a table differs from its source. To copy it again, run: " + status.RecopyCommand)
	default:
		return nil
	}
}

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{Use: "wait", Short: "Show progress until the lag is under one second"}
	timeout := command.Flags().Duration("timeout", 0, "fail after this long (default: never)")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		display := progress.NewDisplay(session.progressOutput)
		status, err := session.client.WaitForCatchUp(ctx, display.NewMigrationObserver())
		display.End(err == nil)
		if err != nil {
			return err
		}
		return reportMigrationStatus(session, status)
	})
}

func newPauseCommand() *cobra.Command {
	return newRemoteCommand(&cobra.Command{Use: "pause", Short: "Stop reading from the source until `migrate resume`"}, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.PauseMigration, admin.Empty{}, printMigrationStatus)
	})
}

func newFinishCommand() *cobra.Command {
	command := &cobra.Command{Use: "finish", Short: "End the reverse stream, take the old source offline, and forget its credentials"}
	var request migration.FinishRequest
	command.Flags().BoolVar(&request.KeepsSourceReadable, "keep-source-readable", false, "do not set offline_mode on the old source, whose clients then read stale rows")
	command.Flags().BoolVar(&request.AcceptsStaleReads, "accept-stale-reads", false, "finish although accounts with a global SELECT can go on reading an old source that keeps other data")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.FinishMigration, request, printMigrationStatus)
	})
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume",
		Short:   "Continue a paused or stopped migration, optionally from a promoted replica of the source",
		Example: "  transload migrate resume --cluster db1:4000 --source mysql://migrator@old-replica:3306",
	}
	var sourceFlags sourceFlags
	sourceFlags.register(command)
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		url, loadFromURL, err := sourceFlags.resolveURLs()
		if err != nil {
			return err
		}
		return callAndPrint(ctx, session, admin.ResumeMigration, migration.ResumeRequest{SourceURL: url, LoadFromURL: loadFromURL}, printMigrationStatus)
	})
}

func newThrottleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "throttle",
		Short:   "Change the limits on reads from the source",
		Example: "  transload migrate throttle --cluster db1:4000 --max-rate 50MB\n  transload migrate throttle --cluster db1:4000 --min-rate 100MB",
	}
	var maximum migration.ThrottleRequest
	var minimum migration.MinimumRateRequest
	command.Flags().Var((*byteSize)(&maximum.MaxBytesPerSecond), "max-rate", "bytes per second; 0 is unlimited")
	command.Flags().Var((*byteSize)(&minimum.MinBytesPerSecond), "min-rate", "bytes per second to read even if that slows the source's application; 0 restores 4MB")
	command.MarkFlagsOneRequired("max-rate", "min-rate")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) (err error) {
		var status migration.Status
		if command.Flags().Changed("min-rate") {
			status, err = admin.SetMinimumRate.Call(ctx, session.client, minimum)
		}
		if err == nil && command.Flags().Changed("max-rate") {
			status, err = admin.ThrottleMigration.Call(ctx, session.client, maximum)
		}
		if err != nil {
			return err
		}
		return printResult(session, status, printMigrationStatus)
	})
}

func newRecopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "recopy",
		Short:   "Copy the rows that differ from the source again, in some tables or in all",
		Example: "  transload migrate recopy --cluster db1:4000 --tables shop.orders,shop.items",
	}
	var request migration.RecopyRequest
	command.Flags().Var((*nameList)(&request.Tables), "tables", "`names` of tables and views, each as DATABASE.TABLE; their cascades add further tables")
	addAllFlag(command, &request, "compare everything at the source's present position, and copy what differs, as after a purge of its binlog; reads fail meanwhile")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.RecopyTables, request, printMigrationStatus)
	})
}

func newVerifyCommand() *cobra.Command {
	command, request := &cobra.Command{Use: "verify", Short: "Compare every row with the source, while both keep running"}, comparison.NewVerifyRequest()
	command.Flags().Bool("from-source", false, "has no effect, because the source is always read")
	return newRemoteCommand(command,
		func(ctx context.Context, session *remote) error {
			report, err := admin.VerifyMigration.Call(ctx, session.client, request)
			if err == nil {
				err = printResult(session, report, printVerifyReport)
			}
			if err == nil && len(report.ListDifferences()) > 0 {
				return errors.New("the cluster differs from the source")
			} else if err == nil && !report.IsEqual {
				return errors.New("the cluster may differ from the source")
			}
			return err
		})
}

func newCutoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cutover",
		Short:   "Fence the source and enable writes on the cluster",
		Example: "  transload migrate cutover --cluster db1:4000 --timeout 5s",
	}
	var request migration.CutoverRequest
	addExcludeFlag(command, &request.Exclusions)
	addFreezeTimeoutFlag(command, &request.Timeout)
	command.Flags().BoolVar(&request.ExternalFence, "external-fence", false, "all writes to the source have been stopped by other means")
	command.Flags().BoolVar(&request.SourceRestartsReadOnly, "source-restarts-read-only", false, "the option file of the source has super_read_only=ON (MySQL 5.7) or read_only=ON (MariaDB)")
	command.Flags().BoolVar(&request.NoReverseStream, "no-reverse-stream", false, "do not make the source follow the cluster; there is then no rollback")
	command.Flags().StringVar(&request.ReverseAuthorityPath, "reverse-tls-ca", "",
		"`path` on the source's machine of the CA certificate with which it verifies the nodes (default: its ssl_ca, except on loopback)")
	command.Flags().BoolVar(&request.SkipsReverseVerification, "reverse-tls-skip-verify", false, "without --reverse-tls-ca, let the source follow nodes that it has not verified")
	command.Flags().BoolVar(&request.AcceptsRejectedStatements, "accept-refused-statements", false, "cut over although the cluster refuses statements that have run on the source")
	command.Flags().BoolVar(&request.AcceptsUnloggedWrites, "accept-unlogged-writes", false, "do not compare the tables again after a session on the source has set sql_log_bin")
	requireOwnTable(command, "external-fence", "source-restarts-read-only", "accept-refused-statements", "accept-unlogged-writes")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) (err error) {
		if request.AttemptNumber, err = session.client.ReadAttemptNumber(ctx); err != nil {
			return err
		}
		return callAndPrint(ctx, session, admin.CutOver, request, printCutoverResult)
	})
}

func newAbortCommand() *cobra.Command {
	command := &cobra.Command{Use: "abort", Short: "Abort the running cutover attempt or, if there is none, the migration"}
	var request migration.AbortRequest
	command.Flags().BoolVar(&request.Discard, "discard", false, "also drop the copied databases and the recorded position")
	command.Flags().BoolVar(&request.SourceIsStopped, "source-is-stopped", false, "end an attempt without unfencing the source, which is lost")
	requireOwnTable(command, "discard", "source-is-stopped")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.AbortMigration, request, printMigrationStatus)
	})
}

func newRollbackCommand() *cobra.Command {
	command := &cobra.Command{Use: "rollback", Short: "Fence the cluster and make the source writable again, with all writes"}
	var request migration.RollbackRequest
	addFreezeTimeoutFlag(command, &request.Timeout)
	return newRemoteCommand(command, func(ctx context.Context, session *remote) (err error) {
		if request.AttemptNumber, err = session.client.ReadAttemptNumber(ctx); err != nil {
			return err
		}
		return callAndPrint(ctx, session, admin.RollBack, request, printMigrationStatus)
	})
}

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Enable writes on the cluster after the loss of the source",
		Long:  "Enables writes on the cluster without the source. If the source may accept writes, it refuses and names the flag that it needs.",
	}
	var request migration.PromoteRequest
	command.Flags().BoolVar(&request.SourceIsStopped, "source-is-stopped", false, "the source's process has ended; accept the loss of writes that it has not reported")
	command.Flags().BoolVar(&request.ExternalFence, "external-fence", false, "no client can write to the source, even after a restart; accept the loss of writes that it has not reported")
	command.Flags().BoolVar(&request.AcceptsDifferences, "accept-differences", false, "accept tables that are invalid, unchecked or different from the source's")
	command.Flags().BoolVar(&request.AcceptsDataLoss, "accept-data-loss", false, "accept the loss of transactions that the source is known to have had, or that the leader could not see")
	requireOwnTable(command, "source-is-stopped", "external-fence", "accept-differences", "accept-data-loss")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.Promote, request, printPromotionResult)
	})
}

func addFreezeTimeoutFlag(command *cobra.Command, timeout *time.Duration) {
	command.Flags().DurationVar(timeout, "timeout", cutover.DefaultTimeout, "abort the attempt and lift the fence after this long")
	requireOwnTable(command, "timeout")
}
