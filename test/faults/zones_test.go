package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// handoverAllowance lets a handover to a preferred zone begin before the next fault.
const handoverAllowance = 5 * time.Second

func getZone(nodeIndex int) string { return fmt.Sprint("zone", nodeIndex/2) }

// addZones adds a non-voter, and replaces the faults that assume that every node votes with changes of the preferred zone.
func addZones(faults faultSet) faultSet {
	const preferenceWeight = 4
	faults.faults = slices.DeleteFunc(faults.faults, func(fault fault) bool {
		return strings.HasSuffix(fault.name, "the quorum") || fault.name == "replace a member"
	})
	faults.faults = append(faults.faults, slices.Repeat([]fault{{"prefer another zone", 0, injection.preferZone}}, preferenceWeight)...)
	faults.nodeCount, faults.configure = faults.nodeCount+1, (*environment).configureZones
	return faults
}

// configureZones puts two nodes in each zone, and makes the last node a non-voter.
func (e *environment) configureZones(t *testing.T) {
	last := len(e.Nodes) - 1
	e.RunCLI("member", "remove", e.GetPeerAddress(last))
	require.NoError(t, errors.Join(e.kill(t.Context(), last), os.RemoveAll(e.Nodes[last].DataDirectory)))
	e.nonVoterAddress = e.GetPeerAddress(last)
	e.RunCLI("member", "add", "--non-voter", e.nonVoterAddress)
	for index, node := range e.Nodes {
		node.Arguments = append(node.Arguments, "--zone", getZone(index))
		clustertest.Restart(t, node)
	}
	require.NoError(t, e.setPreferredZone(clustertest.NewContext(t), getZone(0)))
}

func (e *environment) setPreferredZone(ctx context.Context, zone string) error {
	return poll.WaitUntil(ctx, func() error {
		_, err := admin.SetPreferredZones.Call(ctx, e.Admin(), []string{zone})
		return err
	})
}

func (i injection) preferZone(ctx context.Context, _ []int) error {
	voterIndex := int(i.duration) % (len(i.Nodes) - 1)
	return errors.Join(i.setPreferredZone(ctx, getZone(voterIndex)), poll.Sleep(ctx, handoverAllowance), i.hold(ctx))
}

func TestExtendedTakeoverInZones(t *testing.T) {
	runExtendedSeeds(t, func(t *testing.T, seed uint64, faults faultSet) {
		require.NoError(t, runTakeover(t, seed, addZones(faults), startUpstreamSource(t)))
	})
}
