package harness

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

	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const (
	GaleraPeerName = "galera"

	galeraGroupPortOffset    = 10
	galeraTransferPortOffset = 20
	galeraStartTimeout       = 2 * time.Minute
	galeraSnapshotPortOffset = 30
)

// galeraOptions sync the redo log at each commit. There is no binlog, so Galera does less than the other systems.
var galeraOptions = []string{
	"--bind-address=127.0.0.1", "--socket=mariadbd.sock", "--skip-name-resolve", "--max-connections=3000", "--character-set-server=utf8mb4",
	"--max-prepared-stmt-count=1000000", "--table-open-cache=16000",
	"--innodb-flush-log-at-trx-commit=1", "--innodb-doublewrite=ON", "--innodb-flush-method=O_DIRECT",
	"--innodb-io-capacity=2000", "--innodb-io-capacity-max=20000", "--innodb-autoinc-lock-mode=2", "--innodb-buffer-pool-dump-pct=100",
	"--binlog-format=ROW", "--wsrep-on=ON", "--wsrep-slave-threads=16",
	// One node takes the writes. With its default step of AUTO_INCREMENT, a range of sysbench would have a fraction of its rows.
	"--wsrep-auto-increment-control=OFF",
}

// galeraTarget is a MariaDB Galera cluster. It serves only the traffic measures, so the embedded target is nil.
type galeraTarget struct {
	Target
	settings            Settings
	directory, userName string
	reservation         *ports.Reservation
	endpoints           []sqlclient.Endpoint
	commands            []*exec.Cmd
}

func (b *Benchmark) StartGalera(ctx context.Context) (Target, error) {
	directory, err := b.NewDirectory()
	if err != nil {
		return nil, err
	}
	reservation, err := ports.ReserveBlock()
	if err != nil {
		return nil, err
	}
	t := &galeraTarget{settings: b.Settings, directory: directory, reservation: reservation}
	for index := range b.NodeCount {
		t.endpoints = append(t.endpoints, sqlclient.Endpoint{Address: ports.FormatAddress(reservation.First + index), User: "root"})
	}
	if err = t.createDataDirectories(ctx); err == nil {
		err = t.startNodes(ctx, make([][]string, b.NodeCount))
	}
	if err == nil {
		err = Execute(ctx, t.endpoints[0], "ALTER USER root@'127.0.0.1' IDENTIFIED BY '"+mysqltest.Password+"'")
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	for index := range t.endpoints {
		t.endpoints[index].Password = mysqltest.Password
	}
	return t, nil
}

func (t *galeraTarget) getDataDirectory(index int) string {
	return filepath.Join(t.directory, strconv.Itoa(index))
}

func (t *galeraTarget) listPathOptions(index int) []string {
	return []string{"--no-defaults", "--basedir=" + t.settings.GaleraPrefix, "--datadir=" + t.getDataDirectory(index), "--tmpdir=" + t.directory, "--user=" + t.userName}
}

// createDataDirectories initializes the directory of node 0, and leaves the others empty.
func (t *galeraTarget) createDataDirectories(ctx context.Context) error {
	account, err := user.Current()
	if os.Geteuid() == 0 { // The state transfer does not work as root.
		account, err = user.Lookup("nobody")
	}
	if err != nil {
		return err
	}
	t.userName = account.Username
	userID, err := strconv.Atoi(account.Uid)
	err = errors.Join(err, os.Chmod(filepath.Dir(t.directory), 0o711), os.Chown(t.directory, userID, -1))
	for index := range t.endpoints {
		err = errors.Join(err, os.Mkdir(t.getDataDirectory(index), 0o700), os.Chown(t.getDataDirectory(index), userID, -1))
	}
	if err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, filepath.Join(t.settings.GaleraPrefix, "bin", "mariadb-install-db"),
		append(t.listPathOptions(0), "--auth-root-authentication-method=normal", "--skip-test-db", "--skip-name-resolve")...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("mariadb-install-db: %w: %s", err, output)
	}
	return nil
}

// startNodes has node 0 found the group. The others receive what they lack from it.
func (t *galeraTarget) startNodes(ctx context.Context, commandPrefixes [][]string) error {
	ctx, cancel := context.WithTimeout(ctx, galeraStartTimeout)
	defer cancel()
	for index, commandPrefix := range commandPrefixes {
		if err := t.startNode(index, commandPrefix); err != nil {
			return err
		}
		if err := waitForRows(ctx, t.endpoints[index], 1, "SHOW GLOBAL STATUS WHERE Variable_name = 'wsrep_local_state_comment' AND Value = 'Synced'"); err != nil {
			errorLog, _ := os.ReadFile(t.getLogPath(index))
			return fmt.Errorf("start mariadbd: %w\n%s", err, errorLog)
		}
	}
	return nil
}

func (t *galeraTarget) getLogPath(index int) string { return t.getDataDirectory(index) + ".log" }

func (t *galeraTarget) startNode(index int, commandPrefix []string) error {
	port := t.reservation.First + index
	groupAddress, seedAddress := ports.FormatAddress(port+galeraGroupPortOffset), ""
	if index > 0 {
		seedAddress = ports.FormatAddress(t.reservation.First + galeraGroupPortOffset)
	}
	arguments := slices.Concat(commandPrefix, []string{filepath.Join(t.settings.GaleraPrefix, "sbin", "mariadbd")}, t.listPathOptions(index), galeraOptions, []string{
		"--port=" + strconv.Itoa(port), "--log-error=" + t.getLogPath(index),
		"--innodb-buffer-pool-size=" + t.settings.bufferPoolSize, "--innodb-log-file-size=" + t.settings.redoLogCapacity,
		"--wsrep-provider=" + filepath.Join(t.settings.GaleraPrefix, "lib", "libgalera_smm.so"),
		"--wsrep-cluster-address=gcomm://" + seedAddress, "--wsrep-node-address=" + groupAddress,
		"--wsrep-sst-method=rsync", "--wsrep-sst-receive-address=" + ports.FormatAddress(port+galeraSnapshotPortOffset),
		"--wsrep-provider-options=gcs.fc_limit=1024;gcs.fc_single_primary=yes;gcache.recover=no;gmcast.listen_addr=tcp://" + groupAddress +
			";ist.recv_addr=" + ports.FormatAddress(port+galeraTransferPortOffset),
	})
	command := exec.Command(arguments[0], arguments[1:]...)
	// The server runs its state transfer script by name.
	command.Env = append(os.Environ(), "PATH="+filepath.Join(t.settings.GaleraPrefix, "bin")+":"+os.Getenv("PATH"))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	t.commands = append(t.commands, command)
	return nil
}

func (t *galeraTarget) stopNodes(signal syscall.Signal) {
	for _, command := range slices.Backward(t.commands) {
		_ = command.Process.Signal(signal)
		_ = command.Wait()
	}
	t.commands = nil
}

func (t *galeraTarget) Close() {
	t.stopNodes(syscall.SIGKILL)
	t.reservation.Release()
	RemoveDirectory(t.directory)
}

func (t *galeraTarget) ListEndpoints(context.Context) ([]sqlclient.Endpoint, error) {
	return t.endpoints, nil
}

// waitForNodes returns once every node has applied what the group had committed at the call.
func (t *galeraTarget) waitForNodes(ctx context.Context) (err error) {
	for _, endpoint := range t.endpoints {
		err = errors.Join(err, Execute(ctx, endpoint, "SET wsrep_sync_wait = 1", "BEGIN", "COMMIT"))
	}
	return err
}

func (t *galeraTarget) RestartConfined(ctx context.Context, commandPrefixes [][]string) error {
	t.stopNodes(syscall.SIGTERM)
	return errors.Join(evictFiles(t.directory), t.startNodes(ctx, commandPrefixes))
}

func (t *galeraTarget) listProcessIDs(context.Context) (processIDs []int, _ error) {
	for _, command := range t.commands {
		processIDs = append(processIDs, command.Process.Pid)
	}
	return processIDs, nil
}
