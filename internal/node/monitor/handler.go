// Package monitor serves a node's health checks, Prometheus metrics and status page over HTTP.
package monitor

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/transload/transload/internal/base/localuser"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
)

const (
	requestTimeout = 2 * time.Second
	profilePath    = "/debug/pprof/"
)

//go:embed page
var pageFiles embed.FS

// Node is the part of a node that the endpoints report on.
type Node interface {
	// GetStatus returns this node's own view.
	GetStatus() admin.Status
	// FetchLeaderStatus returns the leader's view, which has the migration's measurements.
	FetchLeaderStatus(ctx context.Context) (admin.Status, error)
	// CheckReady returns nil if the node can answer a linearizable read.
	CheckReady(ctx context.Context) error
}

// NewHandler returns the endpoints of node. With an empty pagePassword, only root and the node's user on loopback get the status page.
func NewHandler(node Node, pagePassword string, extraCollectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{node})
	registry.MustRegister(extraCollectors...)
	page, err := fs.Sub(pageFiles, "page")
	if err != nil {
		panic(err) // The directory is embedded.
	}

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /health/live", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	checkVoting := newHealthCheck(node, "this node is being rebuilt, and does not vote yet", func(status admin.Status) bool { return isRebuilt(status, false) })
	checkBinlog := newHealthCheck(node, "this node is being rebuilt: it does not vote yet, or lacks earlier binlog files", func(status admin.Status) bool { return isRebuilt(status, true) })
	mux.HandleFunc("GET /health/ready", func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("binlog") {
			checkBinlog(writer, request)
		} else {
			checkVoting(writer, request)
		}
	})
	mux.Handle("GET /health/leader", newHealthCheck(node, "this node is not the leader", admin.Status.IsFromLeader))
	mux.Handle("GET /health/cutover", newHealthCheck(node, "the cluster has not taken over from the source",
		func(status admin.Status) bool { return status.Migration.Phase == migration.PhaseCompleted }))
	mux.Handle("GET /", restrictAccess(pagePassword, http.FileServerFS(page)))
	mux.Handle("GET /status.json", restrictAccess(pagePassword, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, err := node.FetchLeaderStatus(request.Context())
		if err != nil {
			status = node.GetStatus()
			status.Leader = ""
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(status)
	})))
	profiles := restrictAccess(pagePassword, newProfileHandler())
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		writer.Header().Set("Cache-Control", "no-store")
		// A profile lasts as long as its request asks.
		if strings.HasPrefix(request.URL.Path, profilePath) {
			profiles.ServeHTTP(writer, request)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		mux.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// newProfileHandler serves Go's profiles, without the command line of the process.
func newProfileHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+profilePath, pprof.Index)
	mux.HandleFunc("GET "+profilePath+"profile", pprof.Profile)
	mux.HandleFunc("GET "+profilePath+"trace", pprof.Trace)
	return mux
}

// isRebuilt reports whether the node can replace another in a quorum, and with needsBinlog also as a source of the binlog. A missing
// member may have the only copy of binlog files, and must not keep this node out of service.
func isRebuilt(status admin.Status, needsBinlog bool) bool {
	isWhole := !slices.ContainsFunc(status.Nodes, func(member consensus.MemberStatus) bool { return !member.Reachable && member.HasJoined() })
	return !slices.ContainsFunc(status.Nodes, func(member consensus.MemberStatus) bool {
		return member.SQLAddress == status.Reporter.SQLAddress && (member.Learner && !member.NeverVotes || needsBinlog && member.IsRestoringBinlog && isWhole)
	})
}

// newHealthCheck answers 200 if the node is ready and isHealthy accepts its status, and otherwise 503 with the reason.
func newHealthCheck(node Node, reason string, isHealthy func(admin.Status) bool) http.HandlerFunc {
	var hasTimedOut atomic.Bool
	return func(writer http.ResponseWriter, request *http.Request) {
		// A load balancer counts failed checks, so only the first waits for an election.
		err := errors.New("this node knows no leader")
		if !hasTimedOut.Load() || node.GetStatus().Leader != "" {
			err = node.CheckReady(request.Context())
			hasTimedOut.Store(err != nil && request.Context().Err() != nil)
		}
		if status := node.GetStatus(); err != nil && status.Reporter.WaitingFor != "" {
			err = fmt.Errorf("%w; waiting for: %s", err, status.Reporter.WaitingFor)
		} else if err == nil && !isHealthy(status) {
			err = errors.New(reason)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// restrictAccess protects content that has table names and, in error messages, key values.
func restrictAccess(password string, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, given, _ := request.BasicAuth()
		switch {
		case password != "" && request.TLS == nil && !isLoopbackClient(request):
			// This precedes the challenge, so a browser never sends the password unencrypted.
			http.Redirect(writer, request, "https://"+request.Host+request.URL.RequestURI(), http.StatusTemporaryRedirect)
		case password != "" && subtle.ConstantTimeCompare([]byte(given), []byte(password)) != 1:
			writer.Header().Set("WWW-Authenticate", `Basic realm="Transload"`)
			http.Error(writer, "the status page needs its password", http.StatusUnauthorized)
		case password == "" && !isLoopbackRequest(request):
			http.Error(writer, "the status page is served on loopback only, unless the node has --page-password-file", http.StatusForbidden)
		case password == "" && isForAnotherUser(request):
			http.Error(writer, "the status page is served only to root and the node's user, and not through a proxy, unless the node has --page-password-file", http.StatusForbidden)
		default:
			next.ServeHTTP(writer, request)
		}
	}
}

// isForAnotherUser reports whether a loopback request comes from a proxy, or from a user who cannot read the node's files.
func isForAnotherUser(request *http.Request) bool {
	if request.Header.Get("Forwarded") != "" || request.Header.Get("X-Forwarded-For") != "" {
		return true
	}
	server, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	client, _ := netip.ParseAddrPort(request.RemoteAddr)
	return isTCP && localuser.CheckClient(server.AddrPort(), client) != nil
}

// isLoopbackRequest also checks the Host header, which reveals a foreign web page whose name resolves to loopback.
func isLoopbackRequest(request *http.Request) bool {
	hostName := (&url.URL{Host: request.Host}).Hostname()
	host, _ := netip.ParseAddr(hostName)
	return isLoopbackClient(request) && (hostName == "localhost" || host.IsLoopback())
}

func isLoopbackClient(request *http.Request) bool {
	client, _ := netip.ParseAddrPort(request.RemoteAddr)
	return client.Addr().IsLoopback()
}
