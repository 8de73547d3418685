package auth

import (
	"os"

	"golang.org/x/sys/unix"
)

// canHaveWriter is false if a read lease shows that no process has path open for writing. Only the file's owner may
// take one, and not on every file system.
func canHaveWriter(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close() // This ends the lease.
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return err != nil
}
