// Package s3test runs SeaweedFS, a real S3 server, on the loopback interface.
package s3test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
)

// PrefixVariable names the directory that has bin/weed.
const PrefixVariable = "SEAWEEDFS_PREFIX"

// SecretKey must reach no log and no status.
const SecretKey = "s3test-secret-key"

const (
	accessKey = "s3test"
	bucket    = "backups"
	region    = "us-east-1"
)

// SetCredentials gives this process and its children the credentials of every Server.
func SetCredentials() error {
	return errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", accessKey), os.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey),
		os.Setenv("AWS_REGION", region), os.Unsetenv("AWS_SESSION_TOKEN"))
}

// Server has one bucket.
type Server struct {
	Address     string
	command     *exec.Cmd
	reservation *ports.Reservation
}

// Start returns a server that keeps its data in directory. It takes its credentials from SetCredentials.
func Start(ctx context.Context, directory string) (*Server, error) {
	reservation, err := ports.ReserveBlock()
	if err != nil {
		return nil, err
	}
	command := exec.Command(filepath.Join(os.Getenv(PrefixVariable), "bin", "weed"), "-logtostderr", "server", "-dir=.",
		"-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-volume.max=100", "-volume.minFreeSpace=100MiB",
		"-s3", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port := reservation.First + 2*index
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	log, err := os.Create(filepath.Join(directory, "weed.log"))
	if err == nil {
		defer log.Close()
		command.Dir, command.Stderr, command.SysProcAttr = directory, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		err = command.Start()
	}
	if err != nil {
		reservation.Release()
		return nil, fmt.Errorf("start SeaweedFS from $%s: %w", PrefixVariable, err)
	}
	server := &Server{ports.FormatAddress(reservation.First), command, reservation}
	if err := server.createBucket(ctx); err != nil {
		server.Stop()
		output, _ := os.ReadFile(log.Name())
		return nil, fmt.Errorf("%w\n%s", err, output)
	}
	return server, nil
}

func (s *Server) createBucket(ctx context.Context) error {
	client, err := minio.New(s.Address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, SecretKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		return err
	}
	return poll.WaitUntil(ctx, func() error {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // The write fails without the bucket.
		_, err := client.PutObject(ctx, bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err
	})
}

// Stop kills the server.
func (s *Server) Stop() {
	_, _ = s.command.Process.Kill(), s.command.Wait() // The exit status is that of the signal.
	s.reservation.Release()
}

// NewLocation returns the URL of an unused prefix on the Server, or its proxy, at address.
func NewLocation(address string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=http://%s", bucket, rand.Text(), address)
}
