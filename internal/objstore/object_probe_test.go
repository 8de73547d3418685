package objstore

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admission"
)

// delayedStore has every object, and answers after the latency that it had at the start of the request.
type delayedStore struct{ latencyNanos atomic.Int64 }

func (s *delayedStore) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := admission.Sleep(request.Context(), time.Duration(s.latencyNanos.Load())); err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	http.ServeContent(recorder, request, "", time.Now(), strings.NewReader("contents"))
	return recorder.Result(), nil
}

func TestReadsResumeFromAStoreThatIsSlowerAfterAnOutage(t *testing.T) {
	for _, latency := range []time.Duration{1200 * time.Millisecond, 3500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var store delayedStore
			core, err := minio.NewCore("store.invalid", &minio.Options{Transport: &store, Region: "us-east-1", MaxRetries: 1})
			if err != nil {
				t.Fatal(err)
			}
			client := &Client{
				retryTimeout: time.Minute, endpoints: []*endpoint{{location: location{bucket: "bucket"}, core: core}},
			}
			ctx, query := admission.NewController(admission.Options{}).Start(t.Context(), admission.Read, "tenant")
			defer query.Finish()
			readObject := func(latency time.Duration) (time.Duration, error) {
				time.Sleep(time.Millisecond)
				store.latencyNanos.Store(int64(latency))
				startTime := time.Now()
				_, err := client.ReadRange(ctx, "key", 0, 8)
				return time.Since(startTime), err
			}
			if _, err := readObject(50 * time.Millisecond); err != nil {
				t.Fatal(err)
			}
			for _, timeout := range []time.Duration{minQueryTimeout, outageAttemptTimeout, outageAttemptTimeout} {
				if elapsedTime, err := readObject(time.Hour); !IsOutage(err) || elapsedTime > timeout+time.Millisecond {
					t.Fatalf("error=%v after %s, expected an outage after %s", err, elapsedTime, timeout)
				}
			}
			time.Sleep(minQueryTimeout) // The probe from the outage times out.
			elapsedTime, _ := readObject(latency)
			time.Sleep(latency - elapsedTime)
			if _, err := readObject(latency); err != nil {
				t.Errorf("latency=%s: error=%v after the first response of the store", latency, err)
			}
		})
	}
}
