package verify

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
)

const (
	// A view keeps every row that is overwritten while it is open. It is replaced once the free disk space has fallen by 1/pinnedSpaceDivisor.
	pinnedSpaceDivisor = 4
	spacePollInterval  = 250 * time.Millisecond
)

// monitorFreeSpace returns a transient error once the free space is too far below its maximum during the call.
func monitorFreeSpace(ctx context.Context, readFreeBytes func() (uint64, error)) error {
	var maximumBytes uint64
	for {
		freeBytes, err := readFreeBytes()
		if err != nil {
			return fmt.Errorf("read the free disk space: %w", err)
		}
		if maximumBytes = max(maximumBytes, freeBytes); maximumBytes-freeBytes > maximumBytes/pinnedSpaceDivisor {
			return fmt.Errorf("the node's free disk space fell from %d to %d MB during one snapshot of the verification; free more space: %w",
				maximumBytes/1e6, freeBytes/1e6, source.ErrRetry)
		}
		if err := poll.Sleep(ctx, spacePollInterval); err != nil {
			return err
		}
	}
}
