package devcluster

import (
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildExecutable compiles the epochstore binary into directory and returns its path.
// The working directory must be inside the source tree.
func BuildExecutable(directory string) (string, error) {
	path := filepath.Join(directory, "epochstore")
	output, err := exec.Command("go", "build", "-o", path,
		"github.com/epochstore/epochstore/cmd/epochstore").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, nil
}
