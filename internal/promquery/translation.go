package promquery

import "github.com/epochstore/epochstore/internal/block"

const translationCacheBytes = 64 << 20

// The Prometheus forms of stored series, scopes and resources.
var (
	familyCache = block.NewParseCache(translationCacheBytes, translateSeries)
	scopeCache  = block.NewParseCache(translationCacheBytes/16, translateScope)
	targetCache = block.NewParseCache(translationCacheBytes, func(resource []byte) *target {
		result := translateResource(resource, targetLabels)
		result.identityHash, result.promotedHash = hashLabels(result.identity...), hashLabels(result.promoted...)
		return result
	})
)
