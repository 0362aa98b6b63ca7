package node

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"
	"gopkg.in/natefinch/lumberjack.v2"
)

const logFileMaxMebibytes, slowLogBackupCount, auditLogBackupCount = 100, 3, 10

// openLogFile returns a rotating writer that appends to path, the value of flag.
func openLogFile(flag, path string, backupCount int) (io.WriteCloser, error) {
	// Rotation renames whatever path names, also after a failure to open it.
	if status, err := os.Stat(path); err == nil && !status.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: %s is not a regular file", flag, path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return &lumberjack.Logger{Filename: path, MaxSize: logFileMaxMebibytes, MaxBackups: backupCount}, file.Close()
}

// auditWriter reports failed writes to the node's log, because slog discards their errors. Its handler serializes the calls of Write.
type auditWriter struct {
	file      io.Writer
	logger    *slog.Logger
	warnings  rate.Sometimes
	lostCount int
}

func newAuditLogger(file io.Writer, logger *slog.Logger) *slog.Logger {
	return slog.New(slog.NewJSONHandler(&auditWriter{file: file, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}}, nil))
}

func (w *auditWriter) Write(record []byte) (int, error) {
	byteCount, err := w.file.Write(record)
	if err != nil {
		w.lostCount++
		w.warnings.Do(func() { w.logger.Error("audit log records were lost", "total_count", w.lostCount, "error", err) })
	}
	return byteCount, err
}
