package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

// The peer's route is that of MySQL Shell's copy utility: parallel consistent snapshots, key ranges,
// and LOAD DATA without the binlog and without unique and foreign key checks.
const (
	peerConnectionCount = 16
	peerChunkBytes      = 8 << 20
)

type peerChunk struct {
	table, condition string
	columns          []string
}

// listPeerChunks divides each table by its first column, which in both workloads is a dense integer key.
func listPeerChunks(ctx context.Context, conn *source.Conn, tables []source.TableSummary) ([]peerChunk, error) {
	var chunks []peerChunk
	for _, table := range tables {
		rows, err := conn.Query(ctx, "SHOW COLUMNS FROM "+table.QualifiedName())
		if err != nil {
			return nil, err
		}
		var columns []string
		for _, row := range rows {
			columns = append(columns, catalog.QuoteIdentifier(row[0]))
		}
		bounds, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT IFNULL(MIN(%s), 0), IFNULL(MAX(%[1]s), 0) FROM %s", columns[0], table.QualifiedName()), 2)
		if err != nil {
			return nil, err
		}
		var first, last int64
		if _, err := fmt.Sscan(strings.Join(bounds, " "), &first, &last); err != nil {
			return nil, err
		}
		step := (last-first)/(table.DataBytes/peerChunkBytes+1) + 1
		for lower := first; lower <= last; lower += step {
			chunks = append(chunks, peerChunk{table.QualifiedName(), fmt.Sprintf("%s >= %d AND %[1]s < %[3]d", columns[0], lower, lower+step), columns})
		}
	}
	return chunks, nil
}

// visitPeerChunks distributes the chunks of database over the connections of a new snapshot of origin.
// Chunks of different tables alternate, which spreads InnoDB's index locks.
func visitPeerChunks(ctx context.Context, origin sqlclient.Endpoint, database string, prepare func(*source.Snapshot, *source.Schema) error,
	visit func(ctx context.Context, conn *source.Conn, chunk peerChunk) error,
) error {
	config, err := source.ParseURL(formatSourceURL(origin))
	if err != nil {
		return err
	}
	snapshot, err := source.OpenSnapshot(ctx, config, source.SnapshotOptions{ConnectionCount: peerConnectionCount})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	schema, err := snapshot.Connections[0].ReadSchema(ctx, source.Selection{Databases: []string{database}})
	if err != nil {
		return err
	}
	chunks, err := listPeerChunks(ctx, snapshot.Connections[0], schema.Tables)
	if err != nil {
		return err
	}
	if err := prepare(snapshot, schema); err != nil {
		return err
	}
	queue := make(chan peerChunk, len(chunks))
	stride := max(1, len(chunks)/peerConnectionCount)
	for offset := range stride {
		for i := offset; i < len(chunks); i += stride {
			queue <- chunks[i]
		}
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for _, conn := range snapshot.Connections {
		group.Go(func() error {
			for chunk := range queue {
				if err := visit(ctx, conn, chunk); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

const loadSessionSetup = "SET sql_log_bin = 0, unique_checks = 0, foreign_key_checks = 0, time_zone = '+00:00'"

func loadInParallel(ctx context.Context, origin, destination sqlclient.Endpoint, database string) error {
	pool := destination.Open("")
	defer pool.Close()
	pool.SetMaxIdleConns(peerConnectionCount)
	createSchema := func(snapshot *source.Snapshot, schema *source.Schema) error {
		statements := []string{loadSessionSetup}
		for _, definition := range schema.Definitions {
			statements = append(statements, definition.SQL, "USE "+catalog.QuoteIdentifier(database))
		}
		return Execute(ctx, destination, append(statements, "SET GLOBAL gtid_purged = '"+snapshot.GTIDSet.String()+"'")...)
	}
	return visitPeerChunks(ctx, origin, database, createSchema, func(ctx context.Context, conn *source.Conn, chunk peerChunk) error {
		content := make([]byte, 0, peerChunkBytes)
		err := conn.VisitRows(ctx, "SELECT * FROM "+chunk.table+" WHERE "+chunk.condition, func(cells [][]byte) error {
			content = appendLoadDataRow(content, cells)
			return nil
		})
		if err != nil {
			return err
		}
		name := fmt.Sprintf("%p", conn)
		mysql.RegisterReaderHandler(name, func() io.Reader { return bytes.NewReader(content) })
		defer mysql.DeregisterReaderHandler(name)
		connection, err := pool.Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		if _, err := connection.ExecContext(ctx, loadSessionSetup); err != nil {
			return err
		}
		_, err = connection.ExecContext(ctx, "LOAD DATA LOCAL INFILE 'Reader::"+name+"' INTO TABLE "+chunk.table+" CHARACTER SET binary")
		return err
	})
}

func appendLoadDataRow(content []byte, cells [][]byte) []byte {
	for _, cell := range cells {
		if cell == nil {
			content = append(content, `\N`...)
		}
		if bytes.IndexByte(cell, '\\') < 0 && bytes.IndexByte(cell, '\t') < 0 && bytes.IndexByte(cell, '\n') < 0 {
			content, cell = append(content, cell...), nil
		}
		for _, character := range cell {
			if character == '\\' || character == '\t' || character == '\n' {
				content = append(content, '\\')
			}
			content = append(content, character)
		}
		content = append(content, '\t')
	}
	content[len(content)-1] = '\n'
	return content
}

// VerifyAgainst compares checksums that both servers compute for each key range, as pt-table-checksum does.
func (t *peerTarget) VerifyAgainst(ctx context.Context, origin sqlclient.Endpoint, database string) error {
	pool := t.endpoints[0].Open("")
	defer pool.Close()
	pool.SetMaxIdleConns(peerConnectionCount)
	prepare := func(*source.Snapshot, *source.Schema) error { return nil }
	return visitPeerChunks(ctx, origin, database, prepare, func(ctx context.Context, conn *source.Conn, chunk peerChunk) error {
		query := "SELECT CONCAT(COUNT(*), ' ', BIT_XOR(CRC32(CONCAT_WS('#', " + strings.Join(chunk.columns, ", ") + ")))) FROM " + chunk.table + " WHERE " + chunk.condition
		var actual []string
		var group errgroup.Group
		group.Go(func() (err error) {
			actual, err = sqlclient.QueryColumn(ctx, pool, query)
			return err
		})
		expected, err := conn.QueryRow(ctx, query, 1)
		if err := errors.Join(err, group.Wait()); err != nil {
			return err
		}
		if !slices.Equal(expected, actual) {
			return fmt.Errorf("checksum of %s where %s: expected %s, actual %s", chunk.table, chunk.condition, expected, actual)
		}
		return nil
	})
}
