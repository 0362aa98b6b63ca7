package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// PartialRestoreRecordName exists in a cluster from which a restore has omitted tables.
const PartialRestoreRecordName = "partial_restore"

// CheckAccountChange is reverse.CheckAccountChange. On a standby, it rejects each statement that changes more than reserved accounts.
func CheckAccountChange(applied *statemachine.State, session accounts.Session, transaction *logentry.Transaction) error {
	if mode := applied.AccessPolicy.Mode; mode.AcceptsSource() && transaction.Origin == logentry.OriginClient {
		if current, err := state.Read(applied); err != nil {
			return err
		} else if current.SourceIsCluster && !current.IsPartial() {
			return txn.ConvertError(statemachine.AccessPolicyError{Mode: mode})
		}
	}
	return reverse.CheckAccountChange(applied, session, transaction)
}

// ValidatePrimary returns the server UUID of the cluster at config, if its binlog continues applied.
func ValidatePrimary(ctx context.Context, config source.Config, applied *statemachine.State) (string, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	uuid, uuidErr := conn.ReadVariable(ctx, "server_uuid")
	executed, executedErr := conn.ReadExecutedGTIDSet(ctx)
	purged, purgedErr := conn.ReadPurgedGTIDSet(ctx)
	own := applied.ExecutedGTIDSet()
	switch err := cmp.Or(uuidErr, executedErr, purgedErr); {
	case err != nil:
		return "", err
	case !conn.Profile().IsCluster || uuid == gtid.FormatUUID(applied.ServerUUID):
		return "", fmt.Errorf("%s is not another Transload cluster", config)
	case own.IsEmpty():
		return "", errors.New("this cluster has no transaction; restore a backup of the primary, or copy it with `transload migrate start`")
	case !executed.ContainsSet(own):
		return "", fmt.Errorf("this cluster has transactions that %s lacks: %s; restore it from a backup of the primary, with --read-only", config, own.Subtract(executed))
	}
	primary, err := ReadPrimaryRelation(ctx, conn)
	if err != nil {
		return "", err
	}
	if missing := purged.Subtract(own).Subtract(primary.ListSkippedGTIDs(own)); !missing.IsEmpty() {
		return "", fmt.Errorf("the binlog of %s lacks %s; restore a later backup", config, missing)
	}
	return uuid, primary.RejectMigration()
}

// RejectMissingTables fails if the primary has a table that schema lacks.
func RejectMissingTables(ctx context.Context, primary source.Config, schema *catalog.Catalog) error {
	mismatches, err := verify.CompareSchema(ctx, primary, source.Selection{}, schema, func(definition source.Definition) bool {
		return definition.Kind == source.KindTable && !definition.ExistsIn(schema)
	})
	if len(mismatches) > 0 {
		return fmt.Errorf("this cluster was restored with --tables, and %s; restore the whole backup", mismatches[0].Descriptions[0])
	}
	return err
}
