package source

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/gtid"
)

// startWithEqualSets starts the readers of a Transload source, which must take no lock there. Each transaction shows its own GTID set.
// If commits never pause, the snapshot keeps only the readers that have the most common set.
func (s *snapshotStarter) startWithEqualSets(ctx context.Context) error {
	minimumSet, err := s.locker.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	// A local read in a READ ONLY transaction takes no metadata lock. Its node may lag, which minimumSet reveals.
	if err := s.executeOnReaders(ctx, "SET SESSION transload_read_consistency = 'local'"); err != nil {
		return err
	}
	for startTime := time.Now(); ; {
		if err := s.startTransactions(ctx); err != nil {
			return err
		}
		sets := make([]gtid.Set, len(s.readers))
		err := runConcurrently(len(sets), func(i int) (err error) {
			sets[i], err = s.readers[i].ReadExecutedGTIDSet(ctx)
			return err
		})
		if err != nil {
			return err
		}
		var selected []*Conn
		for _, candidate := range sets {
			var equal []*Conn
			for i, set := range sets {
				if set.Equal(candidate) && set.ContainsSet(minimumSet) {
					equal = append(equal, s.readers[i])
				}
			}
			if len(equal) > len(selected) {
				selected, s.GTIDSet = equal, candidate
			}
		}
		if len(selected) == len(s.readers) || len(selected) > 0 && time.Since(startTime) > lockFreeTimeout {
			for _, reader := range s.readers {
				if !slices.Contains(selected, reader) {
					reader.Close()
				}
			}
			s.readers, s.Connections = selected, pairReaders(selected)
			return nil
		}
		if time.Since(startTime) > unprivilegedTimeout {
			return fmt.Errorf("the source's node has not applied %s: %w", minimumSet.Subtract(sets[0]), ErrRetry)
		}
		if err := poll.Sleep(ctx, positionPollInterval); err != nil {
			return err
		}
	}
}
