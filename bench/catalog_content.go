package main

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/archive"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// The catalog of 96 MB/s in 128 MiB parts. The newest days have one entry per part, as the warm tier does.
const (
	catalogRetentionDays, catalogUnarchivedDays = 395, 15
	catalogFirstArchivedDay                     = catalogUnarchivedDays + 1
	catalogIntervalsPerDay                      = 144
	catalogPartsPerInterval                     = 429
	// Manifest files exist in the object store for every catalogStoredDayPeriod-th archived day. Only those days are
	// queried.
	catalogStoredDayPeriod = 20
	// Two hours of epochs retain one file for each flush of 96 shards, two a minute each.
	catalogPinnedEpochCount, catalogSupersededCount = 14_400, 23_040
	catalogPinCount                                 = 360_000 // 50 a second, none of which share a command.
	catalogDay                                      = 24 * time.Hour
)

// catalogProposer submits commands to the catalog's Raft group, as a node does.
type catalogProposer struct {
	transport *rpc.Transport
	leader    atomic.Pointer[model.Peer]
}

func newCatalogProposer(address string) (*catalogProposer, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &catalogProposer{
		transport: rpc.NewTransport(rpc.Options{
			Self: model.Peer{ID: math.MaxUint64}, Listener: listener, PeerTimeout: retryTimeout,
		}),
	}
	p.leader.Store(&model.Peer{Address: address})
	return p, nil
}

// commit returns the index of command once the leader has applied it.
func (p *catalogProposer) commit(ctx context.Context, command catalog.Command) (uint64, error) {
	for {
		result, err := rpc.Invoke[[]byte, catalog.Result](ctx, p.transport, *p.leader.Load(), rpc.Bulk,
			"catalog.propose", catalog.EncodeCommand(command))
		switch {
		case model.HasCode(err, model.CodeNotLeader) && model.AsError(err).Leader.ID != 0:
			p.leader.Store(&model.AsError(err).Leader)
		case err == nil && result.Error != nil:
			return 0, result.Error
		default:
			return result.Index, err
		}
	}
}

// sealEpoch adds an epoch without advancing the replicated clocks.
func (p *catalogProposer) sealEpoch(ctx context.Context) (uint64, error) {
	return p.commit(ctx, catalog.Command{Seal: &catalog.SealCommand{WallTime: time.Now().UnixNano()}})
}

func (p *catalogProposer) waitForIndex(ctx context.Context, address string, index uint64) error {
	_, err := rpc.Invoke[uint64, struct{}](ctx, p.transport, model.Peer{Address: address}, rpc.Control,
		"catalog.wait_for_index", index)
	return err
}

// catalogContent generates the entries of the days before today.
type catalogContent struct {
	today      time.Time
	lastID     uint64
	loadFactor int // Multiplies the parts of each day.
}

func (c *catalogContent) getDayStart(ageDays int) time.Time {
	return c.today.Add(-time.Duration(ageDays) * catalogDay)
}

func (c *catalogContent) addColdCopy(part *catalog.Part) {
	c.lastID++
	part.ID, part.Locations = model.PartID(c.lastID), []catalog.Location{
		{Copy: model.CopyID(c.lastID), Tier: model.Cold},
	}
}

// catalogGapService is within the service range of each manifest file, but in that of no part.
const catalogGapService = "service-0070~"

// listDayParts returns parts that divide a day by time, signal and service. Their objects do not exist.
func (c *catalogContent) listDayParts(ageDays int) []catalog.Part {
	const interval = int64(catalogDay / catalogIntervalsPerDay)
	partsPerInterval := c.loadFactor * catalogPartsPerInterval
	parts := make([]catalog.Part, catalogIntervalsPerDay*partsPerInterval)
	for index := range partsPerInterval {
		lastService := fmt.Sprintf("service-%04d-worker", index/model.SignalCount)
		for intervalIndex := range catalogIntervalsPerDay {
			start := c.getDayStart(ageDays).UnixNano() + int64(intervalIndex)*interval
			times := model.TimeRange{Start: start, End: start + interval}
			parts[intervalIndex*partsPerInterval+index] = catalog.Part{
				Kind: catalog.Rewritten, Times: times, SizeBytes: 128 << 20, TailBytes: 1 << 16,
				Segments: []model.Segment{{
					Tenant: auth.DefaultTenant, Signal: model.Signal(index % model.SignalCount), Times: times,
					FirstService: lastService[:len("service-0000")], LastService: lastService,
					RowCount: 1 << 22, RawBytes: 1 << 30,
				}},
			}
		}
	}
	for index := range parts {
		c.addColdCopy(&parts[index])
		parts[index].Checksum = c.lastID * 0x9e3779b97f4a7c15
	}
	return parts
}

// storeDayManifests writes the manifest files of a day to the object store and returns their entries.
func (c *catalogContent) storeDayManifests(
	ctx context.Context, objects *objstore.Client, ageDays int,
) (manifests []catalog.Part, _ error) {
	var uploads errgroup.Group
	for chunk := range slices.Chunk(c.listDayParts(ageDays), archive.MaxListedParts) {
		listedParts := make([]*catalog.Part, len(chunk))
		for index := range chunk {
			listedParts[index] = &chunk[index]
		}
		data, manifest := archive.EncodeManifest(listedParts), archive.DescribeManifest(listedParts)
		manifest.Kind, manifest.Times = catalog.Manifest, listedParts[0].Times.Union(
			listedParts[len(listedParts)-1].Times)
		manifest.SizeBytes, manifest.Checksum = int64(len(data)), xxh3.Hash(data)
		c.addColdCopy(&manifest)
		uploads.Go(func() error { return objects.Put(ctx, bucket.GetObjectKey(manifest.Locations[0].Copy), data) })
		manifests = append(manifests, manifest)
	}
	return manifests, uploads.Wait()
}

// moveToPreviousDay gives entries new IDs and times that are one day earlier.
func (c *catalogContent) moveToPreviousDay(entries []catalog.Part) {
	moveTimes := func(times *model.TimeRange) {
		times.Start, times.End = times.Start-int64(catalogDay), times.End-int64(catalogDay)
	}
	for index := range entries {
		entry := &entries[index]
		c.addColdCopy(entry)
		moveTimes(&entry.Times)
		for segmentIndex := range entry.Segments {
			moveTimes(&entry.Segments[segmentIndex].Times)
		}
	}
}

// importRetention adds the entries of the whole retention period, and returns the number of files that they stand for.
func (c *catalogContent) importRetention(
	ctx context.Context, proposer *catalogProposer, objects *objstore.Client,
) (fileCount int, err error) {
	var parts []catalog.Part
	for ageDays := 1; ageDays <= catalogRetentionDays; ageDays++ {
		switch {
		case ageDays <= catalogUnarchivedDays:
			parts = c.listDayParts(ageDays)
		case (ageDays-catalogFirstArchivedDay)%catalogStoredDayPeriod == 0:
			parts, err = c.storeDayManifests(ctx, objects, ageDays)
			if err != nil {
				return 0, err
			}
		default:
			c.moveToPreviousDay(parts)
		}
		for _, part := range parts {
			fileCount += 1 + part.Listed.Files
		}
		for _, command := range catalog.SplitImport(catalog.ImportCommand{SourceCluster: uint64(2 * ageDays), Parts: parts}) {
			if _, err := proposer.commit(ctx, catalog.Command{Import: &command}); err != nil {
				return 0, err
			}
		}
	}
	return fileCount, nil
}

// pinEpochs seals and pins the epochs of two hours without delay, and ends parts that those pins retain.
func (c *catalogContent) pinEpochs(ctx context.Context, proposer *catalogProposer) error {
	const partsPerStep = 8
	const epochsPerStep = partsPerStep * catalogPinnedEpochCount / catalogSupersededCount
	supersededParts := c.listDayParts(1)[:catalogSupersededCount]
	if _, err := proposer.commit(ctx,
		catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 1, Parts: supersededParts}}); err != nil {
		return err
	}
	pin := catalog.PinCommand{
		Tenant: auth.DefaultTenant, WallTime: time.Now().UnixNano(), Lease: 2 * time.Hour, MaxPins: math.MaxInt,
	}
	for parts := range slices.Chunk(supersededParts, partsPerStep) {
		for range epochsPerStep {
			if _, err := proposer.sealEpoch(ctx); err != nil {
				return err
			}
			var pins errgroup.Group
			for range catalogPinCount / catalogPinnedEpochCount {
				pins.Go(func() error {
					_, err := proposer.commit(ctx, catalog.Command{Pin: &pin})
					return err
				})
			}
			if err := pins.Wait(); err != nil {
				return err
			}
		}
		var rewrite catalog.RewriteCommand
		for _, part := range parts {
			rewrite.Inputs = append(rewrite.Inputs, part.ID)
		}
		if _, err := proposer.commit(ctx, catalog.Command{Rewrite: &rewrite}); err != nil {
			return err
		}
	}
	return nil
}
