package waltest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/wal"
)

func TestPowerLossRevertsOnlyUnsyncedChanges(t *testing.T) {
	const sectorCount = 64
	requireSuccess := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	path, copyPath := t.TempDir(), t.TempDir()
	directory, err := OpenDirectory(path, func() time.Duration { return 0 })
	requireSuccess(err)
	writeFile := func(name string, value byte) wal.File {
		file, err := directory.OpenFile(name)
		requireSuccess(err)
		t.Cleanup(func() { requireSuccess(file.Close()) })
		_, err = file.WriteAt(bytes.Repeat([]byte{value}, sectorCount*sectorBytes), 0)
		requireSuccess(err)
		return file
	}
	requireSuccess(writeFile("durable", 1).Sync(), directory.SyncDirectory())
	writeFile("durable", 2)
	requireSuccess(directory.Rename("durable", "renamed"), writeFile("created", 3).Sync())

	requireSuccess(os.CopyFS(copyPath, os.DirFS(path)))
	lostCount, err := directory.ApplyPowerLoss(copyPath, rand.New(rand.NewPCG(1, 1)))
	entries, listErr := os.ReadDir(copyPath)
	data, readErr := os.ReadFile(filepath.Join(copyPath, "durable"))
	requireSuccess(err, listErr, readErr)
	oldBytes, newBytes := bytes.Count(data, []byte{1}), bytes.Count(data, []byte{2})
	if len(entries) != 1 || lostCount == 0 || oldBytes != lostCount*sectorBytes ||
		newBytes != (sectorCount-lostCount)*sectorBytes {
		t.Errorf("files=%v lost_sectors=%d old_bytes=%d new_bytes=%d, expected one file with sectors of both writes",
			entries, lostCount, oldBytes, newBytes)
	}
}
