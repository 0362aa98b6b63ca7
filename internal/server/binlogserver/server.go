package binlogserver

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

var errNotInitialized = errors.New("the node has not applied the cluster's first entry")

// Server answers replicas and SHOW statements from a Log.
type Server struct {
	log       *Log
	getState  func() *statemachine.State
	readIndex func(context.Context) error
}

// NewServer serves log. getState returns the last state whose transactions log has. readIndex
// returns once that state has everything that was committed before the call.
func NewServer(log *Log, getState func() *statemachine.State, readIndex func(context.Context) error) *Server {
	return &Server{log: log, getState: getState, readIndex: readIndex}
}

// WaitUntilCurrent returns once the files have every commit before the call, at the coordinates that the other nodes have.
func (s *Server) WaitUntilCurrent(ctx context.Context) error {
	if err := s.readIndex(ctx); err != nil {
		return err
	}
	return s.log.alignActiveFile(ctx)
}

// GetState returns the last state whose transactions the files have.
func (s *Server) GetState() *statemachine.State { return s.getState() }

// GetPurgedGTIDSet returns the value of @@gtid_purged: the executed GTIDs of state that this node's files neither have
// nor will have. They never have upstream transactions.
func (s *Server) GetPurgedGTIDSet(state *statemachine.State) gtid.Set {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return s.getPurgedGTIDSet(state)
}

// getPurgedGTIDSet requires the log's mutex.
func (s *Server) getPurgedGTIDSet(state *statemachine.State) gtid.Set {
	var logged gtid.Set
	// The transactions through the last unreadable file count as purged, so that their readers choose another node.
	readable := s.log.files
	for i, listed := range s.log.files {
		if listed.isUnreadable {
			readable = s.log.files[i+1:]
		}
	}
	if len(readable) > 0 {
		logged.AddInterval(gtid.Source{UUID: s.log.serverUUID}, gtid.Interval{First: readable[0].FirstNumber, Last: gtid.MaxNumber})
	}
	return state.ExecutedGTIDSet().Subtract(logged)
}

// FileInfo is one row of SHOW BINARY LOGS.
type FileInfo struct {
	Name string
	Size int64
}

// ListFiles returns the files from oldest to newest. There is at least one, and the last is the
// file and position of SHOW BINARY LOG STATUS.
func (s *Server) ListFiles() ([]FileInfo, error) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if err := s.log.checkReadable(); err != nil {
		return nil, err
	}
	files := make([]FileInfo, len(s.log.files))
	for i, listed := range s.log.files {
		files[i] = FileInfo{listed.getName(), listed.Size}
	}
	return files, nil
}

// checkReadable requires l.mutex.
func (l *Log) checkReadable() error {
	if l.err == nil && len(l.files) == 0 {
		return errNotInitialized
	}
	return l.err
}
