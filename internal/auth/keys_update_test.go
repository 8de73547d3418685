package auth

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func createReadKey(t *testing.T, path string) {
	if _, err := CreateKey(path, "", "payments", []Scope{ScopeRead}); err != nil {
		t.Error(err)
	}
}

func TestCreateKeyKeepsTheOwnerAndPermissions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.yaml")
	createReadKey(t, path)
	expectedUserID := os.Geteuid()
	if expectedUserID == 0 {
		expectedUserID = 65534
	}
	if os.Chown(path, expectedUserID, -1) != nil || os.Chmod(path, 0o640) != nil {
		t.Fatal("the owner or the permissions cannot be set")
	}
	createReadKey(t, path)
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if userID := int(info.Sys().(*syscall.Stat_t).Uid); userID != expectedUserID || info.Mode() != 0o640 {
		t.Errorf("user_id=%d mode=%s, expected %d and 0640", userID, info.Mode(), expectedUserID)
	}
}

func TestConcurrentlyCreatedKeysAreAllStored(t *testing.T) {
	const keyCount = 24
	path := filepath.Join(t.TempDir(), "keys.yaml")
	var creators sync.WaitGroup
	for range keyCount {
		creators.Go(func() { createReadKey(t, path) })
	}
	creators.Wait()
	content, err := os.ReadFile(path)
	if actual := strings.Count(string(content), "sha256"); err != nil || actual != keyCount {
		t.Errorf("stored_count=%d error=%v, expected %d", actual, err, keyCount)
	}
}

func TestUnusableKeysFileIsReportedAndRefusesNoKeyPermanently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := formatKey("a", "payments", "ingest")
		keyring, err := openKeys(t, content)
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			content, expectedOutcome string
			isFailure                bool
		}{
			{"[", "payments", true}, {"", "unavailable", true}, {content, "payments", false},
			{"[]", "unauthenticated", false},
		} {
			writeKeys(t, keyring.path, step.content)
			time.Sleep(reloadInterval)
			outcome, failure := getOutcome(keyring, "a", "", ScopeIngest), keyring.GetFailure()
			if outcome != step.expectedOutcome || (failure != nil) != step.isFailure {
				t.Errorf("%+v: outcome=%s failure=%v", step, outcome, failure)
			}
		}
	})
}

func TestIdleKeyringMissesNoDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring, err := openKeys(t, formatKey("a", "payments", "read"))
		if err != nil {
			t.Fatal(err)
		}
		go keyring.Run(t.Context())
		synctest.Wait()
		for _, content := range []string{"[]", "["} {
			writeKeys(t, keyring.path, content)
			time.Sleep(2 * reloadInterval)
			synctest.Wait() // A reload at this instant must not see the next write half done.
		}
		if outcome := getOutcome(keyring, "a", "", ScopeRead); outcome != "unauthenticated" {
			t.Errorf("outcome=%s, expected unauthenticated", outcome)
		}
	})
}

func TestInvalidFileKeepsTheKeysFromBeforeItsRewrite(t *testing.T) {
	for emptyDuration, isAccepted := range map[time.Duration]bool{2 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "keys.yaml")
			secret, _ := CreateKey(path, "", "payments", []Scope{ScopeRead}) // OpenKeyring fails after an error.
			keyring, err := OpenKeyring(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, content := range []string{"", "- {typo"} {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
				time.Sleep(emptyDuration)
				_, err = keyring.Authenticate(secret, "", ScopeRead)
			}
			if (err == nil) != isAccepted {
				t.Errorf("empty_duration=%s: error=%v, expected is_accepted=%t", emptyDuration, err, isAccepted)
			}
		})
	}
}

func TestPartlyCopiedFileRefusesNoBatchPermanently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := formatKey("a", "payments", "ingest"), formatKey("b", "cards", "ingest")
		keyring, err := openKeys(t, first+second)
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			content, secret, expected string
			age                       time.Duration // Of the file when it is read.
		}{
			{first, "b", "unavailable", 0}, {first, "a", "payments", 0}, {first, "c", "unauthenticated", 0},
			{first + second, "b", "cards", 0}, {first, "b", "unauthenticated", time.Second},
		} {
			time.Sleep(reloadInterval)
			writeKeys(t, keyring.path, step.content)
			if err := os.Chtimes(keyring.path, time.Time{}, time.Now().Add(-step.age)); err != nil {
				t.Fatal(err)
			}
			if outcome := getOutcome(keyring, step.secret, "", ScopeIngest); outcome != step.expected {
				t.Errorf("%+v: outcome=%s", step, outcome)
			}
		}
	})
}
