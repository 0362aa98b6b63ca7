//go:build mysql

package operations

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

var screenshotPath = flag.String("screenshot", "", "PNG file in which to save the status page")

func TestHAProxyMovesTrafficAtCutover(t *testing.T) {
	t.Parallel()
	upstream, cluster := clustertest.StartUpstream(t), clustertest.Start(t, 5)
	reservation, err := ports.ReserveOne()
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	frontend := upstream.Endpoint
	frontend.Address = ports.FormatAddress(reservation.First)

	example, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	replacements := []string{"127.0.0.1:3306", frontend.Address, "old-db:3306", upstream.Address, "maxconn 10000", "maxconn 100"}
	for index, node := range cluster.Nodes {
		_, httpPort, _ := strings.Cut(cluster.GetHTTPAddress(index), ":")
		replacements = append(replacements, fmt.Sprintf("db%d:4000 check port 4020", index+1), node.Address+" check port "+httpPort)
	}
	configPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(configPath, []byte(strings.NewReplacer(replacements...).Replace(string(example))), 0o600))
	logFile, err := os.Create(configPath + ".log")
	require.NoError(t, err)
	defer logFile.Close()
	haproxy := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", configPath)
	haproxy.Stderr = logFile
	require.NoError(t, haproxy.Start())
	t.Cleanup(func() { _ = haproxy.Wait() })
	readThroughHAProxy := func() error { return clustertest.Connect(t, frontend, "").PingContext(t.Context()) }
	waitForBackup := func() {
		clustertest.WaitUntil(t, func() error {
			log, err := os.ReadFile(logFile.Name())
			if !strings.Contains(string(log), "Running on backup") {
				return errors.Join(fmt.Errorf("HAProxy has not marked all nodes down:\n%s", log), err)
			}
			return nil
		})
	}
	waitForBackup()
	clustertest.WaitUntil(t, readThroughHAProxy)

	traffic := startTraffic(t, frontend)
	cluster.RunCLI("migrate", "start", "--source", upstream.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("migrate", "cutover")
	// The source is fenced, so progress means that the clients reach the cluster.
	traffic.waitForProgress()
	traffic.stopAndCheck(cluster.Endpoints()...)

	// The source has old rows now.
	require.NoError(t, logFile.Truncate(0))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill(t.Context()))
	}
	waitForBackup()
	require.Error(t, readThroughHAProxy())
}

func TestStatusPageRendersNamesAsText(t *testing.T) {
	t.Parallel()
	upstream, cluster := clustertest.StartUpstream(t), clustertest.Start(t, 5)
	dataset := workload.NewDataset(1, 64<<20)
	require.NoError(t, dataset.Populate(t.Context(), upstream.Endpoint, nil))
	const tableName = `<img src=x onerror="document.title=1">`
	clustertest.Execute(t, clustertest.Connect(t, upstream.Endpoint, workload.Database),
		"CREATE TABLE "+catalog.QuoteIdentifier(tableName)+" (id INT PRIMARY KEY)")
	cluster.RunCLI("migrate", "start", "--source", upstream.FormatURL(), "--max-rate", "100kB")
	clustertest.WaitUntil(t, func() error {
		if load := cluster.Status().Migration.Load; load == nil || len(load.Tables) < 6 {
			return errors.New("the load has not listed its tables")
		}
		return nil
	})

	document := renderStatusPage(t, cluster)
	require.Contains(t, document, `<td class="leader">leader</td>`)
	require.Contains(t, document, `aria-current="step">loading`)
	require.Contains(t, document, "freight.orders")
	require.Contains(t, document, "freight.&lt;img src=x")
	require.NotContains(t, document, "<img")
}

// renderStatusPage returns the document after a browser has run its script.
func renderStatusPage(t *testing.T, cluster *clustertest.Cluster) string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=3000", "--window-size=1100,1000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	if *screenshotPath != "" {
		arguments = append(arguments, "--screenshot="+*screenshotPath)
	}
	output, err := exec.CommandContext(clustertest.NewContext(t), "chromium", append(arguments, "http://"+cluster.GetHTTPAddress(0)+"/")...).Output()
	require.NoError(t, err)
	return string(output)
}
