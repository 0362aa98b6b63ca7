package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/transload/transload/internal/base/pidfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const logTailBytes = 2 << 10

// Launcher says how to run Transload server processes.
type Launcher struct {
	Executable string
	Password   string
	// Detached processes outlive their parent. Others exit with it, however it ends.
	Detached bool
}

// Process is one `transload node` or `transload upstream` process. It is not safe for concurrent use.
type Process struct {
	sqlclient.Endpoint
	DataDirectory string
	// Executable, Arguments and Environment take effect at the next Start.
	Executable  string
	Arguments   []string
	Environment []string

	launcher Launcher
	// readinessURL is empty for an upstream, which is probed through SQL. A node's password may have been changed.
	readinessURL string
	// exited is closed when the child that Start created has ended. It is nil before the first Start.
	exited chan struct{}
}

func (l Launcher) newProcess(command, dataDirectory, address string, arguments ...string) *Process {
	return &Process{
		Endpoint:      sqlclient.Endpoint{Address: address, User: "root", Password: l.Password},
		DataDirectory: dataDirectory,
		Executable:    l.Executable,
		Arguments:     append([]string{command, "--data-dir", dataDirectory, "--listen", address}, arguments...),
		launcher:      l,
	}
}

// NewUpstream describes a built-in upstream. It does not start it.
func (l Launcher) NewUpstream(dataDirectory, address string, arguments ...string) *Process {
	return l.newProcess("upstream", dataDirectory, address, arguments...)
}

// NewNode describes a node that is not part of a Cluster. It does not start it.
func (l Launcher) NewNode(dataDirectory, address string, arguments ...string) *Process {
	return l.newProcess("node", dataDirectory, address, arguments...)
}

// LogPath returns the file to which the process appends its output.
func (p *Process) LogPath() string { return p.DataDirectory + ".log" }

func (p *Process) getPIDPath() string { return p.DataDirectory + ".pid" }

// ReadLogTail returns the last lines of the log.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(p.LogPath())
	if err != nil {
		return err.Error()
	}
	if len(content) > logTailBytes {
		_, content, _ = bytes.Cut(content[len(content)-logTailBytes:], []byte("\n"))
	}
	return string(content)
}

// FindPID returns the id of the running process, or 0.
func (p *Process) FindPID() (int, error) { return pidfile.FindOwner(p.getPIDPath()) }

// Start starts the process and returns once it holds its pid file.
func (p *Process) Start(ctx context.Context) error {
	logFile, err := os.OpenFile(p.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Executable, p.Arguments...)
	command.Args = append(command.Args, "--pid-file", p.getPIDPath())
	command.Env = append(append(os.Environ(), secret.PasswordVariable+"="+p.launcher.Password), p.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !p.launcher.Detached {
		// The command keeps the pipe open until Wait returns or this process ends.
		command.Args = append(command.Args, "--exit-with-stdin")
		if _, err := command.StdinPipe(); err != nil {
			return err
		}
	}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	p.exited = exited
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	return p.waitUntil(ctx, func() error {
		if pid, err := p.FindPID(); err != nil || pid != command.Process.Pid {
			return errors.Join(fmt.Errorf("%s is not locked", p.getPIDPath()), err)
		}
		return nil
	})
}

// WaitUntilServing returns once the process answers a linearizable read.
func (p *Process) WaitUntilServing(ctx context.Context) error {
	return p.waitUntil(ctx, func() error { return p.checkServing(ctx) })
}

func (p *Process) checkServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if p.readinessURL != "" {
		return p.checkReadiness(ctx)
	}
	pool := p.Open("")
	defer pool.Close()
	if _, err := sqlclient.QueryColumn(ctx, pool, "SELECT @@global.gtid_executed"); err != nil {
		return fmt.Errorf("%s does not serve: %w", p.Address, err)
	}
	return nil
}

func (p *Process) checkReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.readinessURL, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s does not serve: %s", p.Address, bytes.TrimSpace(reason))
	}
	return err
}

// waitUntil polls check, and fails at once if the child exits.
func (p *Process) waitUntil(ctx context.Context, check func() error) error {
	var exitError error
	err := poll.WaitUntil(ctx, func() error {
		if exitError = p.checkNotExited(); exitError != nil {
			return nil
		}
		return check()
	})
	return errors.Join(err, exitError)
}

// wasRemoved reports whether the started process has exited because it is no longer a member.
func (p *Process) wasRemoved() bool {
	if p.checkNotExited() == nil {
		return false
	}
	log := strings.TrimSpace(p.ReadLogTail())
	return strings.Contains(log[strings.LastIndexByte(log, '\n')+1:], consensus.ErrRemoved.Error())
}

func (p *Process) checkNotExited() error {
	select {
	case <-p.exited:
		return fmt.Errorf("the server for %s exited; %s ends with:\n%s", p.Address, p.LogPath(), p.ReadLogTail())
	default:
		return nil
	}
}

// Signal sends signal to the process if it runs.
func (p *Process) Signal(signal syscall.Signal) error {
	pid, err := p.FindPID()
	if err != nil || pid == 0 {
		return err
	}
	if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// Kill ends the process as a crash does, and waits until it is gone.
func (p *Process) Kill(ctx context.Context) error {
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	return p.WaitUntilStopped(ctx)
}

// Stop asks the process to shut down, and waits until it is gone.
func (p *Process) Stop(ctx context.Context) error {
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	return p.WaitUntilStopped(ctx)
}

// WaitUntilStopped returns once the process is gone.
func (p *Process) WaitUntilStopped(ctx context.Context) error {
	return poll.WaitUntil(ctx, func() error {
		pid, err := p.FindPID()
		// An exiting process drops its pid file lock before its other files and sockets.
		if err == nil && (pid != 0 || p.exited != nil && p.checkNotExited() == nil) {
			return fmt.Errorf("the server for %s still runs", p.Address)
		}
		return err
	})
}
