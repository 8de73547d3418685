package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// countDeviceBytes returns the bytes that call reads from block devices.
func countDeviceBytes(t *testing.T, call func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	requireNoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	call()
	requireNoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return (after.Inblock - before.Inblock) * 512
}

func TestVerificationReadsACachedFileFromTheDevice(t *testing.T) {
	data, path := make([]byte, 2*ChunkBytes+1), filepath.Join(t.TempDir(), "file")
	file, err := os.Create(path)
	requireNoError(t, err)
	defer func() { requireNoError(t, file.Close()) }()
	_, err = file.Write(data)
	requireNoError(t, err)
	requireNoError(t, file.Sync())
	requireNoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	uncachedBytes := countDeviceBytes(t, func() { _, err = os.ReadFile(path) })
	requireNoError(t, err)
	if uncachedBytes < int64(len(data)) {
		t.Skipf("the file system of path=%s counts no reads from a device", path)
	}
	deviceBytes := countDeviceBytes(t, func() {
		requireNoError(t, VerifyFile(path, Identity{SizeBytes: int64(len(data)), Checksum: xxh3.Hash(data)}))
	})
	if deviceBytes < int64(len(data)) {
		t.Errorf("the verification read device_bytes=%d, expected %d", deviceBytes, len(data))
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
