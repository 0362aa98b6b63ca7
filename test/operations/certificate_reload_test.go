package operations

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/transport"
)

func generateNodeCertificate(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, transport.GenerateCertificates(directory, []string{"127.0.0.1"}))
	return filepath.Join(directory, "127.0.0.1")
}

// installFile replaces the file name in directory with the concatenation of those in sourceDirectories.
func installFile(t *testing.T, directory, name string, sourceDirectories ...string) {
	var content []byte
	for _, sourceDirectory := range sourceDirectories {
		part, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		require.NoError(t, err)
		content = append(content, part...)
	}
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

func waitForMetric(t *testing.T, cluster *clustertest.Cluster, name string, expected float64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if _, metrics := fetchURL(t, "http://"+cluster.GetHTTPAddress(0)+"/metrics"); !strings.Contains(metrics, fmt.Sprintf("\n%s %g\n", name, expected)) {
			return fmt.Errorf("metric %s is not %g", name, expected)
		}
		return nil
	})
}

func waitForReloadCount(t *testing.T, cluster *clustertest.Cluster, expected int) {
	t.Helper()
	for _, node := range cluster.Nodes {
		clustertest.WaitUntil(t, func() error {
			log, err := os.ReadFile(node.LogPath())
			if actual := strings.Count(string(log), "certificate files reloaded"); err == nil && actual != expected {
				err = fmt.Errorf("reload count: expected %d, actual %d", expected, actual)
			}
			return err
		})
	}
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	directory, next := generateNodeCertificate(t), generateNodeCertificate(t)
	cluster := clustertest.Start(t, 3, "--tls-dir", directory)
	statusArguments := []string{"status", "--cluster", cluster.Nodes[0].Address, "--tls-ca", filepath.Join(directory, transport.AuthorityCertificateName)}

	// The new certificate would cut the node off while its authority is unknown.
	installFile(t, directory, transport.NodeKeyName, next)
	installFile(t, directory, transport.NodeCertificateName, next)
	waitForMetric(t, cluster, "transload_certificate_reload_failing", 1)
	clustertest.RunCLI(t, statusArguments...)

	installFile(t, directory, transport.AuthorityCertificateName, directory, next)
	waitForReloadCount(t, cluster, 1)
	installFile(t, directory, transport.AuthorityCertificateName, next)
	waitForReloadCount(t, cluster, 2)
	waitForMetric(t, cluster, "transload_certificate_reload_failing", 0)
	clustertest.RunCLI(t, statusArguments...)

	// A restarted member knows only the new authority, and needs new connections in both directions.
	follower := cluster.Followers()[0]
	clustertest.Restart(t, follower)
	pool := clustertest.Connect(t, follower.Endpoint, "")
	clustertest.WaitUntil(t, func() error {
		_, err := pool.ExecContext(t.Context(), "CREATE DATABASE IF NOT EXISTS shop")
		return err
	})
}

func TestSQLCertificateIsReloaded(t *testing.T) {
	t.Parallel()
	directory, next := generateNodeCertificate(t), generateNodeCertificate(t)
	certificatePath, keyPath := filepath.Join(directory, transport.NodeCertificateName), filepath.Join(directory, transport.NodeKeyName)
	cluster := clustertest.Start(t, 1, "--sql-tls-cert", certificatePath, "--sql-tls-key", keyPath)
	installFile(t, directory, transport.NodeCertificateName, next)
	waitForMetric(t, cluster, "transload_certificate_reload_failing", 1)
	clustertest.RunCLI(t, "status", "--cluster", cluster.Nodes[0].Address, "--tls-ca", filepath.Join(directory, transport.AuthorityCertificateName))

	installFile(t, directory, transport.NodeKeyName, next)
	waitForReloadCount(t, cluster, 1)
	clustertest.RunCLI(t, "status", "--cluster", cluster.Nodes[0].Address, "--tls-ca", filepath.Join(next, transport.AuthorityCertificateName))
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	waitForMetric(t, cluster, "transload_certificate_expiry_timestamp_seconds", float64(certificate.Leaf.NotAfter.Unix()))
}
