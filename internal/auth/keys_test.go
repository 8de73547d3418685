package auth

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func formatKey(secret, tenant, scopes string) string {
	return fmt.Sprintf("- tenant: %s\n  scopes: [%s]\n  sha256: %s\n", tenant, scopes, hashSecret(secret))
}

func writeKeys(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func openKeys(t *testing.T, content string) (*Keyring, error) {
	path := filepath.Join(t.TempDir(), "keys.yaml")
	writeKeys(t, path, content)
	return OpenKeyring(path)
}

// getOutcome returns the tenant, or the code of the error.
func getOutcome(keyring *Keyring, secret, requestedTenant string, scope Scope) string {
	principal, err := keyring.Authenticate(secret, requestedTenant, scope)
	if err != nil {
		return string(model.AsError(err).Code)
	}
	return principal.Tenant
}

func TestAuthenticate(t *testing.T) {
	keyring, err := openKeys(t,
		formatKey("a", "payments", "ingest, read")+formatKey("b", "ops", "admin")+formatKey("", "empty", "read"))
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		name                    string
		keyring                 *Keyring
		secret, requestedTenant string
		scope                   Scope
		expected                string
	}{
		{"tenant of the key", keyring, "a", "", ScopeIngest, "payments"},
		{"equal tenant", keyring, "a", "payments", ScopeRead, "payments"},
		{"other tenant", keyring, "a", "ops", ScopeRead, "permission_denied"},
		{"missing scope", keyring, "a", "", ScopeAdmin, "permission_denied"},
		{"admin reads no records", keyring, "b", "", ScopeRead, "permission_denied"},
		{"digest as the secret", keyring, hashSecret("a"), "", ScopeRead, "unauthenticated"},
		{"listed empty secret", keyring, "", "", ScopeRead, "unauthenticated"},
		{"no keys", nil, "", "", ScopeAdmin, DefaultTenant},
		{"no keys and a tenant", nil, "", "team", ScopeRead, "team"},
		{"no keys and a reserved tenant", nil, "", "\x00internal", ScopeRead, "invalid_argument"},
	} {
		actual := getOutcome(testCase.keyring, testCase.secret, testCase.requestedTenant, testCase.scope)
		if actual != testCase.expected {
			t.Errorf("%s: outcome=%s, expected %s", testCase.name, actual, testCase.expected)
		}
	}
}

func TestKeysFileSpellings(t *testing.T) {
	plain := formatKey("a", "team", "read")
	for _, content := range []string{
		"\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"---\n# Rotated monthly.\n" + plain,
		formatKey("b", "other", "read") + "---\n" + plain,
		plain + plain,
		fmt.Sprintf(`[{"tenant": "team", "scopes": ["read"], "sha256": %q}]`, strings.ToUpper(hashSecret("a"))),
	} {
		keyring, err := openKeys(t, content)
		if err != nil || getOutcome(keyring, "a", "", ScopeRead) != "team" {
			t.Errorf("content=%q does not authenticate its key; error=%v", content, err)
		}
	}
}

func TestInvalidKeysFileNamesTheCause(t *testing.T) {
	valid := formatKey("a", "team", "read")
	for content, expected := range map[string]string{
		valid + formatKey("b", "team", "write"):               "entry 2: scopes=[write]",
		valid + formatKey("a", "other", "read"):               "entry 2: an earlier entry has the same sha256",
		valid + "  expires: never\n":                          "field expires not found",
		formatKey("a", "team", ""):                            "scopes=[]",
		formatKey("a", "", "read"):                            `tenant=""`,
		"- {tenant: team, scopes: [read], sha256: esk_plain}": "64 hexadecimal digits",
		"keys: []": "line 1",
	} {
		if _, err := openKeys(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q returned error=%v, expected %q", content, err, expected)
		}
	}
	if _, err := OpenKeyring(filepath.Join(t.TempDir(), "missing")); err == nil {
		t.Error("a missing keys file was accepted")
	}
}

func TestKeyringFollowsItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring, err := openKeys(t, "")
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct{ name, content, expected string }{
			{"added key", formatKey("a", "team", "read"), "team"},
			{"invalid file", "- tenant: [", "team"},
			{"removed scope", formatKey("a", "team", "ingest"), "permission_denied"},
			{"changed tenant", formatKey("a", "other", "read"), "other"},
			{"last key deleted", "", "unavailable"},
			{"empty list", "[]", "unauthenticated"},
		} {
			writeKeys(t, keyring.path, step.content)
			time.Sleep(reloadInterval)
			if actual := getOutcome(keyring, "a", "", ScopeRead); actual != step.expected {
				t.Errorf("%s: outcome=%s, expected %s", step.name, actual, step.expected)
			}
		}
	})
}

func TestCreateKeyAppendsOnlyTheDigest(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.yaml")
	writeKeys(t, path, formatKey("a", "first", "read"))
	if _, err := CreateKey(path, "", "second", []Scope{"write"}); err == nil {
		t.Error("an unknown scope was accepted")
	}
	secret, createErr := CreateKey(path, "", "second", []Scope{ScopeRead})
	keyring, openErr := OpenKeyring(path)
	content, readErr := os.ReadFile(path)
	if createErr != nil || openErr != nil || readErr != nil {
		t.Fatal(createErr, openErr, readErr)
	}
	if getOutcome(keyring, "a", "", ScopeRead) != "first" || getOutcome(keyring, secret, "", ScopeRead) != "second" ||
		strings.Contains(string(content), secret) {
		t.Errorf("content=%q, expected the digests of both keys and no secret", content)
	}
}
