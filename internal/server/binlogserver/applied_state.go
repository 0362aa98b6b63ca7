package binlogserver

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// waitForState returns a state with the records of the transaction id. The log gets a transaction before the machine publishes its state.
func (s *Server) waitForState(id gtid.GTID) (state *statemachine.State, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for state = s.getState(); !state.OwnGTIDSet().Contains(id); state = s.getState() {
		if poll.Sleep(ctx, time.Millisecond) != nil {
			return nil, fmt.Errorf("this node has not applied transaction %s", id)
		}
	}
	return state, nil
}
