package node

import (
	"fmt"
	"os"

	"github.com/transload/transload/internal/consensus"
)

// Recover makes a stopped survivor of a cluster that lost its majority the first member of a new cluster.
func Recover(config Config) (recovery consensus.Recovery, err error) {
	n := newNode(config)
	if _, err := os.Stat(n.getPath(consensusDirectory)); err != nil {
		return recovery, fmt.Errorf("%s is not the data directory of a node: %w", n.DataDirectory, err)
	}
	if occupied := n.listOccupiedQuarantines(); len(occupied) > 0 {
		return recovery, fmt.Errorf("%s has an unfinished repair, so choose another survivor; if there is none, replace %s with the corrupt version in %s",
			n.DataDirectory, occupied[0].Path, occupied[0].GetDirectory())
	}
	err = n.runWithStorage(func() (err error) {
		recovery, err = consensus.ForceNewCluster(n.getConsensusConfig(), n.machine)
		return err
	})
	return recovery, err
}
