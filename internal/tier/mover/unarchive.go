package mover

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Metrics that were archived without their series merges, as by release 0.6.0, return to the catalog for those, one
// tenant and day at a time. The archive then lists the outputs.

// listUnexaminedManifests returns the manifest files that can list inputs of a series merge. After a restore, any file
// can list objects of the earlier cluster, which must not be deleted before they expire.
func (p *pass) listUnexaminedManifests() map[tenantDay][]*catalog.Part {
	state, manifests := p.Catalog.State(), map[tenantDay][]*catalog.Part{}
	if state.CountImports() > 0 {
		return nil
	}
	for _, entry := range p.selectLiveParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Manifest }) {
		index := slices.IndexFunc(entry.Segments, func(segment model.Segment) bool {
			return segment.Signal == model.Metrics
		})
		if _, isExamined := p.examinedManifests.Load(entry.ID); isExamined || index < 0 ||
			entry.GetAbsence().FirstEpoch != 0 || p.bucket.IsKnownLost(entry) {
			continue
		}
		tenant, window := entry.Segments[index].Tenant, dayStage.getWindow(entry.Segments[index].Times.Start)
		if window.Start >= state.GetExpiredTimes(tenant)[model.Metrics] {
			day := tenantDay{tenant, window.Start}
			manifests[day] = append(manifests[day], entry)
		}
	}
	return manifests
}

// startUnarchiving examines the manifest files of one day. It returns false if a recent attempt has failed.
func (p *pass) startUnarchiving(manifests []*catalog.Part) bool {
	if _, isBackingOff := p.getSeriesFailures(manifests); isBackingOff {
		return false
	}
	class, owner := jobClass{reason: reasonUnarchive}, p.planner
	if p.runningJobs[class] == 0 && len(p.selectRewritable(slices.Clone(manifests))) == len(manifests) {
		p.startJob(&job{jobClass: class, inputs: manifests}, func(ctx context.Context) error {
			return owner.unarchiveMetrics(ctx, manifests)
		})
	}
	return true
}

func (p *planner) unarchiveMetrics(ctx context.Context, manifests []*catalog.Part) error {
	var inputs []*catalog.Part
	var commands []catalog.ArchiveCommand
	for _, manifest := range manifests {
		parts, err := p.store.ListManifestParts(ctx, manifest)
		if err != nil {
			return err
		}
		inputCount := len(inputs)
		for index := range parts {
			if dayStage.acceptsPart(&parts[index]) {
				inputs = append(inputs, &parts[index])
			}
		}
		if len(inputs) > inputCount {
			commands = append(commands, catalog.ArchiveCommand{Inputs: parts, Manifest: *manifest})
		}
	}
	if !p.needsSeriesMerge(inputs) {
		commands = nil
	}
	for _, command := range commands {
		if err := p.Catalog.Unarchive(ctx, command); err != nil {
			return err
		}
	}
	for _, manifest := range manifests {
		p.examinedManifests.Store(manifest.ID, nil)
	}
	return nil
}
