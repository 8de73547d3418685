package mover

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
)

const (
	// The scrub's period is shorter than ObjectScrubInterval by 1/scrubSlackDivisor, which absorbs delays.
	scrubSlackDivisor = 8
	// maxScrubOverlap is how far a node goes back when its share changes, so that it covers what another has left.
	maxScrubOverlap = time.Hour
	// scrubCatchUpFactor is the ratio of the scrub's highest rate to the one that it needs on average.
	scrubCatchUpFactor = 4
	// lookupSampleCount is the number of objects of its own files that a node looks up in each round.
	lookupSampleCount    = 8
	maxDamagedObjects    = 1024
	scrubProgressVersion = 1
)

// scrubbedObject is an object and its expected contents.
type scrubbedObject struct {
	disk.Identity
	Owner model.PartID // The catalog entry that keeps it alive: its own, or that of a manifest file.
}

// scrubProgress is the contents of Options.ObjectScrubPath, in JSON.
type scrubProgress struct {
	Version int
	Cursor  time.Duration // The node has verified the objects that were due up to this reading of the lease clock.
	Damaged map[model.CopyID]scrubbedObject
}

// objectScrubber looks up each object once per ObjectScrubInterval, and reads a random sample of them completely. A hash
// gives each catalog entry its node and its time on the lease clock. A node resumes after a restart or an outage where it
// stopped.
type objectScrubber struct {
	*Mover
	members         []model.NodeID // Those that share the objects.
	sampledFraction float64        // The probability that a due object is read.
	// isRestoring is true from a missing object of a local file until a round has found those of all local files.
	isRestoring atomic.Bool

	mutex    sync.Mutex // Guards the changes of progress, and its reads by other goroutines.
	progress scrubProgress
}

func (s *objectScrubber) getSlack() time.Duration {
	return s.options.ObjectScrubInterval / scrubSlackDivisor
}

func (s *objectScrubber) run(ctx context.Context) {
	if s.bucket.Client == nil {
		return
	}
	leaseTime := s.Catalog.State().GetLeaseTime()
	progress := scrubProgress{Version: scrubProgressVersion, Cursor: leaseTime - min(s.getSlack(), maxScrubOverlap)}
	var saved scrubProgress
	if data, err := os.ReadFile(s.options.ObjectScrubPath); err == nil && json.Unmarshal(data, &saved) == nil &&
		saved.Version == scrubProgressVersion && saved.Cursor <= leaseTime {
		progress = saved
	}
	if progress.Damaged == nil {
		progress.Damaged = map[model.CopyID]scrubbedObject{}
	}
	s.updateProgress(func() { s.progress = progress })
	s.repeat(ctx, min(s.options.ScrubInterval, max(s.getSlack()/4, s.options.PollInterval)), "scrub objects", s.scrub)
}

// updateProgress calls update and saves the result. A lost file only skips or repeats some objects.
func (s *objectScrubber) updateProgress(update func()) {
	s.mutex.Lock()
	update()
	s.mutex.Unlock()
	if path := s.options.ObjectScrubPath; path != "" {
		data, _ := json.Marshal(s.progress) // Every field has an encoding.
		if os.WriteFile(path+".tmp", data, 0o600) == nil {
			_ = os.Rename(path+".tmp", path)
		}
	}
}

func (s *objectScrubber) listMembers() (members []model.NodeID) {
	for _, node := range s.Catalog.State().ListNodes() {
		if !node.Lost && node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 {
			members = append(members, node.ID)
		}
	}
	return members
}

func hashCopyID(id model.CopyID, seed uint64) uint64 {
	var key [8]byte
	binary.LittleEndian.PutUint64(key[:], uint64(id))
	return xxh3.HashSeed(key[:], seed)
}

func (s *objectScrubber) isAssigned(id model.CopyID) bool {
	return len(s.members) > 0 && s.NodeID == slices.MaxFunc(s.members, func(left, right model.NodeID) int {
		return cmp.Compare(hashCopyID(id, uint64(left)), hashCopyID(id, uint64(right)))
	})
}

// scrub verifies the objects that have become due. It stops at an outage of the object store.
func (s *objectScrubber) scrub(ctx context.Context) error {
	state, period := s.Catalog.State(), s.options.ObjectScrubInterval-s.getSlack()
	start, end, members := s.progress.Cursor, state.GetLeaseTime(), s.listMembers()
	if s.members != nil && !slices.Equal(members, s.members) {
		start -= min(s.getSlack(), maxScrubOverlap)
	}
	start, s.members = max(start, end-period, 0), members
	s.updateProgress(func() { s.progress.Cursor = start })
	getDueTime := func(entry *catalog.Part) time.Duration {
		offset := time.Duration(hashCopyID(bucket.GetObjectID(entry), 0) % uint64(period))
		return start + period - (start%period+offset)%period
	}
	var totalBytes int64
	dueParts := state.ListParts(func(entry *catalog.Part) bool {
		if !entry.HasObject() {
			return false
		}
		totalBytes += entry.SizeBytes + entry.Listed.Bytes
		return getDueTime(entry) <= end && s.isAssigned(bucket.GetObjectID(entry))
	})
	slices.SortFunc(dueParts, func(left, right *catalog.Part) int {
		return cmp.Compare(getDueTime(left), getDueTime(right))
	})
	s.sampledFraction = float64(s.options.ObjectScrubBytesPerSecond) * float64(len(members)) * period.Seconds() /
		float64(max(totalBytes, 1))
	if err := s.restoreMissingObjects(ctx); err != nil {
		return err
	}
	if err := s.scrubSuspects(ctx); err != nil {
		return err
	}
	for _, entry := range dueParts {
		s.updateProgress(func() { s.progress.Cursor = getDueTime(entry) - 1 })
		if err := s.scrubEntry(ctx, entry); err != nil {
			return err
		}
	}
	s.updateProgress(func() { s.progress.Cursor = end })
	return nil
}

// scrubSuspects verifies the objects that reads have failed on, and a damaged one, which may have been restored.
func (s *objectScrubber) scrubSuspects(ctx context.Context) error {
	for _, entry := range s.bucket.TakeQueuedVerifications() {
		if _, isKnown := s.progress.Damaged[bucket.GetObjectID(entry)]; isKnown {
			continue
		}
		if err := s.scrubObject(ctx, identifyObject(entry, s.findOwner(ctx, entry))); err != nil {
			return err
		}
	}
	// After a success, more objects are likely to be restored.
	damagedObjects := slices.Collect(maps.Values(s.progress.Damaged))
	for _, index := range rand.Perm(len(damagedObjects)) {
		err := s.scrubObject(ctx, damagedObjects[index])
		if _, isDamaged := s.progress.Damaged[damagedObjects[index].Copy]; err != nil || isDamaged {
			return err
		}
	}
	return nil
}

func identifyObject(entry *catalog.Part, owner model.PartID) scrubbedObject {
	object, _ := entry.GetObject()
	return scrubbedObject{disk.IdentifyCopy(entry, object), owner}
}

// findOwner returns the ID of the manifest file that lists entry, or else that of entry.
func (s *objectScrubber) findOwner(ctx context.Context, entry *catalog.Part) model.PartID {
	state := s.Catalog.State()
	if state.GetPart(entry.ID) != nil {
		return entry.ID
	}
	for _, manifest := range state.ListParts(func(other *catalog.Part) bool {
		return other.Kind == catalog.Manifest && other.Times.Overlaps(entry.Times)
	}) {
		listedParts, _ := s.store.ListManifestParts(ctx, manifest) // Without its owner, the object awaits the scrub.
		if slices.ContainsFunc(listedParts, func(listed catalog.Part) bool { return listed.ID == entry.ID }) {
			return manifest.ID
		}
	}
	return entry.ID
}

// scrubEntry checks the object of a catalog entry and, for a manifest file, those of the parts that it lists.
func (s *objectScrubber) scrubEntry(ctx context.Context, entry *catalog.Part) error {
	err := s.checkDueObject(ctx, identifyObject(entry, entry.ID))
	_, isDamaged := s.progress.Damaged[bucket.GetObjectID(entry)]
	if err != nil || isDamaged || entry.Kind != catalog.Manifest || s.Catalog.State().GetPart(entry.ID) == nil {
		return err
	}
	listedParts, err := s.store.ListManifestParts(ctx, entry)
	for index := 0; index < len(listedParts) && err == nil; index++ {
		err = s.checkDueObject(ctx, identifyObject(&listedParts[index], entry.ID))
	}
	return err
}

// checkDueObject calls scrubObject if object is in the sample, or if a lookup does not find it with its size.
func (s *objectScrubber) checkDueObject(ctx context.Context, object scrubbedObject) error {
	if err := s.waitWhileBehind(ctx); err != nil {
		return err
	}
	if rand.Float64() >= s.sampledFraction {
		exists, err := s.bucket.Client.HasObject(ctx, bucket.GetObjectKey(object.Copy), object.SizeBytes)
		if err == nil && exists {
			return nil
		}
	}
	return s.scrubObject(ctx, object)
}

// restoreMissingObjects looks up the objects of a few of this node's files. If one is missing, many can be, as after the
// loss of the bucket, so it then looks up all of them while the files still exist.
func (s *objectScrubber) restoreMissingObjects(ctx context.Context) error {
	parts := slices.DeleteFunc(s.Catalog.State().ListPartsOnNode(s.NodeID), func(entry *catalog.Part) bool {
		return !entry.IsLive() || !entry.HasObject()
	})
	rand.Shuffle(len(parts), func(left, right int) { parts[left], parts[right] = parts[right], parts[left] })
	var hasMissingObject atomic.Bool
	for batch := range slices.Chunk(parts, lookupSampleCount) {
		err := admission.ForEach(ctx, len(batch), len(batch), func(ctx context.Context, index int) error {
			object := identifyObject(batch[index], batch[index].ID)
			exists, err := s.bucket.Client.HasObject(ctx, bucket.GetObjectKey(object.Copy), object.SizeBytes)
			if err != nil || exists {
				return err
			}
			if !hasMissingObject.Load() { // A new object can get a 404 even after it has been read back.
				if damage, err := s.findDamage(ctx, object); damage == nil {
					return err
				}
			}
			hasMissingObject.Store(true)
			s.isRestoring.Store(true)
			if !s.restoreFromFile(ctx, object, objstore.ErrMissing) {
				s.bucket.QueueObjectVerification(batch[index])
				return s.store.CheckBucket(ctx)
			}
			return nil
		})
		if err != nil || !s.isRestoring.Load() {
			return err
		}
	}
	s.isRestoring.Store(hasMissingObject.Load())
	return nil
}

// restoreFromFile reports whether a file of the same part has replaced a damaged object.
func (s *objectScrubber) restoreFromFile(ctx context.Context, object scrubbedObject, damage error) bool {
	state := s.Catalog.State()
	entry := state.GetPart(object.Owner)
	if entry == nil || state.IsReadFromObject(entry) {
		return false
	}
	ctx, request := admission.Start(ctx, admission.ColdMove, "")
	defer request.Finish()
	err := admission.UseMemory(ctx, entry.SizeBytes, func(ctx context.Context) error {
		return s.restoreObject(ctx, entry, damage)
	})
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot restore an object from a file", "part", entry.ID, "error", err)
	}
	return err == nil
}

// scrubObject reads an object, restores it if necessary and possible, and records whether it remains damaged. It fails
// only if the object store does.
func (s *objectScrubber) scrubObject(ctx context.Context, object scrubbedObject) error {
	isReferenced := func() bool { return s.Catalog.State().GetPart(object.Owner) != nil }
	var damage error
	key, deadline := bucket.GetObjectKey(object.Copy), time.Now()
	if isReferenced() {
		if err := s.store.CheckBucket(ctx); err != nil {
			return err
		}
		bytesPerSecond := float64(scrubCatchUpFactor * s.options.ObjectScrubBytesPerSecond)
		deadline = deadline.Add(time.Duration(float64(object.SizeBytes) / bytesPerSecond * float64(time.Second)))
		var err error
		if damage, err = s.findDamage(ctx, object); err != nil {
			return err
		}
		s.metrics.scrubbedBytes.Add(float64(object.SizeBytes))
		if damage != nil && (s.restoreFromFile(ctx, object, damage) || s.restoreFromVersion(ctx, object.Identity)) {
			damage = nil
		}
	}
	_, wasDamaged := s.progress.Damaged[object.Copy]
	switch isDamaged := damage != nil && isReferenced(); {
	case isDamaged && !wasDamaged:
		s.metrics.damagedObjects.Inc()
		s.Logger.Error("an object is missing or corrupt, and has no other copy; restore it in the bucket",
			"key", key, "catalog_entry", object.Owner, "damage", damage)
		if len(s.progress.Damaged) < maxDamagedObjects {
			s.updateProgress(func() { s.progress.Damaged[object.Copy] = object })
		}
	case wasDamaged && !isDamaged:
		s.updateProgress(func() { delete(s.progress.Damaged, object.Copy) })
	}
	return admission.Sleep(ctx, time.Until(deadline))
}

// findDamage returns err for an outage. A store that serves the markers can still refuse a single object, as after a
// lifecycle rule has archived it.
func (s *objectScrubber) findDamage(ctx context.Context, object scrubbedObject) (damage, err error) {
	for range 2 {
		damage = s.bucket.Client.Verify(ctx, bucket.GetObjectKey(object.Copy), object.SizeBytes, object.Checksum)
		if damage == nil || isObjectDamage(damage) {
			break
		}
		if err := s.bucket.Client.VerifyMarkers(ctx, s.bucket.ListMarkerKeys()); err != nil {
			return nil, err
		}
	}
	return damage, nil
}

// getStatus returns the keys of the damaged objects, and the scrub's delay if that exceeds its slack and an hour.
func (s *objectScrubber) getStatus() (damagedKeys []string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.Catalog.State()
	for id, object := range s.progress.Damaged {
		if state.GetPart(object.Owner) != nil {
			damagedKeys = append(damagedKeys, bucket.GetObjectKey(id))
		}
	}
	delay = state.GetLeaseTime() - s.progress.Cursor
	if s.progress.Version == 0 || delay <= max(s.getSlack(), time.Hour) {
		delay = 0
	}
	return damagedKeys, delay
}
