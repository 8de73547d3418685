package promquery

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

const translationCacheBytes = 64 << 20

// translation is the rules that turn stored series and resources into labels, and the caches of their results.
type translation struct {
	// isVersion030 selects the rules of release 0.3.0, whose nodes can execute the scans of an epoch of
	// model.Version030 too. All nodes then use them, so that a result does not depend on the replica.
	isVersion030 bool

	families *block.ParseCache[*family]
	targets  *block.ParseCache[*target]
}

var currentTranslation, version030Translation = newTranslation(false), newTranslation(true)

func newTranslation(isVersion030 bool) *translation {
	t := &translation{isVersion030: isVersion030}
	t.families = block.NewParseCache(translationCacheBytes, t.translateSeries)
	t.targets = block.NewParseCache(translationCacheBytes, func(resource []byte) *target {
		result := t.translateResource(resource, targetLabels)
		result.identityHash, result.promotedHash = hashLabels(result.identity...), hashLabels(result.promoted...)
		return result
	})
	return t
}

func getTranslation(isVersion040 bool) *translation {
	if isVersion040 {
		return currentTranslation
	}
	return version030Translation
}

func (r *Reader) isVersion040() bool { return r.snapshot.Epoch.ClusterVersion != model.Version030 }
