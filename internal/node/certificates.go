package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
)

const certificateReloadInterval = 2 * time.Second

// newClientTLSConfig returns nil if the node has no certificate files.
func (c *Config) newClientTLSConfig() *tls.Config {
	if files := cmp.Or(c.SQLCertificate, c.Consensus.TLS); files != nil {
		return files.NewServerConfig()
	}
	return nil
}

// certificateReloader adopts replaced certificate files.
type certificateReloader struct {
	certificates          []*transport.CertificateFiles
	logger                *slog.Logger
	expiryTime, isFailing prometheus.Gauge
	// loggedErrors keeps an unchanged error from being logged again.
	loggedErrors map[*transport.CertificateFiles]string
}

func newCertificateReloader(logger *slog.Logger, certificates ...*transport.CertificateFiles) *certificateReloader {
	r := &certificateReloader{
		certificates: slices.DeleteFunc(certificates, func(files *transport.CertificateFiles) bool { return files == nil }),
		logger:       logger, loggedErrors: map[*transport.CertificateFiles]string{},
		expiryTime: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "transload_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first certificate in use expires, or +Inf without certificate files.",
		}),
		isFailing: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "transload_certificate_reload_failing", Help: "Whether the certificate files are invalid, so that their previous content is in use.",
		}),
	}
	r.reloadCertificates()
	return r
}

func (r *certificateReloader) reloadPeriodically(ctx context.Context) {
	for poll.Sleep(ctx, certificateReloadInterval) == nil {
		r.reloadCertificates()
	}
}

func (r *certificateReloader) reloadCertificates() {
	expiryTime := math.Inf(1)
	for _, files := range r.certificates {
		isChanged, err := files.Reload()
		if err == nil {
			delete(r.loggedErrors, files)
		} else if r.loggedErrors[files] != err.Error() {
			r.loggedErrors[files] = err.Error()
			r.logger.Warn("certificate files are invalid; their previous content stays in use", "path", files.Path, "error", err)
		}
		if isChanged {
			r.logger.Info("certificate files reloaded", "path", files.Path, "expiry_time", files.GetExpiryTime())
		}
		expiryTime = min(expiryTime, float64(files.GetExpiryTime().Unix()))
	}
	r.expiryTime.Set(expiryTime)
	r.isFailing.Set(float64(min(len(r.loggedErrors), 1)))
}
