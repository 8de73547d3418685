package coverage

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// listInstances returns the instances of s, with each metrics origin moved to the INSTANCE@SOURCE that continues it.
// Remote write gets that name from cluster version 4, or once its sender states a source. The instance has then neither
// stalled under its old name, nor started under the new one.
func (s *serviceView) listInstances() []*instance {
	var members []*instance
	var scrapes map[scrapeKey]bool
	for index, member := range s.instances {
		formerIndex, exists := s.findScrapedInstance(member)
		if !exists || member.origins == nil || s.instances[formerIndex].origins == nil {
			continue
		}
		former, renamed := s.instances[formerIndex], member.origins[model.Metrics]
		if !isRenamed(&former.origins[model.Metrics], &renamed) {
			continue
		}
		if len(former.carriers) > 0 && scrapes == nil {
			scrapes = s.listScrapes()
		}
		// One of several named senders can have stalled before its first batch under the new name.
		if slices.ContainsFunc(former.carriers, func(c carrier) bool {
			return c.signal == model.Metrics && c.sender != 0 && !scrapes[scrapeKey{formerIndex, c.sender}]
		}) {
			continue
		}
		if members == nil {
			members = slices.Clone(s.instances)
		}
		renamed.Join(&former.origins[model.Metrics])
		renamed.Sender = member.origins[model.Metrics].Sender
		members[index], members[formerIndex] = member.withMetrics(renamed), former.withMetrics(progress.Progress{})
	}
	if members == nil {
		return s.instances
	}
	return members
}

// scrapeKey identifies an INSTANCE@SOURCE by the index of INSTANCE.
type scrapeKey struct {
	index  int
	sender progress.Sender
}

func (s *serviceView) listScrapes() map[scrapeKey]bool {
	scrapes := map[scrapeKey]bool{}
	for _, member := range s.instances {
		if index, exists := s.findScrapedInstance(member); exists && member.origins != nil {
			scrapes[scrapeKey{index, member.origins[model.Metrics].Sender}] = true
		}
	}
	return scrapes
}

// getSourceIndex returns the index of the @ in the name of an INSTANCE@SOURCE, and otherwise -1.
func (i *instance) getSourceIndex() int {
	if index := strings.IndexByte(i.name[i.hostLength:], '@'); index >= 0 {
		return i.hostLength + index
	}
	return -1
}

// isNamedScrape reports whether the instance is an INSTANCE@SOURCE. The ID of another process can contain an @ too.
func (i *instance) isNamedScrape() bool {
	return i.origins != nil && i.origins[model.Metrics].IsRemoteWrite() && i.getSourceIndex() >= 0
}

// findScrapedInstance returns the index of INSTANCE, if member is INSTANCE@SOURCE.
func (s *serviceView) findScrapedInstance(member *instance) (index int, exists bool) {
	if sourceIndex := member.getSourceIndex(); sourceIndex >= 0 {
		index, exists = s.indexes.values[member.name[:sourceIndex]]
	}
	return index, exists
}

// markScrapes sets isScrapeOfInstance. members has the order of s.instances.
func (s *serviceView) markScrapes(members []judgedInstance) {
	for index := range members {
		scrapedIndex, exists := s.findScrapedInstance(members[index].instance)
		members[index].isScrapeOfInstance = exists && members[scrapedIndex].signals != 0
	}
}

// isRenamed reports whether the deliveries of former ended as those of renamed began, and can be of the same sender.
func isRenamed(former, renamed *progress.Progress) bool {
	pause := renamed.FirstDelivery.Sub(former.LastDelivery)
	switch {
	case former.IsZero() || renamed.IsZero() || pause < -ReorderBound || former.GetFirstTime() >= renamed.GetFirstTime():
		return false
	case former.Sender != 0:
		return former.Sender == renamed.Sender
	default:
		return pause <= LatenessBound && renamed.GetFirstTime()-former.GetFirstTime() > int64(ReorderBound)
	}
}

func (i *instance) withMetrics(origin progress.Progress) *instance {
	result := *i
	result.origins = slices.Clone(i.origins)
	result.origins[model.Metrics] = origin
	return &result
}
