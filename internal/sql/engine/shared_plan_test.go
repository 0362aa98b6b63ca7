package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// sharedQueries return their argument. None has a plan that expires.
var sharedQueries = []string{
	"/* %[1]d */ SELECT i /* %[1]d */ FROM n WHERE i = %[1]d",
	"WITH q AS (SELECT i FROM n WHERE i = %d) SELECT i FROM q",
	"SELECT (SELECT i FROM n WHERE i = %d)",
	"SELECT identity_of(i) FROM n WHERE i = %d",
	"WITH RECURSIVE r (v, k) AS (SELECT i, 0 FROM n WHERE i = %d UNION ALL SELECT v, k + 1 FROM r WHERE k < 3) SELECT MAX(v) FROM r",
	"SELECT SUM(i) OVER () FROM n WHERE i = %d",
}

func startWithSequence(t *testing.T) *enginetest.Engine {
	server := enginetest.Start(t)
	client := server.Connect(t)
	createSequence(client)
	client.MustExecute("CREATE FUNCTION identity_of(v INT) RETURNS INT READS SQL DATA RETURN (SELECT i FROM n WHERE i = v)")
	return server
}

func TestConcurrentSessionsSharePlans(t *testing.T) {
	server := startWithSequence(t)
	for _, format := range sharedQueries {
		server.Connect(t).RequireRows(fmt.Sprintf(format, 1), "1")
	}
	buildCount := server.GetPlanCacheStatus().BuildCount
	var sessions errgroup.Group
	for first := range 8 {
		client := server.Connect(t)
		sessions.Go(func() error {
			for value := first + 1; value <= 1000; value += 8 {
				for _, format := range sharedQueries {
					if result, err := client.Run(t.Context(), fmt.Sprintf(format, value)); err != nil || result.String() != fmt.Sprint(value) {
						return fmt.Errorf("%s: expected %d, actual %v, error %w", format, value, result, err)
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, sessions.Wait())
	assert.Equal(t, "(SELECT i FROM n WHERE i = 777)", server.Connect(t).MustExecute(fmt.Sprintf(sharedQueries[2], 777)).Fields[0].Name)
	assert.Equal(t, buildCount, server.GetPlanCacheStatus().BuildCount)
}

func TestInListsOfAllLengths(t *testing.T) {
	client := startWithSequence(t).Connect(t)
	var members []string
	for length := 1; length <= 70; length++ {
		members = append(members, fmt.Sprint(length))
		client.RequireRows(fmt.Sprintf("SELECT COUNT(*), SUM(i) FROM n WHERE i IN (%s) AND i > 0", strings.Join(members, ",")), fmt.Sprint(length, ",", length*(length+1)/2))
		client.RequireRows(fmt.Sprintf("SELECT MIN(i) FROM n WHERE i NOT IN (%s)", strings.Join(members, ",")), fmt.Sprint(length+1))
	}
}

func TestPlanIsNotSharedAcrossSessionState(t *testing.T) {
	server := enginetest.Start(t)
	server.Connect(t).MustExecute(`CREATE TABLE t (a INT); INSERT INTO t VALUES (1); CREATE DATABASE other; CREATE TABLE other.t SELECT 2 AS a`)
	for _, testCase := range []struct{ query, expected, change, expectedAfterChange string }{
		{"SELECT a FROM t", "1", "USE other", "2"},
		{"SELECT a FROM t", "1", "CREATE TEMPORARY TABLE t SELECT 3 AS a", "3"},
		{"SELECT a / 3 FROM t", "0.3333", "SET div_precision_increment = 1", "0.3"},
		{`SELECT "a" || 0 FROM t`, "0", "SET sql_mode = 'ANSI'", "10"},
		{"SELECT 'a' = 'A'", "1", "SET collation_connection = utf8mb4_bin", "0"},
		{"SELECT WEEK('2021-01-01')", "0", "SET default_week_format = 2", "52"},
		{"SELECT HOUR(FROM_UNIXTIME(0))", "0", "SET time_zone = '+02:00'", "2"},
		{"SELECT IFNULL(@v, 0) + 1", "1", "SET @v = 9007199254740992", "9007199254740993"},
	} {
		unchanged, changed := server.Connect(t), server.Connect(t)
		changed.MustExecute(testCase.change)
		for range 2 {
			unchanged.RequireRows(testCase.query, testCase.expected)
			changed.RequireRows(testCase.query, testCase.expectedAfterChange)
		}
	}
	const query = "SELECT IFNULL(?, 9007199254740993)"
	server.Connect(t).MustExecute(query, wire.NewValue(wire.TypeFloat64, []byte("1.5")))
	require.Equal(t, "9007199254740993", server.Connect(t).MustExecute(query, wire.Value{}).String())
}

// The order of the rows shows which index a plan reads.
func TestRareValueDoesNotGetPlanOfCommonValue(t *testing.T) {
	client := startWithSequence(t).Connect(t)
	client.MustExecute("CREATE TABLE job (id INT PRIMARY KEY, status INT, owner INT, priority INT, KEY (status, priority), KEY (owner));" +
		"INSERT INTO job SELECT i, i > 998, i < 3, -i FROM n")
	for range 2 {
		client.RequireRows("SELECT id FROM job WHERE status = 1 AND owner = 0", "1000; 999")
		client.RequireRows("SELECT id FROM job WHERE status = 0 AND owner = 1", "1; 2")
	}
}

// The two tenants differ only in the size of the primary key's range, which the plan does not read.
func TestCheapPlanIgnoresSizeOfRejectedRange(t *testing.T) {
	server := startWithSequence(t)
	client := server.Connect(t)
	client.MustExecute("CREATE TABLE person (tenant INT, id INT, name INT, age INT, PRIMARY KEY (tenant, id), KEY (tenant, name));" +
		"INSERT INTO person SELECT i > 950, i, i, i FROM n")
	const repetitionCount = 20
	buildCount := server.GetPlanCacheStatus().BuildCount
	for i := range repetitionCount {
		client.RequireRows(fmt.Sprintf("SELECT age AS a%d FROM person WHERE tenant = 0 AND name = 7", i), "7")
		client.RequireRows(fmt.Sprintf("SELECT age AS a%d FROM person WHERE tenant = 1 AND name = 8", i), "")
	}
	// A plan may expire between its two executions.
	require.Less(t, server.GetPlanCacheStatus().BuildCount-buildCount, int64(repetitionCount*3/2))
}

// The binder needs the values of these bounds, so the statement is planned with its literals.
func TestPlanWithLiteralsIsCached(t *testing.T) {
	server := enginetest.Start(t)
	client := server.Connect(t)
	client.MustExecute("CREATE TABLE t (day DATE); INSERT INTO t VALUES ('2020-01-05')")
	const query = "SELECT COUNT(*) FROM t WHERE day BETWEEN 20200101 AND '2020-01-31'"
	buildCount := server.GetPlanCacheStatus().BuildCount
	client.RequireRows(query, "1")
	require.Equal(t, buildCount+2, server.GetPlanCacheStatus().BuildCount)
	client.RequireRows(query, "1")
	require.Equal(t, buildCount+3, server.GetPlanCacheStatus().BuildCount)
	client.RequireRows(strings.Replace(query, "-31", "-02", 1), "0")
}
