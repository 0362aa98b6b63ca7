// Package ports reserves loopback ports for servers that run as child processes.
//
// A server that is killed must find its port free when it restarts. Reserved ports therefore lie
// below the usual ephemeral ranges, and a lock file keeps other Transload processes away from them.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// BlockSize is the number of consecutive ports that a local cluster may use.
const BlockSize = 100

// Reservation holds the ports from First on until Release or the end of the process.
type Reservation struct {
	First    int
	lockFile *os.File
}

// ReserveBlock reserves BlockSize consecutive ports.
func ReserveBlock() (*Reservation, error) { return reserve(5000, 15000, BlockSize) }

// ReserveOne reserves a single port.
func ReserveOne() (*Reservation, error) { return reserve(15000, 16384, 1) }

// ReservePort reserves port, or fails if it is reserved or in use.
func ReservePort(port int) (*Reservation, error) { return reserve(port, port+1, 1) }

// Release makes the ports available to other reservations.
func (r *Reservation) Release() { _ = r.lockFile.Close() }

// FormatAddress returns the loopback address of port.
func FormatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func reserve(low, high, portCount int) (*Reservation, error) {
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("transload-ports-%d", os.Getuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for _, slot := range rand.Perm((high - low) / portCount) {
		first := low + slot*portCount
		lockFile, err := os.Create(filepath.Join(directory, strconv.Itoa(first)))
		if err != nil {
			return nil, err
		}
		if unix.Flock(int(lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil && CheckFree(first, portCount) == nil {
			return &Reservation{First: first, lockFile: lockFile}, nil
		}
		_ = lockFile.Close()
	}
	return nil, fmt.Errorf("no %d consecutive free ports between %d and %d", portCount, low, high)
}

// CheckFree returns an error if any of the portCount ports from first on is in use.
func CheckFree(first, portCount int) error {
	for port := first; port < first+portCount; port++ {
		listener, err := net.Listen("tcp", FormatAddress(port))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}
