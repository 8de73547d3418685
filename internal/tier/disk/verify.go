package disk

import (
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
)

// directAlignment is the alignment of the buffer, the offset and the length of a read that bypasses the page cache.
const directAlignment = 4096

// VerifyFile compares the bytes on the device with expected. The page cache could hide their corruption.
func VerifyFile(path string, expected Identity) error {
	sizeBytes, checksum, err := hashFile(path, openDirect)
	if errors.Is(err, syscall.EINVAL) { // The file system has no direct reads, or needs another alignment.
		sizeBytes, checksum, err = hashFile(path, openWithoutCachedPages)
	}
	if err == nil && (sizeBytes != expected.SizeBytes || checksum != expected.Checksum) {
		return model.Errorf(model.CodeCorrupt, "file %s has size_bytes=%d and checksum=%016x, expected %d and %016x",
			path, sizeBytes, checksum, expected.SizeBytes, expected.Checksum)
	}
	return err
}

func openWithoutCachedPages(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err == nil {
		_ = dropCachedPages(file) // Without it, the cached bytes are the best ones available.
	}
	return file, err
}

func hashFile(path string, open func(string) (*os.File, error)) (sizeBytes int64, checksum uint64, err error) {
	file, err := open(path)
	if err != nil {
		return 0, 0, err
	}
	defer func() { _ = file.Close() }()
	pooledBuffer := ChunkBuffers.Get().(*ChunkBuffer)
	defer ChunkBuffers.Put(pooledBuffer)
	padding := -uintptr(unsafe.Pointer(pooledBuffer)) % directAlignment
	buffer, hasher := pooledBuffer[padding:][:ChunkBytes-directAlignment], xxh3.New()
	for {
		count, err := file.Read(buffer)
		_, _ = hasher.Write(buffer[:count]) // It never fails.
		sizeBytes += int64(count)
		// A direct read after an unaligned one, which ends the file, could fail.
		if errors.Is(err, io.EOF) || (err == nil && count%directAlignment != 0) {
			return sizeBytes, hasher.Sum64(), nil
		}
		if err != nil {
			return 0, 0, err
		}
	}
}
