package server

import (
	"context"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit"
)

func (s *session) getGTIDTracking() engine.GTIDTracking {
	if !wire.Capabilities(s.process.Capabilities).Has(mysql.CLIENT_SESSION_TRACK) {
		return engine.TrackNoGTIDs
	}
	return s.engine.GetGTIDTracking()
}

// beginGTIDTracking returns the context of a statement. The recorder is nil unless session_track_gtids is set.
func (s *session) beginGTIDTracking(ctx context.Context) (context.Context, *commit.GTIDRecorder) {
	if s.getGTIDTracking() == engine.TrackNoGTIDs {
		return ctx, nil
	}
	return commit.WithGTIDRecorder(ctx)
}

func (s *session) endGTIDTracking(recorder *commit.GTIDRecorder, parsed *statement) {
	var own, executed gtid.Set
	if recorder != nil {
		own, executed = recorder.ListCommitted()
	}
	s.trackGTIDs(own, executed, parsed)
}

// trackGTIDs sets trackedGTIDs after parsed. As in MySQL, ALL_GTIDS reports after every statement outside a transaction except ROLLBACK.
func (s *session) trackGTIDs(own, executed gtid.Set, parsed *statement) {
	switch tracking := s.getGTIDTracking(); {
	case tracking == engine.TrackOwnGTIDs && !own.IsEmpty():
		s.trackedGTIDs = own.String()
	case tracking == engine.TrackAllGTIDs && (!own.IsEmpty() || !s.engine.InTransaction() && !parsed.keyword.Is("ROLLBACK")):
		// A commit is acknowledged before it is applied.
		s.trackedGTIDs = executed.Union(s.server.config.Pipeline.Machine().State().ExecutedGTIDSet()).String()
	}
}
