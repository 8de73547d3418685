//go:build linux

package fault

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

const faultFileVariable = "EPOCHSTORE_FAULT_FILE"

// systemFaults is what the operating system appears to do to one process.
type systemFaults struct {
	clockOffset time.Duration // Of the wall clock. The monotonic clock is unaffected, as after a real jump.
	syncError   syscall.Errno
	writeError  syscall.Errno
	syncDelay   time.Duration
}

// writeFile updates the file in place, because the process has mapped it.
func (f systemFaults) writeFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	fields := []int64{int64(f.clockOffset / time.Second), int64(f.syncError), int64(f.writeError), int64(f.syncDelay)}
	return errors.Join(binary.Write(file, binary.NativeEndian, fields), file.Close())
}

// buildExecutable builds ./cmd/epochstore against a standard library that obeys systemFaults.
// The product thus needs no test hook, and every clock read, write and fsync in it is affected.
func buildExecutable(directory string) (string, error) {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	// The go command refuses an overlay of paths in the module cache, which is where a downloaded toolchain lies.
	goRoot := filepath.Join(directory, "goroot")
	if err := os.Symlink(strings.TrimSpace(string(output)), goRoot); err != nil {
		return "", err
	}
	sourceRoot := filepath.Join(goRoot, "src")
	const (
		failSync  = "if errno := runInjectedSync(); errno != 0 { return errno }"
		failWrite = "if errno := getInjectedWriteError(fd); errno != 0 { return -1, errno }"
	)
	insertions := map[string][][2]string{ // For each file, pairs of a line and the code that is appended to it.
		"syscall/zsyscall_linux_" + runtime.GOARCH + ".go": {
			{"func Fsync(fd int) (err error) {", failSync},
			{"func Fdatasync(fd int) (err error) {", failSync},
			{"func write(fd int, p []byte) (n int, err error) {", failWrite},
			{"func pwrite(fd int, p []byte, offset int64) (n int, err error) {", failWrite},
		},
		"time/time.go": {
			{"\npackage time", `; import "syscall"`},
			{"sec, nsec, mono := runtimeNow()", "; sec += syscall.GetInjectedClockOffset()"},
		},
	}
	addedFile, err := filepath.Abs("testdata/syscall_faults.go")
	if err != nil {
		return "", err
	}
	replacements := map[string]string{filepath.Join(sourceRoot, "syscall/faults.go"): addedFile}
	for name, pairs := range insertions {
		originalPath, patchedPath := filepath.Join(sourceRoot, name), filepath.Join(directory, filepath.Base(name))
		if err := writePatchedFile(originalPath, patchedPath, pairs); err != nil {
			return "", err
		}
		replacements[originalPath] = patchedPath
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "epochstore")
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return "", err
	}
	// Without -trimpath, the temporary path of goRoot would be part of the keys of the build cache.
	build := exec.Command(filepath.Join(goRoot, "bin", "go"), "build", "-trimpath", "-overlay", overlayPath,
		"-o", executable, "./cmd/epochstore")
	build.Env = append(os.Environ(), "GOROOT="+goRoot, "GOTOOLCHAIN=local")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build with overlay=%s: %w\n%s", overlayPath, err, output)
	}
	return executable, nil
}

func writePatchedFile(originalPath, patchedPath string, insertions [][2]string) error {
	original, err := os.ReadFile(originalPath)
	if err != nil {
		return err
	}
	source := string(original)
	for _, insertion := range insertions {
		line := insertion[0] + "\n"
		if count := strings.Count(source, line); count != 1 {
			return fmt.Errorf("%s has line=%q %d times, expected once", originalPath, line, count)
		}
		source = strings.Replace(source, line, insertion[0]+insertion[1]+"\n", 1)
	}
	return os.WriteFile(patchedPath, []byte(source), 0o600)
}
