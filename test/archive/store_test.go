// Package archive tests backups in object stores, the continuous archive and standby clusters on real processes.
package archive

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/s3test"
)

// s3Server is shared by all tests, and is nil without s3test.PrefixVariable.
var s3Server *s3test.Server

func TestMain(m *testing.M) {
	if os.Getenv(s3test.PrefixVariable) != "" {
		ctx, cancel := context.WithTimeout(context.Background(), clustertest.Timeout)
		defer cancel()
		directory, err := os.MkdirTemp("", "s3test")
		if err = errors.Join(err, s3test.SetCredentials()); err == nil {
			defer os.RemoveAll(directory)
			s3Server, err = s3test.Start(ctx, directory)
			err = errors.Join(err, trustProxyCertificate(filepath.Join(directory, "proxy.crt")))
		}
		if err != nil {
			panic(err)
		}
		defer s3Server.Stop()
	}
	m.Run()
}

// trustProxyCertificate relies on all servers of httptest having one certificate.
func trustProxyCertificate(path string) error {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	return errors.Join(os.WriteFile(path, certificate, 0o600), os.Setenv("SSL_CERT_FILE", path))
}

func getS3Address(t *testing.T) string {
	if s3Server == nil {
		clustertest.SkipOutsideCI(t, "%s is not set", s3test.PrefixVariable)
	}
	return s3Server.Address
}

func runWithEachStore(t *testing.T, test func(t *testing.T, location string)) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) {
		t.Parallel()
		test(t, t.TempDir())
	})
	t.Run("s3", func(t *testing.T) {
		t.Parallel()
		test(t, s3test.NewLocation(getS3Address(t)))
	})
}

// storeFault handles a request in place of server.
type storeFault func(response http.ResponseWriter, request *http.Request, server http.Handler)

// startFaultyStore returns a location on s3Server whose requests pass through fault, unless that is nil.
func startFaultyStore(t *testing.T) (location string, fault *atomic.Pointer[storeFault]) {
	fault = new(atomic.Pointer[storeFault])
	server := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: getS3Address(t)})
	server.ErrorLog, server.FlushInterval = log.New(io.Discard, "", 0), -1
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if current := fault.Load(); current != nil {
			(*current)(response, request, server)
		} else {
			server.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(proxy.Close)
	return strings.Replace(s3test.NewLocation(proxy.Listener.Addr().String()), "http:", "https:", 1), fault
}

// newIntermittentFault fails one request in five with an error, and closes the connection inside each large response.
func newIntermittentFault() *storeFault {
	var requestCounts sync.Map
	return new(storeFault(func(response http.ResponseWriter, request *http.Request, server http.Handler) {
		count, _ := requestCounts.LoadOrStore(request.Method+request.URL.Path, new(atomic.Int64))
		if count.(*atomic.Int64).Add(1)%5 == 1 {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else {
			server.ServeHTTP(&truncatingResponse{response, 300_000}, request)
		}
	}))
}

type truncatingResponse struct {
	http.ResponseWriter
	remainingSize int
}

func (r *truncatingResponse) Write(data []byte) (int, error) {
	if r.remainingSize -= len(data); r.remainingSize < 0 {
		return 0, io.ErrClosedPipe
	}
	return r.ResponseWriter.Write(data)
}

// newKeyFlag returns the flag for a key that repeats digit.
func newKeyFlag(t *testing.T, digit string) string {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(digit, 64)+"\n"), 0o600))
	return "--encryption-key-file=" + path
}

func listObjects(t *testing.T, location, directory string) []string {
	store, err := objectstore.Open(location, nil)
	require.NoError(t, err)
	names, err := store.List(t.Context(), directory)
	require.NoError(t, err)
	return names
}
