package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLatestServerAtTheSourceAddressIsCurrent(t *testing.T) {
	migration := &fixedRouteMigration{route: &Route{SourceAddress: "db:3306", SourceUUID: "first"}}
	p := New(Config{Migration: migration})
	requireCurrent := func(expectedUUID string) {
		t.Helper()
		for _, serverUUID := range []string{"first", "second", "third"} {
			require.Equal(t, serverUUID == expectedUUID, p.isOnCurrentSource(&sourceConn{address: "db:3306", serverUUID: serverUUID}), serverUUID)
		}
	}
	startTime := time.Now().Add(-time.Minute)
	requireCurrent("first")
	p.observeSource("second", startTime.Add(time.Second))
	requireCurrent("second")
	p.observeSource("first", startTime) // A slow login from before the failover.
	requireCurrent("second")
	migration.route = &Route{SourceAddress: "db:3306", SourceUUID: "third"}
	requireCurrent("third")
	require.False(t, p.isOnCurrentSource(&sourceConn{address: "other:3306", serverUUID: "third"}))
	require.False(t, p.isOnCurrentSource(nil))
}
