package lookup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// The limits of one update.
const (
	maxIndexedRows       = 1 << 25
	maxIndexedParts      = 2048
	maxExpandedManifests = 16
	partConcurrency      = 8
	blockConcurrency     = 4
	minIndexedPartCount  = 8 // Fewer wait until one is maxUnindexedMinutes old.
	maxUnindexedMinutes  = 24 * 60
	updateTimeout        = 20 * time.Minute
)

// update derives the next root of a tenant.
type update struct {
	*maintainer
	tenant        string
	entries       []*catalog.Part // All that the index is to cover, from the newest to the oldest.
	currentMinute int64
	checksRuns    bool
	keys          keySet             // What the next root states of the entries that it covers.
	erasures      []*catalog.Erasure // Those that had changed their last row before entries were listed.
	// separatesSignals means that spans and logs have different retention periods.
	separatesSignals bool

	previous *root
	next     root
	// outdated has the entries with only longKeys, which stay searchable by those until they are indexed again.
	outdated []*catalog.Part

	mutex       sync.Mutex
	damagedRuns []run
}

// commitNextRoot runs u, and reports whether that has changed the index.
func (u *update) commitNextRoot(ctx context.Context) (isChanged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	reference := u.options.Catalog.State().GetLookupRoot(u.tenant)
	command := catalog.LookupRootCommand{Root: catalog.LookupRoot{Tenant: u.tenant}, PreviousName: reference.Name}
	if len(u.entries) == 0 {
		return false, u.options.Catalog.SetLookupRoot(ctx, command)
	}
	if u.checksRuns {
		u.cache.Remove(cacheKey{name: reference.Name})
	}
	if u.previous, err = u.loadRoot(ctx, reference); isDamage(err) {
		u.options.Logger.Warn("the lookup index will be rebuilt", "tenant", u.tenant, "error", err)
		u.previous, isChanged = &root{}, true
	} else if err != nil {
		return false, err
	}
	if err := u.buildNextRoot(ctx); err != nil {
		return false, err
	}
	isChanged = isChanged || reference.Name != "" && !slices.Equal(u.next.Erasures, u.previous.Erasures)
	if !isChanged && slices.Equal(u.next.covered, u.previous.covered) && slices.Equal(u.next.Runs, u.previous.Runs) &&
		slices.EqualFunc(u.next.Merges, u.previous.Merges, func(a, b merge) bool { return reflect.DeepEqual(a, b) }) {
		return false, nil
	}
	if command.Root, err = u.objects.writeRoot(ctx, u.tenant, &u.next); err != nil {
		return false, err
	}
	return true, u.options.Catalog.SetLookupRoot(ctx, command)
}

func (u *update) buildNextRoot(ctx context.Context) error {
	u.next.Runs, u.next.Merges = slices.Clone(u.previous.Runs), slices.Clone(u.previous.Merges)
	covered, uncovered := u.divideEntries(ctx)
	covered = u.discardErasedRuns(covered)
	var err error
	if u.checksRuns {
		err = u.checkRuns(ctx)
	}
	if err == nil {
		const keysPerRow = 4 // More cause further runs.
		batch := u.selectBatch(uncovered)
		err = u.useMemory(ctx, keysPerRow*postingBytes*countIndexedRows(batch...), func(sizeBytes int64) error {
			indexed, err := u.indexParts(ctx, batch, newRunBuilder(&u.objects, sizeBytes))
			covered = append(covered, indexed...)
			return err
		})
	}
	if err == nil {
		firstMinutes, activeWindow := u.findFirstMinutes(), (u.currentMinute-maxUnindexedMinutes)>>minuteBitCount
		for _, r := range slices.Clone(u.next.Runs) {
			// Such a run predates the separation, and is rebuilt from the parts of the other signal.
			if u.separatesSignals && r.Signal == bothSignals && r.needsTrimming(slices.Max(firstMinutes[:])) {
				covered = u.discardRun(r, covered)
			}
		}
		if len(uncovered) > 0 {
			activeWindow = min(activeWindow, getMinutes(uncovered[0]).Start>>minuteBitCount)
		}
		u.planMerges(firstMinutes, activeWindow)
		err = u.advanceMerges(ctx)
	}
	if err != nil && len(u.damagedRuns) == 0 {
		return err
	}
	for _, damaged := range u.damagedRuns {
		u.options.Logger.Warn("a run of the lookup index will be rebuilt", "tenant", u.tenant, "error", err)
		covered = u.discardRun(damaged, covered)
	}
	for _, entry := range covered {
		u.next.covered = append(u.next.covered, identifyEntry(entry, u.keys))
	}
	for _, entry := range u.outdated {
		u.next.covered = append(u.next.covered, identifyEntry(entry, longKeys))
	}
	slices.Sort(u.next.covered)
	return nil
}

// discardRun removes a run from u.next, and returns the entries that are still covered.
func (u *update) discardRun(discarded run, covered []*catalog.Part) []*catalog.Part {
	u.next.removeRuns(func(r run) bool { return r.Name == discarded.Name })
	isAffected := func(entry *catalog.Part) bool { return getMinutes(entry).Overlaps(discarded.Minutes) }
	u.outdated = slices.DeleteFunc(u.outdated, isAffected)
	return slices.DeleteFunc(covered, isAffected)
}

// findFirstMinutes returns, for each run.Signal, the first minute of u.entries, or math.MaxInt64.
func (u *update) findFirstMinutes() [model.SignalCount]int64 {
	minutes := [...]int64{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	for _, entry := range u.entries {
		for _, segment := range entry.Segments {
			minutes[segment.Signal] = min(minutes[segment.Signal], getMinutes(entry).Start)
		}
	}
	minutes[bothSignals] = min(minutes[model.Traces], minutes[model.Logs])
	return minutes
}

// countIndexedRows returns the number of spans and log records of entries.
func countIndexedRows(entries ...*catalog.Part) (rowCount int64) {
	for _, entry := range entries {
		for _, segment := range entry.Segments {
			if segment.Signal != model.Metrics {
				rowCount += segment.RowCount
			}
		}
	}
	return rowCount
}

// divideEntries returns the entries that the previous root covers, and some of the parts that it does not. A manifest
// file is covered once all its parts are, and until then those are listed in its place.
func (u *update) divideEntries(ctx context.Context) (covered, uncovered []*catalog.Part) {
	expandedCount := 0
	for _, entry := range u.entries {
		switch {
		case u.checkCoverage(entry):
			covered = append(covered, entry)
		case entry.Kind != catalog.Manifest:
			uncovered = append(uncovered, entry)
		case expandedCount < maxExpandedManifests:
			parts, err := u.options.Archive.ListParts(ctx, entry)
			if err != nil { // It stays uncovered.
				continue
			}
			coveredCount, uncoveredCount := len(covered), len(uncovered)
			for index := range slices.Backward(parts) {
				if listed := &parts[index]; u.checkCoverage(listed) {
					covered = append(covered, listed)
				} else if countIndexedRows(listed) > 0 {
					uncovered = append(uncovered, listed)
				}
			}
			if len(uncovered) == uncoveredCount {
				covered = append(slices.Delete(covered, coveredCount, len(covered)), entry)
			} else {
				expandedCount++
			}
		}
	}
	return covered, uncovered
}

// checkCoverage reports whether the previous root has u.keys of entry. If it has fewer, entry joins u.outdated.
func (u *update) checkCoverage(entry *catalog.Part) bool {
	isCovered := u.previous.covers(entry, u.keys)
	if !isCovered && u.previous.covers(entry, longKeys) {
		u.outdated = append(u.outdated, entry)
	}
	return isCovered
}

// selectBatch returns the first of the uncovered parts, or none if they can wait.
func (u *update) selectBatch(uncovered []*catalog.Part) []*catalog.Part {
	isOverdue := func(entry *catalog.Part) bool { return getMinutes(entry).End < u.currentMinute-maxUnindexedMinutes }
	if len(uncovered) < minIndexedPartCount && !slices.ContainsFunc(uncovered, isOverdue) {
		return nil
	}
	var rowCount int64
	for index, entry := range uncovered {
		if index == maxIndexedParts || rowCount >= maxIndexedRows {
			return uncovered[:index]
		}
		rowCount += countIndexedRows(entry)
	}
	return uncovered
}

// indexParts adds the runs of parts to u.next, and returns the parts that were readable.
func (u *update) indexParts(ctx context.Context, parts []*catalog.Part, builder *runBuilder) (indexed []*catalog.Part, _ error) {
	var readErr error
	err := admission.ForEach(ctx, len(parts), partConcurrency, func(ctx context.Context, index int) error {
		err := u.indexPart(ctx, builder, parts[index])
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if readErr = cmp.Or(readErr, err); err == nil {
			indexed = append(indexed, parts[index])
		}
		if errors.Is(err, errRunNotWritten) {
			return err
		}
		return nil
	})
	if builder.writeRuns(ctx); err != nil || builder.err != nil {
		return nil, cmp.Or(builder.err, err)
	}
	if readErr != nil {
		u.options.Logger.Warn("the lookup index omits parts that are unreadable", "tenant", u.tenant, "error", readErr)
	}
	if len(indexed) > 0 {
		u.next.Runs = append(u.next.Runs, builder.runs...)
	}
	return indexed, nil
}

var errRunNotWritten = errors.New("a run of the lookup index was not written")

func (u *update) indexPart(ctx context.Context, builder *runBuilder, entry *catalog.Part) error {
	reader, err := u.options.OpenPart(ctx, entry)
	if err != nil {
		return err
	}
	return admission.ForEach(ctx, len(reader.ListBlocks()), blockConcurrency, func(ctx context.Context, blockIndex int) error {
		if reader.ListBlocks()[blockIndex].Signal == model.Metrics {
			return nil
		}
		var hashes []int64
		err := admission.Run(ctx, func(ctx context.Context) (err error) {
			hashes, err = readBlockHashes(ctx, reader, blockIndex)
			return err
		})
		signal := bothSignals
		if u.separatesSignals {
			signal = reader.ListBlocks()[blockIndex].Signal
		}
		if err == nil && builder.addHashes(ctx, hashes, getMinutes(entry).Start, signal) != nil {
			return cmp.Or(ctx.Err(), errRunNotWritten)
		}
		return err
	})
}

// readPages is objectStore.readPages, and records a damaged run.
func (u *update) readPages(ctx context.Context, r *run, first, end int) ([]int64, error) {
	postings, err := u.objects.readPages(ctx, r, first, end)
	if isDamage(err) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.damagedRuns = append(u.damagedRuns, *r)
	}
	return postings, err
}

// checkRuns reads a random page of each run.
func (u *update) checkRuns(ctx context.Context) error {
	errs := make([]error, len(u.next.Runs))
	err := admission.ForEach(ctx, len(errs), requestConcurrency, func(ctx context.Context, index int) error {
		pageIndex := rand.IntN(u.next.Runs[index].PageCount)
		_, errs[index] = u.readPages(ctx, &u.next.Runs[index], pageIndex, pageIndex+1)
		return nil
	})
	return cmp.Or(err, cmp.Or(errs...))
}
