package ingest

import "github.com/epochstore/epochstore/internal/cache"

const spreadHintCacheBytes = 1 << 20

// spreadHints has the named sources whose last large batch found a spread lease. A wrong hint costs a second delivery.
// It is safe for concurrent use.
type spreadHints struct {
	sources *cache.Cache[sourceKey, struct{}]
}

type sourceKey struct{ tenant, source string }

func newSpreadHints() spreadHints {
	return spreadHints{cache.New[sourceKey, struct{}](spreadHintCacheBytes)}
}

func (h spreadHints) hasLease(request *Request) bool {
	_, exists := h.sources.Get(sourceKey{request.Tenant, request.Source})
	return exists
}

func (h spreadHints) addSource(request *Request) {
	h.sources.Put(sourceKey{request.Tenant, request.Source}, struct{}{},
		int64(sourceHintOverheadBytes+len(request.Tenant)+len(request.Source)))
}

func (h spreadHints) removeSource(request *Request) {
	h.sources.Remove(sourceKey{request.Tenant, request.Source})
}
