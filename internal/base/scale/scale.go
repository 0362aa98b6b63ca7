// Package scale shrinks chunks, commit groups, rounds, stream batches, memtables, sstables and levels in tests, so that a small database has the
// numbers of files, sorted runs and levels of a large one. It does nothing unless the binary is built with the tag failpoints.
package scale

import (
	"os"
	"strconv"

	"github.com/transload/transload/internal/base/failpoint"
)

// DivisorVariable is the environment variable with the divisor. All nodes of a cluster need the same value.
const DivisorVariable = "TRANSLOAD_SCALE_DIVISOR"

var divisor, _ = strconv.Atoi(os.Getenv(DivisorVariable))

// Divide returns sizeBytes for the scale model.
func Divide[Size int | int64](sizeBytes Size) Size {
	if !failpoint.Enabled || divisor <= 1 {
		return sizeBytes
	}
	return max(1, sizeBytes/Size(divisor))
}

// DenseStorageVariable is the environment variable that selects large blocks and MinLZ for sstables. A computed row of package
// synthetic then takes about 30 bytes instead of 240, so that several copies of 1.5 TB fit one machine. It is for that run only,
// because each lookup decompresses a whole block. See journal/full-size.md.
const DenseStorageVariable = "TRANSLOAD_DENSE_STORAGE"

var usesDenseStorage = os.Getenv(DenseStorageVariable) != ""

// UsesDenseStorage reports whether DenseStorageVariable is in effect.
func UsesDenseStorage() bool { return failpoint.Enabled && usesDenseStorage }
