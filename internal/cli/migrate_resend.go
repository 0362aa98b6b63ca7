package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
)

func newResendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resend",
		Short:   "After a cutover, replace the rows of some tables on the old source with the cluster's",
		Example: "  transload migrate resend --cluster db1:4000 --tables shop.orders,shop.items",
	}
	var request migration.RecopyRequest
	command.Flags().Var((*nameList)(&request.Tables), "tables", "`names` of tables, each as DATABASE.TABLE; writes to each wait while it is read")
	requireFlags(command, "tables")
	requireOwnTable(command, "tables")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.ResendTables, request, printMigrationStatus)
	})
}
