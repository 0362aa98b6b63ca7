package cutover

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/transload/transload/internal/migration/source"
)

// spareConnections are opened before an attempt, because each login takes about seven round trips.
type spareConnections [2]atomic.Pointer[spareConnection]

type spareConnection struct {
	*source.Conn
	url string
}

func (s *spareConnections) open(ctx context.Context, config source.Config) {
	var logins sync.WaitGroup
	for index := range s {
		logins.Go(func() {
			// connect repeats a failed login, and reports its error.
			if conn, err := source.Connect(ctx, config); err == nil && !s[index].CompareAndSwap(nil, &spareConnection{conn, config.URL()}) {
				conn.Close()
			}
		})
	}
	logins.Wait()
}

// connect is source.Connect.
func (s *spareConnections) connect(ctx context.Context, config source.Config) (*source.Conn, error) {
	for index := range s {
		if spare := s[index].Load(); spare != nil && spare.url == config.URL() && s[index].CompareAndSwap(spare, nil) {
			return spare.Conn, nil
		}
	}
	return source.Connect(ctx, config)
}

func (s *spareConnections) closeAll() {
	for index := range s {
		if spare := s[index].Swap(nil); spare != nil {
			spare.Close()
		}
	}
}
