// Package source connects to the server that is being taken over, opens consistent snapshots on it
// and reads its schema. Real MySQL and the built-in upstream go through the same code.
package source

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/base/secret"
)

// TLSMode says how a connection is protected. The names are those of MySQL's --ssl-mode.
type TLSMode string

// The modes.
const (
	TLSDisabled TLSMode = "disabled"
	// TLSRequired encrypts without authenticating the server.
	TLSRequired TLSMode = "required"
	// TLSVerifyCA checks the certificate chain, but not the host name.
	TLSVerifyCA       TLSMode = "verify-ca"
	TLSVerifyIdentity TLSMode = "verify-identity"
)

const (
	defaultPort = "3306"
	urlSyntax   = "mysql://USER[:PASSWORD]@HOST[:PORT][?ssl-mode=MODE&ssl-ca=FILE&compression=MODE&stream-connections=N&health-throttle=off]"

	maxStreamConnectionCount = 8
)

// Config says how to reach the source. Its JSON form and URL contain the password; String and
// LogValue do not.
type Config struct {
	// Address is HOST:PORT.
	Address  string  `json:"address"`
	User     string  `json:"user"`
	Password string  `json:"password,omitempty"`
	TLSMode  TLSMode `json:"tls_mode"`
	// PrefersTLS turns TLSDisabled into TLSRequired for a server that offers TLS. It is no TLSMode, because a member of 89daf07a would reject that.
	PrefersTLS bool `json:"prefers_tls,omitempty"`
	// CertificateAuthorities is PEM text. If it is empty, the system's roots are used.
	CertificateAuthorities string      `json:"certificate_authorities,omitempty"`
	Compression            Compression `json:"compression,omitempty"`
	// StreamConnectionCount is the number of connections that read a backlog. With zero, the stream chooses it.
	StreamConnectionCount int `json:"stream_connection_count,omitempty"`
	// IgnoresHealth reads at full speed, whatever that does to the source's application.
	IgnoresHealth bool `json:"ignores_health,omitempty"`
	// ClusterUUIDs are the clusters whose domains MariaDB may have. Those count as GTIDs of these UUIDs. The last is this cluster's.
	ClusterUUIDs [][16]byte `json:"-"`
}

// ParseURL parses mysql://USER[:PASSWORD]@HOST[:PORT] with the options ssl-mode, ssl-ca (a file,
// which is read now), ssl-ca-pem, compression, stream-connections and health-throttle. Without ssl-mode, a loopback host gets PrefersTLS and any
// other host with verify-identity. No error contains the password.
func ParseURL(text string) (Config, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "mysql" || parsed.Hostname() == "" || parsed.User.Username() == "" ||
		strings.Trim(parsed.Path, "/") != "" || parsed.Fragment != "" {
		return Config{}, fmt.Errorf("source URL must have the form %s; percent-encode special characters in the password", urlSyntax)
	}
	port := parsed.Port()
	if port == "" {
		port = defaultPort
	}
	config := Config{Address: net.JoinHostPort(parsed.Hostname(), port), User: parsed.User.Username()}
	config.Password, _ = parsed.User.Password()
	options, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return Config{}, fmt.Errorf("source URL has malformed options; expected %s", urlSyntax)
	}
	for name := range options {
		switch value := options.Get(name); name {
		case "ssl-mode":
			config.TLSMode = TLSMode(strings.ReplaceAll(strings.ToLower(value), "_", "-"))
		case "ssl-ca":
			content, err := secret.ReadPEM(value)
			if err != nil {
				return Config{}, fmt.Errorf("read ssl-ca of the source URL: %w", err)
			}
			config.CertificateAuthorities = content
		case "ssl-ca-pem":
			config.CertificateAuthorities = value
		case "compression":
			if config.Compression = Compression(value); value != string(CompressionZstd) && value != string(CompressionNone) {
				return Config{}, errors.New("compression of the source URL must be zstd or none")
			}
		case "stream-connections":
			count, err := strconv.Atoi(value)
			if config.StreamConnectionCount = count; err != nil || count < 1 || count > maxStreamConnectionCount {
				return Config{}, fmt.Errorf("stream-connections of the source URL must be between 1 and %d", maxStreamConnectionCount)
			}
		case "health-throttle":
			if config.IgnoresHealth = strings.EqualFold(value, "off"); !config.IgnoresHealth && !strings.EqualFold(value, "on") {
				return Config{}, errors.New("health-throttle of the source URL must be on or off")
			}
		default:
			return Config{}, errors.New("source URL has an unknown option; expected ssl-mode, ssl-ca, ssl-ca-pem, compression, stream-connections or health-throttle")
		}
	}
	if config.TLSMode == "" {
		config.TLSMode = TLSVerifyIdentity
		if isLoopback(parsed.Hostname()) && config.CertificateAuthorities == "" {
			config.TLSMode, config.PrefersTLS = TLSDisabled, true
		}
	}
	if _, err := config.NewTLSConfig(); err != nil {
		return Config{}, err
	}
	return config, nil
}

func isLoopback(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// URL returns the text that ParseURL turns into c on any machine. It contains the password.
func (c Config) URL() string {
	options := url.Values{}
	if !c.PrefersTLS {
		options.Set("ssl-mode", string(c.TLSMode))
	}
	if c.CertificateAuthorities != "" {
		options.Set("ssl-ca-pem", c.CertificateAuthorities)
	}
	if c.Compression != CompressionAuto {
		options.Set("compression", string(c.Compression))
	}
	if c.StreamConnectionCount != 0 {
		options.Set("stream-connections", strconv.Itoa(c.StreamConnectionCount))
	}
	if c.IgnoresHealth {
		options.Set("health-throttle", "off")
	}
	result := url.URL{Scheme: "mysql", User: url.UserPassword(c.User, c.Password), Host: c.Address, RawQuery: options.Encode()}
	return result.String()
}

// String returns the URL without the password and the options.
func (c Config) String() string {
	result := url.URL{Scheme: "mysql", User: url.User(c.User), Host: c.Address}
	return result.String()
}

// LogValue implements slog.LogValuer.
func (c Config) LogValue() slog.Value { return slog.StringValue(c.String()) }

// SelectTLSConfig returns the client configuration for the server that has sent the payload greeting, or nil for no TLS.
func (c Config) SelectTLSConfig(greeting []byte) (*tls.Config, error) {
	if c.PrefersTLS && offersUsableTLS(greeting) {
		c.TLSMode = TLSRequired
	}
	return c.NewTLSConfig()
}

// NewTLSConfig returns the client configuration for c.TLSMode, which is nil for TLSDisabled.
func (c Config) NewTLSConfig() (*tls.Config, error) {
	host, _, _ := net.SplitHostPort(c.Address)
	config := &tls.Config{ServerName: host, MinVersion: tls.VersionTLS12}
	if c.CertificateAuthorities != "" {
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(c.CertificateAuthorities)) {
			return nil, errors.New("ssl-ca of the source URL contains no PEM certificate")
		}
	}
	switch c.TLSMode {
	case TLSDisabled:
		return nil, nil
	case TLSRequired:
		config.InsecureSkipVerify = true
	case TLSVerifyCA:
		// With the system's roots and no check of the name, any public certificate would receive the password.
		if config.RootCAs == nil {
			return nil, errors.New("ssl-mode=verify-ca requires ssl-ca in the source URL")
		}
		config.InsecureSkipVerify = true
		config.VerifyConnection = func(state tls.ConnectionState) error {
			options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
			for _, certificate := range state.PeerCertificates[1:] {
				options.Intermediates.AddCert(certificate)
			}
			_, err := state.PeerCertificates[0].Verify(options)
			return err
		}
	case TLSVerifyIdentity:
	default:
		return nil, fmt.Errorf("ssl-mode is %q; expected disabled, required, verify-ca or verify-identity", c.TLSMode)
	}
	return config, nil
}
