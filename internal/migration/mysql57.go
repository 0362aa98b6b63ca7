package migration

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
)

// No SQL statement makes MySQL 5.7 read-only across a restart, or shows its option file. So the operator
// sets the option and confirms it. See journal/mysql-5.7.md.
var errFenceNotPersistent = errors.New("MySQL 5.7 has no SET PERSIST, so a restart would unfence the source; add super_read_only=ON to the " +
	"[mysqld] section of its option file, without restarting it, and pass --source-restarts-read-only")

const optionFileFenceNote = "The source's option file keeps it read-only after a restart. After a rollback, remove super_read_only from that file."

// checkFencePersistence refuses a source whose super_read_only would end at a restart.
func checkFencePersistence(ctx context.Context, conn *source.Conn, request CutoverRequest) (notes []string, err error) {
	switch {
	case request.ExternalFence:
		return nil, nil
	case conn.Dialect() == source.MySQL57 && request.SourceRestartsReadOnly:
		return []string{optionFileFenceNote}, nil
	case conn.Dialect() == source.MySQL57:
		return nil, errFenceNotPersistent
	}
	if loadsPersisted, err := conn.ReadVariable(ctx, "persisted_globals_load"); err != nil || loadsPersisted == "1" {
		return nil, err
	}
	return nil, errors.New("the source runs with persisted_globals_load=OFF, so a restart would unfence it; " +
		"turn that on, or add super_read_only=ON to its options, set it, and use --external-fence")
}

// markExecuted adds set to the source's gtid_executed. It commits empty transactions, which super_read_only allows, because
// the source refuses each replica that lacks a part of its gtid_purged. MySQL 5.7 cannot extend that variable.
func (s controlSession) markExecuted(ctx context.Context, set gtid.Set) error {
	// Each needs three round trips and a sync, which delay the reverse stream.
	const maxCountWithoutReplicas, maxCountWithReplicas = 100, 10_000
	if s.Dialect() != source.MySQL57 && set.Count() > maxCountWithoutReplicas {
		replicas, err := s.Query(ctx, "SHOW REPLICAS")
		if err != nil && !isRejection(err) {
			return err
		}
		if len(replicas) == 0 || set.Count() > maxCountWithReplicas {
			return s.Execute(ctx, "SET GLOBAL gtid_purged = "+catalog.QuoteString("+"+set.String()))
		}
	}
	for origin, interval := range set.Intervals() {
		for id := (gtid.GTID{Source: origin, Number: interval.First}); id.Number <= interval.Last; id.Number++ {
			if err := s.Execute(ctx, "SET gtid_next = "+catalog.QuoteString(id.String()), "BEGIN", "COMMIT"); err != nil {
				return err
			}
		}
	}
	return s.Execute(ctx, "SET gtid_next = AUTOMATIC")
}
