package fileutil

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/porttest"
)

func TestListenTCPWaitsForThePredecessor(t *testing.T) {
	predecessor, err := ListenTCP(porttest.ReserveAddress(t))
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { predecessor.Close() })
	successor, err := ListenTCP(predecessor.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	successor.Close()
}

func TestLockDirectoryWaitsForThePredecessor(t *testing.T) {
	path := t.TempDir()
	predecessor, err := LockDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { predecessor.Close() })
	successor, err := LockDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	successor.Close()
}
