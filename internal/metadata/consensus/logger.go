package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
)

// raftLogger passes Raft's messages to slog. What Raft calls information is detail when there are thousands of groups.
type raftLogger struct {
	log   *slog.Logger
	group uint64
}

func (l raftLogger) write(level slog.Level, format string, args ...any) {
	if ctx := context.Background(); l.log.Enabled(ctx, level) {
		l.log.Log(ctx, level, "raft", "group", fmt.Sprintf("%x", l.group), "message", fmt.Sprintf(format, args...))
	}
}

func (l raftLogger) Debug(...any)                        {}
func (l raftLogger) Debugf(string, ...any)               {}
func (l raftLogger) Info(args ...any)                    { l.Infof("%s", fmt.Sprint(args...)) }
func (l raftLogger) Infof(format string, args ...any)    { l.write(slog.LevelDebug, format, args...) }
func (l raftLogger) Warning(args ...any)                 { l.Warningf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Warningf(format string, args ...any) { l.write(slog.LevelInfo, format, args...) }
func (l raftLogger) Error(args ...any)                   { l.Errorf("%s", fmt.Sprint(args...)) }
func (l raftLogger) Errorf(format string, args ...any)   { l.write(slog.LevelError, format, args...) }

// The panics are caught by replica.guard, which stops the one replica.

func (l raftLogger) Fatal(args ...any)                 { l.Panic(args...) }
func (l raftLogger) Fatalf(format string, args ...any) { l.Panicf(format, args...) }
func (l raftLogger) Panic(args ...any)                 { panic(fmt.Sprint(args...)) }

// Panicf keeps the errors among its arguments, since one of the disk may pass.
func (l raftLogger) Panicf(format string, args ...any) {
	causes := []error{fmt.Errorf(format, args...)}
	for _, arg := range args {
		if err, isError := arg.(error); isError {
			causes = append(causes, err)
		}
	}
	panic(errors.Join(causes...))
}
