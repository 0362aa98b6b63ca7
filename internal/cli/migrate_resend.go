package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
)

// addAllFlag adds --all, and requires either that or --tables.
func addAllFlag(command *cobra.Command, request *migration.RecopyRequest, usage string) {
	command.Flags().BoolVar(&request.IncludesAll, "all", false, usage)
	requireOwnTable(command, "all")
	command.MarkFlagsOneRequired("tables", "all")
}

func newResendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resend",
		Short:   "After a cutover, replace the rows that differ on the old source with the cluster's",
		Example: "  transload migrate resend --cluster db1:4000 --tables shop.orders,shop.items",
	}
	var request migration.RecopyRequest
	command.Flags().Var((*nameList)(&request.Tables), "tables", "`names` of tables, each as DATABASE.TABLE")
	addAllFlag(command, &request, "skip the transactions that the source lacks, as after a purge of the cluster's binlog, and replace every row that differs")
	requireOwnTable(command, "tables")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		return callAndPrint(ctx, session, admin.ResendTables, request, printMigrationStatus)
	})
}
