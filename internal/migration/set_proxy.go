package migration

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/state"
)

const (
	// DefaultDrainTimeout applies to a ProxyRequest without one.
	DefaultDrainTimeout = time.Second
	maximumDrainTimeout = 10 * time.Second
)

// ProxyRequest enables or disables the proxy.
type ProxyRequest struct {
	IsEnabled bool `json:"enabled"`
	// DrainTimeout is the age up to which a cutover or rollback waits for a proxied transaction.
	DrainTimeout time.Duration `json:"drain_timeout,omitempty"`
}

// SetProxy makes the nodes execute the statements of the source's accounts on the authoritative side, or ends that.
func (m *Manager) SetProxy(ctx context.Context, request ProxyRequest) (Status, error) {
	if request.DrainTimeout < 0 || request.DrainTimeout > maximumDrainTimeout {
		return m.Status(), fmt.Errorf("the drain timeout must be between 0 and %s, got %s", maximumDrainTimeout, request.DrainTimeout)
	}
	return m.runAndGetWarnings(ctx, func(ctx context.Context, c *leaderController) (warnings []string, _ error) {
		checked, err := c.store.Read()
		changed := state.ProxyChanged{CheckedAddress: checked.Source.Address}
		if err == nil && request.IsEnabled {
			changed.Settings = &state.ProxySettings{DrainTimeout: cmp.Or(request.DrainTimeout, DefaultDrainTimeout)}
			warnings, err = c.proxies.CheckEnabling(ctx, checked)
		}
		if err != nil {
			return warnings, err
		}
		err = c.store.CommitEvent(&checked, changed)
		if err == nil && request.IsEnabled {
			c.proxies.RestartShadowValidation()
			c.reconcileTasks()
			c.proxies.Poll(ctx, proxying.StatusInterval) // The nodes begin to sample.
		}
		return warnings, err
	})
}
