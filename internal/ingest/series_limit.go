package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// A series is active until it has had no point for seriesIdleTimeout, plus at most two seriesRefreshIntervals.
	seriesIdleTimeout     = 15 * time.Minute
	seriesRefreshInterval = 5 * time.Minute
	seriesFetchTimeout    = 2 * time.Second

	// After a change of the redaction rules, agents send active series under new labels. Until the old ones are idle,
	// masked series that exceed the limit count against a second set, whose name is the tenant with maskedSetSuffix.
	maskTransitionDuration = seriesIdleTimeout + 3*seriesRefreshInterval
	maskedSetSuffix        = "\x00masked"

	// A report is a length-prefixed tenant and then little-endian series hashes. A fetch returns only the hashes.
	// The suffix is the version of hashSeries, because a set with two kinds of hash would count each series twice.
	seriesReportMethod = "ingest.series.report.v2"
	seriesFetchMethod  = "ingest.series.fetch.v2"
)

// seriesLimiter bounds the active series of the tenants that have a limit. Every node has a replica of each such
// tenant's set of series hashes and reports what it adds, because any shard can receive any series. No request waits
// for a report, so concurrent requests on different nodes can exceed the limit by what they admit in one round trip.
type seriesLimiter struct {
	getLimit  func(tenant string) int
	broadcast func(report []byte)
	fetch     func(tenant string) []byte // From another node.
	// getRulesRevision returns that of the redaction rules of tenant.
	getRulesRevision func(tenant string) uint64

	mutex     sync.Mutex
	tenants   map[string]*seriesSet
	createdAt time.Time
	sweptAt   time.Duration // Since createdAt.
}

type seriesSet struct {
	isFetched     cache.Lazy[bool]
	reportedAt    map[uint64]time.Duration // By series hash, since createdAt.
	rulesRevision uint64
	transitionEnd time.Duration // Since createdAt.
}

func newSeriesLimiter(getLimit func(string) int, broadcast func([]byte), fetch func(string) []byte) *seriesLimiter {
	return &seriesLimiter{
		getLimit: getLimit, broadcast: broadcast, fetch: fetch, tenants: map[string]*seriesSet{}, createdAt: time.Now(),
		getRulesRevision: func(string) uint64 { return 0 },
	}
}

// update calls visit with the active series of tenant.
func (l *seriesLimiter) update(tenant string, visit func(set *seriesSet, now time.Duration)) {
	revision := l.getRulesRevision(tenant)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.createdAt)
	if now-l.sweptAt >= seriesRefreshInterval {
		l.sweptAt = now
		maps.DeleteFunc(l.tenants, func(_ string, set *seriesSet) bool {
			maps.DeleteFunc(set.reportedAt, func(_ uint64, reportedAt time.Duration) bool {
				return now-reportedAt >= seriesIdleTimeout+seriesRefreshInterval
			})
			return len(set.reportedAt) == 0
		})
	}
	if l.tenants[tenant] == nil {
		l.tenants[tenant] = &seriesSet{reportedAt: map[uint64]time.Duration{}, rulesRevision: revision}
	}
	if set := l.tenants[tenant]; set.rulesRevision < revision {
		set.rulesRevision, set.transitionEnd = revision, now+maskTransitionDuration
	}
	visit(l.tenants[tenant], now)
}

// addHashes adds series that another node has admitted. Twice the limit bounds the set even after a partition.
func (l *seriesLimiter) addHashes(tenant string, hashes []byte) {
	maxCount := 2 * l.getLimit(strings.TrimSuffix(tenant, maskedSetSuffix))
	l.update(tenant, func(set *seriesSet, now time.Duration) {
		for ; len(hashes) >= 8; hashes = hashes[8:] {
			hash := binary.LittleEndian.Uint64(hashes)
			if _, isActive := set.reportedAt[hash]; isActive || len(set.reportedAt) < maxCount {
				set.reportedAt[hash] = now
			}
		}
	})
}

func (l *seriesLimiter) addReport(report []byte) {
	reader := wire.NewReader(report)
	tenant := reader.ReadString()
	l.addHashes(tenant, reader.Remaining())
}

func (l *seriesLimiter) listHashes(tenant string) (hashes []byte) {
	l.update(tenant, func(set *seriesSet, _ time.Duration) {
		for hash := range set.reportedAt {
			hashes = binary.LittleEndian.AppendUint64(hashes, hash)
		}
	})
	return hashes
}

// admit activates the series of a batch that fit the limit, and returns the rows of the others with the reason.
// It calls getPoints only if the tenant has a limit. That also returns the same points as they were sent, whose series
// count, so that a new mask makes no series new.
func (l *seriesLimiter) admit(
	stream model.StreamKey, getPoints func() (points, sentPoints *block.Block),
) (refusedRows []uint32, reason string) {
	if stream.Signal != model.Metrics {
		return nil, ""
	}
	tenant, limit := stream.Tenant, l.getLimit(stream.Tenant)
	if limit == 0 {
		return nil, ""
	}
	points, sentPoints := getPoints()
	if points.RowCount == 0 {
		return nil, ""
	}
	// A restarted node would otherwise admit new series in addition to the active ones.
	var current *seriesSet
	l.update(tenant, func(set *seriesSet, _ time.Duration) { current = set })
	current.isFetched.Get(func() bool { l.addHashes(tenant, l.fetch(tenant)); return true })

	hashes, activeCount, isInTransition := hashSeries(sentPoints), 0, false
	refusedRows = l.activate(tenant, limit, points, hashes, func(yield func(uint32) bool) {
		for row := 0; row < len(hashes) && yield(uint32(row)); {
			row++
		}
	})
	l.update(tenant, func(set *seriesSet, now time.Duration) {
		activeCount, isInTransition = len(set.reportedAt), now < set.transitionEnd
	})
	if isInTransition {
		maskedRows := slices.DeleteFunc(slices.Clone(refusedRows), func(row uint32) bool {
			return !hasMask(sentPoints, int(row))
		})
		refusedRows = slices.DeleteFunc(refusedRows, func(row uint32) bool { return hasMask(sentPoints, int(row)) })
		refusedRows = append(refusedRows,
			l.activate(tenant+maskedSetSuffix, limit, points, hashes, slices.Values(maskedRows))...)
		slices.Sort(refusedRows)
	}
	if len(refusedRows) > 0 {
		reason = fmt.Sprintf("metric=%.200q has a new series, and tenant=%q has active_series=%d with max_series=%d",
			points.GetSeries(int(refusedRows[0])).Name, tenant, activeCount, limit)
	}
	return refusedRows, reason
}

// activate adds the series of rows to the set with setName, and returns the rows of those that exceed limit.
func (l *seriesLimiter) activate(
	setName string, limit int, points *block.Block, hashes []uint64, rows iter.Seq[uint32],
) (refusedRows []uint32) {
	report := wire.AppendBytes(nil, setName)
	emptyReportSize := len(report)
	finder, flags := block.NewPointFinder(points), points.FindColumn(block.ColumnFlags, block.Int)
	l.update(setName, func(set *seriesSet, now time.Duration) {
		for row := range rows {
			switch reportedAt, isActive := set.reportedAt[hashes[row]]; {
			case !isActive && len(set.reportedAt) >= limit:
				refusedRows = append(refusedRows, row)
			case !isActive && (!finder.IsPoint(int(row)) || flags.GetRowInt(int(row))&block.FlagNoRecordedValue != 0):
			case !isActive || now-reportedAt >= seriesRefreshInterval:
				set.reportedAt[hashes[row]], report = now, binary.LittleEndian.AppendUint64(report, hashes[row])
			}
		}
	})
	if len(report) > emptyReportSize {
		l.broadcast(report)
	}
	return refusedRows
}

func hasMask(points *block.Block, row int) bool {
	return redact.ContainsMask(points.FindColumn(block.ColumnSeries, block.Bytes).GetBytes(row)) ||
		redact.ContainsMask(points.FindColumn(block.ColumnOrigin, block.Bytes).GetBytes(row))
}

// hashSeries returns a hash of the resource, scope and series of each row.
func hashSeries(points *block.Block) []uint64 {
	origins := points.FindColumn(block.ColumnOrigin, block.Bytes)
	series := points.FindColumn(block.ColumnSeries, block.Bytes)
	originHashes := make([]uint64, origins.Dictionary.Len())
	for code := range originHashes {
		originHashes[code] = block.HashStreamOrigin(origins.Dictionary.Get(uint32(code)))
	}
	hashes := make([]uint64, points.RowCount)
	for row := range hashes {
		if row > 0 && series.Codes[row] == series.Codes[row-1] && origins.Codes[row] == origins.Codes[row-1] {
			hashes[row] = hashes[row-1] // One long series can have millions of samples.
			continue
		}
		identity, seed := series.GetBytes(row), originHashes[origins.Codes[row]]
		// The rest of its descriptor varies between the samples, exemplars and staleness markers of one series.
		if descriptor, _, attributes := block.ParseDescriptor(identity); descriptor.RemoteWrite {
			identity, seed = attributes, xxh3.HashSeed(descriptor.Name, seed)
		}
		hashes[row] = xxh3.HashSeed(identity, seed)
	}
	return hashes
}

func (s *Service) startSeriesLimiter() {
	transport := s.options.Transport
	broadcast := func(report []byte) {
		for _, peer := range s.listPeers() {
			_ = transport.Send(peer, rpc.Bulk, seriesReportMethod, report) // The next refresh repeats a lost report.
		}
	}
	fetch := func(tenant string) []byte {
		ctx, cancel := context.WithTimeout(context.Background(), seriesFetchTimeout)
		defer cancel()
		for _, peer := range s.listPeers() {
			hashes, err := transport.Call(ctx, peer, rpc.Bulk, seriesFetchMethod, []byte(tenant))
			if err == nil && len(hashes) > 0 {
				return hashes
			}
		}
		return nil
	}
	s.series = newSeriesLimiter(func(tenant string) int { return s.getTenant(tenant).MaxSeries }, broadcast, fetch)
	s.series.getRulesRevision = func(tenant string) uint64 {
		if redaction := s.options.Catalog.GetRedaction(tenant); redaction != nil {
			return redaction.Revision
		}
		return 0
	}
	transport.HandleMessage(seriesReportMethod, func(_ model.Peer, report []byte) { s.series.addReport(report) })
	transport.Handle(seriesFetchMethod, func(_ context.Context, _ model.Peer, tenant []byte) ([]byte, error) {
		return s.series.listHashes(string(tenant)), nil
	})
}

// decodeWithinSeriesLimit is shard.DecodeBatch without the points of the series that exceed the tenant's limit.
// The log entry lists those rows, so that every replica removes the same ones.
func (s *Service) decodeWithinSeriesLimit(
	metadata *shard.Metadata, payload shard.Payload, sentData, maskedData []byte,
) (*shard.Batch, error) {
	batch, err := shard.DecodeBatch(metadata, payload, maskedData)
	if err != nil {
		return nil, err
	}
	var reason string
	payload.Options.RefusedRows, reason = s.series.admit(metadata.Stream, func() (points, sentPoints *block.Block) {
		if points = batch.GetBlock(); bytes.Equal(sentData, maskedData) {
			return points, points
		}
		options := payload.Options
		options.Signal = model.Metrics
		sentBatch, err := otlp.Decode(sentData, options)
		// A mask can make a label valid, and a scope can separate an exemplar from its sample.
		if err != nil || sentBatch.Records.RowCount() != points.RowCount {
			return points, points
		}
		return points, sentBatch.Records.ToBlock()
	})
	if len(payload.Options.RefusedRows) == 0 {
		return batch, nil
	}
	batch.Discard()
	batch, err = shard.DecodeBatch(metadata, payload, maskedData)
	if err == nil {
		batch.Counts.RejectedMessage = reason
	}
	return batch, err
}
