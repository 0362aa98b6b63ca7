package load

import (
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// defaultStallTimeout outlasts an ordinary script of schema changes.
	defaultStallTimeout = 10 * time.Minute
	// maximumStallCount is the number of rounds without progress, or of restarts of one table, that is always tolerated.
	maximumStallCount = 5
	stallHint         = "suspend that DDL until the load has finished, then run `transload migrate resume`"
)

// stallDetector stops a load that recurring DDL, or a source that yields no snapshot, would keep running forever.
type stallDetector struct {
	timeout time.Duration
	// stalledRoundCount counts the rounds that such a cause has ended since the last copied range. The first ended at stallTime.
	stalledRoundCount int
	stallTime         time.Time
	// tables has the partially copied tables by qualified name, which survives a table swap.
	tables map[string]tableRestarts
}

type tableRestarts struct {
	primaryIndexID uint32
	// maximumRowCount is the furthest that a copy has come. restartCount counts the copies since then.
	maximumRowCount  int64
	restartCount     int
	firstRestartTime time.Time
}

// observeRound returns an error if every round has ended before its first range for too long.
func (d *stallDetector) observeRound(roundError error, hasProgressed bool) error {
	if hasProgressed {
		d.stalledRoundCount = 0
	}
	hasNoPosition := errors.Is(roundError, source.ErrNoPosition)
	if hasProgressed || (!hasNoPosition && !source.IsCausedByDDL(roundError) && !errors.Is(roundError, stream.ErrSpoolIncomplete)) {
		return nil
	}
	if d.stalledRoundCount++; d.stalledRoundCount == 1 {
		d.stallTime = time.Now()
	}
	if d.stalledRoundCount <= maximumStallCount || time.Since(d.stallTime) < d.timeout {
		return nil
	}
	// The cause is not wrapped, because it is transient.
	if hasNoPosition {
		return fmt.Errorf("%d attempts in a row failed: %s; reduce the source's write traffic for a moment, then run `transload migrate resume`",
			d.stalledRoundCount, roundError.Error())
	}
	return fmt.Errorf("DDL on the source invalidated %d snapshots in a row before a key range was copied (last: %s); %s",
		d.stalledRoundCount, roundError.Error(), stallHint)
}

// observeTables runs after a round. It returns an error if DDL keeps replacing a table while it is partially copied.
func (d *stallDetector) observeTables(state *statemachine.State) error {
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		if err != nil {
			return err
		}
		name := table.QualifiedName()
		restarts, wasPartial := d.tables[name]
		if record.isComplete() {
			delete(d.tables, name)
		}
		if record.isComplete() || len(record.Copied) == 0 {
			continue
		}
		if wasPartial && restarts.primaryIndexID != table.Primary.ID && record.CopiedRows <= restarts.maximumRowCount {
			if restarts.restartCount++; restarts.restartCount == 1 {
				restarts.firstRestartTime = time.Now()
			}
		}
		if restarts.restartCount > maximumStallCount && time.Since(restarts.firstRestartTime) >= d.timeout {
			return fmt.Errorf("DDL on the source replaced table %s %d times before its copy was complete; %s", name, restarts.restartCount, stallHint)
		}
		if record.CopiedRows > restarts.maximumRowCount {
			restarts.maximumRowCount, restarts.restartCount = record.CopiedRows, 0
		}
		restarts.primaryIndexID = table.Primary.ID
		d.tables[name] = restarts
	}
	return nil
}
