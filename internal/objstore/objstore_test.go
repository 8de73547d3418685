package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
)

func startSimulator(t *testing.T, faults objsim.Faults) (*objsim.Server, string) {
	t.Helper()
	simulator, err := objsim.NewServer(t.TempDir(), faults)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	return simulator, server.URL
}

func createClient(t *testing.T, options Options) *Client {
	t.Helper()
	options.AccessKeyID, options.SecretAccessKey = "test", "test-secret"
	client, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func listKeys(t *testing.T, client *Client, prefix string) (keys []string) {
	t.Helper()
	if err := client.List(t.Context(), prefix, func(object Object) { keys = append(keys, object.Key) }); err != nil {
		t.Fatal(err)
	}
	slices.Sort(keys)
	return keys
}

func TestRoundTripThroughFaultsOnTwoEndpoints(t *testing.T) {
	faults := objsim.Faults{
		Latency: time.Millisecond, TailLatency: 100 * time.Millisecond, VisibilityDelay: 200 * time.Millisecond,
		ErrorRate: 0.3,
	}
	firstSimulator, firstURL := startSimulator(t, faults)
	secondSimulator, secondURL := startSimulator(t, faults)
	client := createClient(t, Options{URL: firstURL + "/bucket/prefix," + secondURL})
	var group errgroup.Group
	var expectedKeys []string
	for index := range 40 {
		key := fmt.Sprintf("parts/%02d", index)
		expectedKeys = append(expectedKeys, key)
		group.Go(func() error {
			data := make([]byte, 1000+index*20_000)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
			if err := client.Put(t.Context(), key, data); err != nil {
				return err
			}
			actual, err := client.ReadRange(t.Context(), key, 7, int64(len(data)-20))
			if err == nil && !bytes.Equal(actual, data[7:len(data)-13]) {
				return fmt.Errorf("key=%s: the range differs from what was written", key)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	firstSimulator.SetFaults(objsim.Faults{ErrorRate: 0.3})
	secondSimulator.SetFaults(objsim.Faults{ErrorRate: 0.3})
	if err := client.Delete(t.Context(), expectedKeys[0]); err != nil {
		t.Fatal(err)
	}
	if keys := listKeys(t, client, "parts/"); !slices.Equal(keys, expectedKeys[1:]) {
		t.Errorf("listed keys=%v, expected %v", keys, expectedKeys[1:])
	}
	if count := len(listKeys(t, createClient(t, Options{URL: secondURL}), "")); count == 0 || count == 39 {
		t.Errorf("the second endpoint holds object_count=%d of 39, expected a share", count)
	}
}

func TestErrorsAreClassified(t *testing.T) {
	_, url := startSimulator(t, objsim.Faults{})
	client := createClient(t, Options{URL: url, RetryTimeout: 50 * time.Millisecond})
	if _, err := client.ReadRange(t.Context(), "absent", 0, 1); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("read of an absent object returned %v, expected CodeUnavailable", err)
	}
	if err := client.Put(t.Context(), "key", []byte("data")); err != nil {
		t.Fatal(err)
	}
	if err := client.Verify(t.Context(), "key", 4, xxh3.HashString("else")); !model.HasCode(err, model.CodeCorrupt) {
		t.Errorf("verification with another checksum returned %v, expected CodeCorrupt", err)
	}
	if _, err := New(Options{URL: "127.0.0.1:9000"}); !model.HasCode(err, model.CodeInvalidArgument) {
		t.Errorf("URL without a scheme returned %v, expected CodeInvalidArgument", err)
	}
}

func TestReadsOfASaturatedBucketAreNotRepeated(t *testing.T) {
	const readCount, sizeBytes = 48, 1 << 20
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	if err != nil {
		t.Fatal(err)
	}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		simulator.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	client := createClient(t, Options{URL: server.URL})
	if err := client.Put(t.Context(), "key", make([]byte, sizeBytes)); err != nil {
		t.Fatal(err)
	}
	simulator.SetFaults(objsim.Faults{BandwidthBytesPerSecond: 12 << 20})
	requestCount.Store(0)
	ctx, _ := admission.NewController(admission.Options{}).Start(t.Context(), admission.Investigation, "tenant")
	err = admission.ForEach(ctx, readCount, readCount, func(ctx context.Context, _ int) error {
		_, err := client.ReadRange(ctx, "key", 0, sizeBytes)
		return err
	})
	// The margin is the node's budget, which a late first byte can use on a busy machine.
	if err != nil || requestCount.Load() > readCount*3/2 {
		t.Errorf("error=%v and request_count=%d, expected about %d", err, requestCount.Load(), readCount)
	}
}

func TestStallTimeoutSparesAReadThatProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		err := runWithStallTimeout(t.Context(), 2*time.Second, func(ctx context.Context) error {
			body := newProgressReader(ctx, bytes.NewReader(make([]byte, 10)))
			for range 10 {
				time.Sleep(time.Second)
				_, _ = body.Read(make([]byte, 1))
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if elapsedTime := time.Since(startedAt); err == nil || elapsedTime != 12*time.Second {
			t.Errorf("error=%v after elapsed=%s, expected a timeout 2s after the last read", err, elapsedTime)
		}
		if errors.Is(err, context.Canceled) {
			t.Errorf("error=%v, expected it to name the timeout", err)
		}
	})
}

func TestReadsFailDuringAnOutageAndResumeAfterIt(t *testing.T) {
	simulator, url := startSimulator(t, objsim.Faults{})
	client := createClient(t, Options{URL: url, RetryTimeout: time.Hour})
	if err := client.Put(t.Context(), "key", []byte("contents")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, faults := range []objsim.Faults{{ErrorRate: 1}, {Latency: time.Hour, TailLatency: time.Hour}} {
		simulator.SetFaults(faults)
		if _, err := client.ReadRange(ctx, "key", 0, 8); err == nil || ctx.Err() != nil {
			t.Fatalf("with faults=%+v, error=%v, expected a failure before the deadline", faults, err)
		}
	}
	simulator.SetFaults(objsim.Faults{})
	if _, err := client.ReadRange(ctx, "key", 0, 8); err != nil {
		t.Fatalf("after the outage, error=%v", err)
	}
}

func TestOutageDetector(t *testing.T) {
	var detector outageDetector
	start := time.Now()
	expectActive := func(elapsedTime time.Duration, expected bool) {
		t.Helper()
		if actual := detector.isActive(start.Add(elapsedTime)); actual != expected {
			t.Errorf("after elapsed=%v, isActive=%t, expected %t", elapsedTime, actual, expected)
		}
	}
	expectActive(0, false)
	detector.observe(start, start, false)
	expectActive(2*OutageDelay, false) // One failure and no further request.
	detector.observe(start.Add(OutageDelay), start.Add(OutageDelay), false)
	expectActive(OutageDelay, false)
	detector.observe(start.Add(OutageDelay), start.Add(OutageDelay+1), false)
	expectActive(OutageDelay+1, true)
	expectActive(outageExpiry+1, false)
	detector.observe(start, start.Add(1), true)
	detector.observe(start, start.Add(OutageDelay+1), false) // One stalled request does not outweigh a later success.
	expectActive(OutageDelay+1, false)
}

func TestQueryGivesUpOnAMissingObjectBeforeTheRetryTimeout(t *testing.T) {
	_, url := startSimulator(t, objsim.Faults{})
	client := createClient(t, Options{URL: url, RetryTimeout: time.Hour})
	ctx, request := admission.NewController(admission.Options{}).Start(t.Context(), admission.Investigation, "tenant")
	defer request.Finish()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := client.ReadRange(ctx, "key", 0, 8); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v, expected code=unavailable before the deadline", err)
	}
}

func TestTruncatedObjectIsMissingAndNoOutage(t *testing.T) {
	_, url := startSimulator(t, objsim.Faults{})
	client := createClient(t, Options{URL: url, RetryTimeout: time.Second})
	if err := client.Put(t.Context(), "key", []byte("1234")); err != nil {
		t.Fatal(err)
	}
	for _, offset := range []int64{0, 6} {
		_, err := client.ReadRange(t.Context(), "key", offset, 8)
		if failingSince := client.endpoints[0].outage.failingSince; !errors.Is(err, ErrMissing) || !failingSince.IsZero() {
			t.Errorf("offset=%d: error=%v, failing_since=%s, expected ErrMissing and no outage", offset, err, failingSince)
		}
	}
}

func TestRequestsAreCountedByMethodAndCode(t *testing.T) {
	_, url := startSimulator(t, objsim.Faults{})
	client := createClient(t, Options{URL: url})
	if err := client.Put(t.Context(), "key", []byte("contents")); err != nil {
		t.Fatal(err)
	}
	for _, method := range []string{"put", "get"} {
		if count := testutil.ToFloat64(client.Requests.WithLabelValues(method, "200")); count != 1 {
			t.Errorf("method=%s has request_count=%v, expected 1", method, count)
		}
	}
}
