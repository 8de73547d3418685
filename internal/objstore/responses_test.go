package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/waittest"
)

func createClientOfHandler(t *testing.T, handler http.HandlerFunc) *Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return createClient(t, Options{URL: server.URL, RetryTimeout: 200 * time.Millisecond})
}

func TestRangesOfAServerThatIgnoresTheRangeHeader(t *testing.T) {
	simulator, _ := startSimulator(t, objsim.Faults{})
	client := createClientOfHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Range")
		simulator.ServeHTTP(writer, request)
	})
	if err := client.Put(t.Context(), "key", []byte("0123456789")); err != nil {
		t.Fatal(err)
	}
	if data, err := client.ReadRange(t.Context(), "key", 4, 3); err != nil || string(data) != "456" {
		t.Errorf("data=%q and error=%v, expected 456", data, err)
	}
	if data, err := client.ReadRange(t.Context(), "key", 8, 3); !errors.Is(err, ErrMissing) {
		t.Errorf("a range beyond the end has data=%q and error=%v, expected ErrMissing", data, err)
	}
}

func TestHasObjectComparesTheSize(t *testing.T) {
	_, url := startSimulator(t, objsim.Faults{})
	client := createClient(t, Options{URL: url})
	for _, sizeBytes := range []int64{0, 1, 10} {
		key := fmt.Sprint("size-", sizeBytes)
		if err := client.Put(t.Context(), key, make([]byte, sizeBytes)); err != nil {
			t.Fatal(err)
		}
		for _, minSizeBytes := range []int64{0, sizeBytes, sizeBytes + 1} {
			exists, err := client.HasObject(t.Context(), key, minSizeBytes)
			if err != nil || exists != (minSizeBytes <= sizeBytes) {
				t.Errorf("key=%s with min_size_bytes=%d: exists=%t, error=%v", key, minSizeBytes, exists, err)
			}
		}
	}
}

func TestStatus404OfAGatewayIsNoMissingObject(t *testing.T) {
	client := createClientOfHandler(t, http.NotFound)
	_, readError := client.ReadRange(t.Context(), "key", 0, 1)
	_, lookupError := client.HasObject(t.Context(), "key", 0)
	for operation, err := range map[string]error{
		"read": readError, "lookup": lookupError, "delete": client.Delete(t.Context(), "key"),
	} {
		if !model.HasCode(err, model.CodeUnavailable) || errors.Is(err, ErrMissing) {
			t.Errorf("operation=%s has error=%v, expected an unavailable store", operation, err)
		}
	}
}

func TestExpiredTokenIsAMisconfiguration(t *testing.T) {
	client := createClientOfHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
	})
	if err := client.Put(t.Context(), "key", []byte("data")); !model.HasCode(err, model.CodeMisconfigured) {
		t.Errorf("error=%v, expected CodeMisconfigured", err)
	}
}

func TestUnknownCertificateAuthorityIsNamed(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	err := createClient(t, Options{URL: server.URL, RetryTimeout: time.Second}).Put(t.Context(), "key", []byte("data"))
	if !model.HasCode(err, model.CodeMisconfigured) || !strings.Contains(err.Error(), "object_store.ca_file") {
		t.Errorf("error=%v, expected CodeMisconfigured with the remedy object_store.ca_file", err)
	}
}

func TestMonitorReportsVersioning(t *testing.T) {
	const format = "<VersioningConfiguration>%s</VersioningConfiguration>"
	for _, testCase := range []struct {
		name     string
		status   int
		body     string
		expected *bool
	}{
		{"enabled", http.StatusOK, fmt.Sprintf(format, "<Status>Enabled</Status>"), new(true)},
		{"suspended", http.StatusOK, fmt.Sprintf(format, "<Status>Suspended</Status>"), new(false)},
		{"never enabled", http.StatusOK, fmt.Sprintf(format, ""), new(false)},
		{"not implemented", http.StatusNotImplemented, "", new(false)},
		{"not permitted", http.StatusForbidden, "", nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			monitor := Monitor{Client: createClientOfHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
				http.Error(writer, testCase.body, testCase.status)
			})}
			if _, err := monitor.Client.fetchVersioning(t.Context()); (err != nil) != (testCase.expected == nil) {
				t.Fatalf("error=%v, expected one only without the permission", err)
			}
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			group.Go(func() { monitor.Run(ctx, func(error) {}) })
			waittest.WaitForSuccess(t, time.Minute, func() error {
				if actual := monitor.HasVersioning(); !reflect.DeepEqual(actual, testCase.expected) {
					return fmt.Errorf("the monitor has is_known=%t and is_enabled=%t", actual != nil, actual != nil && *actual)
				}
				return nil
			})
		})
	}
}
