package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/node/admin"
)

// initQuietPeriod covers the delays of an ordinary first start, which are not printed.
const initQuietPeriod = 3 * time.Second

type initResult struct {
	ClusterID string `json:"cluster_id"`
	Leader    string `json:"leader"`
	// IsFounded is false if the cluster existed before the command.
	IsFounded bool `json:"founded"`
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster of running, empty nodes, unless they have one",
		Long: "Founds a cluster of the nodes' --peers, once all of them run with empty data directories.\n" +
			"If one of them has a cluster, it changes nothing, and succeeds once that has a leader. A node that joins or rejoins a cluster does not need it.",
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
		isFounded, outcome := err == nil, "cluster "+clusterID+" is founded"
		if errors.Is(err, admin.ErrClusterExists) {
			outcome = err.Error()
		} else if err != nil {
			return err
		}
		status, err := session.client.WaitForLeader(ctx)
		if err != nil {
			return fmt.Errorf("%s, but its leader is unknown; see `transload status`: %w", outcome, err)
		}
		return printResult(session, initResult{status.Reporter.ClusterID, status.Leader, isFounded}, func(output io.Writer, result initResult) {
			if result.IsFounded {
				fmt.Fprintf(output, "Founded cluster %s. Its leader is %s.\n", result.ClusterID, result.Leader)
			} else {
				fmt.Fprintf(output, "Cluster %s already exists, and nothing was changed. Its leader is %s.\n", result.ClusterID, result.Leader)
			}
		})
	})
}
