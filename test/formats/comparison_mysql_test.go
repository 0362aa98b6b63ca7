//go:build mysql

package formats

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

// Each request concerns a table whose rows differ, and the other release leads before a background comparison is due.
func TestRollingUpgradeLosesNoComparisonRequest(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"cutover", "rollback"} {
		for requesterIndex, requester := range []string{"this", "previous"} {
			t.Run(command+" after a request of "+requester+" release", func(t *testing.T) {
				m := startPreviousMigration(t)
				clustertest.Execute(t, m.source, "CREATE TABLE shop.documents (n INT, body JSON)", "INSERT INTO shop.documents VALUES (1, '[1]'), (2, '[2]')")
				// The first cascade requests a comparison of its child, and so does a change of a row that only JSON identifies.
				table, difference, request := "notes", "INSERT INTO shop.notes VALUES (NULL, 'unlogged')", "DELETE FROM shop.items ORDER BY id LIMIT 1"
				if m.runCommands("wait"); command == "rollback" {
					table, difference, request = "documents", "DELETE FROM shop.documents WHERE n = 2", "UPDATE shop.documents SET body = '[3]' WHERE n = 1"
					m.runCommands("cutover")
				}
				m.Nodes[0].Executable = clustertest.GetBinaryPath(t)
				clustertest.Restart(t, m.Nodes[0])
				transferLeadership := func(index int) {
					clustertest.WaitUntil(t, func() error {
						_, err := m.TryCLI("member", "transfer-leader", m.Nodes[index].Address)
						return err
					})
				}
				for _, index := range []int{1 - requesterIndex, requesterIndex} {
					transferLeadership(index)
					m.runCommands("verify")
					clustertest.WaitUntil(t, func() error {
						if tables := m.Status().Migration.UncheckedTables; len(tables) > 0 {
							return fmt.Errorf("unchecked tables: %v", tables)
						}
						return nil
					})
				}

				session, err := m.source.Conn(t.Context())
				require.NoError(t, err)
				clustertest.WaitUntil(t, func() (err error) { // The leader restores the fence.
					for _, statement := range []string{"SET sql_log_bin = 0", "SET GLOBAL super_read_only = OFF", "ALTER SCHEMA shop READ ONLY = 0", difference, "SET sql_log_bin = 1"} {
						if err == nil {
							_, err = session.ExecContext(t.Context(), statement)
						}
					}
					return err
				})
				require.NoError(t, session.Close())
				if command == "rollback" {
					clustertest.Execute(t, m.connectToLeader(), request)
				} else {
					clustertest.Execute(t, m.source, request)
					m.runCommands("wait")
				}
				transferLeadership(1 - requesterIndex)
				arguments := []string{"migrate", command}
				if command == "cutover" { // Otherwise the difference itself would cause a request.
					arguments = append(arguments, "--accept-unlogged-writes")
				}
				output, err := m.TryCLI(arguments...)
				require.Error(t, err)
				require.Contains(t, output+err.Error(), "the source and the cluster differ: `shop`.`"+table+"`")
			})
		}
	}
}
