//go:build !race

package schemachange_test

import "math"

const maxConcurrentTransactionCount = math.MaxInt
