package main

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	tableCount = 4
	rowBytes   = workload.AverageRowBytes
	textBytes  = rowBytes - 30
	// rowLifetime is the number of transactions after which an inserted row is deleted, if at all.
	rowLifetime = 2500 * tableCount
)

// indexes are on the columns after id and version.
var indexes = []struct{ definition, name, column string }{
	{"KEY by_customer (customer_id)", "by_customer", "customer_id"},
	{"UNIQUE KEY by_reference (reference)", "by_reference", "reference"},
}

// dataset has tables whose initial rows the upstream computes.
type dataset struct {
	tableRowCount int64
	indexCount    int
}

func (d dataset) getSizeBytes() float64 { return float64(d.tableRowCount * tableCount * rowBytes) }

var padding = bytes.Repeat([]byte{'x'}, textBytes)

// appendContent appends the text that starts with number, as in a computed row.
func appendContent(dst []byte, number int64) []byte {
	return append(strconv.AppendInt(dst, number, 10), padding...)[:len(dst)+textBytes]
}

func formatTableName(table int64) string { return fmt.Sprint("orders_", table) }

func (d dataset) listSchemaStatements() []string {
	statements, definitions := []string{"CREATE DATABASE " + workload.Database}, ""
	for _, index := range indexes[:d.indexCount] {
		definitions += ", " + index.definition
	}
	for table := range int64(tableCount) {
		statements = append(statements, fmt.Sprintf(`CREATE TABLE %s.%s (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, customer_id BIGINT NOT NULL,
			reference BIGINT NOT NULL, content VARCHAR(%d) NOT NULL%s) COMMENT '%s'`, workload.Database, formatTableName(table), textBytes, definitions, synthetic.TableComment))
	}
	return statements
}

// transaction increments the version of an initial row, selected with skew, and inserts a row. Its number determines both.
type transaction struct{ table, updatedID, insertedID, customerID int64 }

func (d dataset) getTransaction(number int) transaction {
	random := rand.New(rand.NewPCG(1, uint64(number)))
	return transaction{int64(number % tableCount), workload.DrawSkewedID(random, d.tableRowCount) - 1, d.tableRowCount + int64(number), random.Int64N(d.tableRowCount)}
}

// attempt is what the client knows of a transaction.
type attempt struct {
	outcome workload.Outcome
	// deletesRow means that it also deletes the row of the transaction that is rowLifetime earlier.
	deletesRow bool
}

// trafficSummary describes the transactions of one phase. Latency counts from the time at which a transaction was due.
type trafficSummary struct {
	AcknowledgedCount, FailedCount int
	Median, P99                    time.Duration
	// LongestGap is the longest time without an acknowledgement.
	LongestGap time.Duration
}

// application runs the transactions, and remembers their outcomes.
type application struct {
	dataset
	// clients is nil before the first call of startClients.
	clients  *workload.Run
	errorLog rate.Sometimes
	// sessions has the *session of each client's pool.
	sessions sync.Map

	mutex sync.Mutex
	// attempts is indexed by transaction number.
	attempts       []attempt
	summary        trafficSummary
	latencies      []time.Duration
	lastCommitTime time.Time
}

func (s *settings) newClientOptions(addresses ...string) workload.Options {
	return workload.Options{Endpoints: s.listEndpoints(addresses...), ClientCount: s.clientCount, Rate: s.rate, SpreadClients: true}
}

// startClients replaces the running clients, as an operator does who changes the application's address.
func (a *application) startClients(ctx context.Context, options workload.Options) {
	if a.stopClients(); a.lastCommitTime.IsZero() {
		a.lastCommitTime = time.Now()
	}
	a.clients = workload.StartClients(ctx, options, a.runTransaction)
}

func (a *application) stopClients() {
	if a.clients != nil {
		a.clients.Stop()
	}
	for _, stored := range a.sessions.Range {
		stored.(*session).close()
	}
}

// beginAttempt deletes a row in two transactions of three, but only an acknowledged one. So the row of a transaction with an unknown
// outcome shows whether it has committed.
func (a *application) beginAttempt() (number int, deletesRow bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	number = len(a.attempts)
	deletesRow = number%3 > 0 && number >= rowLifetime && a.attempts[number-rowLifetime].outcome == workload.Acknowledged
	a.attempts = append(a.attempts, attempt{workload.Unknown, deletesRow})
	return number, deletesRow
}

func (a *application) runTransaction(pool *sql.DB, address string, dueTime time.Time) error {
	number, deletesRow := a.beginAttempt()
	stored, _ := a.sessions.LoadOrStore(pool, &session{})
	outcome, err := stored.(*session).runTransaction(pool, a.getTransaction(number), deletesRow)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.attempts[number].outcome = outcome; err != nil {
		a.summary.FailedCount++
		a.errorLog.Do(func() { log.Printf("transaction %d on %s: %v", number, address, err) })
		return err
	}
	now := time.Now()
	a.latencies, a.summary.LongestGap, a.lastCommitTime = append(a.latencies, now.Sub(dueTime)), max(a.summary.LongestGap, now.Sub(a.lastCommitTime)), now
	return nil
}

func (a *application) countAttempts() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.attempts)
}

// takeSummary describes the transactions since its previous call.
func (a *application) takeSummary() trafficSummary {
	a.mutex.Lock()
	summary, latencies := a.summary, a.latencies
	a.summary, a.latencies = trafficSummary{}, nil
	a.mutex.Unlock()
	slices.Sort(latencies)
	summary.AcknowledgedCount, summary.Median, summary.P99 = len(latencies), workload.GetQuantile(latencies, 0.5), workload.GetQuantile(latencies, 0.99)
	return summary
}
