package fileutil

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// releaseTimeout is how long a process waits for the locks and ports of its predecessor. After SIGKILL, the kernel
// releases them only when every thread has left its system call and the memory is unmapped.
const releaseTimeout = 5 * time.Second

// retryWhileHeld repeats acquire for up to releaseTimeout while it fails with heldError.
func retryWhileHeld(heldError error, acquire func() error) error {
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(20 * time.Millisecond) {
		if err := acquire(); !errors.Is(err, heldError) || time.Now().After(deadline) {
			return err
		}
	}
}

// ListenTCP listens on address, and waits if an exiting process still holds it.
func ListenTCP(address string) (listener net.Listener, err error) {
	err = retryWhileHeld(unix.EADDRINUSE, func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}
