package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
)

func newEchoRouter(options Options) *Router {
	router := NewRouter(options)
	router.Handle("POST /api/v1/echo", ScopeRead, WriteError,
		func(writer http.ResponseWriter, request *http.Request) error {
			var body struct{ Snapshot string }
			if err := DecodeJSON(request, &body); err != nil {
				return err
			}
			id, err := GetSnapshotID(request, body.Snapshot)
			if err != nil {
				return err
			}
			return WriteJSON(writer, http.StatusOK, GetTenant(request)+"/"+id)
		})
	return router
}

func sendRequest(router *Router, url, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, url, strings.NewReader(body))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response := httptest.NewRecorder()
	router.ServeHTTP(response, request)
	return response
}

const echoURL = "http://127.0.0.1:4318/api/v1/echo"

func TestLoopbackRouter(t *testing.T) {
	testCases := []struct {
		name, url, body string
		headers         []string
		expectedStatus  int
		expectedText    string
	}{
		{"empty body", echoURL, "", nil, 200, `"default/"`},
		{"byte order mark", echoURL, "\ufeff{\"snapshot\": \"a\"}\r\n",
			[]string{"X-Scope-OrgID", "team", SnapshotHeader, "a"}, 200, `"team/a"`},
		{"two snapshots", echoURL + "?snapshot=b", `{"snapshot": "a"}`, nil, 400, "two snapshots"},
		{"misspelled field", echoURL, `{"snapshto": "a"}`, nil, 400, "snapshto"},
		{"two values", echoURL, `{}{}`, nil, 400, "data follows"},
		{"truncated body", echoURL, `{"snapshot": `, nil, 400, "invalid JSON"},
		{"oversized body", echoURL, strings.Repeat(" ", maxJSONRequestBytes+1), nil, 413, "exceeds"},
		{"reserved tenant", echoURL, "", []string{"X-Scope-OrgID", "\x00internal"}, 400, "control characters"},
		{"page of another origin", echoURL, "", []string{"Sec-Fetch-Site", "cross-site"}, 403, "cross-origin"},
		{"page on another port", echoURL, "", []string{"Origin", "http://127.0.0.1:8080"}, 403, "cross-origin"},
		{"rebound host name", "http://example.com:4318/api/v1/echo", "", nil, 403, "not a loopback name"},
		{"unknown path", echoURL + "/missing", "", nil, 404, `"code":"not_found"`},
	}
	router := newEchoRouter(Options{LoopbackOnly: true})
	for _, testCase := range testCases {
		response := sendRequest(router, testCase.url, testCase.body, testCase.headers...)
		if response.Code != testCase.expectedStatus ||
			!strings.Contains(response.Body.String(), testCase.expectedText) {
			t.Errorf("%s: got %d %s, expected %d with %q",
				testCase.name, response.Code, response.Body, testCase.expectedStatus, testCase.expectedText)
		}
	}
}

func TestKeysRotateWithoutRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "keys.yaml")
		oldSecret, createErr := auth.CreateKey(path, "old", "team", []auth.Scope{ScopeRead})
		keyring, openErr := auth.OpenKeyring(path)
		fileContent, readErr := os.ReadFile(path)
		if err := errors.Join(createErr, openErr, readErr); err != nil ||
			strings.Contains(string(fileContent), oldSecret) {
			t.Fatalf("error=%v, keys file=%s", err, fileContent)
		}
		router := newEchoRouter(Options{Keyring: keyring})
		expectStatus := func(secret string, expected int) {
			t.Helper()
			time.Sleep(time.Second)
			response := sendRequest(router, echoURL, "", "Authorization", "bearer  "+secret)
			if response.Code != expected {
				t.Errorf("got %d %s, expected %d", response.Code, response.Body, expected)
			}
		}
		expectStatus(oldSecret, 200)
		removeErr := os.Remove(path)
		expectStatus(oldSecret, 200)
		expectStatus("", 401)
		newSecret, createErr := auth.CreateKey(path, "new", "team", []auth.Scope{ScopeRead})
		if err := errors.Join(removeErr, createErr); err != nil {
			t.Fatal(err)
		}
		expectStatus(newSecret, 200)
		expectStatus(oldSecret, 401)
	})
}

// The Go client of release 0.3.0 sends an empty ID to select the newest epoch.
func TestEmptySnapshotIDIsAbsent(t *testing.T) {
	for _, expectedID := range []string{"", "pinned"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/origins?snapshot=", nil)
		request.Header.Set(SnapshotHeader, expectedID)
		if id, err := GetSnapshotID(request, ""); id != expectedID || err != nil {
			t.Errorf("id=%q err=%v, expected id=%q", id, err, expectedID)
		}
	}
}
