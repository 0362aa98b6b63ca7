package server

import (
	"errors"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// accountConversionInterval separates the checks whether every member has logentry.FeatureAccountRecords.
const accountConversionInterval = 200 * time.Millisecond

var errNoBootstrapPassword = errors.New("the cluster has no accounts and this node has no bootstrap password; restart it with TRANSLOAD_PASSWORD set")

// prepareStoredAccounts creates root when this node leads a cluster without accounts, and gives the accounts the newest format.
func (s *Server) prepareStoredAccounts() {
	for {
		epoch, err := s.config.Pipeline.WaitForEpoch(s.ctx)
		if err != nil {
			return
		}
		isCurrent, err := s.updateStoredAccounts(epoch)
		if errors.Is(err, errNoBootstrapPassword) {
			s.config.Logger.Error(err.Error())
			return
		} else if err != nil {
			s.config.Logger.Warn("cannot create the root account or convert the accounts; retrying", "error", err)
		}
		if isCurrent || poll.Sleep(s.ctx, accountConversionInterval) != nil {
			return
		}
	}
}

// updateStoredAccounts reports whether the committed accounts exist and have the newest format.
func (s *Server) updateStoredAccounts(epoch *commit.Epoch) (isCurrent bool, err error) {
	state, canConvert := epoch.State(), epoch.SupportsFeature(logentry.FeatureAccountRecords)
	exists := state.Record(accounts.RecordName) != nil
	set := s.bootstrapAccounts
	switch {
	case !exists && set == nil:
		return false, errNoBootstrapPassword
	case exists && !canConvert:
		return false, nil
	case exists:
		if set, err = accounts.Load(state.Records); err != nil {
			return false, err
		} else if !set.NeedsConversion() {
			return true, nil
		}
	}
	if canConvert {
		set = set.ConvertFormat()
	}
	transaction := &logentry.Transaction{}
	set.AddToTransaction(transaction)
	err = epoch.Commit(s.ctx, transaction)
	return canConvert && err == nil, err
}
