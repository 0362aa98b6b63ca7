//go:build mysql

package faults

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestMySQL57TakeoverAndRollbackUnderFaults(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, mysqltest.MySQL57, "--event-scheduler=ON")
	source := newMySQLSource(server)
	source.adapt = func(takeover *Takeover) {
		takeover.IsMySQL57, takeover.Injector = true, optionFileFence{takeover.Injector, server, "--super-read-only"}
	}
	require.NoError(t, runTakeover(t, *firstSeed, fullFaultSet, source))
}

// optionFileFence keeps option on in the server's options from the start of a cutover to the end of a rollback.
type optionFileFence struct {
	Injector
	server *mysqltest.Server
	option string
}

func (f optionFileFence) DisturbAttempt(ctx context.Context, phase migration.Phase, attempt func() error) error {
	f.server.AddOptions(f.option + "=ON")
	if err := f.Injector.DisturbAttempt(ctx, phase, attempt); err != nil || phase != migration.PhaseRollingBack {
		return err
	}
	f.server.AddOptions(f.option + "=OFF")
	// The server may have restarted with the option after the rollback had unfenced it.
	pool := f.server.Open("")
	defer pool.Close()
	return sqlclient.Execute(ctx, pool, "SET GLOBAL read_only = OFF")
}
