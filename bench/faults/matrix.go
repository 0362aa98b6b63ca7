package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

const (
	maxGap          = 2 * time.Second
	maxRecoveryTime = 5 * time.Second
)

var roleNames = []string{"leader", "follower"}

func measureMatrix(ctx context.Context, s settings, n *network) (failures error) {
	for _, a := range activities {
		for _, f := range faults {
			for leaderDistance, role := range roleNames {
				if !slices.Contains(s.activities, a.name) || !slices.Contains(s.faults, f.name) || !slices.Contains(s.roles, role) ||
					f.name == sourcePartitionName && !a.usesSource || ctx.Err() != nil {
					continue
				}
				name := fmt.Sprintf("%s, %s, %s", a.name, f.name, role)
				err := runOnTestbed(ctx, s, n, nil, func(ctx context.Context, t *testbed) error {
					finish, err := a.start(ctx, t)
					if err != nil {
						return err
					}
					return t.measureFault(ctx, name, finish, func(ctx context.Context, leaderIndex int) error {
						return f.inject(ctx, t, (leaderIndex+leaderDistance)%t.nodeCount)
					})
				})
				if err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
				}
			}
		}
	}
	return failures
}

// measureFault prints how inject affects a running activity.
func (t *testbed) measureFault(ctx context.Context, name string, finish finishFunc, inject func(ctx context.Context, leaderIndex int) error) error {
	baseTime := time.Now().Add(t.warmUpDuration / 3)
	if err := poll.Sleep(ctx, t.warmUpDuration); err != nil {
		return err
	}
	leaderIndex, firstTerm, err := t.findLeader(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	endTime := startTime.Add(t.faultDuration)
	faulty, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	if err := inject(faulty, leaderIndex); err != nil {
		return err
	}
	_, lastTerm, leaderErr := t.findLeader(ctx)
	work, err := finish()
	if err := errors.Join(leaderErr, err); err != nil {
		return err
	}
	baseRate, gap := work.computeRate(baseTime, startTime), work.findLongestGap(startTime, endTime)
	recoveryTime, hasRecovered := work.findRecoveryTime(startTime, endTime, baseRate)
	recovery := "never"
	if hasRecovered {
		recovery = fmt.Sprintf("%.1f s", recoveryTime.Seconds())
	}
	fmt.Printf("%-40s gap %.2f s, 90%% after %s, elections %d, rate %.0f/s%s\n", name+":", gap.Seconds(), recovery, lastTerm-firstTerm, baseRate,
		formatMiss(gap > maxGap || !hasRecovered || recoveryTime > maxRecoveryTime))
	t.printRates(work, startTime, endTime, baseRate)
	return nil
}

func (t *testbed) printRates(work timeline, startTime, endTime time.Time, baseRate float64) {
	if t.logDirectory != "" {
		fmt.Printf("  percent of the rate in each second from %s:", startTime.Format("15:04:05.000"))
		for from := startTime; from.Before(endTime); from = from.Add(time.Second) {
			fmt.Printf(" %.0f", 100*work.computeRate(from, from.Add(time.Second))/baseRate)
		}
		fmt.Println()
	}
}

func formatMiss(isMiss bool) string {
	if isMiss {
		return "  MISS"
	}
	return ""
}
