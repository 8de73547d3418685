package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
)

func TestEraseSplitsListsOfServicesAndAttributes(t *testing.T) {
	requests := make(chan client.ErasureRequest, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body client.ErasureRequest
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			t.Error(err)
		}
		requests <- body
		fmt.Fprint(writer, "{}")
	}))
	defer server.Close()
	if exitCode, _, errorOutput := runCommand("admin", "erase", "payments", "--url", server.URL, "--dry-run",
		"--service", "checkout, cart", "--service", `"a,b"`, "--attribute", "user.email, user.phone",
		"--pattern", `\d{3,4}`); exitCode != 0 {
		t.Fatalf("exit_code=%d, error_output=%q", exitCode, errorOutput)
	}
	request := <-requests
	if expected := []string{"checkout", "cart", "a,b"}; !slices.Equal(request.Services, expected) {
		t.Errorf("services=%q, expected %q", request.Services, expected)
	}
	expectedRules := []client.ErasureRule{{Pattern: `\d{3,4}`}, {Attribute: "user.email"}, {Attribute: "user.phone"}}
	if !slices.Equal(request.Rules, expectedRules) {
		t.Errorf("rules=%+v, expected %+v", request.Rules, expectedRules)
	}
}

func TestEraseReadsValuesAsFilesHaveThemAndNamesTheUnmatchedLines(t *testing.T) {
	requests := make(chan client.ErasureRequest, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body client.ErasureRequest
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
			t.Error(err)
		}
		requests <- body
		fmt.Fprint(writer, `{"state":"complete","masked_rows":1,"unmatched_rules":[2]}`)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "values.txt")
	if err := os.WriteFile(path, []byte("\ufeffa, b\r\n\r\n\ufeff\"Roe, \"\"J\"\"\"\u200b\n\"J\" Roe\n"),
		0o600); err != nil {
		t.Fatal(err)
	}
	exitCode, output, errorOutput := runCommand("admin", "erase", "payments", "--url", server.URL, "--cards",
		"--values-file", path)
	if exitCode != 0 || strings.Count(output, "matches no stored record") != 1 ||
		!strings.Contains(output, "Line 3 of") {
		t.Errorf("exit_code=%d, output=%q and error_output=%q, expected only line 3", exitCode, output, errorOutput)
	}
	expectedRules := []client.ErasureRule{{Luhn: true}, {Value: "a, b"}, {Value: `Roe, "J"`}, {Value: `"J" Roe`}}
	if request := <-requests; !slices.Equal(request.Rules, expectedRules) {
		t.Errorf("rules=%+v, expected %+v", request.Rules, expectedRules)
	}
}
