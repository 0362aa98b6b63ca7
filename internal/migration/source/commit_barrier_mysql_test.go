//go:build mysql

package source

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestSnapshotStartsAfterAnAbandonedGuard(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{"default": nil, "mysql57": {mysqltest.MySQL57}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, err := ParseURL(mysqltest.Start(t, options...).FormatURL())
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			snapshot, err := OpenSnapshot(ctx, config, SnapshotOptions{ConnectionCount: 1})
			require.NoError(t, err)
			defer snapshot.Close()
			connector := startConnector(ctx, config, 0)
			// retryStep opens a locker for each try, because its wait_timeout may expire on a slow machine.
			retryStep := func(step func(*snapshotStarter) error) error {
				return poll.WaitUntil(ctx, func() error {
					locker, err := connector.connect(ctx)
					if err != nil {
						return err
					}
					defer locker.Close()
					return step(&snapshotStarter{Snapshot: snapshot, connector: connector, locker: locker})
				})
			}

			// A leader that fails leaves its guard running.
			abandoned, err := Connect(ctx, config)
			require.NoError(t, err)
			require.NoError(t, retryStep(func(starter *snapshotStarter) error {
				_ = starter.startGuard(ctx, abandoned) // After a timeout, the statement runs too.
				return nil
			}))
			abandoned.Close()

			require.NoError(t, retryStep(func(starter *snapshotStarter) error { return starter.startBehindGlobalRequest(ctx, time.Second/2) }))
		})
	}
}
