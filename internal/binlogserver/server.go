package binlogserver

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/statemachine"
)

var errNotInitialized = errors.New("the cluster has not committed its first entry")

// Server answers replicas and SHOW statements from a Log.
type Server struct {
	log       *Log
	getState  func() *statemachine.State
	readIndex func(context.Context) error
}

// NewServer serves log. getState returns the state of the machine that log observes. readIndex
// returns once that machine has applied everything that was committed before the call.
func NewServer(log *Log, getState func() *statemachine.State, readIndex func(context.Context) error) *Server {
	return &Server{log: log, getState: getState, readIndex: readIndex}
}

// PurgedGTIDSet returns the value of @@gtid_purged: the executed GTIDs that are not in this node's
// files. Upstream transactions never are.
func (s *Server) PurgedGTIDSet() gtid.Set {
	state := s.getState()
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return s.getPurgedGTIDSet(state)
}

// getPurgedGTIDSet requires the log's mutex.
func (s *Server) getPurgedGTIDSet(state *statemachine.State) gtid.Set {
	firstNumber := s.log.nextNumber
	if len(s.log.files) > 0 {
		firstNumber = s.log.files[0].FirstNumber
	}
	return buildOwnGTIDSet(state.ServerUUID, min(firstNumber-1, state.ClientTransactionCount)).Union(state.AppliedGTIDSet())
}

// FileInfo is one row of SHOW BINARY LOGS.
type FileInfo struct {
	Name string
	Size int64
}

// ListFiles returns the files from oldest to newest. There is at least one, and the last is the
// file and position of SHOW BINARY LOG STATUS.
func (s *Server) ListFiles() ([]FileInfo, error) {
	state := s.getState()
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if err := s.ensureFile(state); err != nil {
		return nil, err
	}
	files := make([]FileInfo, len(s.log.files))
	for i, listed := range s.log.files {
		files[i] = FileInfo{listed.getName(), listed.Size}
	}
	return files, nil
}

// ensureFile creates the first file of a log that has observed nothing. It requires the log's mutex.
func (s *Server) ensureFile(state *statemachine.State) error {
	if state.ServerUUID == [16]byte{} {
		return errNotInitialized
	}
	return s.log.createFirstFile(state.ServerUUID)
}
