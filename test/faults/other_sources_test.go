//go:build mysql

package faults

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestMariaDBTakeoverAndRollbackUnderFaults(t *testing.T) {
	t.Parallel()
	require.NoError(t, runTakeover(t, *firstSeed, fullFaultSet, startMariaDBSource(t)))
}

// The source is MySQL, with the account and the procedures of RDS.
func TestManagedTakeoverAndRollbackUnderFaults(t *testing.T) {
	t.Parallel()
	require.NoError(t, runTakeover(t, *firstSeed, fullFaultSet, startManagedSource(t)))
}

// startMariaDBSource leaves root to the clients, so the fence must refuse a privileged account.
func startMariaDBSource(t *testing.T) sourceServer {
	server := mysqltest.Start(t, mysqltest.MariaDB, "--event-scheduler=ON")
	source := newMySQLSource(server)
	source.migrationUser = "migration"
	executeOnSource(t, source, mysqltest.ListMariaDBAccountStatements(source.migrationUser))
	source.adapt = func(takeover *Takeover) {
		takeover.IsMariaDB, takeover.Injector = true, optionFileFence{takeover.Injector, server, "--read-only"}
	}
	return source
}

func startManagedSource(t *testing.T) sourceServer {
	source := newMySQLSource(mysqltest.Start(t))
	source.migrationUser = "master"
	executeOnSource(t, source, append(mysqltest.ListManagedAccountStatements(source.migrationUser), mysqltest.ListManagedProcedureStatements()...))
	source.adapt = func(takeover *Takeover) {
		takeover.HasExternalFence, takeover.Injector = true, externalFence{takeover.Injector, source.Endpoint}
	}
	return source
}

func executeOnSource(t *testing.T, source sourceServer, statements []string) {
	pool := clustertest.Connect(t, source.Endpoint, "")
	defer pool.Close()
	pool.SetMaxOpenConns(1)
	clustertest.Execute(t, pool, statements...)
}

// externalFence is an operator who stops the source's writes before a cutover, and permits them after a rollback.
type externalFence struct {
	Injector
	source sqlclient.Endpoint
}

func (f externalFence) DisturbAttempt(ctx context.Context, phase migration.Phase, attempt func() error) error {
	execute := func(statements ...string) error {
		return poll.WaitUntil(ctx, func() error {
			pool := f.source.Open("")
			defer pool.Close()
			pool.SetMaxOpenConns(1)
			return sqlclient.Execute(ctx, pool, statements...)
		})
	}
	if phase == migration.PhaseCuttingOver {
		if err := execute("SET lock_wait_timeout = 1", "SET PERSIST super_read_only = ON"); err != nil {
			return err
		}
	}
	if err := f.Injector.DisturbAttempt(ctx, phase, attempt); err != nil || phase == migration.PhaseCuttingOver {
		return err
	}
	return execute("RESET PERSIST IF EXISTS super_read_only", "SET GLOBAL read_only = OFF")
}
