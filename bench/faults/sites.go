package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	nearRoundTripTime, distantRoundTripTime = 1500 * time.Microsecond, 30 * time.Millisecond
	distantSite, noSite                     = 2, -1
)

// getSite puts the last node in the distant site, and alternates the others between the two near ones.
func (s settings) getSite(nodeIndex int) int {
	if nodeIndex == s.nodeCount-1 {
		return distantSite
	}
	return nodeIndex % 2
}

func (t *testbed) connectSites(lostSite int) error {
	return t.network.setConditions(t.nodeCount, func(from, to int) pathCondition {
		switch sites := []int{t.getSite(from), t.getSite(to)}; {
		case sites[0] == sites[1]:
			return pathCondition{}
		case slices.Contains(sites, lostSite):
			return pathCondition{lossFraction: 1}
		case slices.Contains(sites, distantSite):
			return pathCondition{delay: distantRoundTripTime / 2}
		}
		return pathCondition{delay: nearRoundTripTime / 2}
	})
}

// measureSites cuts off each of three sites. No zone is preferred, and the clients are in the near sites.
func measureSites(ctx context.Context, s settings, n *network) (failures error) {
	getZone := func(index int) string { return fmt.Sprint("site", s.getSite(index)) }
	for index, name := range []string{"sites, loss of the leader's", "sites, loss of the other near one", "sites, loss of the distant one"} {
		failures = errors.Join(failures, runOnTestbed(ctx, s, n, getZone, func(ctx context.Context, t *testbed) error {
			finish, err := t.startSiteTraffic(ctx)
			if err != nil {
				return err
			}
			return t.measureFault(ctx, name, finish, func(ctx context.Context, leaderIndex int) error {
				err := t.connectSites([]int{t.getSite(leaderIndex), 1 - t.getSite(leaderIndex), distantSite}[index])
				<-ctx.Done()
				return errors.Join(err, t.connectSites(noSite))
			})
		}))
	}
	return failures
}

// startSiteTraffic puts the leader in the distant site, and waits until it has left that.
func (t *testbed) startSiteTraffic(ctx context.Context) (finishFunc, error) {
	dataset, endpoints := t.newDataset(), t.cluster.Endpoints()
	if err := dataset.Populate(ctx, endpoints[0], nil); err != nil {
		return nil, err
	}
	if _, err := admin.TransferLeadership.Call(ctx, t.admin, admin.MemberRequest{Address: endpoints[t.nodeCount-1].Address}); err != nil {
		return nil, err
	}
	if err := t.connectSites(noSite); err != nil {
		return nil, err
	}
	var leader sqlclient.Endpoint
	err := poll.WaitUntil(ctx, func() error {
		index, _, err := t.findLeader(ctx)
		if leader = endpoints[index]; err == nil && t.getSite(index) == distantSite {
			return errors.New("the leader is in the distant site")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	ledger, faultTime := workload.NewLedger(dataset), time.Now().Add(t.warmUpDuration)
	run := dataset.Start(ctx, ledger, workload.Options{Endpoints: endpoints[:t.nodeCount-1], ClientCount: t.connectionCount, Rate: t.rate, SpreadClients: true})
	return func() (timeline, error) {
		run.Stop()
		computeMedian := func(startTime, endTime time.Time) float64 {
			var latencies []time.Duration
			for _, record := range ledger.History() {
				if record.Outcome == workload.Acknowledged && record.Address == leader.Address && record.CommitStart.After(startTime) && record.End.Before(endTime) {
					latencies = append(latencies, record.End.Sub(record.CommitStart))
				}
			}
			slices.Sort(latencies)
			return workload.GetQuantile(latencies, 0.5).Seconds() * 1000
		}
		if during := computeMedian(faultTime.Add(maxGap), faultTime.Add(t.faultDuration)); during > 0 {
			fmt.Printf("sites, median COMMIT on the leader: %.1f ms before the following loss, %.1f ms during it\n", computeMedian(time.Time{}, faultTime), during)
		}
		return listCommits(ledger.History()), t.checkNodes(ctx, dataset, ledger.History())
	}, nil
}
