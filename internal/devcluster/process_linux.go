package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals from the child, so that Cluster.Stop decides the order of exits,
// and ends the child if this process is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
