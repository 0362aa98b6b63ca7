package binlogserver

import (
	"cmp"
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/store/statemachine"
)

// Before its first cutover, the cluster applies the source's transactions and its binlog stays empty, so the end of the first file
// would denote every state of that period. The coordinates of such a state are therefore in a file with the number zero, which does
// not exist, at a position that counts the source's transactions.

const (
	sourcePositionPollInterval = 100 * time.Millisecond
	defaultReplicaTimeout      = time.Minute
)

func getSourcePosition(state *statemachine.State) FileInfo {
	const firstPosition = uint64(len(binlog.FileMagic))
	position := firstPosition + state.AppliedGTIDSet().Count()%(positionModulus-firstPosition)
	return FileInfo{newFile(state.ServerUUID, fileRecord{}).getName(), int64(position)}
}

func precedesFirstCutover(state *statemachine.State) bool {
	_, hasSourceEnded := state.GetLastSourceEnd()
	return state.AccessPolicy.Mode.AcceptsSource() && state.ClientTransactionCount == 0 && !hasSourceEnded
}

// GetEndPosition returns the coordinates at which a replica with the rows of state starts. last is the last result of ListFiles.
func GetEndPosition(state *statemachine.State, last FileInfo) FileInfo {
	if precedesFirstCutover(state) {
		return getSourcePosition(state)
	}
	return last
}

// resolveSourcePosition replaces a result of getSourcePosition in the request with the start of the first file. It waits for the
// cutover, because a replica stores the coordinates that it receives. After any error the stream must end.
func (s *stream) resolveSourcePosition(ctx context.Context) error {
	requested := FileInfo{s.request.FileName, int64(s.request.Position)}
	// The first heartbeat precedes the format description, so the replica must already expect its checksum.
	sendsHeartbeats := s.heartbeatPeriod > 0 && s.hasChecksum
	if !sendsHeartbeats {
		// Without a heartbeat, the replica abandons the connection after two periods.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, cmp.Or(2*s.heartbeatPeriod, defaultReplicaTimeout))
		defer cancel()
	}
	for lastHeartbeatTime := time.Now(); ; {
		state := s.server.getState()
		switch current := getSourcePosition(state); {
		case requested.Name != current.Name:
			return nil
		case requested != current:
			return newFatalError("Cannot replicate because the source purged required binary logs: the binlog lacks the transactions "+
				"that the cluster applied from its own source after position %d of '%s'. Copy the data again", requested.Size, requested.Name)
		case !precedesFirstCutover(state) || s.request.IsNonBlocking:
			s.request.FileName, s.request.Position = newFile(state.ServerUUID, fileRecord{FirstNumber: 1}).getName(), uint64(len(binlog.FileMagic))
			return nil
		}
		if sendsHeartbeats && time.Since(lastHeartbeatTime) >= s.heartbeatPeriod {
			if err := s.sendWaitingHeartbeat(ctx); err != nil {
				return err
			}
			lastHeartbeatTime = time.Now()
		}
		if err := poll.Sleep(ctx, sourcePositionPollInterval); err != nil {
			return err
		}
	}
}

// sendWaitingHeartbeat repeats the requested coordinates. A replica that receives no event stops after SOURCE_RETRY_COUNT reconnections.
func (s *stream) sendWaitingHeartbeat(ctx context.Context) error {
	if err := s.server.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	serverID := GetServerID(s.server.getState().ServerUUID)
	if err := s.replica.WriteEvent(binlog.EncodeHeartbeat(serverID, s.request.FileName, int64(s.request.Position))); err != nil {
		return err
	}
	return s.replica.Flush()
}
