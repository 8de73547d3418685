// Package porttest gives a test loopback ports that no concurrent test, in any process, can get.
//
// A port from Listen on port 0 is free for reuse once its listener closes. Another test can then take it before a
// server starts on it, or receive the calls that are meant for a stopped server.
package porttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// releaseDelay keeps a port reserved while the test's remaining cleanups stop the clients that still dial it.
const releaseDelay = 5 * time.Second

// ReserveAddress returns an address on which this process or a child can listen any number of times until t ends.
// Connections to it are refused while nothing listens.
//
// The reservation is a socket that is bound but does not listen. Linux never assigns its port automatically, but lets
// a listener with SO_REUSEADDR, which Go sets, bind it by number. Other systems do not, so there the port is free but
// not reserved.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	socket, err := openSocket()
	requireSuccess(t, err)
	if runtime.GOOS == "linux" {
		t.Cleanup(func() { time.AfterFunc(releaseDelay, func() { _ = unix.Close(socket) }) })
	} else {
		defer func() { _ = unix.Close(socket) }()
	}
	requireSuccess(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	requireSuccess(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	address, err := unix.Getsockname(socket)
	requireSuccess(t, err)
	return "127.0.0.1:" + strconv.Itoa(address.(*unix.SockaddrInet4).Port)
}

// ChooseHost returns a random loopback IP for the servers of one test. A client that outlives its test then cannot
// reach a later server on the same port. Only Linux has all of 127.0.0.0/8, so elsewhere the result is 127.0.0.1.
func ChooseHost() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// openSocket returns a TCP socket that no child process inherits. Darwin has no SOCK_CLOEXEC.
func openSocket() (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err == nil {
		unix.CloseOnExec(socket)
	}
	return socket, err
}

// Listen returns a listener on an address from ReserveAddress. It closes when t ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", ReserveAddress(t))
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("reserve a loopback port: %v", err)
	}
}
