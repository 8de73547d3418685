//go:build linux

package porttest

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestClosedPortsAreRefusedAndNeverAssignedAgain(t *testing.T) {
	isReserved := map[string]bool{}
	for range 200 {
		listener := Listen(t)
		address := listener.Addr().String()
		isReserved[address] = true
		requireSuccess(t, listener.Close())
		if _, err := net.Dial("tcp", address); !errors.Is(err, unix.ECONNREFUSED) {
			t.Fatalf("dial address=%s: error=%v, expected a refusal", address, err)
		}
		listener, err := net.Listen("tcp", address)
		requireSuccess(t, err)
		requireSuccess(t, listener.Close())
	}
	for range 2000 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(t, err)
		requireSuccess(t, listener.Close())
		if isReserved[listener.Addr().String()] {
			t.Fatalf("the kernel assigned the reserved address=%s", listener.Addr())
		}
	}
}
