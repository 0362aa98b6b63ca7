package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
)

// reversalTimeout is how long a switchover waits for the former primary to catch up.
const reversalTimeout = 10 * time.Second

func newStandbyCommand() *cobra.Command {
	return newGroupCommand("standby", "Keep a second cluster that follows this one", newStandbyStartCommand(), newSwitchoverCommand())
}

// newStandbyRequest defaults to the command's own password, because both clusters have the same accounts.
func newStandbyRequest(session *remote, url string) (migration.StandbyRequest, error) {
	config, err := source.ParseURL(url)
	config.Password = cmp.Or(config.Password, os.Getenv(sourcePasswordVariable), session.endpoints[0].Password)
	return migration.StandbyRequest{SourceURL: config.URL()}, err
}

func newStandbyStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "start", Short: "Make a restored cluster follow its original",
		Example: "  transload standby start --cluster west1:4000 --source 'mysql://root@east:4000?ssl-mode=verify-ca&ssl-ca=ca.crt'",
	}
	url := command.Flags().String("source", "", "`URL` of the primary: mysql://USER[:PASSWORD]@HOST:PORT[?ssl-mode=MODE&ssl-ca=FILE]")
	requireFlags(command, "source")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		request, err := newStandbyRequest(session, *url)
		if err != nil {
			return fmt.Errorf("--source: %w", err)
		}
		return callAndPrint(ctx, session, admin.StartStandby, request, printMigrationStatus)
	})
}

func newSwitchoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "switchover", Short: "Move writes to the standby without loss, and make the former primary its standby",
		Example: "  transload standby switchover --cluster west1:4000 --primary east1:4000 --reverse-source 'mysql://root@west:4000?ssl-mode=verify-ca&ssl-ca=ca.crt'",
	}
	var cutover migration.CutoverRequest
	var primaryAddresses nameList
	command.Flags().Var(&primaryAddresses, "primary", "SQL `addresses` of the primary, which must accept this command's account and CA")
	url := command.Flags().String("reverse-source", "", "`URL` at which the primary's nodes reach the standby")
	addFreezeTimeoutFlag(command, &cutover.Timeout)
	addExcludeFlag(command, &cutover.Exclusions)
	requireFlags(command, "primary", "reverse-source")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		reversal, err := newStandbyRequest(session, *url)
		if err != nil {
			return fmt.Errorf("--reverse-source: %w", err)
		}
		primary, err := connectToPrimary(ctx, session, primaryAddresses)
		if err != nil {
			return err
		}
		if cutover.AttemptNumber, err = session.client.ReadAttemptNumber(ctx); err != nil {
			return err
		}
		result, err := admin.CutOver.Call(ctx, session.client, cutover)
		if err != nil {
			return err
		}
		if _, err = admin.FinishMigration.Call(ctx, session.client, migration.FinishRequest{KeepsSourceReadable: true}); err == nil {
			_, err = admin.StartStandby.Call(ctx, primary, reversal)
		}
		if err != nil {
			return fmt.Errorf("writes have moved, but the former primary is only read-only and does not follow yet; fix this and repeat the command: %w", err)
		}
		// A stream that cannot start fails at once. One that merely lags needs no operator.
		waitContext, cancel := context.WithTimeout(ctx, reversalTimeout)
		defer cancel()
		if _, err := primary.WaitForCatchUp(waitContext, func(migration.Status) {}); err != nil && waitContext.Err() == nil {
			return fmt.Errorf("writes have moved, but the former primary does not follow: %w", err)
		}
		result.Notes = nil // They say that there is no way back.
		return printResult(session, result, func(output io.Writer, result migration.CutoverResult) {
			fmt.Fprintf(output, "This cluster accepts writes, after a freeze of %.0f ms. The former primary follows it.\n", 1000*result.FreezeSeconds)
		})
	})
}

// connectToPrimary returns a client of the cluster at addresses, if the cluster of session follows all of it.
func connectToPrimary(ctx context.Context, session *remote, addresses []string) (*admin.Client, error) {
	if err := validateAddresses("primary", addresses...); err != nil {
		return nil, err
	}
	endpoints := slices.Repeat([]sqlclient.Endpoint{session.endpoints[0]}, len(addresses))
	for index, address := range addresses {
		endpoints[index].Address = address
	}
	client := admin.NewClient(endpoints)
	primary, err := admin.GetStandbyRelation.Call(ctx, client, admin.Empty{})
	if err != nil {
		return nil, fmt.Errorf("--primary: %w", err)
	}
	switch standby, err := admin.GetStandbyRelation.Call(ctx, session.client, admin.Empty{}); {
	case err != nil:
		return nil, err
	case standby.SourceUUID != primary.ServerUUID:
		return nil, errors.New("--cluster is not a standby of --primary")
	case standby.IsPartial:
		return nil, errors.New("--cluster has only a part of the primary's data, so the primary could not follow it; use `transload migrate cutover`")
	}
	return client, nil
}
