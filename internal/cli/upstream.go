package cli

import (
	"github.com/spf13/cobra"
)

func newUpstreamCommand(version string) *cobra.Command {
	command := &cobra.Command{
		Use:     "upstream",
		Short:   "Run a single server that acts as a MySQL source, with a row binlog and GTIDs",
		Example: "  transload upstream --data-dir upstream --listen 127.0.0.1:3307 --retention 24h",
	}
	var flags serverFlags
	flags.register(command, version)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := flags.resolve(command.ErrOrStderr()); err != nil {
			return err
		}
		return flags.run(command)
	}
	return command
}
