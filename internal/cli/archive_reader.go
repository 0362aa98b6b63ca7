package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/node/backup"
)

// newStoreCommand completes a command that reads a store without a cluster.
func newStoreCommand(command *cobra.Command, run func(context.Context, objectstore.Store, io.Writer) error) *cobra.Command {
	var keyPath string
	location := command.Flags().String("input", "", "`location` of the archive: a directory or s3://BUCKET/PREFIX")
	addEncryptionKeyFlag(command, &keyPath)
	requireFlags(command, "input")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := objectstore.ReadKey(keyPath)
		if err != nil {
			return err
		}
		store, err := objectstore.Open(*location, key)
		if err != nil {
			return fmt.Errorf("--input: %w", err)
		}
		return run(command.Context(), store, command.OutOrStdout())
	}
	return command
}

func newArchiveListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the backups, and the periods to which an archive restores",
		Example: "  transload archive list --input s3://backups/orders",
	}
	printsJSON := command.Flags().Bool("json", false, "print the result as JSON")
	return newStoreCommand(command, func(ctx context.Context, store objectstore.Store, output io.Writer) error {
		reader, err := archive.Open(ctx, store)
		if err != nil {
			return err
		}
		return printResult(&remote{output: output, printsJSON: *printsJSON}, reader.ListRanges(), printRanges)
	})
}

func printRanges(output io.Writer, ranges []archive.Range) {
	for _, covered := range ranges {
		fmt.Fprintf(output, "From %s to %s, with %s:\n", archive.FormatTime(covered.Start), archive.FormatTime(covered.End), cmp.Or(covered.GTIDs.String(), "no binlog"))
		for _, id := range covered.Backups {
			fmt.Fprintf(output, "  backup %d of %s, after GTID number %d\n", id.Generation, archive.FormatTime(id.Time), id.LastNumber)
		}
	}
}

func newArchiveVerifyCommand() *cobra.Command {
	return newStoreCommand(&cobra.Command{
		Use: "verify", Short: "Read an archive or a backup, and name each missing or corrupt object",
		Example: "  transload archive verify --input s3://backups/orders",
	}, func(ctx context.Context, store objectstore.Store, output io.Writer) error {
		reader, err := archive.Open(ctx, store)
		if errors.Is(err, archive.ErrNoArchive) {
			stored, backupErr := backup.Open(ctx, store)
			if backupErr != nil {
				return errors.Join(err, backupErr)
			}
			fmt.Fprintf(output, "The backup of %s has %s.\n", archive.FormatTime(stored.CreatedAt), progress.FormatBytes(stored.SumSizes()))
			err = stored.Verify(ctx)
		} else if err == nil {
			printRanges(output, reader.ListRanges())
			err = reader.Verify(ctx)
		}
		if err == nil {
			fmt.Fprintln(output, "Every object is intact.")
		}
		return err
	})
}

func newArchiveBinlogCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "binlog", Short: "Write an archive's transactions to standard output, as a binlog file",
		Example: "  transload archive binlog --input s3://backups/orders --backup 7 | mysqlbinlog --verbose -",
	}
	generation := command.Flags().Uint64("backup", 0, "start after the backup with this `number` (default: the oldest)")
	return newStoreCommand(command, func(ctx context.Context, store objectstore.Store, output io.Writer) error {
		reader, err := archive.Open(ctx, store)
		if err != nil {
			return err
		}
		return reader.WriteBinlog(ctx, output, *generation)
	})
}
