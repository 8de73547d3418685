//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals from the child, so that Cluster.Stop decides the order of exits.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
