package archive

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	passInterval = time.Minute
	// settleDelay is how long after the end of a day, and after a part's commit, the mover can still merge the part.
	settleDelay        = 6 * time.Hour
	minPartCount       = 64
	requestConcurrency = 16
	defaultCacheBytes  = 64 << 20
)

// Catalog is the part of control.Client that an Archive uses.
type Catalog interface {
	State() *catalog.State
	IsLeader() bool
	CommitArchive(ctx context.Context, inputs []catalog.Part, manifest catalog.Part) error
	SplitManifest(ctx context.Context, command catalog.SplitManifestCommand) error
	ConfirmDeleted(ctx context.Context, copies []model.CopyID) error
}

// Store is the part of tier.Store that an Archive uses.
type Store interface {
	Put(ctx context.Context, data []byte, tier model.Tier) ([]catalog.Location, error)
	ReadFile(ctx context.Context, part *catalog.Part) ([]byte, error)
	DeleteObject(ctx context.Context, id model.CopyID) error
	IsLost(ctx context.Context, part *catalog.Part) bool
}

// Options configures an Archive.
type Options struct {
	Catalog Catalog
	Store   Store
	// WriteBackup, if set, precedes each deletion, so that the newest backup lists no manifest with deleted parts.
	WriteBackup func(context.Context) error
	CacheBytes  int64 // Limit on decoded manifest files. Default 64 MiB.
	// WarmAge is the age below which a cold part can return to the disks, and so stays in the catalog.
	WarmAge    time.Duration
	Logger     *slog.Logger
	Thresholds Thresholds
}

// Thresholds select the parts to archive.
type Thresholds struct {
	SettleDelay  time.Duration // Default: settleDelay.
	MinPartCount int           // Of one tenant and day. Default: minPartCount.
}

// Archive writes, reads and deletes manifest files.
type Archive struct {
	options Options
	decoded *cache.Cache[model.PartID, []catalog.Part]
}

// New returns an Archive.
func New(options Options) *Archive {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	return &Archive{
		options: options,
		decoded: cache.New[model.PartID, []catalog.Part](cmp.Or(options.CacheBytes, defaultCacheBytes)),
	}
}

// Run archives parts and deletes expired manifest files while this node leads the catalog, until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	for admission.Sleep(ctx, passInterval) == nil {
		if !a.options.Catalog.IsLeader() {
			continue
		}
		if err := cmp.Or(a.archiveParts(ctx), a.splitManifests(ctx), a.deleteExpiredParts(ctx)); err != nil && ctx.Err() == nil {
			a.options.Logger.Warn("the archive pass failed", "error", err)
		}
	}
}

func (a *Archive) archiveParts(ctx context.Context) error {
	state := a.options.Catalog.State()
	leaseTime, delay := state.GetLeaseTime(), cmp.Or(a.options.Thresholds.SettleDelay, settleDelay)
	newestDay := model.FloorTime(state.GetRetentionTime()-int64(max(delay, a.options.WarmAge)), dayNanos)
	candidates := state.ListParts(func(part *catalog.Part) bool {
		return len(part.Segments) > 0 && part.Times.End <= newestDay && leaseTime-part.CreatedAt > delay
	})
	partsByGroup := map[catalog.ArchiveGroup][]*catalog.Part{}
	for _, part := range candidates {
		if group, isArchivable := state.FindArchiveGroup(part); isArchivable {
			partsByGroup[group] = append(partsByGroup[group], part)
		}
	}
	var files [][]*catalog.Part
	for _, parts := range partsByGroup {
		files = append(files, groupParts(parts, cmp.Or(a.options.Thresholds.MinPartCount, minPartCount))...)
	}
	for _, parts := range files {
		manifest, err := a.writeManifest(ctx, parts)
		if err != nil {
			return err
		}
		inputs := make([]catalog.Part, len(parts))
		for index, part := range parts {
			inputs[index] = *part
		}
		if err := a.options.Catalog.CommitArchive(ctx, inputs, manifest); err != nil {
			return err
		}
	}
	return nil
}

// writeManifest stores a manifest file, and returns its entry.
func (a *Archive) writeManifest(ctx context.Context, parts []*catalog.Part) (manifest catalog.Part, err error) {
	data, manifest := EncodeManifest(parts), DescribeManifest(parts)
	manifest.SizeBytes, manifest.Checksum = int64(len(data)), xxh3.Hash(data)
	manifest.Locations, err = a.options.Store.Put(ctx, data, model.Cold)
	return manifest, err
}

// splitManifests divides by signal the manifest files of earlier releases of which only some signals have expired, so
// that those expire like any other file.
func (a *Archive) splitManifests(ctx context.Context) (firstError error) {
	const maxSplitCount = 256 // So that a pass reaches its deletions.
	state := a.options.Catalog.State()
	expiry, retention := state.GetExpiry(time.Now().UnixNano()), state.GetRetention()
	manifests := state.ListParts(func(part *catalog.Part) bool {
		return part.Kind == catalog.Manifest && part.IsLive() && len(part.Segments) > 1 && !expiry.Includes(part) &&
			slices.ContainsFunc(part.Segments, func(segment model.Segment) bool {
				isShorter := retention.GetPeriods(segment.Tenant)[segment.Signal] < retention.GetPeriod(segment.Tenant)
				return isShorter && expiry.IncludesSegment(part, &segment)
			})
	})
	for index, splitCount := 0, 0; index < len(manifests) && splitCount < maxSplitCount && ctx.Err() == nil; index++ {
		if err := a.splitManifest(ctx, manifests[index]); err != nil { // A lost file must not keep the others.
			firstError = cmp.Or(firstError, err)
		} else {
			splitCount++
		}
	}
	return firstError
}

func (a *Archive) splitManifest(ctx context.Context, manifest *catalog.Part) error {
	listedParts, err := a.ListParts(ctx, manifest)
	if err != nil {
		return err
	}
	parts := make([]*catalog.Part, len(listedParts))
	for index := range parts {
		parts[index] = &listedParts[index]
	}
	command := catalog.SplitManifestCommand{Input: manifest.ID}
	for _, signalParts := range divideBySignal(parts) {
		output, err := a.writeManifest(ctx, signalParts)
		if err != nil {
			return err
		}
		command.Outputs = append(command.Outputs, output)
	}
	return a.options.Catalog.SplitManifest(ctx, command)
}

// deleteExpiredParts deletes the objects that expired manifest files list. The confirmation then turns each
// file into ordinary garbage, so an interrupted deletion can always read the list again.
func (a *Archive) deleteExpiredParts(ctx context.Context) error {
	expiredFiles := slices.DeleteFunc(a.options.Catalog.State().ListGarbage(), func(garbage catalog.Garbage) bool {
		return garbage.Manifest == nil
	})
	if len(expiredFiles) > 0 && a.options.WriteBackup != nil {
		if err := a.options.WriteBackup(ctx); err != nil {
			return err
		}
	}
	var readError error
	for _, garbage := range expiredFiles {
		parts, err := a.ListParts(ctx, garbage.Manifest)
		// After the accepted loss of the file, its objects are unlisted, and a sweep deletes them.
		if err != nil && !a.options.Store.IsLost(ctx, garbage.Manifest) { // It must not keep the objects of the others.
			readError = cmp.Or(readError, fmt.Errorf("read an expired manifest file; restore it, or accept its loss: %w", err))
			continue
		}
		deletions, _ := admission.NewGroup(ctx)
		deletions.SetLimit(requestConcurrency)
		for _, part := range parts {
			for _, location := range part.Locations {
				deletions.Go(func() error { return a.options.Store.DeleteObject(ctx, location.Copy) })
			}
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
		if err := a.options.Catalog.ConfirmDeleted(ctx, []model.CopyID{garbage.Copy}); err != nil {
			return err
		}
	}
	return readError
}

// ListParts returns the parts that a manifest file lists. The caller must not modify them.
func (a *Archive) ListParts(ctx context.Context, manifest *catalog.Part) ([]catalog.Part, error) {
	return a.decoded.GetOrCompute(ctx, manifest.ID, func(ctx context.Context) ([]catalog.Part, int64, error) {
		data, err := a.options.Store.ReadFile(ctx, manifest)
		if err != nil {
			return nil, 0, err
		}
		return DecodeManifest(data)
	})
}

// ExpandManifests replaces plan.Manifests by their selected parts. It fails if those exceed the memory of one request.
func (a *Archive) ExpandManifests(
	ctx context.Context, plan *catalog.Plan, isSelected func(manifest, listed *catalog.Part) bool,
) error {
	memory := admission.NewWorkingAccount(ctx)
	defer memory.Close()
	partsByManifest := make([][]catalog.PlannedPart, len(plan.Manifests))
	err := admission.ForEach(ctx, len(partsByManifest), requestConcurrency, func(ctx context.Context, index int) error {
		parts, err := a.ListParts(ctx, plan.Manifests[index])
		for partIndex := range parts {
			if part := &parts[partIndex]; isSelected(plan.Manifests[index], part) {
				// A pointer into parts would retain all entries of the file.
				partsByManifest[index] = append(partsByManifest[index], catalog.PlannedPart{Part: new(*part)})
			}
		}
		return cmp.Or(err, memory.Reserve(int64(len(partsByManifest[index]))*catalog.EntryBytes))
	})
	if err != nil {
		return err
	}
	for _, parts := range partsByManifest {
		plan.Parts = append(plan.Parts, parts...)
	}
	plan.Manifests = nil
	plan.SortParts()
	return nil
}
