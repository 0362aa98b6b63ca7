package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const (
	// A read is repeated only if it took the source less than sourceTimeout.
	sourceTimeout  = 500 * time.Millisecond
	clusterTimeout = 2 * time.Second
	// searchTimeout bounds the executions of one read in all views.
	searchTimeout = 10 * time.Second
	// A read is slower if its best of timingRunCount runs takes slowFactor times as long as the source's, plus slowMargin.
	timingRunCount = 3
	slowFactor     = 3
	slowMargin     = 5 * time.Millisecond
	// maxUnlimitedRowCount bounds a read that is repeated without its LIMIT.
	maxUnlimitedRowCount = 10_000
)

// comparison executes reads on both sides. It opens its snapshot for the first read. Only a delay of the source's writers
// would give that snapshot a known GTID set, so a result must equal the cluster's in any one of the states that it may have.
type comparison struct {
	options  Options
	views    stream.Views
	snapshot *source.BoundedSnapshot
}

func (c *comparison) close() { c.views.Close() }

// openSnapshot keeps the source's snapshot until ctx ends.
func (c *comparison) openSnapshot(ctx context.Context) (err error) {
	if c.views != nil {
		return nil
	}
	if c.snapshot, err = source.ConnectBoundedSnapshot(ctx, c.options.Source); err == nil {
		c.views, err = c.options.OpenViews(ctx, c.snapshot.Start)
	}
	return err
}

// getPlannedText returns valid UTF-8. Binary strings and other character sets get the same plan with other bytes.
func getPlannedText(sample proxy.Sample) string { return strings.ToValidUTF8(string(sample.Text), "_") }

// classifyError returns the outcome of a sample for which the cluster has returned err.
func classifyError(sample proxy.Sample, err error) outcome {
	text := getPlannedText(sample)
	if !IsRejection(err, text) {
		return outcome{}
	}
	return outcome{kind: KindRejected, detail: DescribeRejection(err, text, getRedactionMode(sample))}
}

// trySample returns an error only if the source cannot be read.
func (c *comparison) trySample(ctx context.Context, sample proxy.Sample) (outcome, error) {
	text, sqlMode, schema := getPlannedText(sample), sample.Variables["sql_mode"], c.options.Machine.State().Catalog
	reject := func(err error) outcome { return classifyError(sample, err) }
	if err := c.options.Engine.CheckStatement(ctx, schema, sample.Database, sqlMode, text); err != nil {
		return reject(err), nil
	}
	read := repeatedRead{comparison: c, determinism: analyzeDeterminism(text, sqlMode, schema.AllObjects())}
	if read.dependsOnSession || sample.HasRole || sample.Duration > sourceTimeout || slices.Contains(catalog.ListSystemDatabases(), sample.Database) {
		return outcome{}, nil
	}
	settings := fmt.Sprintf("SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci, timestamp = %d", time.Now().Unix())
	for _, name := range proxy.SampledVariables {
		if value := sample.Variables[name]; value != "" && strings.Trim(value, "0123456789") == "" {
			settings += ", " + name + " = " + value
		} else {
			settings += fmt.Sprintf(", %s = _utf8mb4 X'%x'", name, value)
		}
	}
	read.session = c.options.Engine.NewSession(engine.SessionOptions{Account: sample.Account})
	defer read.session.Close()
	read.session.SetCurrentDatabase(sample.Database)
	parsed, _, err := read.session.Parse(settings)
	if err == nil {
		_, err = read.session.Execute(ctx, parsed, nil, &resultDigest{})
	}
	if err != nil {
		return reject(err), nil
	}
	if parsed, remainder, err := read.session.Parse(text); err != nil || remainder != "" || !parsed.Effects.IsPlainRead() {
		return reject(err), nil
	}
	if err := c.openSnapshot(ctx); err != nil {
		return outcome{}, err
	}
	if analyzeDeterminism(text, sqlMode, schema.AllObjects(), c.snapshot.NontransactionalTables...).dependsOnSession {
		return outcome{}, nil
	}
	read.sourceSetup = []string{fmt.Sprintf("%s, max_execution_time = %d, lock_wait_timeout = 1", settings, sourceTimeout.Milliseconds())}
	if sample.Database != "" {
		read.sourceSetup = append(read.sourceSetup, "USE "+catalog.QuoteIdentifier(sample.Database))
	}
	result, clusterErr, sourceErr := read.compareSides(ctx, text)
	if clusterErr != nil && sourceErr == nil && !sqlerror.HasNumber(clusterErr, sqlerror.OptionPrevents) { // That is a table that is being copied again.
		result = reject(clusterErr)
	}
	// A read that fails on the source says nothing. This shows whether the connection has survived it.
	return result, c.snapshot.Conn.ReleaseMetadataLocks(ctx)
}

// repeatedRead is one sample with its sessions.
type repeatedRead struct {
	*comparison
	determinism
	session     *engine.Session
	sourceSetup []string
}

func (r *repeatedRead) compareSides(ctx context.Context, text string) (result outcome, clusterErr, sourceErr error) {
	if err := r.snapshot.Conn.Execute(ctx, r.sourceSetup...); err != nil {
		return result, nil, err
	}
	bestCluster, bestSource := clusterTimeout, sourceTimeout
	for run := range timingRunCount {
		actual, expected := r.executeOnBothSides(ctx, text)
		if expected.err == nil && errors.Is(actual.err, context.DeadlineExceeded) {
			return outcome{kind: KindSlower, detail: fmt.Sprintf("over %s on the cluster, %s on the source", clusterTimeout, formatDuration(expected.duration))}, nil, nil
		} else if actual.err != nil || expected.err != nil {
			return result, actual.err, expected.err
		}
		if run == 0 {
			if result = r.compareResults(ctx, text, actual, expected); result.kind != "" {
				return result, nil, nil
			}
		}
		if bestCluster, bestSource = min(bestCluster, actual.duration), min(bestSource, expected.duration); bestCluster <= slowFactor*bestSource+slowMargin {
			return result, nil, nil
		}
	}
	result.kind, result.detail = KindSlower, fmt.Sprintf("%s on the cluster, %s on the source", formatDuration(bestCluster), formatDuration(bestSource))
	return result, nil, nil
}

func formatDuration(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", 1000*duration.Seconds())
}

func (r *repeatedRead) compareResults(ctx context.Context, text string, actual, expected resultDigest) outcome {
	actual = r.findClosestResult(ctx, text, actual, expected)
	if actual.err == nil && actual.sum != expected.sum && r.limitOffset > 0 && actual.rowCount == expected.rowCount && !r.hasArbitraryRows {
		text = fmt.Sprint(text[:r.limitOffset], " LIMIT ", maxUnlimitedRowCount)
		if actual, expected = r.executeOnBothSides(ctx, text); expected.err != nil || expected.rowCount == maxUnlimitedRowCount {
			return outcome{}
		}
		actual = r.findClosestResult(ctx, text, actual, expected)
	}
	switch {
	case actual.err != nil:
		return outcome{}
	case actual.sum == expected.sum:
		return outcome{isCompared: true}
	case r.hasArbitraryRows, len(r.views) > 2 && !r.snapshot.CommitsInOrder:
		return outcome{}
	case actual.rowCount == expected.rowCount:
		return outcome{KindDifferent, fmt.Sprintf("different values; row count %d on both sides", actual.rowCount), true}
	}
	return outcome{KindDifferent, fmt.Sprintf("%d rows on the cluster, %d on the source", actual.rowCount, expected.rowCount), true}
}

// findClosestResult returns a result in one of the views that equals expected, or else has its row count, or else closest, that of the first view.
func (r *repeatedRead) findClosestResult(ctx context.Context, text string, closest, expected resultDigest) resultDigest {
	// DDL on the source must not wait for this search. A broken connection shows at the end of trySample.
	_ = r.snapshot.Conn.ReleaseMetadataLocks(ctx)
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	for _, view := range r.views[1:] {
		if closest.err != nil || closest.sum == expected.sum || r.hasArbitraryRows {
			break
		}
		if actual := r.executeOnCluster(ctx, view, text); actual.err != nil || actual.rowCount == expected.rowCount {
			closest = actual
		}
	}
	return closest
}

func (r *repeatedRead) executeOnCluster(ctx context.Context, view *statemachine.View, text string) (actual resultDigest) {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	start := time.Now()
	actual.determinism = r.determinism
	actual.err = r.session.RunOnSnapshot(&txn.SharedSnapshot{Index: view.AppliedIndex, View: view}, func() error {
		parsed, _, err := r.session.Parse(text)
		if err == nil {
			_, err = r.session.Execute(ctx, parsed, nil, &actual)
		}
		return cmp.Or(ctx.Err(), err)
	})
	actual.duration = time.Since(start)
	return actual
}

func (r *repeatedRead) executeOnBothSides(ctx context.Context, text string) (actual, expected resultDigest) {
	actual = r.executeOnCluster(ctx, r.views[0], text)
	expected.isIgnored = actual.isIgnored
	start := time.Now()
	expected.err = r.snapshot.Conn.VisitRows(ctx, text, expected.addRow)
	expected.duration = time.Since(start)
	return actual, expected
}

// resultDigest summarizes a result regardless of the order of its rows. It is an engine.ResultWriter.
type resultDigest struct {
	determinism
	// isIgnored marks the columns whose values may differ.
	isIgnored []bool
	rowCount  int
	sum       uint64
	duration  time.Duration
	err       error
	// cells and encoded are reused for each row.
	cells   [][]byte
	encoded []byte
}

func (d *resultDigest) IsBinary() bool { return false }

func (d *resultDigest) WriteFields(fields []*wire.Field) error {
	for _, field := range fields {
		isText := field.Type == wire.TypeVarChar || field.Type == wire.TypeChar || field.Type == wire.TypeText || field.Type == wire.TypeJSON
		d.isIgnored = append(d.isIgnored, d.hasArbitraryText && isText || d.hasInexactFloats && field.Type.IsFloat())
	}
	return nil
}

func (d *resultDigest) WriteRow(row []wire.Value) error {
	d.cells = d.cells[:0]
	for _, value := range row {
		if value.IsNull() {
			value.Text = nil
		} else if value.Text == nil {
			value.Text = []byte{}
		}
		d.cells = append(d.cells, value.Text)
	}
	return d.addRow(d.cells)
}

func (d *resultDigest) addRow(cells [][]byte) error {
	d.encoded = d.encoded[:0]
	for index, cell := range cells {
		if cell == nil || index < len(d.isIgnored) && d.isIgnored[index] {
			d.encoded = append(d.encoded, 0)
		} else {
			d.encoded = wire.AppendString(append(d.encoded, 1), cell)
		}
	}
	d.rowCount++
	d.sum += xxhash.Sum64(d.encoded)
	return nil
}
