// Package cli defines the transload commands.
package cli

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
)

// NewRootCommand returns the transload command.
func NewRootCommand(version string) *cobra.Command {
	root := &cobra.Command{
		Use:   "transload",
		Short: "A MySQL-compatible, replicated database that takes over live from MySQL",
		Example: `  transload demo
  export TRANSLOAD_PASSWORD=secret
  transload cluster up --data-dir data --base-port 4000
  transload migrate start --cluster 127.0.0.1:4000 --source mysql://migrator@127.0.0.1:3306
  transload migrate wait --cluster 127.0.0.1:4000
  transload migrate cutover --cluster 127.0.0.1:4000`,
		Version:       version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	var configPath string
	root.PersistentFlags().StringVar(&configPath, "config", "", "TOML `file` with defaults for flags, by flag name")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		configErr := applyConfigFile(command, configPath)
		return cmp.Or(validatePathFlags(command), configErr)
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(), newClusterCommand(), newNodeCommand(version), newUpstreamCommand(version),
		newInitCommand(), newStatusCommand(), newMigrateCommand(), newMemberCommand(), newCertificatesCommand(),
		newBackupCommand(), newArchiveCommand(), newBinlogCommand(), newStandbyCommand(), newRestoreCommand(version), newRecoverCommand(version),
		&cobra.Command{
			Use: "version", Short: "Print the version", Args: cobra.NoArgs,
			Run: func(command *cobra.Command, _ []string) {
				fmt.Fprintf(command.OutOrStdout(), "transload %s (%s, %s/%s)\n", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			},
		},
	)
	return root
}

// newGroupCommand returns a command that only has subcommands. Without a Run function, cobra
// would exit with status 0 for a misspelled subcommand.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
