package workload

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Outcome is what a client knows about a transaction.
type Outcome uint8

const (
	// Unknown means that the transaction may or may not have committed.
	Unknown Outcome = iota
	// Acknowledged means that the server reported the commit.
	Acknowledged
	// Rejected means that COMMIT was never sent, or that the server reported that it did not commit.
	Rejected
)

// Record is one transaction as its client saw it.
type Record struct {
	ID      int64
	Address string
	Outcome Outcome
	// Start is the time at which the transaction was due, so that latency includes queueing under a set rate.
	Start, End time.Time
	// CommitStart is zero if COMMIT was not sent.
	CommitStart time.Time
	Err         error
}

// Ledger assigns transaction ids and records outcomes. Several runs on one database share a Ledger.
type Ledger struct {
	// Timeout is that of each transaction. It must not change during a run.
	Timeout time.Duration
	firstID int64

	mutex             sync.Mutex
	records           []Record
	acknowledgedCount int
}

// NewLedger returns an empty ledger for generator.
func NewLedger(generator Generator) *Ledger {
	return &Ledger{Timeout: TransactionTimeout, firstID: generator.FirstTransactionID()}
}

func (l *Ledger) begin(address string, start time.Time) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := l.firstID + int64(len(l.records))
	l.records = append(l.records, Record{ID: id, Address: address, Start: start})
	return id
}

func (l *Ledger) finish(id int64, commitStart time.Time, outcome Outcome, err error) Record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := &l.records[id-l.firstID]
	record.Outcome, record.CommitStart, record.End, record.Err = outcome, commitStart, time.Now(), err
	if outcome == Acknowledged {
		l.acknowledgedCount++
	}
	return *record
}

// AcknowledgedCount returns the number of acknowledged transactions.
func (l *Ledger) AcknowledgedCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.acknowledgedCount
}

// History is a copy of a ledger's records, in order of id.
type History []Record

// History returns the records so far.
func (l *Ledger) History() History {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.records)
}

// Filter returns the records for which keep is true.
func (h History) Filter(keep func(Record) bool) History {
	return slices.DeleteFunc(slices.Clone(h), func(record Record) bool { return !keep(record) })
}

// Count returns the number of records with outcome.
func (h History) Count(outcome Outcome) int {
	return len(h.Filter(func(record Record) bool { return record.Outcome == outcome }))
}

// FindLongestGap returns the longest interval between from and to without an acknowledgement.
func (h History) FindLongestGap(from, to time.Time) time.Duration {
	times := []time.Time{from, to}
	for _, record := range h {
		if record.Outcome == Acknowledged && record.End.After(from) && record.End.Before(to) {
			times = append(times, record.End)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	var longest time.Duration
	for index := 1; index < len(times); index++ {
		longest = max(longest, times[index].Sub(times[index-1]))
	}
	return longest
}

// ComputeLatency returns the given quantile, from 0 to 1, of the latency of acknowledged transactions.
func (h History) ComputeLatency(quantile float64) time.Duration {
	var latencies []time.Duration
	for _, record := range h {
		if record.Outcome == Acknowledged {
			latencies = append(latencies, record.End.Sub(record.Start))
		}
	}
	slices.Sort(latencies)
	return GetQuantile(latencies, quantile)
}

// ComputeCommitLatency is ComputeLatency for the statement COMMIT alone.
func (h History) ComputeCommitLatency(quantile float64) time.Duration {
	commits := slices.Clone(h)
	for index := range commits {
		commits[index].Start = commits[index].CommitStart
	}
	return commits.ComputeLatency(quantile)
}

// GetQuantile returns the given quantile, from 0 to 1, of sorted latencies, or 0 if there are none.
func GetQuantile(latencies []time.Duration, quantile float64) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	return latencies[int(quantile*float64(len(latencies)-1))]
}

// CheckCommitted checks that committedIDs, which is sorted, has every acknowledged transaction of h,
// and otherwise only transactions of h whose outcome is unknown.
func (h History) CheckCommitted(committedIDs []int64) error {
	matchCount := 0
	for _, record := range h {
		_, isCommitted := slices.BinarySearch(committedIDs, record.ID)
		switch {
		case isCommitted && record.Outcome == Rejected:
			return fmt.Errorf("transaction %d is present, but %s refused it: %w", record.ID, record.Address, record.Err)
		case !isCommitted && record.Outcome == Acknowledged:
			return fmt.Errorf("transaction %d is missing, but %s acknowledged it", record.ID, record.Address)
		case isCommitted:
			matchCount++
		}
	}
	if matchCount != len(committedIDs) {
		return fmt.Errorf("%d transactions are present that no client sent", len(committedIDs)-matchCount)
	}
	return nil
}

// ForgetOutcomesAfter returns the history of a copy that has the commits acknowledged until endTime, and may have later ones.
func (h History) ForgetOutcomesAfter(endTime time.Time) History {
	relaxed := slices.Clone(h)
	for index, record := range relaxed {
		if record.Outcome == Acknowledged && record.End.After(endTime) {
			relaxed[index].Outcome = Unknown
		}
	}
	return relaxed
}
