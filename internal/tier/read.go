package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	// A read from another node is repeated on the next copy after hedgeDelay plus its transfer time at
	// hedgeBytesPerSecond.
	hedgeDelay          = 200 * time.Millisecond
	hedgeBytesPerSecond = 16 << 20
	// A cached part of up to WholePartBytes is fetched with one request, because its transfer is shorter than a round
	// trip.
	WholePartBytes = 1 << 20
	syncTimeout    = 2 * time.Second
	readFileMethod = "tier.read_file"
)

// ReadStatistics counts the bytes that a request reads. Cached cold ranges count as cold.
type ReadStatistics struct {
	Bytes [model.TierCount]atomic.Int64
}

type statisticsKey struct{}

// WithReadStatistics returns a context under which the Store and its readers add to statistics.
func WithReadStatistics(ctx context.Context, statistics *ReadStatistics) context.Context {
	return context.WithValue(ctx, statisticsKey{}, statistics)
}

// GetReadStatistics returns the argument of WithReadStatistics, or nil.
func GetReadStatistics(ctx context.Context) *ReadStatistics {
	statistics, _ := ctx.Value(statisticsKey{}).(*ReadStatistics)
	return statistics
}

// byteRange is the key of a RangeCache.
type byteRange struct {
	part           model.PartID
	offset, length int64
}

// RangeCache holds byte ranges of parts.
type RangeCache = cache.Cache[byteRange, []byte]

// NewRangeCache returns an empty RangeCache.
func NewRangeCache(capacityBytes int64) *RangeCache {
	return cache.New[byteRange, []byte](capacityBytes)
}

// partSource reads a part from its current locations. It implements part.RepairingSource.
type partSource struct {
	store *Store
	entry *catalog.Part // Its locations apply only while the local catalog does not have the part.
	// ranges, if set, caches what is read from the object store and, with cachesRemoteFiles, from other nodes.
	ranges            *RangeCache
	cachesRemoteFiles bool
	readsPages        bool // Those reads are of aligned ranges of WholePartBytes, because their neighbors follow.
	// With readsDamagedCopy, a range that no intact copy can supply comes from damagedCopy, until it is in corruptRanges.
	readsDamagedCopy bool
	damagedCopy      atomic.Pointer[catalog.Location]
	corruptRanges    sync.Map // Its keys are byteRanges.
}

// OpenPart returns a reader that follows the part's copies as they move. It reads the local copy, another node's or
// the object, fails over between them, and has corrupt copies repaired. Part indexes are cached.
func (s *Store) OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	return s.openSource(ctx, &partSource{
		store: s, entry: entry, ranges: s.coldRanges, readsDamagedCopy: true,
		readsPages: entry.Level == catalog.HourLevel || entry.Level == catalog.DayLevel,
	})
}

// OpenUncachedPart is OpenPart for a survey of many parts, which must not displace the indexes of queries from the caches.
func (s *Store) OpenUncachedPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	return part.Open(ctx, &partSource{store: s, entry: entry, readsDamagedCopy: true}, entry.SizeBytes, entry.TailBytes)
}

// OpenMergeInput is OpenPart, but reads no damaged copy, and caches all remote reads in ranges unless that is nil.
func (s *Store) OpenMergeInput(ctx context.Context, entry *catalog.Part, ranges *RangeCache) (*part.Reader, error) {
	return s.openSource(ctx, &partSource{
		store: s, entry: entry, ranges: ranges, cachesRemoteFiles: true, readsPages: entry.HasOnlyMergedMetrics(),
	})
}

func (s *Store) openSource(ctx context.Context, source *partSource) (*part.Reader, error) {
	reader, err := s.readers.GetOrCompute(ctx, source.entry.ID, func(ctx context.Context) (*part.Reader, int64, error) {
		reader, err := part.Open(ctx, source, source.entry.SizeBytes, source.entry.TailBytes)
		if err != nil {
			return nil, 0, fmt.Errorf("open part=%d: %w", source.entry.ID, err)
		}
		// Without its source, the cached reader does not retain the source's RangeCache.
		return reader.WithSource(nil), reader.GetMemoryBytes(), nil
	})
	if err != nil {
		return nil, err
	}
	return reader.WithSource(source), nil
}

// ReadFile returns the contents of a part, verified against its checksum. The result is not cached. A node that the
// bucket refuses, or that has none, reads an object through other nodes.
func (s *Store) ReadFile(ctx context.Context, entry *catalog.Part) ([]byte, error) {
	data, err := s.readFileDirectly(ctx, entry)
	if err == nil || !entry.HasObject() || (s.Bucket.Client != nil && !model.HasCode(err, model.CodeMisconfigured)) {
		return data, err
	}
	timeout := disk.ComputeTimeout(disk.DefaultTimeout, entry.SizeBytes)
	if data, relayError := member.Relay[[]byte](ctx, s.Node, timeout, readFileMethod, entry); relayError == nil {
		return data, nil
	}
	return nil, err
}

func (s *Store) readFileDirectly(ctx context.Context, entry *catalog.Part) ([]byte, error) {
	source := &partSource{store: s, entry: entry}
	for range placer.MinFileCount + 1 {
		data, err := source.ReadRange(ctx, 0, entry.SizeBytes)
		if err != nil && ctx.Err() != nil { // A request for a batch ends before the retry timeout of a missing object.
			s.Bucket.QueueObjectVerification(source.getCurrentEntry())
		}
		if err != nil || xxh3.Hash(data) == entry.Checksum {
			return data, err
		}
		source.ReportCorruption(ctx, 0, entry.SizeBytes)
	}
	return nil, model.Errorf(model.CodeCorrupt, "no copy of part=%d has checksum=%016x", entry.ID, entry.Checksum)
}

func (p *partSource) getCurrentEntry() *catalog.Part {
	return cmp.Or(p.store.Catalog.State().GetPart(p.entry.ID), p.entry)
}

// ReadRange implements part.Source.
func (p *partSource) ReadRange(ctx context.Context, offset, length int64) (data []byte, err error) {
	if offset < 0 || length < 0 || offset+length > p.entry.SizeBytes {
		return nil, model.Errorf(model.CodeCorrupt, "offset=%d and length=%d exceed size_bytes=%d of part=%d",
			offset, length, p.entry.SizeBytes, p.entry.ID)
	}
	current := p.getCurrentEntry()
	_, isLocal := placer.FindLocation(current.Locations, p.store.NodeID)
	tier := current.GetTier()
	if !isLocal && p.store.Catalog.State().IsReadFromObject(current) {
		tier = model.Cold
	}
	if p.ranges != nil && !isLocal && (p.cachesRemoteFiles || tier == model.Cold) {
		data, err = p.readCachedRange(ctx, current.Locations, offset, length)
	} else {
		data, err = p.fetchRange(ctx, current.Locations, offset, length)
	}
	if statistics := GetReadStatistics(ctx); statistics != nil {
		statistics.Bytes[tier].Add(int64(len(data)))
	}
	return data, err
}

// localReadBuffers has *[]byte. A read that exceeds its timeout can still write to its buffer, which is thus never the
// caller's memory.
var localReadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadLocalRange implements part.LocalSource.
func (p *partSource) ReadLocalRange(
	ctx context.Context, offset, length int64, allocate func(length int) []byte,
) []byte {
	local, isLocal := placer.FindLocation(p.getCurrentEntry().Locations, p.store.NodeID)
	if !isLocal || p.store.Disk.AreReadsStalled() {
		return nil
	}
	buffer := localReadBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], int(length))[:length]
	if _, err := p.store.Disk.ReadCopy(local.Copy, offset, *buffer, false); err != nil {
		return nil // ReadRange tries the other copies.
	}
	data := allocate(int(length))
	copy(data, *buffer)
	localReadBuffers.Put(buffer)
	p.store.readBytes[local.Tier].Add(float64(len(data)))
	if statistics := GetReadStatistics(ctx); statistics != nil {
		statistics.Bytes[local.Tier].Add(int64(len(data)))
	}
	return data
}

// fetchRange repeats a read that fails on every copy if the part has moved meanwhile.
func (p *partSource) fetchRange(
	ctx context.Context, locations []catalog.Location, offset, length int64,
) ([]byte, error) {
	for {
		data, err := p.readAnyCopy(ctx, locations, offset, length)
		if err == nil {
			return data, nil
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		syncContext, cancel := context.WithTimeout(ctx, syncTimeout)
		_ = p.store.Catalog.Sync(syncContext) // On failure, the local state is the best one available.
		cancel()
		previous := locations
		locations = p.getCurrentEntry().Locations
		if slices.Equal(previous, locations) {
			if data := p.readDamagedCopy(ctx, offset, length); data != nil {
				return data, nil
			}
			if errors.Is(err, objstore.ErrMissing) {
				p.store.Bucket.QueueObjectVerification(p.getCurrentEntry())
			}
			code := model.CodeUnavailable
			if model.HasCode(err, model.CodeMisconfigured) && len(locations) == 1 {
				code = model.CodeMisconfigured // No retry on this node can read the object.
			}
			return nil, model.Errorf(code, "no copy of part=%d is readable: %v", p.entry.ID, err)
		}
	}
}

// readDamagedCopy returns a range of a copy that has failed its verification, or nil. Most of such a copy is usually
// intact, and a part.Reader verifies each range.
func (p *partSource) readDamagedCopy(ctx context.Context, offset, length int64) []byte {
	location := p.damagedCopy.Load()
	if _, isCorrupt := p.corruptRanges.Load(byteRange{p.entry.ID, offset, length}); location == nil || isCorrupt {
		return nil
	}
	data, _ := p.store.readDiskCopy(ctx, readDamagedMethod, *location, offset, length) // The caller has its own error.
	return data
}

func (p *partSource) readAnyCopy(
	ctx context.Context, locations []catalog.Location, offset, length int64,
) ([]byte, error) {
	if local, exists := placer.FindLocation(locations, p.store.NodeID); exists {
		if data, err := p.fetchCopy(ctx, local, offset, length); err == nil {
			return data, nil
		}
	}
	switch len(locations) {
	case 0:
		return nil, model.Errorf(model.CodeUnavailable, "the part has no copies")
	case 1:
		return p.fetchCopy(ctx, locations[0], offset, length)
	}
	orderedLocations := slices.Clone(locations)
	slices.SortStableFunc(orderedLocations, func(left, right catalog.Location) int {
		return p.getReadCost(left) - p.getReadCost(right)
	})
	delay := hedgeDelay + time.Duration(length)*(time.Second/hedgeBytesPerSecond)
	options := admission.HedgeOptions{AttemptCount: len(orderedLocations), Delay: delay}
	return admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) ([]byte, error) {
		return p.fetchCopy(ctx, orderedLocations[attempt.Index], offset, length)
	})
}

// getReadCost orders the copies: this node's zone, other zones, avoided nodes, the object, and last the nodes
// that are degraded or unreachable.
func (p *partSource) getReadCost(location catalog.Location) int {
	state := p.store.Catalog.State()
	holder, self := state.GetNode(location.Node), state.GetNode(p.store.NodeID)
	cost := 3 * int(holder.GetPenalty(p.store.Transport.GetAvoidanceList()))
	switch {
	case location.IsObject():
		return 3*int(avoidance.Failing) + 2
	case holder == nil || self == nil || holder.Zone != self.Zone:
		return cost + 1
	default:
		return cost
	}
}

// fetchCopy is readCopy with accounting.
func (p *partSource) fetchCopy(ctx context.Context, location catalog.Location, offset, length int64) ([]byte, error) {
	data, err := p.store.readCopy(ctx, location, offset, length)
	p.store.readBytes[location.Tier].Add(float64(len(data)))
	if p.readsDamagedCopy && location.Tier != model.Cold && model.HasCode(err, model.CodeCorrupt) {
		p.damagedCopy.Store(&location)
	}
	return data, err
}

// listCachedRanges returns the consecutive keys of p.ranges that cover a range.
func (p *partSource) listCachedRanges(offset, length int64) (keys []byteRange) {
	if p.entry.SizeBytes > WholePartBytes && (!p.readsPages || length > WholePartBytes) {
		return []byteRange{{p.entry.ID, offset, length}}
	}
	for start := offset - offset%WholePartBytes; start < offset+length; start += WholePartBytes {
		keys = append(keys, byteRange{p.entry.ID, start, min(WholePartBytes, p.entry.SizeBytes-start)})
	}
	return keys
}

func (p *partSource) readCachedRange(
	ctx context.Context, locations []catalog.Location, offset, length int64,
) (data []byte, _ error) {
	for _, key := range p.listCachedRanges(offset, length) {
		page, err := p.ranges.GetOrCompute(ctx, key, func(ctx context.Context) ([]byte, int64, error) {
			page, err := p.fetchRange(ctx, locations, key.offset, key.length)
			return page, key.length, err
		})
		if err != nil {
			return nil, err
		}
		// The result has no spare capacity, so that no append writes to a cached page.
		page = slices.Clip(page[max(offset-key.offset, 0):min(offset+length-key.offset, key.length)])
		if data == nil {
			data = page
		} else {
			data = append(data, page...)
		}
	}
	return data, nil
}

// ReportCorruption implements part.RepairingSource. Each holder verifies its copy, and refuses reads of a damaged one
// until it is restored, so the repeated read reaches an intact copy.
func (p *partSource) ReportCorruption(ctx context.Context, offset, length int64) (retry bool) {
	p.store.Logger.Warn("a read failed its checksum", "part", p.entry.ID, "offset", offset, "length", length)
	p.corruptRanges.Store(byteRange{p.entry.ID, offset, length}, struct{}{})
	if p.ranges != nil {
		for _, key := range p.listCachedRanges(offset, length) {
			p.ranges.Remove(key)
		}
	}
	p.store.Bucket.QueueObjectVerification(p.getCurrentEntry())
	var group sync.WaitGroup
	for _, location := range p.getCurrentEntry().Locations {
		holder := p.store.Catalog.State().GetNode(location.Node)
		if holder != nil && (holder.Up || p.store.IsLocal(location)) {
			group.Go(func() { _ = p.store.VerifyCopy(ctx, p.entry, location) })
		}
	}
	group.Wait()
	return ctx.Err() == nil
}
