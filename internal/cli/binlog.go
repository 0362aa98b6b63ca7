package cli

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
)

func newBinlogCommand() *cobra.Command {
	return newGroupCommand("binlog", "Read the binlog files in a data directory", &cobra.Command{
		Use: "decompress FILE", Short: "Write a node's binlog file to standard output, in MySQL's format", Args: cobra.ExactArgs(1),
		Example: "  transload binlog decompress /var/lib/transload/binlog/binlog.000001 | mysqlbinlog --verbose -",
		RunE: func(command *cobra.Command, paths []string) error {
			plain, err := binlogfile.OpenPlain(vfs.Default, paths[0])
			if err != nil {
				return err
			}
			defer plain.Close()
			if byteCount, err := io.Copy(command.OutOrStdout(), plain); err != nil {
				return fmt.Errorf("decompress %s at position %d: %w", paths[0], byteCount, err)
			}
			return nil
		},
	})
}
