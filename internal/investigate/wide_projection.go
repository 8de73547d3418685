package investigate

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
)

func (p *projection) hasWideEpisode() bool {
	return slices.ContainsFunc(p.episodes, func(episode *analysis.Restriction) bool {
		return episode.Diagnosis.IsWide()
	})
}

// newMemberTest returns isMember or, beside a wide episode, a test that also accepts the services whose health has
// moved too little to make them victims. Hundreds of those differ from any baseline, and a search of each finds that
// episode.
func (p *projection) newMemberTest() func(service string) bool {
	isWide := p.hasWideEpisode()
	return func(service string) bool {
		return isWide && p.scope.IsUnexamined(service) && p.scope.Services[service].LastRolloutNanos == 0 ||
			p.isMember(service)
	}
}
