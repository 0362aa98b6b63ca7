package source

import (
	"context"
	"time"
)

// HealthProbe compares the source's application with a baseline, for work that has no Snapshot.
type HealthProbe struct {
	conn     *Conn
	baseline activity
}

// OpenHealthProbe measures the baseline for duration.
func OpenHealthProbe(ctx context.Context, config Config, duration time.Duration) (*HealthProbe, error) {
	conn, err := Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	probe := &HealthProbe{conn: conn}
	if probe.baseline, err = probe.measureActivity(ctx, duration); err != nil {
		conn.Close()
		return nil, err
	}
	return probe, nil
}

func (p *HealthProbe) measureActivity(ctx context.Context, duration time.Duration) (activity, error) {
	return p.conn.usage.measureActivity(ctx, duration, func(int) {}, func(text string) ([][]string, error) { return p.conn.Query(ctx, text) })
}

// CheckHealth reports whether the application is served about as well as in the baseline, during duration.
func (p *HealthProbe) CheckHealth(ctx context.Context, duration time.Duration) (bool, error) {
	current, err := p.measureActivity(ctx, duration)
	return err == nil && current.isHealthy(p.baseline), err
}

// Close ends the probe's session.
func (p *HealthProbe) Close() { p.conn.Close() }
