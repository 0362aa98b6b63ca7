package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/commit"
)

// Server dispatches calls to handlers. The zero value has none.
type Server struct {
	handlers map[string]func(ctx context.Context, request []byte) ([]byte, error)
}

// Handle registers handler for o. All handlers are registered before the first call.
func (o Operation[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	if server.handlers == nil {
		server.handlers = map[string]func(context.Context, []byte) ([]byte, error){}
	}
	server.handlers[o.Name] = func(ctx context.Context, encoded []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, fmt.Errorf("decode the request of admin operation %s: %w", o.Name, err)
		}
		response, err := handler(ctx, request)
		if err != nil {
			return json.Marshal(envelope[Response]{Error: err.Error(), Retry: isLeaderChange(err)})
		}
		if data, isBinary := any(response).(Binary); isBinary {
			return append(data, binarySuffix...), nil
		}
		return json.Marshal(envelope[Response]{Response: response})
	}
}

// isLeaderChange reports whether err is caused by a loss of leadership, so that the next leader may succeed.
func isLeaderChange(err error) bool {
	return errors.Is(err, commit.ErrNotLeader) || errors.Is(err, commit.ErrNotCommitted) ||
		errors.Is(err, commit.ErrOutcomeUnknown) || errors.Is(err, consensus.ErrClosed)
}

// Execute runs one call.
func (s *Server) Execute(ctx context.Context, operation string, request []byte) ([]byte, error) {
	handler, exists := s.handlers[operation]
	if !exists {
		return nil, fmt.Errorf("unknown admin operation %q; the CLI and the node may have different versions", operation)
	}
	return handler(ctx, request)
}
