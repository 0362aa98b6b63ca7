// Package mysqltest runs real MySQL servers from $MYSQL_PREFIX on loopback, for tests and benchmarks.
package mysqltest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

// Password is the password of root on every server.
const Password = "mysql-test-password"

// NoDefaults is an option that makes the server read no option file, and ignore SET PERSIST when it
// restarts. Without it the server has an option file, as a deployed one does.
const NoDefaults = "--no-defaults"

// MySQL57 is an option that selects the MySQL 5.7 in $MYSQL57_PREFIX, with the settings that it needs to follow a cluster.
const MySQL57 = "--mysql-5.7"

// MySQL80 is an option that selects the MySQL 8.0 in $MYSQL80_PREFIX.
const MySQL80 = "--mysql-8.0"

// MariaDB is an option that selects the MariaDB in $MARIADB_PREFIX, with the settings that a migration needs.
const MariaDB = "--mariadb"

// LowerCaseTableNames is an option that also applies to the initialization, as MySQL 8 requires.
const LowerCaseTableNames = "--lower-case-table-names=1"

const startTimeout = 3 * time.Minute

// Server is one mysqld with GTIDs on and otherwise default binlog and durability settings.
type Server struct {
	sqlclient.Endpoint
	Port      int
	Directory string
	// CommandPrefix, such as a taskset command, must execute its remaining arguments. It takes effect at the next Restart.
	CommandPrefix []string

	prefix string
	// program is the path of the server.
	program     string
	isMariaDB   bool
	options     []string
	reservation *ports.Reservation
	process     *os.Process
	exited      chan struct{}
	// exitState is valid once exited is closed.
	exitState *os.ProcessState
}

// GetProgramPath returns the path of a MySQL program, such as mysqlbinlog.
func GetProgramPath(name string) string {
	return filepath.Join(os.Getenv("MYSQL_PREFIX"), "bin", name)
}

// Launch starts a server in directory, which it initializes on first use.
// Each of options is a mysqld argument, such as "--binlog-row-image=MINIMAL", and overrides the defaults.
func Launch(ctx context.Context, directory string, options ...string) (*Server, error) {
	prefixVariable, versionOptions := "MYSQL_PREFIX", []string{"--mysqlx=OFF"}
	if index := slices.Index(options, MySQL57); index >= 0 {
		options = slices.Concat(options[:index], options[index+1:])
		prefixVariable, versionOptions = "MYSQL57_PREFIX", []string{"--master-info-repository=TABLE", "--relay-log-info-repository=TABLE", "--log-slave-updates"}
	} else if index := slices.Index(options, MySQL80); index >= 0 {
		options, prefixVariable = slices.Concat(options[:index], options[index+1:]), "MYSQL80_PREFIX"
	}
	program, index := "bin/mysqld", slices.Index(options, MariaDB)
	if index >= 0 {
		options, prefixVariable, program = slices.Concat(options[:index], options[index+1:]), "MARIADB_PREFIX", "sbin/mariadbd"
		versionOptions = []string{"--gtid-strict-mode=ON", "--binlog-format=ROW", "--sync-binlog=1"}
	} else {
		versionOptions = append(versionOptions, "--gtid-mode=ON", "--enforce-gtid-consistency=ON", "--character-set-server=utf8mb4")
	}
	prefix := os.Getenv(prefixVariable)
	if _, err := os.Stat(filepath.Join(prefix, program)); err != nil || prefix == "" {
		return nil, fmt.Errorf("%s must contain %s, got %q", prefixVariable, program, prefix)
	}
	reservation, err := ports.ReserveOne()
	if err != nil {
		return nil, err
	}
	server := &Server{
		Endpoint:    sqlclient.Endpoint{Address: ports.FormatAddress(reservation.First), User: "root", Password: Password},
		Port:        reservation.First,
		Directory:   directory,
		prefix:      prefix,
		program:     filepath.Join(prefix, program),
		isMariaDB:   index >= 0,
		options:     slices.Concat(versionOptions, options),
		reservation: reservation,
	}
	if err = server.initialize(ctx); err == nil {
		err = server.Restart(ctx)
	}
	if err != nil {
		server.Close()
		return nil, err
	}
	return server, nil
}

// DataDirectory returns mysqld's datadir.
func (s *Server) DataDirectory() string { return filepath.Join(s.Directory, "data") }

// ProcessID returns the ID of the process that was started last.
func (s *Server) ProcessID() int { return s.process.Pid }

// AddOptions adds mysqld arguments for the next Restart.
func (s *Server) AddOptions(options ...string) { s.options = slices.Concat(s.options, options) }

// Restart kills the server if it runs, starts it on the same port and waits until it accepts connections.
func (s *Server) Restart(ctx context.Context) error {
	s.Kill()
	// mysqld refuses to start if another process has got the ID in the killed one's lock file.
	if err := os.RemoveAll(filepath.Join(s.DataDirectory(), "mysqld.sock.lock")); err != nil {
		return err
	}
	port := strconv.Itoa(s.Port)
	command, err := s.buildCommand(context.WithoutCancel(ctx), append([]string{
		"--bind-address=127.0.0.1", "--port=" + port, "--socket=mysqld.sock", "--skip-name-resolve",
		"--server-id=" + port, "--log-bin=binlog", "--relay-log=relay",
		"--local-infile=ON", "--max-connections=3000", "--innodb-use-native-aio=OFF",
	}, s.options...)...)
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	exited := make(chan struct{})
	s.process, s.exited = command.Process, exited
	go func() {
		_ = command.Wait()
		s.exitState = command.ProcessState
		cancel()
		close(exited)
	}()
	pool := s.Open("")
	defer pool.Close()
	if err := poll.WaitUntil(ctx, func() error { return pool.PingContext(ctx) }); err != nil {
		return s.describeFailure("start mysqld", err)
	}
	return nil
}

// Kill ends the server as a crash does.
func (s *Server) Kill() { s.signalAndWait(syscall.SIGKILL) }

// Shutdown ends the server cleanly.
func (s *Server) Shutdown() { s.signalAndWait(syscall.SIGTERM) }

// Close kills the server and releases its port.
func (s *Server) Close() {
	s.Kill()
	s.reservation.Release()
}

// checkRunning returns the exit status and the error log of a server that has exited.
func (s *Server) checkRunning() error {
	select {
	case <-s.exited:
		return s.describeFailure("mysqld has exited", errors.New(s.exitState.String()))
	default:
		return nil
	}
}

func (s *Server) signalAndWait(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Signal(signal)
		<-s.exited
	}
}

func (s *Server) buildCommand(ctx context.Context, options ...string) (*exec.Cmd, error) {
	account, err := user.Current()
	if err != nil {
		return nil, err
	}
	// mysqld accepts either only as its first argument.
	defaults := NoDefaults
	if index := slices.Index(options, NoDefaults); index >= 0 {
		options = slices.Delete(options, index, index+1)
	} else {
		path := filepath.Join(s.Directory, "my.cnf")
		if err := os.WriteFile(path, []byte("[mysqld]\nreport_host = 127.0.0.1\n"), 0o600); err != nil {
			return nil, err
		}
		defaults = "--defaults-file=" + path
	}
	arguments := slices.Concat(s.CommandPrefix, []string{
		s.program,
		defaults, "--user=" + account.Username, "--basedir=" + s.prefix, "--plugin-dir=" + filepath.Join(s.prefix, "lib", "plugin"),
		"--datadir=" + s.DataDirectory(), "--tmpdir=" + s.Directory, "--log-error=" + s.getErrorLogPath(),
	}, options)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	// A test that times out runs no cleanup.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command, nil
}

func (s *Server) getErrorLogPath() string { return filepath.Join(s.Directory, "error.log") }

func (s *Server) describeFailure(operation string, err error) error {
	errorLog, _ := os.ReadFile(s.getErrorLogPath())
	return fmt.Errorf("%s: %w\n%s", operation, err, errorLog)
}
