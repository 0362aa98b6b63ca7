package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/transload/transload/internal/testenv/workload"
)

// ListTransaction reads lists and, unless it is read-only, appends its ID to each list that it read.
type ListTransaction struct {
	ID       int64
	ReadOnly bool
	// Reads has the lists that reached the client, by key, whatever the outcome.
	Reads map[int][]int64

	Address    string
	Outcome    workload.Outcome
	Start, End time.Duration
}

// CheckStrictSerializable checks transactions against the final lists, which give the version order of each key.
// It finds lost, repeated, partial and aborted writes, reads of uncommitted data, and dependency cycles,
// including those that involve real-time order.
func CheckStrictSerializable(transactions []ListTransaction, finalLists map[int][]int64) error {
	committed, err := findCommitted(transactions, finalLists)
	graph := dependencyGraph{}
	for _, transaction := range committed {
		for key, list := range transaction.Reads {
			if len(list) > 0 {
				graph.addEdge(list[len(list)-1], transaction.ID)
			}
			if transaction.ReadOnly && len(list) < len(finalLists[key]) {
				graph.addEdge(transaction.ID, finalLists[key][len(list)])
			}
		}
	}
	graph.addRealTimeEdges(committed)
	if cycle := graph.findCycle(); cycle != nil {
		return errors.Join(err, fmt.Errorf("transactions %v form a dependency cycle (negative numbers are points in time)", cycle))
	}
	return err
}

// findCommitted returns the committed transactions that agree with finalLists, and the first disagreement.
func findCommitted(transactions []ListTransaction, finalLists map[int][]int64) (committed []ListTransaction, firstErr error) {
	appendCounts := map[int64]int{}
	for _, list := range finalLists {
		for _, id := range list {
			appendCounts[id]++
		}
	}
	for _, transaction := range transactions {
		appendCount := appendCounts[transaction.ID]
		isCommitted := transaction.Outcome == workload.Acknowledged || appendCount > 0
		delete(appendCounts, transaction.ID)
		if err := checkListTransaction(transaction, isCommitted, appendCount, finalLists); err != nil {
			firstErr = cmp.Or(firstErr, err)
		} else if isCommitted {
			committed = append(committed, transaction)
		}
	}
	for id := range appendCounts {
		return committed, cmp.Or(firstErr, fmt.Errorf("no client appended %d", id))
	}
	return committed, firstErr
}

// checkListTransaction compares transaction with finalLists, which contain its ID appendCount times.
func checkListTransaction(transaction ListTransaction, isCommitted bool, appendCount int, finalLists map[int][]int64) error {
	if isCommitted && transaction.Outcome == workload.Rejected {
		return fmt.Errorf("refused transaction is present: %+v", transaction)
	}
	expectedCount := 0
	for key, list := range transaction.Reads {
		final := finalLists[key]
		if len(list) > len(final) || !slices.Equal(list, final[:len(list)]) {
			return fmt.Errorf("list %d never had the value read by %+v; it ends as %v", key, transaction, final)
		}
		if isCommitted && !transaction.ReadOnly {
			if expectedCount++; len(final) == len(list) || final[len(list)] != transaction.ID {
				return fmt.Errorf("list %d lost the append of %+v; it ends as %v", key, transaction, final)
			}
		}
	}
	if appendCount != expectedCount {
		return fmt.Errorf("expected %d appends, actual %d, of %+v", expectedCount, appendCount, transaction)
	}
	return nil
}

// dependencyGraph maps a transaction id to those that must follow it.
type dependencyGraph map[int64][]int64

func (g dependencyGraph) addEdge(from, to int64) { g[from] = append(g[from], to) }

// addRealTimeEdges orders each acknowledged transaction before all that started after its end.
// A chain of negative nodes, one per end time, keeps the edge count linear.
func (g dependencyGraph) addRealTimeEdges(committed []ListTransaction) {
	ended := slices.DeleteFunc(slices.Clone(committed), func(t ListTransaction) bool { return t.Outcome != workload.Acknowledged })
	slices.SortFunc(ended, func(a, b ListTransaction) int { return cmp.Compare(a.End, b.End) })
	for index, transaction := range ended {
		g.addEdge(transaction.ID, -int64(index+1))
		g.addEdge(-int64(index+1), -int64(index+2))
	}
	for _, transaction := range committed {
		if endedCount := sort.Search(len(ended), func(index int) bool { return ended[index].End >= transaction.Start }); endedCount > 0 {
			g.addEdge(-int64(endedCount), transaction.ID)
		}
	}
}

func (g dependencyGraph) findCycle() []int64 {
	var path []int64
	isOnPath, isFinished := map[int64]bool{}, map[int64]bool{}
	var visit func(node int64) []int64
	visit = func(node int64) []int64 {
		if isOnPath[node] {
			return path[slices.Index(path, node):]
		}
		if isFinished[node] {
			return nil
		}
		isOnPath[node], path = true, append(path, node)
		for _, next := range g[node] {
			if cycle := visit(next); cycle != nil {
				return cycle
			}
		}
		isOnPath[node], isFinished[node], path = false, true, path[:len(path)-1]
		return nil
	}
	for node := range g {
		if cycle := visit(node); cycle != nil {
			return cycle
		}
	}
	return nil
}
