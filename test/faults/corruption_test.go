package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/node/admin"
)

const (
	flippedFileCount      = 3
	directoryPollInterval = time.Millisecond
)

// corruptionFaults damage the files of one node. Nothing restarts or repairs it afterward.
var corruptionFaults = []fault{
	{"flip bytes at rest", 1, injection.flipBytesAtRest},
	{"flip bytes being written", 1, injection.flipBytesBeingWritten},
}

// injectCorruption damages one node, the leader if possible. Damage can stay latent beyond its round, so all
// rounds of a run together spare a majority.
func (n *nemesis) injectCorruption(ctx context.Context) error {
	victim, err := n.waitUntilWhole(ctx)
	if err != nil {
		return err
	}
	if len(n.corruptedNodes) < len(n.Nodes)/2 {
		n.corruptedNodes = append(n.corruptedNodes, victim)
	} else {
		victim = n.corruptedNodes[0]
	}
	fault := n.corruptionFaults[n.corruptionRandom.IntN(len(n.corruptionFaults))]
	injection := injection{n, maximumFaultDuration, n.corruptionRandom.IntN(2) == 0}
	n.logf("%s, node %d, variant %t", fault.name, victim, injection.variant)
	n.count(fault.name)
	if err := fault.inject(injection, ctx, []int{victim}); err != nil {
		return err
	}
	// The comparison reads every row, so the node finds the damage in data blocks that are not cached. Other damage stays latent.
	var recoveryError error
	err = poll.WaitUntil(ctx, func() (err error) {
		if _, recoveryError = n.waitUntilWhole(ctx); recoveryError == nil {
			_, err = n.Admin().CheckReplicas(ctx)
		}
		return err
	})
	return errors.Join(err, recoveryError)
}

// waitForRepairs returns once each corrupted node has passed a whole scrub. Until then, latent damage can restart it at any time.
func (n *nemesis) waitForRepairs(ctx context.Context) error {
	startTime := time.Now()
	err := poll.WaitUntil(ctx, func() error {
		return n.forEachNode(n.corruptedNodes, func(node *localcluster.Process) error {
			status, err := admin.GetStatus.CallNode(ctx, node.Endpoint, admin.Empty{})
			if reporter := status.Reporter; err != nil || reporter.LastScrubStart.After(startTime) && !reporter.IsCorrupt {
				return err
			}
			_, err = admin.RequestScrub.CallNode(ctx, node.Endpoint, admin.Empty{})
			return errors.Join(fmt.Errorf("%s has not passed a scrub", node.Address), err)
		})
	})
	if err == nil {
		_, err = n.waitUntilWhole(ctx)
	}
	return err
}

// moveCorruptedNodes returns nodes with the corrupted ones at index, where the old disks begin. Old and corrupt disks
// together must remain a minority.
func (n *nemesis) moveCorruptedNodes(nodes []int, index int) []int {
	corrupted := slices.Compact(slices.Sorted(slices.Values(n.corruptedNodes)))
	intact := slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return slices.Contains(corrupted, node) })
	return slices.Insert(intact, index, corrupted...)
}

// flipBytesAtRest damages files of a running node, or of one that is then started.
func (i injection) flipBytesAtRest(ctx context.Context, victims []int) (err error) {
	if i.variant {
		err = i.kill(ctx, victims...)
	}
	files := listFiles(i.Nodes[victims[0]].DataDirectory)
	for _, index := range i.corruptionRandom.Perm(len(files))[:min(flippedFileCount, len(files))] {
		err = errors.Join(err, i.flipByte(files[index], 0))
	}
	if i.variant {
		err = errors.Join(err, i.start(ctx, victims...))
	}
	return err
}

// flipBytesBeingWritten damages each file that appears or grows, once, in its new bytes.
func (i injection) flipBytesBeingWritten(ctx context.Context, victims []int) error {
	directory := i.Nodes[victims[0]].DataDirectory
	initialSizes, isFlipped := map[string]int64{}, map[string]bool{}
	for _, file := range listFiles(directory) {
		initialSizes[file.path] = file.size
	}
	ctx, cancel := context.WithTimeout(ctx, i.duration)
	defer cancel()
	for poll.Sleep(ctx, directoryPollInterval) == nil {
		for _, file := range listFiles(directory) {
			if file.size > initialSizes[file.path] && !isFlipped[file.path] {
				isFlipped[file.path] = true
				if err := i.flipByte(file, initialSizes[file.path]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

type sizedFile struct {
	path string
	size int64
}

// listFiles returns the non-empty files under directory, except those that the node deletes meanwhile.
func listFiles(directory string) (files []sizedFile) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, sizedFile{path, info.Size()})
		}
		return nil
	})
	return files
}

// flipByte inverts one byte at minimumOffset or later, unless the node has deleted or truncated the file.
func (i injection) flipByte(target sizedFile, minimumOffset int64) error {
	file, err := os.OpenFile(target.path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// File sizes depend on timing, so a seeded offset would reproduce nothing.
	offset := minimumOffset + rand.Int64N(target.size-minimumOffset)
	var content [1]byte
	if count, _ := file.ReadAt(content[:], offset); count == 0 {
		return nil
	}
	i.logf("flip byte %d of %d in %s", offset, target.size, target.path)
	_, err = file.WriteAt([]byte{^content[0]}, offset)
	return err
}
