package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	progressInterval = time.Second
	maxRetryDelay    = 30 * time.Second
)

var errMatchFound = errors.New("a part has a row to mask")

// scanState is what a coordinator knows beyond the cursors of a catalog.ErasureScan, which stop at a part that fails.
type scanState struct {
	isScanned map[model.PartID]bool
	failures  map[model.PartID]scanFailure
}

type scanFailure struct {
	err       error
	delay     time.Duration
	retryTime time.Time
}

func newScanState() scanState {
	return scanState{isScanned: map[model.PartID]bool{}, failures: map[model.PartID]scanFailure{}}
}

func (s *scanState) recordResult(entry *catalog.Part, err error) {
	if err == nil {
		s.isScanned[entry.ID] = true
		delete(s.failures, entry.ID)
		return
	}
	delay := min(max(2*s.failures[entry.ID].delay, retryInterval), maxRetryDelay)
	if entry.GetTier() == model.Cold {
		err = fmt.Errorf("%w; if its object is damaged, restore it, or delete it and accept missing objects", err)
	}
	s.failures[entry.ID] = scanFailure{fmt.Errorf("part=%d: %w", entry.ID, err), delay, time.Now().Add(delay)}
}

// advanceCursor removes the scanned prefix of parts, and returns the ID after it, or zero if that is empty.
func (s *scanState) advanceCursor(parts *[]*catalog.Part) (cursor model.PartID) {
	for ; len(*parts) > 0 && s.isScanned[(*parts)[0].ID]; *parts = (*parts)[1:] {
		delete(s.isScanned, (*parts)[0].ID)
		cursor = (*parts)[0].ID + 1
	}
	return cursor
}

// scanPass is one call of scanParts.
type scanPass struct {
	*step
	mutex            sync.Mutex
	parts, manifests []*catalog.Part // The pending ones from the cursors on.
	progress         catalog.ErasureProgress
	committedAt      time.Time
}

// scanParts scans those of pendingParts, which are sorted by ID, that have not just failed. It takes a manifest file only
// if there is no other part, so that the catalog has the entries of one at a time.
func (s *step) scanParts(ctx context.Context, pendingParts []*catalog.Part) error {
	partsByKind, dueByKind := map[catalog.PartKind][]*catalog.Part{}, map[catalog.PartKind][]*catalog.Part{}
	var wait error
	for _, entry := range pendingParts {
		partsByKind[entry.Kind] = append(partsByKind[entry.Kind], entry)
		if failure := s.scan.failures[entry.ID]; time.Now().Before(failure.retryTime) {
			wait = cmp.Or(wait, failure.err)
		} else if !s.scan.isScanned[entry.ID] {
			dueByKind[entry.Kind] = append(dueByKind[entry.Kind], entry)
		}
	}
	pass := &scanPass{step: s, parts: partsByKind[catalog.Rewritten], manifests: partsByKind[catalog.Manifest]}
	switch parts, manifests := dueByKind[catalog.Rewritten], dueByKind[catalog.Manifest]; {
	case len(parts) > 0:
		if err := pass.maskParts(ctx, parts); err != nil {
			return err
		}
	case len(manifests) > 0:
		s.scan.recordResult(manifests[0], s.scanManifest(ctx, manifests[0], &pass.progress))
	case wait != nil:
		return wait
	case len(partsByKind[catalog.Flushed]) == len(pendingParts):
		return errors.New("the merge of flushed parts")
	}
	return pass.commitProgress(ctx)
}

func (p *scanPass) commitProgress(ctx context.Context) error {
	progress := p.progress
	progress.NextPart, progress.NextManifest = p.scan.advanceCursor(&p.parts), p.scan.advanceCursor(&p.manifests)
	p.progress, p.committedAt = catalog.ErasureProgress{}, time.Now()
	return p.commit(ctx, catalog.ErasureCommand{Progress: &progress})
}

func (p *scanPass) maskParts(ctx context.Context, parts []*catalog.Part) error {
	p.findLostParts(ctx, parts)
	return admission.ForEach(ctx, len(parts), p.countSlots(), func(ctx context.Context, index int) error {
		var result scanResult
		var err error
		// If the part has ended, the one that now has its rows is pending.
		entry := p.state.GetPart(parts[index].ID)
		isLive := entry != nil && entry.IsLive()
		if isLive {
			result, err = p.dispatchScanTask(ctx, scanTask{Erasure: p.erasure, Part: entry, Rewrites: true})
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.scan.recordResult(parts[index], err); err == nil && isLive {
			result.addTo(&p.progress)
		}
		if time.Since(p.committedAt) < progressInterval {
			return nil
		}
		return p.commitProgress(ctx)
	})
}

// scanManifest returns the entries of a manifest file to the catalog if one of its parts has a row to mask.
func (s *step) scanManifest(ctx context.Context, manifest *catalog.Part, progress *catalog.ErasureProgress) error {
	if s.findLostParts(ctx, []*catalog.Part{manifest}); s.options.Store.Bucket.IsKnownLost(manifest) {
		progress.LostParts++
		return nil
	}
	parts, err := s.options.Store.ListManifestParts(ctx, manifest)
	if err != nil {
		return err
	}
	var selectedParts []*catalog.Part
	for index := range parts {
		if s.erasure.Phase != catalog.ErasingRows || s.erasure.GetScanSelector().Matches(&parts[index]) {
			selectedParts = append(selectedParts, &parts[index])
		}
	}
	s.findLostParts(ctx, selectedParts)
	var mutex sync.Mutex
	err = admission.ForEach(ctx, len(selectedParts), s.countSlots(), func(ctx context.Context, index int) error {
		result, err := s.dispatchScanTask(ctx, scanTask{Erasure: s.erasure, Part: selectedParts[index]})
		if err == nil && result.countMatchedRows() > 0 {
			return errMatchFound
		}
		mutex.Lock()
		defer mutex.Unlock()
		result.addTo(progress)
		return err
	})
	if errors.Is(err, errMatchFound) {
		return s.commit(ctx, catalog.ErasureCommand{Unarchive: &catalog.ArchiveCommand{Inputs: parts, Manifest: *manifest}})
	}
	return err
}
