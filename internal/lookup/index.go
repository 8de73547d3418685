// Package lookup maintains an index from trace IDs, attribute values and tokens of log bodies to the parts that have
// them, so that the cost of finding one does not grow with the number of parts. docs/formats/lookup-index.md describes
// its objects.
//
// Invariants:
//   - A root that covers a part has a posting for each key of that part in the stated keySet. Both are immutable.
//   - A plan loses only covered parts, so late, rewritten, restored and pinned parts need no coordination.
//   - The index is derived data. No write waits for it, and the loss of any of its objects costs only time.
package lookup

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	requestConcurrency = 32
	writeConcurrency   = 4
	// readTimeout is the delay that a failing bucket adds to each of the two steps of a search.
	readTimeout = 3 * time.Second
)

// Catalog is the part of control.Client that an Index uses.
type Catalog interface {
	State() *catalog.State
	Self() model.Peer
	SetLookupRoot(ctx context.Context, command catalog.LookupRootCommand) error
}

// Bucket is the object store.
type Bucket interface {
	WriteObject(ctx context.Context, key string, data []byte) error
	ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error)
	List(ctx context.Context, prefix string, visit func(objstore.Object)) error
	Delete(ctx context.Context, key string) error
}

// Archive is the part of archive.Archive that an Index uses.
type Archive interface {
	ListParts(ctx context.Context, manifest *catalog.Part) ([]catalog.Part, error)
	ExpandManifests(ctx context.Context, plan *catalog.Plan, isSelected func(manifest, listed *catalog.Part) bool) error
}

// Options configures an Index.
type Options struct {
	Catalog  Catalog
	Bucket   Bucket // Without it, there is no index.
	Archive  Archive
	OpenPart func(context.Context, *catalog.Part) (*part.Reader, error)
	// MemoryBytes is shared equally by the cache and by the postings that await a run.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Index prunes the plans of this node, and updates the indexes of the tenants that are assigned to it.
type Index struct {
	options Options
	objects objectStore
	cache   *cache.Cache[cacheKey, any]
}

// cacheKey names a root, or the minutes of one hash in a run.
type cacheKey struct {
	name string
	hash int64
}

// New returns an Index.
func New(options Options) *Index {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	return &Index{
		options: options, objects: objectStore{options.Bucket, options.Catalog, defaultLayout},
		cache: cache.New[cacheKey, any](options.MemoryBytes / 2),
	}
}

// ClearCaches empties the cache.
func (x *Index) ClearCaches() { x.cache.Clear() }

// CompletePlan is Archive.ExpandManifests, but omits the parts that lack the trace IDs, substrings or values of
// selector, and applies selector.Limit to the others.
func (x *Index) CompletePlan(ctx context.Context, plan *catalog.Plan, selector catalog.Selector) error {
	result := x.searchPlan(ctx, plan, &selector)
	if result.root != nil {
		plan.Parts = slices.DeleteFunc(plan.Parts, func(planned catalog.PlannedPart) bool {
			return result.excludes(planned.Part, planned.Part)
		})
		plan.Manifests = slices.DeleteFunc(plan.Manifests, func(manifest *catalog.Part) bool {
			return result.excludes(manifest, manifest)
		})
	}
	if plan.ApplyLimit(&selector); len(plan.Manifests) == 0 {
		return nil
	}
	selector.Times = plan.GetTimes(&selector)
	return x.options.Archive.ExpandManifests(ctx, plan, func(manifest, listed *catalog.Part) bool {
		return selector.Matches(listed) && (result.root == nil || !result.excludes(manifest, listed))
	})
}

// isWorthSearching reports whether the filters of the parts of plan take longer to read than the index.
func isWorthSearching(plan *catalog.Plan) bool {
	const minPartCount, minColdPartCount = 1024, 4
	coldCount := 0
	for _, planned := range plan.Parts[:min(len(plan.Parts), minPartCount)] {
		if planned.GetTier() == model.Cold {
			coldCount++
		}
	}
	return len(plan.Manifests) > 0 || len(plan.Parts) >= minPartCount || coldCount >= minColdPartCount
}

// searchResult has, for each keySet, a superset of the minutes of the parts with those keys that can match a selector.
type searchResult struct {
	root    *root // Nil without a search.
	minutes [keySetCount]minuteSet
}

// excludes reports whether listed, which is entry or one of its parts, cannot match.
func (r *searchResult) excludes(entry, listed *catalog.Part) bool {
	for keys, minutes := range r.minutes {
		if !minutes.overlaps(getMinutes(listed)) && r.root.covers(entry, keySet(keys)) {
			return true
		}
	}
	return false
}

func (x *Index) searchPlan(ctx context.Context, plan *catalog.Plan, selector *catalog.Selector) searchResult {
	terms := listSearchTerms(selector)
	if len(terms[longKeys])+len(terms[allKeys]) == 0 || x.options.Bucket == nil || !isWorthSearching(plan) {
		return searchResult{}
	}
	rootContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	current, err := x.loadRoot(rootContext, x.options.Catalog.State().GetLookupRoot(selector.Tenant))
	if err != nil {
		return searchResult{}
	}
	var plannedMinutes model.TimeRange
	addEntry := func(entry *catalog.Part) {
		if current.covers(entry, longKeys) {
			plannedMinutes = plannedMinutes.Union(getMinutes(entry))
		}
	}
	for _, planned := range plan.Parts {
		addEntry(planned.Part)
	}
	for _, manifest := range plan.Manifests {
		addEntry(manifest)
	}
	result, minutes := searchResult{root: current}, minuteSet{plannedMinutes}
	for keys := range terms {
		for _, hashes := range terms[keys] {
			minutes = x.searchRuns(ctx, current.Runs, hashes, minutes)
		}
		result.minutes[keys] = minutes
	}
	return result
}

func (x *Index) loadRoot(ctx context.Context, reference catalog.LookupRoot) (*root, error) {
	if reference.Name == "" {
		return &root{}, nil
	}
	value, err := x.cache.GetOrCompute(ctx, cacheKey{name: reference.Name}, func(ctx context.Context) (any, int64, error) {
		decoded, err := x.objects.readRoot(ctx, reference)
		return decoded, 2 * reference.SizeBytes, err
	})
	decoded, _ := value.(*root)
	return decoded, err
}

// searchRuns returns a superset of the candidates that have one of hashes. An unreadable run excludes nothing.
func (x *Index) searchRuns(ctx context.Context, runs []run, hashes []int64, candidates minuteSet) minuteSet {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return !candidates.overlaps(r.Minutes) })
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	results := make([]minuteSet, len(runs)*len(hashes))
	for index := range results {
		results[index] = minuteSet{runs[index/len(hashes)].Minutes}
	}
	// The only error is that of ctx, which leaves the remaining results as they are.
	_ = admission.ForEach(ctx, len(results), requestConcurrency, func(ctx context.Context, index int) error {
		r, hash := &runs[index/len(hashes)], hashes[index%len(hashes)]
		value, err := x.cache.GetOrCompute(ctx, cacheKey{r.Name, hash}, func(ctx context.Context) (any, int64, error) {
			const entryBytes, rangeBytes = 200, 16
			minutes, err := x.objects.findMinutes(ctx, r, hash)
			return minutes, int64(entryBytes + rangeBytes*cap(minutes)), err
		})
		if err == nil {
			results[index] = value.(minuteSet)
		}
		return nil
	})
	return newMinuteSet(slices.DeleteFunc(slices.Concat(results...), func(minutes model.TimeRange) bool {
		return !candidates.overlaps(minutes)
	}))
}
