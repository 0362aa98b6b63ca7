package server

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// getAccounts returns the applied accounts, or the bootstrap account while there are none.
func (s *Server) getAccounts() (*accounts.Set, error) {
	set, err := s.config.Accounts.Current()
	if err == nil && set.IsEmpty() && s.bootstrapAccounts != nil {
		return s.bootstrapAccounts, nil
	}
	return set, err
}

func (s *session) executeAccountStatement(ctx context.Context, parsed *accounts.Statement) error {
	if err := s.engine.ImplicitCommit(ctx); err != nil {
		return err
	}
	epoch, err := s.server.config.Pipeline.Epoch()
	if err != nil {
		return err
	}
	release, err := s.engine.ExcludeGlobalReadLock(ctx)
	if err != nil {
		return err
	}
	defer release()
	if set, err := s.server.getAccounts(); err != nil {
		return err
	} else if account := set.Lookup(s.process.Account); account != nil && s.server.isProxiedAccount(account) {
		// The gate passes account statements, but those of a proxied client belong on the side that accepts writes.
		ctx = commit.WithPrecondition(ctx, func() error {
			if mode := epoch.State().AccessPolicy.Mode; mode.AcceptsSource() {
				return statemachine.AccessPolicyError{Mode: mode}
			}
			return nil
		})
	}
	accountSession := s.getAccountSession()
	accountSession.Time, accountSession.PasswordDefaults = time.Now().UTC(), s.server.config.Engine.GetPasswordDefaults()
	for {
		transaction, err := accounts.NewTransaction(epoch.State(), accountSession, parsed)
		if check := s.server.config.CheckAccountChange; err == nil && check != nil {
			err = check(epoch.State(), accountSession, transaction)
		}
		if err != nil {
			// The refusal depends on pending state, so it is valid only once that state has committed.
			if epoch.Barrier(ctx) != nil {
				return errNoLeader
			}
			return err
		}
		if err = epoch.Commit(ctx, transaction); err == nil {
			s.server.announceAccountChange()
		}
		if !errors.Is(err, statemachine.ErrConditionFailed) {
			return txn.ConvertError(err)
		}
	}
}

func (s *session) newAccountQuery(parsed *accounts.Statement) localStatement {
	return func(ctx context.Context, writer engine.ResultWriter) error {
		if err := s.requireConfirmedLogin(ctx); err != nil {
			return err
		}
		if err := s.server.config.Cluster.ReadIndex(ctx); err != nil {
			return err
		}
		set, err := s.server.getAccounts()
		if err != nil {
			return err
		}
		if parsed.SetsRoles() {
			roles, err := set.SelectRoles(parsed, s.process.Account)
			if err == nil {
				s.engine.SetRoles(roles)
			}
			return err
		}
		listing, err := set.Show(parsed, set.GetAccessWithRoles(s.process.Account, s.engine.Roles()))
		if err != nil {
			return err
		}
		rows := make([][]string, len(listing.Rows))
		for index, row := range listing.Rows {
			rows[index] = []string{row}
		}
		return writeTable(writer, []column{newTextColumn(listing.Title)}, rows...)
	}
}
