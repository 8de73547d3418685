package objstore

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
)

func TestPutWithDigestDownloadsUnlessTheETagIsTheDigest(t *testing.T) {
	data := bytes.Repeat([]byte("object"), 1000)
	for name, testCase := range map[string]struct {
		changeResponse func(*httptest.ResponseRecorder)
		expectedBytes  int
		isCorrupt      bool
	}{
		"the digest": {changeResponse: func(*httptest.ResponseRecorder) {}, expectedBytes: 1},
		"an opaque ETag": {expectedBytes: 1 + len(data), changeResponse: func(response *httptest.ResponseRecorder) {
			response.Header().Set("ETag", `"0123456789abcdef0123456789abcdef"`)
		}},
		"wrong contents": {expectedBytes: 1 + len(data), isCorrupt: true, changeResponse: func(response *httptest.ResponseRecorder) {
			response.Body.Bytes()[0] ^= 1
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulator, _ := startSimulator(t, objsim.Faults{VisibilityDelay: 100 * time.Millisecond})
			var downloadedBytes atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				response := httptest.NewRecorder()
				simulator.ServeHTTP(response, request)
				if request.Method == http.MethodGet && response.Code < http.StatusMultipleChoices {
					downloadedBytes.Add(int64(response.Body.Len()))
					testCase.changeResponse(response)
				}
				maps.Copy(writer.Header(), response.Header())
				writer.WriteHeader(response.Code)
				_, _ = writer.Write(response.Body.Bytes())
			}))
			defer server.Close()
			err := createClient(t, Options{URL: server.URL}).PutWithDigest(t.Context(), "key", data)
			if (err != nil) != testCase.isCorrupt || (err != nil && !model.HasCode(err, model.CodeCorrupt)) ||
				downloadedBytes.Load() != int64(testCase.expectedBytes) {
				t.Errorf("error=%v and downloaded_bytes=%d, expected %d", err, downloadedBytes.Load(), testCase.expectedBytes)
			}
		})
	}
}
