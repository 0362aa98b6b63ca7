package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

// initQuietPeriod covers the delays of an ordinary first start, which are not printed.
const initQuietPeriod = 3 * time.Second

type initResult struct {
	ClusterID string `json:"cluster_id"`
	Leader    string `json:"leader"`
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster of running, empty nodes, once",
		Long: "Founds a cluster of the nodes' --peers, once all of them run with empty data directories.\n" +
			"It fails, and changes nothing, if one of them has a cluster. A node that joins or rejoins a cluster does not need it.",
		Example: "  transload init --cluster db1:4000,db2:4000,db3:4000",
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "time to wait for nodes that are still starting")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout must be positive, got %s", *timeout)
		}
		foundingContext, cancel := context.WithTimeoutCause(ctx, *timeout, fmt.Errorf("--timeout %s expired", *timeout))
		defer cancel()
		startTime, printedCause := time.Now(), ""
		clusterID, err := session.client.FoundCluster(foundingContext, func(cause error) {
			if time.Since(startTime) > initQuietPeriod && cause.Error() != printedCause {
				printedCause = cause.Error()
				fmt.Fprintln(session.progressOutput, "Still", printedCause)
			}
		})
		if err != nil {
			return err
		}
		status, err := session.client.WaitForLeader(ctx)
		if err != nil {
			return fmt.Errorf("cluster %s is founded, but its leader is unknown; see `transload status`: %w", clusterID, err)
		}
		return printResult(session, initResult{clusterID, status.Leader}, func(output io.Writer, result initResult) {
			fmt.Fprintf(output, "Founded cluster %s. Its leader is %s.\n", result.ClusterID, result.Leader)
		})
	})
}
