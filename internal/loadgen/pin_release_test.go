package loadgen

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

func TestCancellationDuringAPinReleasesIt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isReleased atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			isReleased.Store(true)
		} else {
			cancel()
			time.Sleep(100 * time.Millisecond) // A cancelled client gives up meanwhile.
		}
		_, _ = io.WriteString(writer, `{"id":"1"}`)
	}))
	defer server.Close()
	connection, err := client.New(client.Options{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	err = (&Runner{client: connection}).withSnapshot(ctx, nil, func(client.Snapshot) error { return nil })
	if err != nil || !isReleased.Load() {
		t.Errorf("error=%v is_released=%t, expected a release", err, isReleased.Load())
	}
}
