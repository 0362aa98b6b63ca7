package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/pidfile"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/node"
	"github.com/transload/transload/internal/server"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/transport"
)

const defaultSQLPort = 4000

// serverFlags are the flags that `node` and `upstream` share.
type serverFlags struct {
	config                         node.Config
	passwordPath, pagePasswordPath string
	certificatePath, keyPath       string
	encryptionKeyPath              string
	pidPath, logFormat             string
	logLevel                       slog.Level
	exitsWithStdin                 bool
}

func (f *serverFlags) register(command *cobra.Command, version string) {
	config, flags := &f.config, command.Flags()
	config.Version = version
	addDataDirectoryFlag(command, &config.DataDirectory)
	addPasswordFlag(command, &f.passwordPath)
	addEncryptionKeyFlag(command, &f.encryptionKeyPath)
	flags.StringVar(&config.SQLListenAddress, "listen", ports.FormatAddress(defaultSQLPort), "`address` on which to serve SQL")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "", "`address` on which to serve health checks, metrics and the status page")
	flags.StringVar(&f.pagePasswordPath, "page-password-file", "", "`file` with a password for the status page, which otherwise is served only to root and this user, on loopback")
	flags.StringVar(&f.certificatePath, "sql-tls-cert", "", "certificate `file` with which to offer TLS to SQL clients")
	flags.StringVar(&f.keyPath, "sql-tls-key", "", "key `file` of --sql-tls-cert")
	flags.Var((*byteSize)(&config.MemoryBudget), "memory", "memory budget of the process (default: half of the machine's or cgroup's memory; less on loopback)")
	flags.DurationVar(&config.BinlogRetention, "retention", binlogserver.DefaultRetention, "age at which the binlog is purged")
	flags.Var((*byteSize)(&config.BinlogMaxSize), "binlog-max-size", "size above which the binlog is purged before --retention (default: as much as stays free on the disk)")
	flags.Var((*byteSize)(&config.ScrubBytesPerSecond), "scrub-rate", "bytes per second at which to verify stored data in the background (default 32MiB)")
	flags.IntVar(&config.MaxConnections, "max-connections", server.DefaultMaxConnections, "limit on client connections")
	flags.DurationVar(&config.SlowQueryThreshold, "slow-query-threshold", server.DefaultSlowQueryThreshold, "log statements that take longer")
	flags.StringVar(&config.SlowQueryLogPath, "slow-query-log", "", "`file` to which to append slow statements in MySQL's format")
	flags.StringVar(&config.AuditLogPath, "audit-log", "", "`file` to which to append logins, account changes, DDL and operator commands as JSON lines")
	flags.StringVar(&config.Consensus.WatermarkDirectory, "witness-dir", "", "memory-backed `directory` outside --data-dir that tells a restart from an old disk (default: under /dev/shm)")
	flags.BoolVar(&config.Consensus.TrustDisk, "trust-disk", false, "vote within 45 s, without evidence that --data-dir is not an old copy; if it is one, writes can be lost")
	flags.BoolVar(&config.Consensus.HasNoEarlierCopy, "no-earlier-copy", false, "declare that no previous machine has a copy of --data-dir, if --trust-disk asks for that")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.StringVar(&f.pidPath, "pid-file", "", "`file` in which to record the process id")
	flags.BoolVar(&f.exitsWithStdin, "exit-with-stdin", false, "stop when standard input is closed")
	command.MarkFlagsRequiredTogether("sql-tls-cert", "sql-tls-key")
	command.Args = cobra.NoArgs
}

// resolve validates the flags and reads the files that they name into f.config.
func (f *serverFlags) resolve(logOutput io.Writer) (err error) {
	config := &f.config
	options := &slog.HandlerOptions{Level: f.logLevel}
	switch f.logFormat {
	case "text":
		config.Logger = slog.New(slog.NewTextHandler(logOutput, options))
	case "json":
		config.Logger = slog.New(slog.NewJSONHandler(logOutput, options))
	default:
		return fmt.Errorf("--log-format: expected text or json, got %q", f.logFormat)
	}
	if err := resolveMemoryBudget(config); err != nil {
		return err
	}
	switch {
	case config.BinlogRetention < time.Second:
		return fmt.Errorf("--retention must be at least 1s, got %s", config.BinlogRetention)
	case config.MaxConnections < 1:
		return fmt.Errorf("--max-connections must be at least 1, got %d", config.MaxConnections)
	}
	config.Consensus.SQLAddress = cmp.Or(config.Consensus.SQLAddress, config.SQLListenAddress)
	if err := validateAddresses("listen", config.SQLListenAddress); err != nil {
		return err
	}
	if config.Password, err = readPassword(f.passwordPath, secret.PasswordVariable); err != nil {
		return err
	}
	if config.EncryptionKey, err = objectstore.ReadKey(f.encryptionKeyPath); err != nil {
		return err
	}
	if f.pagePasswordPath != "" {
		if config.PagePassword, err = secret.Read(f.pagePasswordPath); err != nil {
			return err
		}
	}
	if f.certificatePath != "" {
		config.SQLCertificate, err = transport.OpenServerCertificate(f.certificatePath, f.keyPath)
	}
	return err
}

func (f *serverFlags) run(command *cobra.Command) error {
	slog.SetDefault(f.config.Logger)
	if f.pidPath != "" {
		pidFile, err := pidfile.Acquire(f.pidPath)
		if err != nil {
			return err
		}
		defer pidFile.Close()
	}
	ctx, stop := context.WithCancel(command.Context())
	defer stop()
	if f.exitsWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			stop()
		}()
	}
	return node.Run(ctx, f.config)
}
