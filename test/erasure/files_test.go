package erasure_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/part"
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

func containsSecret(data []byte) bool {
	return slices.ContainsFunc(secrets, func(secret string) bool { return bytes.Contains(data, []byte(secret)) })
}

// hasSecretInFrames searches data, and the content of each zstd frame at any offset and depth.
func hasSecretInFrames(data []byte) bool {
	if containsSecret(data) {
		return true
	}
	for offset := bytes.Index(data, zstdMagic); offset >= 0; offset = bytes.Index(data, zstdMagic) {
		decoder, _ := zstd.NewReader(bytes.NewReader(data[offset:]), zstd.WithDecoderConcurrency(1))
		content, _ := io.ReadAll(decoder) // Other bytes follow the frame.
		if decoder.Close(); hasSecretInFrames(content) {
			return true
		}
		data = data[offset+1:]
	}
	return false
}

// hasSecretInPart decodes every column, with its unreferenced dictionary entries. It is false for any other file.
func hasSecretInPart(data []byte) (bool, error) {
	start, end := bytes.Index(data, []byte("PAR1")), bytes.LastIndex(data, []byte("EPST"))
	if start < 0 || end < start {
		return false, nil
	}
	data = data[start : bytes.LastIndex(data, []byte("PAR1"))+4] // The simulator adds metadata.
	reader, err := part.Open(context.Background(), part.MemorySource(data), int64(len(data)), 0)
	if err != nil {
		return false, err
	}
	for index := range reader.ListBlocks() {
		rows, err := reader.ReadBlock(context.Background(), index, nil)
		if err != nil {
			return false, err
		}
		for _, column := range rows.Columns {
			text := slices.Concat([]byte(column.Name), column.Dictionary.Data)
			for _, value := range column.Ints {
				text = strconv.AppendInt(append(text, ' '), value, 10)
			}
			if containsSecret(text) {
				return true, nil
			}
		}
	}
	return false, nil
}

// listFilesWithSecrets returns the files under directories that have a secret in any encoding. The batches of the tests
// are too small to be compressed in a log.
func listFilesWithSecrets(directories ...string) (paths []string, err error) {
	for index := 0; index < len(directories) && err == nil; index++ {
		err = filepath.WalkDir(directories[index], func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // It can be a directory, or just have been deleted.
			hasSecret, err := hasSecretInPart(data)
			if hasSecret || hasSecretInFrames(data) {
				paths = append(paths, path)
			}
			return err
		})
	}
	return paths, err
}

func hasManifestFile(directory string) (exists bool) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // The function returns no error.
		data, _ := os.ReadFile(path)
		exists = exists || strings.Contains(path, "parts") && bytes.HasPrefix(data, zstdMagic)
		return nil
	})
	return exists
}
