//go:build mysql

package clients

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/workload"
)

var proxyRate = flag.Int("proxy.rate", 200, "transactions per second of the Go clients in TestPoolsFollowCutoversAndRollback")

const (
	hikariClassPath = jdbcDriverPath + ":/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/slf4j-nop.jar"
	// writerPoolSize is the number of connections of each program.
	writerPoolSize = 4
)

// poolWriter inserts entries with its name as their note, and fails at the first error.
type poolWriter struct {
	name            string
	connectionCount int
	// stop returns the number of acknowledged commits.
	stop func() string
}

func startProgramWriter(p proxiedCluster, nodeIndex int, name string, usesTLS bool, arguments []string) poolWriter {
	command := newProgramCommand(p.t, getApplicationEndpoint(p.Nodes[nodeIndex%len(p.Nodes)]), proxiedDatabase, arguments...)
	var output, errorOutput strings.Builder
	command.Env, command.Stdout, command.Stderr = append(command.Env, "WRITER_NAME="+name, fmt.Sprint("WRITER_USES_TLS=", usesTLS)), &output, &errorOutput
	input, err := command.StdinPipe()
	require.NoError(p.t, err)
	require.NoError(p.t, command.Start())
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(p.t, command.Wait(), "%s: %s", name, &errorOutput)
	}()
	p.t.Cleanup(func() { <-done })
	return poolWriter{name, writerPoolSize, func() string {
		input.Close()
		<-done
		return strings.TrimSpace(output.String())
	}}
}

// startGoWriter adds its commits to history when it stops.
func startGoWriter(p proxiedCluster, name string, usesTLS bool, history *workload.History) poolWriter {
	histories := make([]workload.History, writerPoolSize+*proxyRate/100)
	limiter := rate.NewLimiter(rate.Limit(*proxyRate/2), len(histories))
	ctx, cancel := context.WithCancel(p.t.Context())
	var group errgroup.Group
	for index := range histories {
		c := p.connect(p.Nodes[index%len(p.Nodes)], func(config *mysql.Config) {
			if usesTLS {
				config.TLS = &tls.Config{InsecureSkipVerify: true}
			}
		})
		c.execute("CALL register_connection('" + name + "')")
		statement, err := c.PrepareContext(ctx, "INSERT INTO entries (note) VALUES (CONCAT(@writer, ?))")
		require.NoError(p.t, err)
		group.Go(func() error {
			for limiter.Wait(ctx) == nil {
				if _, err := statement.Exec(""); !assert.NoError(p.t, err, name) {
					return err
				}
				histories[index] = append(histories[index], workload.Record{Outcome: workload.ClassifyCommit(nil), End: time.Now()})
			}
			return nil
		})
	}
	p.t.Cleanup(func() { _ = group.Wait() })
	return poolWriter{name, len(histories), func() string {
		cancel()
		require.NoError(p.t, group.Wait())
		commits := slices.Concat(histories...)
		*history = append(*history, commits...)
		return strconv.Itoa(len(commits))
	}}
}

// With -v this logs the longest gap between commits around each command.
func TestPoolsFollowCutoversAndRollback(t *testing.T) {
	t.Parallel()
	p := startProxiedCluster(t, mysqltest.Start(t, "--max-connections=1000", "--innodb-redo-log-capacity=256M").Endpoint,
		"CREATE TABLE connections (writer VARCHAR(100))",
		"CREATE PROCEDURE register_connection(name VARCHAR(100)) BEGIN SET @writer = name; INSERT INTO connections VALUES (name); END")
	programs := map[string][]string{
		"HikariCP":   {"java", "-cp", hikariClassPath, "testdata/jdbc/PoolWriter.java"},
		"SQLAlchemy": {pythonPath, "testdata/python/pool_writer.py"},
		"mysql2":     {"node", filepath.Join(installNodeModules(t), "pool_writer.js")},
	}
	var writers []poolWriter
	var history workload.History
	for _, usesTLS := range []bool{false, true} {
		for name, arguments := range programs {
			writers = append(writers, startProgramWriter(p, len(writers), fmt.Sprint(name, " TLS ", usesTLS), usesTLS, arguments))
		}
		writers = append(writers, startGoWriter(p, fmt.Sprint("go-sql-driver TLS ", usesTLS), usesTLS, &history))
	}
	observer := p.connect(p.Leader())
	waitForRows := func(expected, query string, arguments ...any) {
		clustertest.WaitUntil(t, func() error {
			if actual := observer.query(query, arguments...); actual != expected && !t.Failed() {
				return fmt.Errorf("%s with %v returned %q, expected %q", query, arguments, actual, expected)
			}
			return nil
		})
	}
	// Each writer commits, and a reconnect would exceed its number of connections.
	waitForProgress := func() {
		lastID := observer.query("SELECT COALESCE(MAX(id), 0) FROM entries")
		waitForRows("1", "SELECT MAX(id) > ? + ? FROM entries", lastID, 3**proxyRate)
		for _, writer := range writers {
			waitForRows("1", "SELECT 1 FROM entries WHERE id > "+lastID+" AND note = ? LIMIT 20, 1", writer.name)
			waitForRows(strconv.Itoa(writer.connectionCount), "SELECT COUNT(*) FROM connections WHERE writer = ?", writer.name)
		}
	}
	waitForProgress()
	times := []time.Time{time.Now()}
	for _, command := range switchCommands {
		p.RunCLI("migrate", command)
		require.Equal(t, command == "rollback", p.isOnSource(observer))
		waitForProgress()
		times = append(times, time.Now())
	}
	for _, writer := range writers {
		observer.requireRows(writer.stop(), "SELECT COUNT(*) FROM entries WHERE note = ?", writer.name)
	}
	p.RunCLI("migrate", "verify")
	for index, command := range switchCommands {
		start, end := times[index], times[index+1]
		commitCount := len(slices.DeleteFunc(slices.Clone(history), func(record workload.Record) bool { return record.End.Before(start) || record.End.After(end) }))
		t.Logf("%s: %.0f tx/s, longest commit gap %s", command, float64(commitCount)/end.Sub(start).Seconds(), history.FindLongestGap(start, end))
	}
}

func TestCursorsOutlastSwitchesFromMySQL(t *testing.T) {
	t.Parallel()
	checkCursorsOutlastSwitches(t, mysqltest.Start(t).Endpoint, "cutover", "rollback", "cutover")
}
