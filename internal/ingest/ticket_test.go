package ingest

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestTicketReportsARefusalToGrow(t *testing.T) {
	const memoryBytes = 400 << 20
	var reports []catalog.RefusalKey
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(),
		Admission: admission.NewController(admission.Options{MemoryBytes: memoryBytes}),
		ReportRefusal: func(tenant string, signal model.Signal, _ uint64, _, _ time.Duration) {
			reports = append(reports, catalog.RefusalKey{Tenant: tenant, Signal: signal})
		},
	})
	var growError error
	for range 2 { // One oversized batch is admitted.
		ticket, err := service.Admit(t.Context(), "tenant", model.Logs, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ticket.Release)
		growError = ticket.Grow(memoryBytes)
	}
	expected := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}
	if getCode(growError) != model.CodeRateLimited || len(reports) != 1 || reports[0] != expected {
		t.Errorf("error=%v reports=%+v, expected a refusal that is reported as %+v", growError, reports, expected)
	}
}

func TestRetryHasTheFingerprintOfItsFirstRefusal(t *testing.T) {
	var fingerprints []uint64
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(),
		Admission: admission.NewController(admission.Options{MemoryBytes: 400 << 20}),
		ReportRefusal: func(_ string, _ model.Signal, fingerprint uint64, _, _ time.Duration) {
			fingerprints = append(fingerprints, fingerprint)
		},
	})
	ticket, err := service.Admit(t.Context(), "tenant", model.Logs, 400<<20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ticket.Release)
	body := bytes.Repeat([]byte("a"), 2*FingerprintBytes)
	for _, prefix := range [][]byte{body[:FingerprintBytes], []byte("b"), nil} {
		ctx := WithPrefixReader(t.Context(), &Request{}, func() []byte { return prefix })
		if _, err := service.Admit(ctx, "tenant", model.Logs, 400<<20); err == nil {
			t.Fatal("Admit() succeeded beyond the memory limit")
		}
	}
	if len(fingerprints) != 3 || fingerprints[0] != getFingerprint(&Request{}, body) || fingerprints[1] == fingerprints[0] ||
		fingerprints[1] == 0 || fingerprints[2] != 0 {
		t.Errorf("fingerprints=%v, expected that of the whole body, another and 0", fingerprints)
	}
}

func TestHeartbeatsHaveDistinctFingerprints(t *testing.T) {
	isSeen := map[uint64]bool{0: true}
	for _, request := range []Request{{}, {Source: "a"}, {Source: "b"}, {Session: "a"}, {Sequence: 1}, {BatchID: "a"}} {
		fingerprint := getFingerprint(&request, nil)
		if isSeen[fingerprint] {
			t.Errorf("request=%+v has fingerprint=%d, expected a new one", request, fingerprint)
		}
		isSeen[fingerprint] = true
	}
}

func TestBurstDurationIsTheTimeSinceTheBucketWasFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 1000
		limiter := newRateLimiter(func(string) int64 { return rate }, func() float64 { return 1 },
			func(usageReport) {})
		for range 2 {
			startTime := time.Now()
			for limiter.consume("tenant", model.Logs, 2*rate) == nil {
				time.Sleep(time.Second)
			}
			if actual := limiter.getBurstDuration("tenant"); actual == 0 || actual != time.Since(startTime) {
				t.Errorf("burst_duration=%s, expected %s", actual, time.Since(startTime))
			}
			time.Sleep(time.Minute)
		}
	})
}
