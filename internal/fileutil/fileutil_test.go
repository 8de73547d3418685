package fileutil

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestNewDirectoriesAreDurable(t *testing.T) {
	root := t.TempDir()
	for _, expected := range [][]string{{root, filepath.Join(root, "a")}, nil} {
		var syncedPaths []string
		err := createDirectory(filepath.Join(root, "a", "b"), func(path string) error {
			syncedPaths = append(syncedPaths, path)
			return nil
		})
		if err != nil || !slices.Equal(syncedPaths, expected) {
			t.Errorf("synced_paths=%q err=%v, expected %q", syncedPaths, err, expected)
		}
	}
}
