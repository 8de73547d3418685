package objstore

import (
	"cmp"
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

func TestReadsResumeFromAStoreThatIsSlowerAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, target := &Client{retryTimeout: time.Minute}, &endpoint{}
		read := func(latency time.Duration, failure error) error {
			time.Sleep(time.Millisecond)
			return client.retry(t.Context(), target, readOperation, "key", 8, func(ctx context.Context) error {
				return cmp.Or(failure, admission.Sleep(ctx, latency))
			})
		}
		if before, during := read(50*time.Millisecond, nil), read(0, syscall.ECONNREFUSED); before != nil ||
			!IsOutage(during) {
			t.Fatalf("errors are %v before and %v during the outage", before, during)
		}
		_ = read(1200*time.Millisecond, nil) // No timeout can be right for the first read at a new latency.
		knownbugtest.ExpectFailure(t, "slower_bucket_prolongs_outage", read(1200*time.Millisecond, nil))
	})
}
