package monitor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/node/admin"
)

type readyNode struct{}

func (readyNode) GetStatus() admin.Status                                 { return admin.Status{} }
func (readyNode) FetchLeaderStatus(context.Context) (admin.Status, error) { return admin.Status{}, nil }
func (readyNode) CheckReady(context.Context) error                        { return nil }

func TestStatusPageNeedsLoopbackOrPassword(t *testing.T) {
	for _, testCase := range []struct {
		pagePassword, client, url, givenPassword string
		expectedCode                             int
	}{
		{"", "127.0.0.1:1", "http://localhost:4020/status.json", "", http.StatusOK},
		{"", "[::1]:1", "http://[::1]:4020/", "", http.StatusOK},
		{"", "127.0.0.1:1", "http://rebound.example/status.json", "", http.StatusForbidden},
		{"", "192.0.2.1:1", "http://localhost/status.json", "", http.StatusForbidden},
		{"", "192.0.2.1:1", "http://db1.example/health/ready", "", http.StatusOK},
		{"", "127.0.0.1:1", "http://localhost/debug/pprof/heap", "", http.StatusOK},
		{"", "192.0.2.1:1", "http://localhost/debug/pprof/heap", "", http.StatusForbidden},
		{"secret", "127.0.0.1:1", "http://localhost/debug/pprof/profile", "wrong", http.StatusUnauthorized},
		{"secret", "127.0.0.1:1", "http://localhost/status.json", "wrong", http.StatusUnauthorized},
		{"secret", "192.0.2.1:1", "https://db1.example/status.json", "secret", http.StatusOK},
		{"secret", "192.0.2.1:1", "http://db1.example/status.json", "", http.StatusTemporaryRedirect},
	} {
		request, response := httptest.NewRequest(http.MethodGet, testCase.url, nil), httptest.NewRecorder()
		request.RemoteAddr = testCase.client
		request.SetBasicAuth("", testCase.givenPassword)
		NewHandler(readyNode{}, testCase.pagePassword).ServeHTTP(response, request)
		require.Equal(t, testCase.expectedCode, response.Code, "%+v", testCase)
	}
}

func TestStatusPageWithoutAPasswordRefusesAProxy(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, "http://localhost/status.json", nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.1:1"
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	NewHandler(readyNode{}, "").ServeHTTP(response, request)
	require.Equal(t, http.StatusForbidden, response.Code)
}

// partitionedNode has no quorum while its leader is empty.
type partitionedNode struct {
	readyNode
	leader    string
	waitCount int
}

func (n *partitionedNode) GetStatus() admin.Status { return admin.Status{Leader: n.leader} }

func (n *partitionedNode) CheckReady(ctx context.Context) error {
	if n.leader != "" {
		return nil
	}
	n.waitCount++
	<-ctx.Done()
	return ctx.Err()
}

func TestOnlyTheFirstHealthCheckWithoutALeaderWaits(t *testing.T) {
	node := &partitionedNode{}
	handler := NewHandler(node, "")
	requireCode := func(expected int) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/health/ready", nil))
		require.Equal(t, expected, response.Code)
	}
	for expectedWaitCount := 1; expectedWaitCount <= 2; expectedWaitCount++ {
		node.leader = ""
		for range 3 {
			requireCode(http.StatusServiceUnavailable)
		}
		require.Equal(t, expectedWaitCount, node.waitCount)
		node.leader = "db1:4000"
		requireCode(http.StatusOK)
	}
}

// restoringNode votes, and lacks earlier binlog files.
type restoringNode struct{ readyNode }

func (restoringNode) GetStatus() admin.Status {
	return admin.Status{Nodes: []consensus.MemberStatus{{Reachable: true, IsRestoringBinlog: true}}}
}

func TestReadinessWaitsForTheBinlogOnlyOnRequest(t *testing.T) {
	for path, expectedCode := range map[string]int{"/health/ready": http.StatusOK, "/health/ready?binlog": http.StatusServiceUnavailable} {
		response := httptest.NewRecorder()
		NewHandler(restoringNode{}, "").ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, expectedCode, response.Code, path)
	}
}
