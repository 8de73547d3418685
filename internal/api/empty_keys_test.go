package api

import (
	"net/http"
	"os"
	"testing"
	"time"
)

// Deleting the lines of the last key leaves an empty file.
func TestEmptyKeysFileCancelsTheHandler(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, server *testServer) {
		startTime := time.Now()
		status, _ := server.callHandler(nil, func(_ http.ResponseWriter, request *http.Request) error {
			requireSuccess(t, os.Truncate(server.keysPath, 0))
			select {
			case <-request.Context().Done():
			case <-time.After(time.Minute):
			}
			return request.Context().Err()
		})
		if elapsedTime := time.Since(startTime); status != http.StatusServiceUnavailable || elapsedTime > 2*time.Second {
			t.Errorf("got status=%d after %s, expected 503 within 2 s of the deletion", status, elapsedTime)
		}
	})
}
