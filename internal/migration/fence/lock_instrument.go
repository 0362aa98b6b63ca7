package fence

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// MySQL 5.7 shows a named lock only if the instrument for metadata locks was enabled at its acquisition. A cutover enables it before
// it ends all direct sessions, so that a LockReserver sees every later holder.

const lockInstrumentCondition = " WHERE NAME = 'wait/lock/metadata/sql/mdl'"

// readLockInstrument returns YES or NO, or "" if the account cannot see the instrument.
func readLockInstrument(ctx context.Context, conn *source.Conn) (string, error) {
	rows, err := conn.Query(ctx, "SELECT ENABLED FROM performance_schema.setup_instruments"+lockInstrumentCondition)
	if source.IsRejection(err) {
		return "", nil
	}
	return strings.Join(slices.Concat(rows...), ""), err
}

// setLockInstrument does nothing unless method includes the instrument and the account may change it.
func (s Session) setLockInstrument(ctx context.Context, method state.Fence, isEnabled bool) (hasChanged bool, err error) {
	if !method.EnablesLockInstrument {
		return false, nil
	}
	expected := "NO"
	if isEnabled {
		expected = "YES"
	}
	if actual, err := readLockInstrument(ctx, s.Conn); err != nil || actual == expected || actual == "" {
		return false, err
	}
	err = s.Execute(ctx, "UPDATE performance_schema.setup_instruments SET ENABLED = '"+expected+"'"+lockInstrumentCondition)
	if source.IsRejection(err) { // The preflight names the privilege. An applier ignores this statement.
		return false, nil
	}
	return err == nil, err
}
