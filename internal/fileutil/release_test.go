package fileutil

import (
	"testing"
	"time"
)

func TestListenTCPWaitsForThePredecessor(t *testing.T) {
	predecessor, err := ListenTCP("127.0.0.1:0")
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
