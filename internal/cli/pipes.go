package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// No context ends a wait for a pipe, in opening, reading or writing. So another goroutine waits, and is left behind.

// lastWordsTime is how long one write may take once the command is to stop. It still has its result or error to print.
const lastWordsTime = 2 * time.Second

// unlessStopped returns what `wait` does, or an error as soon as the context ends.
func unlessStopped[T any](ctx context.Context, wait func() (T, error)) (T, error) {
	var value, none T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = wait()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, interrupted(ctx)
	}
}

// openOutput opens a file that may be a pipe.
func openOutput(ctx context.Context, name string, flag int) (*os.File, io.Writer, error) {
	file, err := unlessStopped(ctx, func() (*os.File, error) {
		if shared := sharedOutput(name); shared != nil {
			return shared, nil
		}
		return os.OpenFile(name, flag, 0o666)
	})
	return file, output{file, ctx.Done(), errs.New(errs.Unavailable, "stopped early, while %s was taking nothing", name)}, err
}

// output gives up on a reader that takes nothing, once `stop` is closed. It must not be used after that.
type output struct {
	to      io.Writer
	stop    <-chan struct{}
	stalled error
}

func (a *app) output(to io.Writer) io.Writer {
	const message = "stopped early, while the output was taking nothing"
	if a.writes {
		// Any code would deny the write that was to be reported.
		return output{to, a.stop, errors.New(message)}
	}
	return output{to, a.stop, errs.New(errs.Unavailable, message)}
}

func (o output) Write(p []byte) (total int, err error) {
	for piece := range slices.Chunk(p, 256<<10) {
		if err := o.write(bytes.Clone(piece)); err != nil {
			return total, err
		}
		total += len(piece)
	}
	return total, nil
}

func (o output) write(piece []byte) error {
	done := make(chan error, 1)
	go func() {
		_, err := o.to.Write(piece)
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-o.stop:
	}
	select {
	case err := <-done:
		return err
	case <-time.After(lastWordsTime):
		return o.stalled
	}
}

// isStdout reports whether a name, such as /dev/stdout, leads to the command's own output.
func (a *app) isStdout(name string) bool {
	file, ok := a.stdout.(*os.File)
	if !ok {
		return false
	}
	own, ownErr := file.Stat()
	named, namedErr := os.Stat(name)
	return errors.Join(ownErr, namedErr) == nil && os.SameFile(own, named)
}
