package cli

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 4096
	// logStallTimeout bounds the wait for a line, and for the remaining ones at the exit.
	logStallTimeout = 250 * time.Millisecond
	// logRelayScript copies its input until that ends, also after a signal to the process group or a full disk.
	logRelayScript = `trap "" HUP INT QUIT TERM; until cat; do sleep 1; done`
)

// logOutput keeps a stalled destination from blocking the callers of a logger, or the exit of the process. It drops the
// lines beyond maxQueuedLogLines.
type logOutput struct {
	lastDone     atomic.Pointer[chan struct{}] // The last result of enqueue.
	pendingCount atomic.Int64
	destination  io.Writer
	relay        *exec.Cmd // Nil unless destination is its input.
}

// newLogOutput leaves the writes to a regular file to a child process. On a stalled file system they wait in the kernel
// uninterruptibly, so that even a killed process would keep its ports and the lock of its data directory.
func newLogOutput(destination io.Writer) *logOutput {
	output := &logOutput{destination: destination}
	if isRegularFile(destination) {
		relay := exec.Command("/bin/sh", "-c", logRelayScript)
		relay.Stdout, relay.Env, relay.Dir = destination, []string{"PATH=/bin:/usr/bin:" + os.Getenv("PATH")}, "/"
		if input, err := relay.StdinPipe(); err == nil && relay.Start() == nil { // A container can lack a shell.
			output.destination, output.relay = input, relay
		}
	}
	return output
}

func isRegularFile(writer io.Writer) bool {
	file, isFile := writer.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// enqueue runs operation after the earlier ones. It returns a channel that is then closed.
func (o *logOutput) enqueue(operation func()) <-chan struct{} {
	done := make(chan struct{})
	o.pendingCount.Add(1)
	previous := o.lastDone.Swap(&done)
	go func() {
		if previous != nil {
			<-*previous
		}
		operation()
		o.pendingCount.Add(-1)
		close(done)
	}()
	return done
}

func waitUnlessStalled(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(logStallTimeout):
	}
}

// Write waits for line unless an earlier one is pending, so that a crash loses none.
func (o *logOutput) Write(line []byte) (int, error) {
	pendingCount := o.pendingCount.Load()
	if pendingCount >= maxQueuedLogLines {
		return len(line), nil
	}
	line = bytes.Clone(line)
	done := o.enqueue(func() { _, _ = o.destination.Write(line) }) // No other output could report the error.
	if pendingCount == 0 {
		waitUnlessStalled(done)
	}
	return len(line), nil
}

// close waits for the earlier lines.
func (o *logOutput) close() {
	waitUnlessStalled(o.enqueue(func() {
		if o.relay != nil {
			_ = o.destination.(io.Closer).Close()
			_ = o.relay.Wait()
		}
	}))
}
