package scan

import (
	"cmp"
	"context"

	"github.com/transload/transload/internal/migration/source"
)

// maximumPendingCheckCount bounds the range queries that are ahead of the binlog.
const maximumPendingCheckCount = 4096

// pendingCheck is what remains of a processed RangeQuery.
type pendingCheck struct {
	*source.DDLCheck
	onConfirmed func()
}

// OnConfirmed has Run call record once the binlog has shown that the reads of p belong to the snapshot.
// That happens in the background, after process has returned nil, and before Run returns.
func (p *RangeQuery) OnConfirmed(record func()) { p.onConfirmed = record }

// TakeDDLCheck follows the last read of p. The caller, and no longer Run, must wait for the check before it uses the rows.
func (p *RangeQuery) TakeDDLCheck() (check *source.DDLCheck) {
	check, p.ddlCheck = p.ddlCheck, nil
	return check
}

func (s *scheduler) queueCheck(ctx context.Context, rangeQuery *RangeQuery) {
	if rangeQuery.ddlCheck != nil {
		select {
		case s.unconfirmed <- pendingCheck{rangeQuery.ddlCheck, rangeQuery.onConfirmed}:
		case <-ctx.Done():
		}
	}
}

// confirmRangeQueries returns the first failure of a check, once the workers have ended. A failure stops the run, as that of a read does.
func (s *scheduler) confirmRangeQueries(ctx context.Context) (firstError error) {
	for check := range s.unconfirmed {
		if err := check.Wait(ctx); err != nil {
			firstError = cmp.Or(firstError, err)
			s.stop()
		} else if check.onConfirmed != nil {
			check.onConfirmed()
		}
	}
	return firstError
}
