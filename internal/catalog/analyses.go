package catalog

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// MaxAnalysisAge is the age of a publication above which the ticks have failed.
	MaxAnalysisAge = 2 * time.Minute
	// MaxSnapshotAnalysisAge is the greatest time from the analyzed epoch to that of a snapshot with a Snapshot.Analysis.
	MaxSnapshotAnalysisAge = 15 * time.Minute
	// analysisLifetime is how long a tenant's last Analysis remains for an analyzer to continue from.
	analysisLifetime = 26 * time.Hour
)

// AnalysisID identifies the stored record of an Analysis.
type AnalysisID struct {
	Epoch    model.EpochNumber `cbor:"1,keyasint"` // The analyzed one.
	Checksum uint64            `cbor:"2,keyasint"` // XXH3 of the record's file.
}

// Analysis is the publication of one record of a tenant's analyzer. It is immutable.
type Analysis struct {
	AnalysisID
	Tick    int64  `cbor:"3,keyasint"` // Unix nanoseconds.
	Version uint32 `cbor:"4,keyasint"` // Of the record's encoding and rules.
	// SealedAt and LeaseTime are those of the analyzed epoch.
	SealedAt  int64         `cbor:"5,keyasint"`
	LeaseTime time.Duration `cbor:"6,keyasint"`
	// It is the last publication of the epochs in [BeginEpoch, EndEpoch). EndEpoch is zero until it is replaced or ended.
	BeginEpoch model.EpochNumber `cbor:"7,keyasint"`
	EndEpoch   model.EpochNumber `cbor:"8,keyasint,omitempty"`
	Publisher  model.NodeID      `cbor:"9,keyasint"`
}

// PublishAnalysisCommand makes a stored record the Analysis of a tenant from the next epoch on.
type PublishAnalysisCommand struct {
	Tenant    string
	ID        AnalysisID
	Tick      int64
	Version   uint32
	Publisher model.NodeID
}

// CanHaveAnalysis is false for an internal tenant, whose records an erasure of the owning tenant would not end.
func CanHaveAnalysis(tenant string) bool { return !strings.HasPrefix(tenant, "\x00") }

// getAge returns the time from the analyzed epoch to epoch.
func (a *Analysis) getAge(epoch *Epoch) time.Duration {
	analyzedEpoch := Epoch{SealedAt: a.SealedAt, LeaseTime: a.LeaseTime}
	return analyzedEpoch.getAge(epoch)
}

// findAnalysis returns the last publication of an epoch, or nil.
func (c *contents) findAnalysis(tenant string, epoch model.EpochNumber) *Analysis {
	analyses := c.Analyses[tenant]
	index := sort.Search(len(analyses), func(index int) bool { return analyses[index].BeginEpoch > epoch }) - 1
	if index < 0 || analyses[index].EndEpoch != 0 && analyses[index].EndEpoch <= epoch {
		return nil
	}
	return analyses[index]
}

// findFreshAnalysis returns the Snapshot.Analysis of epoch.
func (c *contents) findFreshAnalysis(tenant string, epoch *Epoch) *Analysis {
	if analysis := c.findAnalysis(tenant, epoch.Number); analysis != nil && analysis.getAge(epoch) <= MaxSnapshotAnalysisAge {
		return analysis
	}
	return nil
}

// hasTick reports whether tick or a later one is published. Only a fresh publication counts, so that a tick from a
// clock that was ahead blocks no others for longer than MaxAnalysisAge.
func (c *contents) hasTick(tenant string, tick int64) bool {
	last := c.findAnalysis(tenant, c.getNextEpochNumber())
	return last != nil && last.Tick >= tick && last.getAge(c.getNewestEpoch()) <= MaxAnalysisAge
}

// isPublishable reports whether an analysis of a sealed epoch can be published. Once it is false, it stays so.
func (c *contents) isPublishable(number model.EpochNumber) bool {
	epoch := c.getEpoch(number)
	return epoch != nil && c.isRecent(epoch) && number >= c.MinAnalysisEpoch && epoch.ClusterVersion >= model.Version070
}

func (c *contents) publishAnalysis(command *PublishAnalysisCommand) error {
	if !CanHaveAnalysis(command.Tenant) {
		return model.Errorf(model.CodeInvalidArgument, "tenant=%q is internal, and has no analysis", command.Tenant)
	}
	if !c.isPublishable(command.ID.Epoch) {
		return model.Errorf(model.CodeConflict,
			"the analyzed epoch=%d is not recent, or precedes an erasure, a restore or an upgrade", command.ID.Epoch)
	}
	nextEpoch := c.getNextEpochNumber()
	last := c.findAnalysis(command.Tenant, nextEpoch)
	if c.hasTick(command.Tenant, command.Tick) || last != nil && last.Epoch > command.ID.Epoch {
		return model.Errorf(model.CodeConflict, "the analysis with tick=%d and epoch=%d does not follow tick=%d and epoch=%d",
			command.Tick, command.ID.Epoch, last.Tick, last.Epoch)
	}
	c.endAnalysis(command.Tenant)
	epoch := c.getEpoch(command.ID.Epoch)
	c.setAnalyses(command.Tenant, append(slices.Clip(c.Analyses[command.Tenant]), &Analysis{
		AnalysisID: command.ID, Tick: command.Tick, Version: command.Version, Publisher: command.Publisher,
		SealedAt: epoch.SealedAt, LeaseTime: epoch.LeaseTime, BeginEpoch: nextEpoch,
	}))
	return nil
}

func (c *contents) setAnalyses(tenant string, analyses []*Analysis) {
	byTenant := map[string][]*Analysis{}
	maps.Copy(byTenant, c.Analyses)
	if byTenant[tenant] = analyses; len(analyses) == 0 {
		delete(byTenant, tenant)
	}
	c.Analyses = byTenant
}

// endAnalysis leaves the next epoch of tenant without a publication.
func (c *contents) endAnalysis(tenant string) {
	if last := c.findAnalysis(tenant, c.getNextEpochNumber()); last != nil {
		ended, analyses := *last, slices.Clone(c.Analyses[tenant])
		ended.EndEpoch, analyses[len(analyses)-1] = c.getNextEpochNumber(), &ended
		c.setAnalyses(tenant, analyses)
	}
}

// invalidateAnalyses follows a change of the stored rows of tenants. No later record derives from an earlier one or
// from an earlier epoch, because an analyzer continues only from the last publication of the epoch that it analyzes.
func (c *contents) invalidateAnalyses(tenants ...string) {
	if c.ClusterVersion >= model.Version070 {
		c.MinAnalysisEpoch = c.getNextEpochNumber()
	}
	for _, tenant := range tenants {
		c.endAnalysis(tenant)
	}
}

// eraseAnalyses makes erasure wait until no snapshot has a record that can quote its values.
func (c *contents) eraseAnalyses(erasure *Erasure) {
	c.invalidateAnalyses(erasure.Selector.Tenant)
	erasure.FirstAnalysisEpoch = c.MinAnalysisEpoch
	if analyses := c.Analyses[erasure.Selector.Tenant]; len(analyses) > 0 {
		erasure.BarrierEpoch = max(erasure.BarrierEpoch, analyses[len(analyses)-1].EndEpoch)
	}
}

// expireAnalyses removes the publications that no readable epoch has. It must follow expireEpochs.
func (c *contents) expireAnalyses() {
	firstRecent := c.epochs[sort.Search(len(c.epochs), func(index int) bool { return c.isRecent(c.epochs[index]) })]
	for tenant, analyses := range c.Analyses {
		periods := c.Retention.Current.GetPeriods(tenant)
		if c.LeaseTime-analyses[len(analyses)-1].LeaseTime > min(analysisLifetime, slices.Min(periods[:])) {
			c.endAnalysis(tenant)
		}
		isUnused := func(analysis *Analysis) bool {
			return analysis.EndEpoch != 0 && analysis.EndEpoch <= firstRecent.Number &&
				!c.pins[tenant].hasEpochIn(analysis.BeginEpoch, analysis.EndEpoch)
		}
		if slices.ContainsFunc(analyses, isUnused) {
			c.setAnalyses(tenant, slices.DeleteFunc(slices.Clone(c.Analyses[tenant]), isUnused))
		}
	}
}

// FindAnalysis returns the last publication of an epoch that tenant can read, of any age, or nil.
func (s *State) FindAnalysis(tenant string, epoch model.EpochNumber) *Analysis {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findAnalysis(tenant, epoch)
}

// HasAnalysisTick reports whether the catalog would refuse a publication for tick.
func (s *State) HasAnalysisTick(tenant string, tick int64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.hasTick(tenant, tick)
}

// ListAnalyses returns the publications of each tenant that has any, oldest first. The result is immutable.
func (s *State) ListAnalyses() map[string][]*Analysis {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Analyses
}

// SelectObsoleteAnalyses returns those of ids that no publication has or can get. Their epochs must be sealed in s.
func (s *State) SelectObsoleteAnalyses(ids ...AnalysisID) []AnalysisID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isObsolete := map[AnalysisID]bool{}
	for _, id := range ids {
		if !s.isPublishable(id.Epoch) {
			isObsolete[id] = true
		}
	}
	for _, analyses := range s.Analyses {
		for _, analysis := range analyses {
			delete(isObsolete, analysis.AnalysisID)
		}
	}
	return slices.Collect(maps.Keys(isObsolete))
}
