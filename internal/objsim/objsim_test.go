package objsim

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

const objectPath = "/bucket/directory/key"

type testServer struct {
	*Server
	t   *testing.T
	url string
}

func startServer(t *testing.T, directory string, faults Faults) *testServer {
	t.Helper()
	simulator, err := NewServer(directory, faults)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	return &testServer{Server: simulator, t: t, url: server.URL}
}

// send returns the status and body of a request, and the error of reading the body.
func (s *testServer) send(method, path, body string) (int, string, error) {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	if err != nil {
		s.t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	return response.StatusCode, string(responseBody), err
}

// observeAt makes the last change in a subdirectory as old as age. It returns how many of 100 reads find the object,
// and whether a listing has it.
func (s *testServer) observeAt(subdirectory string, age time.Duration) (foundCount int, isListed bool) {
	s.t.Helper()
	err := os.Chtimes(s.backend.getPath("bucket", subdirectory, "directory/key"), time.Time{}, time.Now().Add(-age))
	if err != nil {
		s.t.Fatal(err)
	}
	for range 100 {
		if status, body, _ := s.send(http.MethodGet, objectPath, ""); status == http.StatusOK && body == "contents" {
			foundCount++
		}
	}
	_, listing, _ := s.send(http.MethodGet, "/bucket", "")
	return foundCount, strings.Contains(listing, "directory/key")
}

func TestWritesAndDeletesSettleGraduallyAcrossRestart(t *testing.T) {
	directory, faults := t.TempDir(), Faults{VisibilityDelay: time.Hour}
	for _, change := range []struct{ method, subdirectory string }{
		{http.MethodPut, liveDirectory}, {http.MethodDelete, deletedDirectory},
	} {
		status, body, _ := startServer(t, directory, faults).send(change.method, objectPath, "contents")
		if status/100 != 2 {
			t.Fatalf("%s returned status=%d, body=%s", change.method, status, body)
		}
		server := startServer(t, directory, faults)
		for _, testCase := range []struct {
			age                    time.Duration
			minSettled, maxSettled int
			expectedListingSettled bool
		}{{0, 0, 0, false}, {45 * time.Minute, 1, 99, false}, {time.Hour, 100, 100, false}, {
			2 * time.Hour, 100, 100, true,
		}} {
			settledCount, isListingSettled := server.observeAt(change.subdirectory, testCase.age)
			if change.method == http.MethodDelete {
				settledCount, isListingSettled = 100-settledCount, !isListingSettled
			}
			if settledCount < testCase.minSettled || settledCount > testCase.maxSettled ||
				isListingSettled != testCase.expectedListingSettled {
				t.Errorf("%s: settled_count=%d, listing_settled=%t, expected %+v",
					change.method, settledCount, isListingSettled, testCase)
			}
		}
		server.backend.removeSettledDeletes()
		_, err := os.Stat(server.backend.getPath("bucket", deletedDirectory, "directory/key"))
		if !errors.Is(err, os.ErrNotExist) {
			t.Errorf("the file of a settled delete has error=%v, expected it to be absent", err)
		}
	}
}

func TestErrorsAreSlowDownOrTruncation(t *testing.T) {
	server := startServer(t, t.TempDir(), Faults{})
	_, _, _ = server.send(http.MethodPut, objectPath, "contents")
	server.SetFaults(Faults{ErrorRate: 1})
	slowDownCount, truncatedCount := 0, 0
	for range 100 {
		switch status, body, err := server.send(http.MethodGet, objectPath, ""); {
		case status == http.StatusServiceUnavailable && strings.Contains(body, "SlowDown"):
			slowDownCount++
		case body == "cont" && errors.Is(err, io.ErrUnexpectedEOF):
			truncatedCount++
		default:
			t.Fatalf("status=%d, body=%q, error=%v, expected a fault", status, body, err)
		}
	}
	if slowDownCount == 0 || truncatedCount == 0 {
		t.Errorf("slow_down_count=%d, truncated_count=%d, expected both kinds", slowDownCount, truncatedCount)
	}
}

func TestLatencyHasLongTail(t *testing.T) {
	tailCount := 0
	for range 100_000 {
		if DefaultFaults.drawLatency() > 2*DefaultFaults.Latency {
			tailCount++
		}
	}
	if tailCount < 700 || tailCount > 1300 {
		t.Errorf("tail_count=%d of 100000, expected about 1000", tailCount)
	}
}

func TestBandwidthLimitDelaysBothDirections(t *testing.T) {
	server := startServer(t, t.TempDir(), Faults{BandwidthBytesPerSecond: 8 * transferChunkBytes})
	contents := strings.Repeat("x", 3*transferChunkBytes)
	start := time.Now()
	_, _, _ = server.send(http.MethodPut, objectPath, contents)
	_, body, err := server.send(http.MethodGet, objectPath, "")
	// The burst covers one of the six chunks. A slow machine can only lengthen the rest.
	if elapsedTime := time.Since(start); body != contents || err != nil || elapsedTime < 600*time.Millisecond {
		t.Errorf("read %d bytes with error=%v after %s, expected %d bytes after at least 625ms",
			len(body), err, elapsedTime, len(contents))
	}
}

func TestLoopbackServerRefusesOtherHosts(t *testing.T) {
	simulator := startServer(t, t.TempDir(), Faults{})
	for _, testCase := range []struct {
		listenAddress, host string
		expectedStatus      int
	}{
		{"127.0.0.1:4517", "localhost:4517", http.StatusOK},
		{"127.0.0.1:4517", "other.invalid", http.StatusForbidden},
		{"0.0.0.0:4517", "other.invalid", http.StatusOK},
	} {
		response := httptest.NewRecorder()
		restrictHosts(simulator.Server, testCase.listenAddress).ServeHTTP(response,
			httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+testCase.host+"/ready", nil))
		if response.Code != testCase.expectedStatus {
			t.Errorf("%+v: status=%d", testCase, response.Code)
		}
	}
}
