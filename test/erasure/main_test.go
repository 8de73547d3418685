// Package erasure_test erases values from clusters of real processes, and then decodes every file and object.
package erasure_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var usesRealDelays = flag.Bool("real-delays", false, "run the product's delays, which take minutes, and archive no part")

// shorterDelays has, for each source file, a text that occurs once and its replacement.
var shorterDelays = map[string][][2]string{
	"catalog/epochs.go":      {{"RecentEpochLifetime = 2 * time.Minute", "RecentEpochLifetime = 16 * time.Second"}},
	"tier/mover/mover.go":    {{"options.BackupInterval, 30*time.Second", "options.BackupInterval, 3*time.Second"}},
	"erasure/coordinator.go": {{"staleReservationAge = 2 * time.Minute", "staleReservationAge = 16 * time.Second"}},
	"archive/archive.go": {
		{"passInterval = time.Minute", "passInterval = time.Second"}, {"6 * time.Hour", "10 * time.Second"}, {"= 64\n", "= 1\n"},
	},
}

var executable string

func buildExecutable(directory string) error {
	replacements := map[string]string{}
	for name, edits := range shorterDelays {
		path, _ := filepath.Abs(filepath.Join("../../internal", name)) // The next call fails too.
		original, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		source := string(original)
		for _, edit := range edits {
			if count := strings.Count(source, edit[0]); count != 1 {
				return fmt.Errorf("%s has text=%q %d times, expected once", name, edit[0], count)
			}
			source = strings.Replace(source, edit[0], edit[1], 1)
		}
		replacements[path] = filepath.Join(directory, filepath.Base(name))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return err
		}
	}
	if *usesRealDelays {
		clear(replacements)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	executable = filepath.Join(directory, "epochstore")
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", executable, "../../cmd/epochstore").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build with overlay=%s: %w\n%s", overlayPath, err, output)
	}
	return nil
}

func TestMain(m *testing.M) {
	flag.Parse()
	directory, err := os.MkdirTemp("", "epochstore-test-")
	if err == nil {
		defer os.RemoveAll(directory)
		err = buildExecutable(directory)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
