package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeWithoutPeersOffersTheCertificateOfItsTLSDirectory(t *testing.T) {
	directory := t.TempDir()
	command := newCertificatesCommand()
	command.SetArgs([]string{"--output", directory, "db1"})
	command.SetOut(io.Discard)
	require.NoError(t, command.Execute())

	flags := nodeFlags{tlsDirectory: filepath.Join(directory, "db1")}
	require.NoError(t, flags.resolvePeers())
	require.NotNil(t, flags.config.SQLCertificate)
}
