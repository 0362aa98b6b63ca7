package reverse

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// The applier pauses once for maxPausedBytes of rows, which the source gets in transactions of at most maxScriptRowBytes.
	maxPausedBytes    = 16 << 20
	maxScriptRowBytes = 4 << 20
	// scriptExpansion is the size of a script for each byte of its rows, which are encoded in Base64 and then in hexadecimal.
	scriptExpansion = 4
	// cellOverheadBytes bounds the length prefix of a value in an event.
	cellOverheadBytes = 4
)

// differingRow is a key whose row the source must get from the cluster.
type differingRow struct {
	key []byte
	// keyImage is a before image with that key. Its other values are arbitrary, and as short as possible.
	keyImage rowcodec.Row
	// byteCount is the size of the row at the comparison.
	byteCount int
}

func newDifferingRow(table *catalog.Table, pair scan.RowPair) differingRow {
	row := pair.Source
	if row == nil {
		row = pair.Stored
	}
	keyImage := make(rowcodec.Row, len(row))
	for columnIndex := range table.Columns {
		keyImage[columnIndex] = rowcodec.GetImplicitDefault(&table.Columns[columnIndex])
	}
	for _, part := range table.Primary.Parts {
		keyImage[part.Column] = bytes.Clone(row[part.Column])
	}
	return differingRow{key: bytes.Clone(pair.Key), keyImage: keyImage, byteCount: measureRow(keyImage) + measureRow(pair.Stored)}
}

func measureRow(row rowcodec.Row) (byteCount int) {
	for _, value := range row {
		byteCount += len(value) + cellOverheadBytes
	}
	return byteCount
}

// rowWriter replaces rows on the source with those of a view at which its applier pauses. That is right for any key and at any time.
// The writes are not in the cluster's binlog, so no client waits for them and no other replica sees them. It is safe for concurrent use.
type rowWriter struct {
	stream *Stream

	mutex     sync.Mutex
	rows      map[*catalog.Table][]differingRow
	byteCount int
}

func (w *rowWriter) addRows(ctx context.Context, table *catalog.Table, rows []differingRow) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, row := range rows {
		if w.rows == nil {
			w.rows = map[*catalog.Table][]differingRow{}
		}
		if w.rows[table], w.byteCount = append(w.rows[table], row), w.byteCount+row.byteCount; w.byteCount >= maxPausedBytes {
			if err := w.flushLocked(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *rowWriter) flush(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.flushLocked(ctx)
}

func (w *rowWriter) flushLocked(ctx context.Context) error {
	rows := w.rows
	if w.rows, w.byteCount = nil, 0; len(rows) == 0 {
		return nil
	}
	view, err := w.stream.runAtView(ctx, w.stream.checkResyncIsRunning, func(_ context.Context, session fence.Session, view *statemachine.View) error {
		for table, differing := range rows {
			// A table whose definition has changed starts its pass again.
			if latest := view.Catalog.TableByID(table.ID); latest != nil && latest.Version == table.Version {
				if err := w.writeRows(ctx, session, view, latest, differing); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		view.Close()
		failpoint.Trigger("resend-after-rows")
	}
	return err
}

// writeRows omits the rows that exceed the source's max_allowed_packet, and those of a transaction that it rejects.
func (w *rowWriter) writeRows(ctx context.Context, session fence.Session, view *statemachine.View, table *catalog.Table, differing []differingRow) error {
	current, err := w.stream.store.Read()
	if err != nil || current.Reverse == nil {
		return cmp.Or(err, errStreamEnded)
	}
	var packetText string
	if err := runStep(ctx, func(ctx context.Context) (err error) {
		packetText, err = session.ReadVariable(ctx, "max_allowed_packet")
		return err
	}); err != nil {
		return err
	}
	packetBytes, err := strconv.Atoi(packetText)
	if err != nil {
		return err
	}
	script := recreation{session: session, current: current, uuid: getRebuildUUID(view.ServerUUID)}
	var deleted, inserted []rowcodec.Row
	byteLimit, byteCount := packetBytes/scriptExpansion, 0
	for _, changed := range differing {
		var row rowcodec.Row
		encoded, isFound, err := view.Get(nil, changed.key)
		if isFound {
			row, err = rowcodec.DecodeRow(nil, table, encoded)
		}
		rowBytes := measureRow(changed.keyImage) + measureRow(row)
		if err == nil && byteCount > 0 && byteCount+rowBytes > min(byteLimit, maxScriptRowBytes) {
			err = w.replaceRows(ctx, script, table, deleted, inserted)
			deleted, inserted, byteCount = nil, nil, 0
		}
		if err != nil {
			return err
		} else if rowBytes > byteLimit {
			continue
		}
		if deleted, byteCount = append(deleted, changed.keyImage), byteCount+rowBytes; isFound {
			inserted = append(inserted, row)
		}
	}
	return w.replaceRows(ctx, script, table, deleted, inserted)
}

// replaceRows runs one transaction. Its inserts replace the stale rows that have their unique keys, which differ too.
func (w *rowWriter) replaceRows(ctx context.Context, script recreation, table *catalog.Table, deleted, inserted []rowcodec.Row) error {
	if len(deleted) == 0 {
		return nil
	}
	var convertEvent func([]byte) error
	if script.current.SourceIsMySQL57 {
		convertEvent = binlog.ConvertForMySQL57
	}
	description, rows, err := binlog.FormatRowReplacement(table, deleted, inserted, convertEvent)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*fence.StepTimeout)
	defer cancel()
	err = script.execute(ctx, definitionStatement{
		action: fmt.Sprintf("%d rows of %s", len(deleted), table.QualifiedName()), settings: []string{"SET rbr_exec_mode = IDEMPOTENT", description},
		text: "BEGIN; " + rows + "; COMMIT",
	})
	if errors.Is(err, errStatementRejected) {
		w.stream.store.Logger.Warn("resent rows were not written", "error", err)
		return nil
	}
	return err
}
