package mysqltest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// initialize creates the data directory, unless it exists.
func (s *Server) initialize(ctx context.Context) error {
	if _, err := os.Stat(s.DataDirectory()); err == nil {
		return nil
	}
	if err := os.MkdirAll(s.Directory, 0o700); err != nil {
		return err
	}
	template, err := s.createTemplate(ctx)
	if err != nil {
		return err
	}
	return os.CopyFS(s.DataDirectory(), os.DirFS(template))
}

// createTemplate returns an initialized data directory without a server UUID. All processes share it, because a copy is
// faster than an initialization.
func (s *Server) createTemplate(ctx context.Context) (string, error) {
	options := []string{"--initialize-insecure", "--innodb-use-native-aio=OFF"}
	if slices.Contains(s.options, LowerCaseTableNames) {
		options = append(options, LowerCaseTableNames)
	}
	program, err := os.Stat(s.program)
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256(fmt.Append(nil, os.Getuid(), s.prefix, program.ModTime().UnixNano(), options))
	template := filepath.Join(os.TempDir(), fmt.Sprintf("transload-mysql-%.6x", digest))
	lockFile, err := os.Create(template + ".lock")
	if err != nil {
		return "", err
	}
	defer lockFile.Close()
	if err := unix.Flock(int(lockFile.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	if _, err := os.Stat(template); err == nil {
		return template, nil
	}
	staging := template + ".staging"
	if err := s.runInitialization(ctx, staging, options); err != nil {
		return "", err
	}
	return template, os.Rename(staging, template)
}

// runInitialization replaces dataDirectory with a new one. Initialization writes no binlog, so gtid_executed starts empty.
func (s *Server) runInitialization(ctx context.Context, dataDirectory string, options []string) error {
	if err := os.RemoveAll(dataDirectory); err != nil {
		return err
	}
	if s.isMariaDB {
		return s.installMariaDB(ctx, dataDirectory)
	}
	scriptPath := filepath.Join(s.Directory, "initialize.sql")
	script := fmt.Sprintf("CREATE USER root@'%%' IDENTIFIED BY '%s';\nGRANT ALL ON *.* TO root@'%%' WITH GRANT OPTION;\n", Password)
	if err := os.WriteFile(scriptPath, []byte(script), 0o600); err != nil {
		return err
	}
	command, err := s.buildCommand(ctx, append(options, "--init-file="+scriptPath, "--datadir="+dataDirectory)...)
	if err != nil {
		return err
	}
	if err := command.Run(); err != nil {
		return s.describeFailure("initialize mysqld", err)
	}
	return os.Remove(filepath.Join(dataDirectory, "auto.cnf"))
}

func (s *Server) installMariaDB(ctx context.Context, dataDirectory string) error {
	scriptPath := filepath.Join(s.Directory, "initialize.sql")
	script := fmt.Sprintf("FLUSH PRIVILEGES;\nDELETE FROM mysql.global_priv WHERE User = 'root' AND Host <> 'localhost';\n"+
		"CREATE USER root@'%%' IDENTIFIED BY '%s';\nGRANT ALL ON *.* TO root@'%%' WITH GRANT OPTION;\n", Password)
	if err := os.WriteFile(scriptPath, []byte(script), 0o600); err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, filepath.Join(s.prefix, "bin", "mariadb-install-db"), "--no-defaults", "--basedir="+s.prefix, "--datadir="+dataDirectory,
		"--auth-root-authentication-method=normal", "--skip-test-db", "--skip-name-resolve", "--extra-file="+scriptPath, "--tmpdir="+s.Directory,
		"--innodb-log-file-size=4M", "--innodb-use-native-aio=OFF").CombinedOutput()
	if err != nil {
		return fmt.Errorf("mariadb-install-db: %w\n%s", err, output)
	}
	return nil
}
