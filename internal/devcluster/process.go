package devcluster

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"
)

const logTailBytes = 4096

// Process is a child process that can be stopped and started again. Its methods must not be called concurrently.
type Process struct {
	Name          string   `json:"name"`
	Roles         []string `json:"roles,omitempty"`
	URL           string   `json:"url"`
	GRPCAddress   string   `json:"grpc_address,omitempty"`
	RPCAddress    string   `json:"rpc_address,omitempty"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	LogFile       string   `json:"log_file"` // Receives standard output and standard error.
	Argv          []string `json:"argv"`

	Environment []string                          `json:"-"` // Added to this process's environment.
	OnExit      func(process *Process, err error) `json:"-"` // See Options.OnExit.

	tlsConfig      *tls.Config
	process        *os.Process
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// Start runs Argv.
func (p *Process) Start() error {
	if p.IsRunning() {
		return fmt.Errorf("%s is already running with pid=%d", p.Name, p.PID)
	}
	logFile, err := os.OpenFile(p.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.Argv[0], p.Argv[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env, command.SysProcAttr = append(os.Environ(), p.Environment...), newProcessAttributes()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	exitSignal := make(chan struct{})
	p.process, p.PID, p.exited = command.Process, command.Process.Pid, exitSignal
	p.isExitExpected.Store(false)
	go func() {
		defer close(exitSignal)
		if err := command.Wait(); p.OnExit != nil && !p.isExitExpected.Load() {
			p.OnExit(p, err)
		}
	}()
	return nil
}

// IsRunning reports whether the process has been started and has not exited.
func (p *Process) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.exited != nil
	}
}

// SendSignal sends a signal, such as SIGSTOP or SIGCONT. It does nothing if the process is not running.
func (p *Process) SendSignal(signal syscall.Signal) {
	if p.process != nil {
		_ = p.process.Signal(signal) // The only failure for a child is that it has exited.
	}
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	if p.IsRunning() {
		p.isExitExpected.Store(true)
		p.SendSignal(syscall.SIGKILL)
		<-p.exited
	}
}

// Stop sends SIGTERM, and SIGKILL after timeout, and waits for the exit.
func (p *Process) Stop(timeout time.Duration) {
	if !p.IsRunning() {
		return
	}
	p.isExitExpected.Store(true)
	p.SendSignal(syscall.SIGTERM)
	p.SendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.Kill()
	}
}

// ReadLogTail returns the last 4 KiB of LogFile, or the reason why it cannot be read.
func (p *Process) ReadLogTail() string {
	file, err := os.Open(p.LogFile)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // Fails on a shorter file, which is then read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

var panicPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |.*(a request panicked|panic serving)).{0,1000}`)

// CheckLog returns an error if the process has logged a panic, also a recovered one.
func (p *Process) CheckLog() error {
	content, _ := os.ReadFile(p.LogFile) // A process that has never started has no log.
	if line := panicPattern.Find(content); line != nil {
		return fmt.Errorf("%s has logged a panic: %s", p.Name, line)
	}
	return nil
}
