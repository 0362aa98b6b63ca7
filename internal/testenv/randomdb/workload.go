// Package randomdb generates a seeded random schema on real MySQL and runs random DML and DDL on it,
// with every row image format, compression, partial JSON, cascades and XA.
package randomdb

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Options configure a Workload.
type Options struct {
	Seed       uint64
	TableCount int
	// KeyCount is the number of distinct keys per table.
	KeyCount int
	// SchemaChangeInterval is the mean number of transactions between two schema changes.
	SchemaChangeInterval int
}

// Workload is a random schema and the generator of statements for it.
type Workload struct {
	pool    *sql.DB
	options Options
	random  *rand.Rand
	// isMySQL57 replaces the statements that need MySQL 8.
	isMySQL57 bool
	// isMariaDB replaces the definitions that cannot be migrated from it.
	isMariaDB bool
	// isCluster omits XA and the settings of the binlog.
	isCluster bool
	// ignoresNameCase makes the names of tables, and of everything else, uppercase.
	ignoresNameCase bool

	// modelMutex is held for reading by a transaction and for writing by a schema change.
	modelMutex sync.RWMutex
	tables     []*table
	nameCount  int
}

// Create creates and fills the tables in the default database of pool.
func Create(ctx context.Context, pool *sql.DB, options Options) (*Workload, error) {
	w := &Workload{pool: pool, options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	connection, err := w.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.QueryRowContext(ctx, "SELECT @@version LIKE '5.7.%', @@version LIKE '%MariaDB%', @@lower_case_table_names > 0").Scan(&w.isMySQL57, &w.isMariaDB, &w.ignoresNameCase); err != nil {
		return nil, err
	}
	if _, err := connection.ExecContext(ctx, "ALTER DATABASE CHARACTER SET utf8mb4"); err != nil {
		return nil, err
	}
	const rowsPerInsert = 200
	for range options.TableCount {
		created, statement := w.generateTable(w.random)
		w.tables = append(w.tables, created)
		statements := []string{statement}
		keyNumbers := w.random.Perm(options.KeyCount)[:options.KeyCount*3/4]
		for start := 0; start < len(keyNumbers); start += rowsPerInsert {
			statements = append(statements, "INSERT IGNORE INTO "+created.generateInsert(w.random, keyNumbers[start:min(start+rowsPerInsert, len(keyNumbers))]...))
		}
		for _, statement := range statements {
			if _, err := connection.ExecContext(ctx, statement); err != nil {
				return nil, fmt.Errorf("%.500s: %w", statement, err)
			}
		}
	}
	return w, nil
}

// Run executes transactions on sessionCount sessions. Each session calls shouldContinue before a
// transaction, and ends when it returns false.
func (w *Workload) Run(ctx context.Context, sessionCount int, shouldContinue func() bool) error {
	if w.isMySQL57 {
		// MySQL 5.7.20 skips a cascade after a lock wait.
		sessionCount = 1
	}
	group, ctx := errgroup.WithContext(ctx)
	for range sessionCount {
		random := rand.New(rand.NewPCG(w.options.Seed, w.random.Uint64()))
		group.Go(func() error {
			connection, err := w.connect(ctx)
			if err != nil {
				return err
			}
			defer connection.Close()
			for err == nil && shouldContinue() {
				if random.IntN(w.options.SchemaChangeInterval) == 0 {
					err = w.runSchemaChange(ctx, connection, random)
				} else {
					err = w.runTransaction(ctx, connection, random)
				}
			}
			return err
		})
	}
	return group.Wait()
}

// MoveToCluster makes later calls of Run use pool, a cluster with a copy of the tables, and omit what only a source has.
func (w *Workload) MoveToCluster(pool *sql.DB) { w.pool, w.isCluster = pool, true }

func (w *Workload) connect(ctx context.Context) (*sql.Conn, error) {
	connection, err := w.pool.Conn(ctx)
	if err != nil {
		return nil, err
	}
	// Zero dates are allowed, as in many old databases.
	if _, err := connection.ExecContext(ctx, "SET sql_mode = 'STRICT_TRANS_TABLES', foreign_key_checks = 1, explicit_defaults_for_timestamp = 1"); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}

// Further MySQL error numbers that random statements cause in normal operation.
const (
	errorCascadeDepthExceeded9 = 6575
	// mariaDBCascadeDepthMessage is MariaDB's form of that error: 1296, with the handler's HA_ERR_FK_DEPTH_EXCEEDED.
	mariaDBCascadeDepthMessage = "Error 1296 (HY000): Got error 193 "
)

func (w *Workload) runTransaction(ctx context.Context, connection *sql.Conn, random *rand.Rand) error {
	w.modelMutex.RLock()
	defer w.modelMutex.RUnlock()
	statements := w.generateTransaction(random)
	for _, statement := range statements {
		_, err := connection.ExecContext(ctx, statement)
		switch sqlclient.GetErrorNumber(err) {
		case sqlerror.DuplicateEntry, sqlerror.RowIsReferenced, sqlerror.NoReferencedRow, sqlerror.ForeignDuplicateKeyWithChildInfo, sqlerror.ForeignDuplicateKeyWithoutChildInfo,
			sqlerror.ForeignKeyDepthExceeded, errorCascadeDepthExceeded9:
		case sqlerror.Deadlock, sqlerror.LockWaitTimeout:
			return rollBack(ctx, connection, statements[1])
		default:
			if err != nil && !strings.Contains(err.Error(), mariaDBCascadeDepthMessage) {
				return fmt.Errorf("%.500s: %w", statement, err)
			}
		}
	}
	return nil
}

// rollBack ends the transaction that beginStatement started.
func rollBack(ctx context.Context, connection *sql.Conn, beginStatement string) error {
	statement := "ROLLBACK"
	if beginStatement != "BEGIN" {
		xid := beginStatement[len("XA START "):]
		// After a deadlock XA END fails, and only XA ROLLBACK is accepted.
		_, _ = connection.ExecContext(ctx, "XA END "+xid)
		statement = "XA ROLLBACK " + xid
	}
	_, err := connection.ExecContext(ctx, statement)
	return err
}

func (w *Workload) runSchemaChange(ctx context.Context, connection *sql.Conn, random *rand.Rand) error {
	w.modelMutex.Lock()
	defer w.modelMutex.Unlock()
	change := w.generateSchemaChange(random)
	for _, statement := range change.statements {
		_, err := connection.ExecContext(ctx, statement)
		switch sqlclient.GetErrorNumber(err) {
		case sqlerror.CannotDropFieldOrKey: // DROP COLUMN also drops the column's indexes, which the model does not track.
		case sqlerror.NoReferencedRow: // A table copy found a row written with foreign_key_checks=0.
			return nil
		default:
			if err != nil {
				return fmt.Errorf("%.500s: %w", statement, err)
			}
		}
	}
	change.updateModel()
	return nil
}
