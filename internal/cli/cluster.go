package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/cli/localcluster"
)

const (
	layoutFileName = "cluster.json"
	clusterTimeout = 3 * time.Minute
)

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Run a cluster on this machine", newClusterUpCommand(), newClusterDownCommand())
}

func newClusterUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "up [-- NODE_FLAGS]",
		Short:   "Start the nodes that are not running, in the background, and wait for a leader",
		Example: "  transload cluster up --data-dir data --nodes 5 --base-port 4000 -- --memory 1GiB",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(command, arguments)
		},
	}
	var directory, passwordPath string
	var requested localcluster.Layout
	addDataDirectoryFlag(command, &directory)
	addPasswordFlag(command, &passwordPath)
	command.Flags().IntVar(&requested.NodeCount, "nodes", 5, "number of nodes")
	command.Flags().IntVar(&requested.BasePort, "base-port", defaultSQLPort, "SQL `port` of node 0; the cluster uses ports below this one plus 100")
	command.RunE = func(command *cobra.Command, nodeArguments []string) error {
		directory, err := filepath.Abs(directory)
		if err != nil {
			return err
		}
		password, err := readPassword(passwordPath, secret.PasswordVariable)
		if err != nil {
			return err
		}
		layout, err := readLayout(directory)
		if errors.Is(err, fs.ErrNotExist) {
			layout, err = requested, writeLayout(directory, requested)
		}
		if err != nil {
			return err
		}
		if command.Flags().Changed("nodes") && requested.NodeCount != layout.NodeCount ||
			command.Flags().Changed("base-port") && requested.BasePort != layout.BasePort {
			return fmt.Errorf("the cluster in %s was created with --nodes %d --base-port %d", directory, layout.NodeCount, layout.BasePort)
		}
		if password == "" {
			isNew := !localcluster.Launcher{}.NewCluster(directory, layout).HasDataDirectories()
			if password, err = findGeneratedPassword(command, directory, isNew); err != nil {
				return err
			}
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		nodeArguments = append([]string{"--single-machine"}, nodeArguments...)
		cluster := localcluster.Launcher{Executable: executable, Password: password, Detached: true}.NewCluster(directory, layout, nodeArguments...)
		ctx, cancel := context.WithTimeout(command.Context(), clusterTimeout)
		defer cancel()
		if err := cluster.Up(ctx); err != nil {
			return fmt.Errorf("%w\n`transload cluster down` stops the nodes that did start", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Cluster: %s\nStatus page: http://%s/\n", cluster.FormatAddresses(), layout.GetHTTPAddress(0))
		return nil
	}
	return command
}

// findGeneratedPassword returns "" for an existing cluster whose password was given by its creator.
func findGeneratedPassword(command *cobra.Command, directory string, isNew bool) (string, error) {
	path := filepath.Join(directory, secret.PasswordFileName)
	if _, err := os.Stat(path); err != nil && !isNew {
		return "", nil
	}
	fmt.Fprintf(command.OutOrStdout(), "The password of root is in %s. Pass it with --password-file or $%s.\n", path, secret.PasswordVariable)
	return secret.ReadOrGenerate(path)
}

func newClusterDownCommand() *cobra.Command {
	command := &cobra.Command{Use: "down", Short: "Stop the nodes, keeping their data", Args: cobra.NoArgs}
	var directory string
	addDataDirectoryFlag(command, &directory)
	command.RunE = func(command *cobra.Command, _ []string) error {
		layout, err := readLayout(directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), clusterTimeout)
		defer cancel()
		return localcluster.Launcher{}.NewCluster(directory, layout).Down(ctx)
	}
	return command
}

func readLayout(directory string) (localcluster.Layout, error) {
	var layout localcluster.Layout
	content, err := os.ReadFile(filepath.Join(directory, layoutFileName))
	if err == nil {
		err = json.Unmarshal(content, &layout)
	}
	if err != nil {
		return layout, fmt.Errorf("read the local cluster in %s: %w", directory, err)
	}
	return layout, layout.Validate()
}

func writeLayout(directory string, layout localcluster.Layout) error {
	if err := layout.Validate(); err != nil {
		return err
	}
	if err := layout.CheckPortsAreFree(); err != nil {
		return err
	}
	content, err := json.Marshal(layout)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, layoutFileName), content, 0o600)
}
