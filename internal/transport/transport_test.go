package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/ports"
)

func startTransport(t *testing.T, secret string, config *CertificateFiles) (started *Transport, address string) {
	port, err := ports.ReserveOne()
	require.NoError(t, err)
	t.Cleanup(port.Release)
	address = ports.FormatAddress(port.First)
	started, err = New(Options{ListenAddress: address, Secret: secret, TLS: config, Logger: slog.Default(), Authorize: func(Hello) error { return nil }})
	require.NoError(t, err)
	t.Cleanup(started.Close)
	started.Handle("double", NewCallHandler(func(_ context.Context, value int) (int, error) {
		if value < 0 {
			return 0, errors.New("negative value")
		}
		return 2 * value, nil
	}))
	started.Serve()
	return started, address
}

func callDouble(ctx context.Context, client *Transport, address string, value int) (int, error) {
	return Call[int](ctx, func(ctx context.Context, address, service string) (net.Conn, error) {
		return client.Dial(ctx, address, Hello{Service: service})
	}, address, "double", value)
}

func generateConfig(t *testing.T, directory, host string) *CertificateFiles {
	require.NoError(t, GenerateCertificates(directory, []string{host}))
	config, err := OpenPeerCertificates(filepath.Join(directory, host))
	require.NoError(t, err)
	return config
}

func TestCallNeedsTheSameSecret(t *testing.T) {
	member, address := startTransport(t, "secret", nil)
	actual, err := callDouble(t.Context(), member, address, 21)
	require.NoError(t, err)
	require.Equal(t, 42, actual)
	_, err = callDouble(t.Context(), member, address, -1)
	require.Equal(t, RemoteError("negative value"), err)

	other, _ := startTransport(t, "other", nil)
	_, err = callDouble(t.Context(), other, address, 1)
	require.ErrorContains(t, err, "secret differs")
}

func TestTLSNeedsTheSameAuthorityAndTheRightHost(t *testing.T) {
	directory := t.TempDir()
	config := generateConfig(t, directory, "127.0.0.1")
	_, address := startTransport(t, "", config)
	// This certificate is added later, under the same authority, for another host.
	added, addedAddress := startTransport(t, "", generateConfig(t, directory, "node.invalid"))
	_, err := callDouble(t.Context(), added, address, 1)
	require.NoError(t, err)
	_, err = callDouble(t.Context(), added, addedAddress, 1)
	require.ErrorContains(t, err, "certificate")

	foreignConfig := generateConfig(t, t.TempDir(), "127.0.0.1")
	foreignConfig.GetConfig().RootCAs = config.GetConfig().RootCAs
	foreign, _ := startTransport(t, "", foreignConfig)
	_, err = callDouble(t.Context(), foreign, address, 1)
	require.ErrorContains(t, err, "tls:")

	plain, _ := startTransport(t, "", nil)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = callDouble(ctx, plain, address, 1)
	require.Error(t, err)
}

func TestGeneratedCertificatesAreValidAfterAClockReset(t *testing.T) {
	config := generateConfig(t, t.TempDir(), "127.0.0.1")
	config.GetConfig().Time = func() time.Time { return time.Unix(0, 0) }
	member, address := startTransport(t, "", config)
	_, err := callDouble(t.Context(), member, address, 1)
	require.NoError(t, err)
}

func TestGenerateCertificatesRefusesBadInputAndOverwritesNothing(t *testing.T) {
	directory := t.TempDir()
	for _, hosts := range [][]string{nil, {"../escape"}, {"host:4000"}, {""}} {
		require.Error(t, GenerateCertificates(directory, hosts), "%q", hosts)
	}
	require.NoError(t, GenerateCertificates(directory, []string{"a"}))
	require.ErrorContains(t, GenerateCertificates(directory, []string{"a"}), "already exists")
	for _, path := range []string{AuthorityKeyName, filepath.Join("a", NodeKeyName)} {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}
}

func TestCheckAddress(t *testing.T) {
	plain, secured := &Transport{}, &Transport{options: Options{TLS: &CertificateFiles{}}}
	for _, address := range []string{"127.0.0.1:1", "[::1]:1", "localhost:1"} {
		require.NoError(t, plain.CheckAddress(address))
	}
	for _, address := range []string{"192.0.2.1:1", ":1", "0.0.0.0:1", "node.invalid:1"} {
		require.ErrorContains(t, plain.CheckAddress(address), "requires mutual TLS")
		require.NoError(t, secured.CheckAddress(address))
	}
	for _, address := range []string{"", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:65536"} {
		require.Error(t, secured.CheckAddress(address))
	}
}

func TestReadFrameRefusesDamagedAndOversizedFrames(t *testing.T) {
	frame := append(make([]byte, FrameHeaderSize), "payload"...)
	SealFrame(frame)
	_, err := ReadFrame(bytes.NewReader(frame), nil, 6)
	require.ErrorContains(t, err, "exceeds the maximum")
	frame[FrameHeaderSize]++
	_, err = ReadFrame(bytes.NewReader(frame), nil, 7)
	require.ErrorContains(t, err, "checksum")
}

func TestRemovedAuthorityKeepsOnlyTheConnectionsThatAMemberConfirms(t *testing.T) {
	const host = "127.0.0.1"
	oldDirectory, newDirectory := t.TempDir(), t.TempDir()
	serverFiles, memberFiles, outdatedFiles := generateConfig(t, oldDirectory, host), &CertificateFiles{}, &CertificateFiles{}
	memberFiles.current.Store(serverFiles.current.Load())
	outdatedFiles.current.Store(serverFiles.current.Load())
	server, serverAddress := startTransport(t, "", serverFiles)
	member, memberAddress := startTransport(t, "", memberFiles)
	outdated, outdatedAddress := startTransport(t, "", outdatedFiles)
	server.Handle("echo", func(ctx context.Context, _ Hello, stream net.Conn) {
		defer CloseWhenDone(ctx, stream)()
		_, _ = io.Copy(stream, stream)
	})
	exchangeByte := func(stream net.Conn) error {
		_, writeErr := stream.Write([]byte{1})
		_, readErr := stream.Read([]byte{0})
		return errors.Join(writeErr, readErr)
	}
	openStream := func(client *Transport, fromAddress string) net.Conn {
		stream, err := client.Dial(t.Context(), serverAddress, Hello{Service: "echo", FromAddress: fromAddress})
		require.NoError(t, err)
		t.Cleanup(CloseWhenDone(t.Context(), stream))
		require.NoError(t, exchangeByte(stream))
		return stream
	}
	memberStream := openStream(member, memberAddress)
	outdatedStreams := []net.Conn{openStream(outdated, outdatedAddress), openStream(outdated, memberAddress), openStream(outdated, serverAddress)}

	replacement := generateConfig(t, newDirectory, host).current.Load()
	combined := replacement.config.Clone()
	combined.RootCAs = replacement.config.RootCAs.Clone()
	oldAuthority, err := os.ReadFile(filepath.Join(oldDirectory, host, AuthorityCertificateName))
	require.NoError(t, err)
	require.True(t, combined.RootCAs.AppendCertsFromPEM(oldAuthority))
	memberFiles.current.Store(&loadedCertificate{config: combined})
	serverFiles.current.Store(replacement)
	for _, stream := range outdatedStreams {
		require.NoError(t, stream.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := stream.Read([]byte{0})
		require.ErrorIs(t, err, io.EOF)
	}
	require.NoError(t, exchangeByte(memberStream))
}

func TestJSONFrameHoldsTheLargestLogEntry(t *testing.T) {
	const entrySize = 64 << 20
	var buffer bytes.Buffer
	require.NoError(t, WriteJSON(&buffer, make([]byte, entrySize)))
	entry, err := ReadJSON[[]byte](&buffer)
	require.NoError(t, err)
	require.Equal(t, entrySize, len(entry))
}
