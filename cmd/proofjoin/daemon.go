package main

import (
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/logqueue"
)

const (
	logQueueBytes = 1 << 20
	// logFlushTimeout is how long a blocked output delays the exit.
	logFlushTimeout = 2 * time.Second
)

// errReported fails a command that has printed its error.
var errReported = errors.New("the error has been reported")

// daemon is the environment of a command that runs replicas. Nothing that happens to its outputs or its terminal
// blocks or ends the process.
type daemon struct {
	output, log *logqueue.Writer
	// hangups receives SIGHUP.
	hangups <-chan os.Signal
}

// runDaemon calls run, and prints its error to the log, after the lines that explain it.
func runDaemon(command *cobra.Command, run func(daemon) error) error {
	// A write to a closed pipe raises SIGPIPE, and one to the terminal of a background job can raise SIGTTOU.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	newQueue := func(output io.Writer) *logqueue.Writer { return logqueue.NewWriter(output, logQueueBytes) }
	environment := daemon{output: newQueue(command.OutOrStdout()), log: newQueue(unblockCrashOutput(command.ErrOrStderr())), hangups: hangups}
	defer environment.output.Flush(logFlushTimeout)
	defer environment.log.Flush(logFlushTimeout)
	if err := run(environment); err != nil {
		printError(environment.log, err)
		return errReported
	}
	return nil
}
