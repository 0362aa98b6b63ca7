package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const reverseTLSHint = "copy the certificate of the nodes' CA to the source's machine and pass its path there with --reverse-tls-ca, " +
	"or accept an unverified cluster with --reverse-tls-skip-verify"

// selectReverseAuthority returns the path, on the source's machine, of the CA certificate with which the source
// verifies the nodes. It is "" for no verification.
func selectReverseAuthority(ctx context.Context, conn *source.Conn, nodeAddress string, request CutoverRequest) (string, error) {
	if request.ReverseAuthorityPath != "" || request.SkipsReverseVerification || sqlclient.IsLoopback(nodeAddress) {
		return request.ReverseAuthorityPath, nil
	}
	path, err := conn.ReadVariable(ctx, "ssl_ca")
	if err == nil && path == "" {
		return "", errors.New("the source has no ssl_ca with which to verify the cluster; " + reverseTLSHint)
	}
	return path, err
}

// applierRequirements are the source's global variables that a replication applier obeys and that neither the binlog
// nor the channel overrides. With another value, the source would refuse or alter what the cluster has accepted.
// Each value is MySQL's default, and can be set without a restart.
var applierRequirements = []struct{ variable, operator, value, consequence string }{
	{"replica_max_allowed_packet", ">=", "1073741824", "refuse large rows"},
	{"max_binlog_cache_size", ">=", "18446744073709547520", "refuse large transactions"},
	{"max_binlog_stmt_cache_size", ">=", "1073741824", "refuse long statements"},
	{"innodb_default_row_format", "=", "'dynamic'", "refuse long index keys"},
	{"default_storage_engine", "=", "'InnoDB'", "create tables without transactions and foreign keys"},
	{"replica_exec_mode", "=", "'STRICT'", "skip the changes that fail"},
}

func checkApplierSettings(ctx context.Context, conn *source.Conn) error {
	var violations []error
	for _, required := range applierRequirements {
		required.variable = conn.Dialect().Translate(required.variable)
		row, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT @@global.%s, @@global.%[1]s %s %s", required.variable, required.operator, required.value), 2)
		switch {
		case source.GetErrorNumber(err) == sqlerror.UnknownVariable: // The replica_ names exist from MySQL 8.0.26.
		case err != nil:
			return err
		case row[1] != "1":
			violations = append(violations, fmt.Errorf("with %s=%s it would %s; %s", required.variable, row[0], required.consequence,
				conn.Dialect().TranslateHint("run SET PERSIST "+required.variable+" = "+required.value+" on it")))
		}
	}
	if conn.Dialect() == source.MySQL57 {
		finding, err := preflight.CheckMySQL57Replication(ctx, conn)
		if finding != nil {
			err = errors.New(finding.Problem)
		}
		return errors.Join(append(violations, err)...)
	}
	row, err := conn.QueryRow(ctx, "SELECT @@global.default_table_encryption AND NOT EXISTS (SELECT 1 FROM performance_schema.keyring_keys)", 1)
	if err == nil && row[0] == "1" {
		err = errors.New("with default_table_encryption=ON and no key in a keyring it would refuse the tables of new databases; " +
			"run SET PERSIST default_table_encryption = OFF on it")
	}
	return errors.Join(append(violations, err)...)
}
