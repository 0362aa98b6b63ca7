package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's informational messages are
// demoted, since this package logs the events that matter to an operator.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) Debug(...any)          {}
func (l raftLogger) Debugf(string, ...any) {}

func (l raftLogger) Info(values ...any) { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(format string, values ...any) {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		l.logger.Debug(fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Warning(values ...any) { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) {
	l.logger.Warn(fmt.Sprintf(format, values...))
}

func (l raftLogger) Error(values ...any) { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}

func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
