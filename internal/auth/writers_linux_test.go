package auth

import (
	"os"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestPausedCopyChangesNoKey(t *testing.T) {
	first := formatKey("a", "payments", "ingest")
	entry := first + "- sha256: " + hashSecret("b") + "\n"
	for name, prefix := range map[string]string{
		"after an entry": first, "within a tenant": entry + "  scopes: [ingest]\n  tenant: car",
		"within the scopes": entry + "  tenant: cards\n  scopes:\n  - read\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			keyring, err := openKeys(t, first+formatKey("b", "cards", "read, ingest"))
			if err != nil {
				t.Fatal(err)
			}
			file, err := os.Create(keyring.path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if _, err := file.WriteString(prefix); err != nil || os.Chtimes(keyring.path, time.Time{}, time.Now()) != nil {
				t.Fatalf("the prefix or its time cannot be written: error=%v", err)
			}
			for _, isCopying := range []bool{true, false} {
				time.Sleep(maxRewriteDuration * 3 / 4)
				if outcome := getOutcome(keyring, "b", "", ScopeIngest); (outcome == "unavailable") != isCopying {
					t.Errorf("%s: outcome=%s, expected is_unavailable=%t", name, outcome, isCopying)
				}
			}
		})
	}
}

func TestFileOfAnotherOwnerCanHaveAWriter(t *testing.T) {
	keyring, err := openKeys(t, formatKey("a", "payments", "ingest"))
	if err != nil || canHaveWriter(keyring.path) {
		t.Fatalf("error=%v, or an own file that is closed can have a writer", err)
	}
	result := make(chan bool)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		const unchanged, nobody = ^uintptr(0), 65534
		_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, unchanged, nobody, unchanged) // Only root needs it.
		result <- canHaveWriter("/etc/passwd")
	}()
	if !<-result {
		t.Error("a file of another owner is known to have no writer")
	}
}
