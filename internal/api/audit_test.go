package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/auth/openid"
	"github.com/epochstore/epochstore/internal/auth/openid/openidtest"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestAbortedResponseIsAuditedBeforeAndAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored []client.AuditRecord
		directory := t.TempDir()
		log := audit.NewLog(audit.Options{
			Directory: directory, MaxQueueBytes: 1 << 20, GetTime: time.Now, Logger: slog.Default(),
			GetMasker: func(string) *redact.Masker { return nil },
			Store: func(_ context.Context, records []client.AuditRecord) error {
				stored = append(stored, records...)
				return nil
			},
		})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { log.Run(t.Context()) })
		router := NewRouter(Options{Audit: log})
		router.Handle("POST /export", ScopeRead, WriteError, func(writer http.ResponseWriter, request *http.Request) error {
			_, _ = ReadBody(request)
			writer.Header().Set(SnapshotHeader, "pinned")
			_, _ = writer.Write(make([]byte, 100))
			paths, _ := filepath.Glob(filepath.Join(directory, "*"))
			content, _ := os.ReadFile(strings.Join(paths, ""))
			if !strings.Contains(string(content), `"body":"all logs","snapshot":"pinned"`) {
				t.Errorf("spool=%s lacks the request, which a crash would now hide", content)
			}
			panic(http.ErrAbortHandler)
		})
		func() {
			defer func() { _ = recover() }()
			router.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/export", strings.NewReader("all logs")))
		}()
		requireSuccess(t, log.Flush(t.Context()))
		if len(stored) != 1 || stored[0].Outcome != client.AuditAborted || stored[0].ResponseBytes != 100 {
			t.Errorf("stored=%+v, expected one aborted request with its bytes", stored)
		}
	})
}

func TestEveryReadIsInTheSpoolBeforeItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored []client.AuditRecord
		directory := t.TempDir()
		log := audit.NewLog(audit.Options{
			Directory: directory, MaxQueueBytes: 1 << 20, GetTime: time.Now, Logger: slog.Default(),
			GetMasker: func(string) *redact.Masker { return nil },
			Store: func(_ context.Context, records []client.AuditRecord) error {
				stored = append(stored, records...)
				return nil
			},
		})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { log.Run(t.Context()) })
		router := NewRouter(Options{Audit: log})
		for _, route := range []struct {
			method, path string
			scope        auth.Scope
			isAudited    bool
		}{{"POST", "/query", ScopeRead, true}, {"GET", "/rules", ScopeIngest, true}, {"POST", "/logs", ScopeIngest, false}} {
			router.Handle(route.method+" "+route.path, route.scope, WriteError,
				func(writer http.ResponseWriter, _ *http.Request) error {
					WriteEncodedJSON(writer, http.StatusOK, []byte("{}"))
					paths, _ := filepath.Glob(filepath.Join(directory, "*"))
					if content, _ := os.ReadFile(strings.Join(paths, "")); strings.Contains(string(content), route.path) != route.isAudited {
						t.Errorf("route=%+v has spool=%s after its response", route, content)
					}
					return nil
				})
			router.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(route.method, route.path, nil))
		}
		requireSuccess(t, log.Flush(t.Context()))
		if len(stored) != 2 || stored[1].Outcome != client.AuditCompleted || stored[1].ResponseBytes != 2 {
			t.Errorf("stored=%+v, expected two completed reads with their bytes", stored)
		}
	})
}

// BenchmarkAccessControl measures what authentication and the audit add to a request, apart from storing its record.
func BenchmarkAccessControl(b *testing.B) {
	provider, keysFile := openidtest.Start(b), filepath.Join(b.TempDir(), "keys.yaml")
	key, keyErr := auth.CreateKey(keysFile, "", "team", []auth.Scope{ScopeRead})
	keyring, keyringErr := auth.OpenKeyring(keysFile)
	users, usersErr := auth.NewUsers(auth.OIDCOptions{
		Options: openid.Options{Issuer: provider.URL, ClientID: openidtest.ClientID},
		Groups:  map[string]auth.Grant{"sre": {Tenants: []string{"team"}, Scopes: []auth.Scope{ScopeRead}}},
	}, time.Now)
	if err := errors.Join(keyErr, keyringErr, usersErr); err != nil {
		b.Fatal(err)
	}
	log := audit.NewLog(audit.Options{
		Directory: b.TempDir(), MaxQueueBytes: 1 << 30, GetTime: time.Now, Logger: slog.Default(),
		GetMasker: func(string) *redact.Masker { return nil },
		Store:     func(context.Context, []client.AuditRecord) error { return nil },
	})
	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	running.Go(func() { log.Run(b.Context()) })
	body := `{"snapshot": "` + strings.Repeat("checkout 20270109 ", 12) + `"}`
	for _, testCase := range []struct {
		name, secret string
		log          *audit.Log
	}{{"key", key, nil}, {"token", provider.SignToken(openidtest.Claims{"groups": "sre"}), nil}, {"audited key", key, log}} {
		router := newEchoRouter(Options{Keyring: keyring, Users: users, Audit: testCase.log})
		b.Run(testCase.name, func(b *testing.B) {
			for b.Loop() {
				if response := sendRequest(router, echoURL, body, "Authorization", "Bearer "+testCase.secret); response.Code != http.StatusOK {
					b.Fatal(response.Body)
				}
			}
		})
	}
}
