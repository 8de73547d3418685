package admission

import "testing"

func TestOneOversizedBatchRunsBesideSmallOnes(t *testing.T) {
	const poolBytes = 100 << 20
	for _, class := range []Class{Ingest, Upload} {
		controller := NewController(Options{MemoryBytes: poolBytes})
		reserve := func(tenant string, sizeBytes int64, isExpected bool) *Request {
			t.Helper()
			_, request := controller.Start(t.Context(), class, tenant)
			if err := request.Reserve(sizeBytes); (err == nil) != isExpected {
				t.Errorf("class=%s tenant=%s size_bytes=%d: error=%v, expected is_admitted=%t",
					class, tenant, sizeBytes, err, isExpected)
			}
			return request
		}
		reserve("large", 4096, true) // The router's reservation for the same HTTP request.
		reserve("small", 1<<20, true)
		oversizedBatch := reserve("large", poolBytes, true)
		reserve("small", 1<<20, true)
		reserve("other", poolBytes, false)
		oversizedBatch.Finish()
		reserve("other", poolBytes, true)
	}
}
