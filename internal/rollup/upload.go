package rollup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// targetPackBytes is the size from which a pack gets no further file.
	targetPackBytes = 16 << 20
	// maxObsoletePackAge bounds the time for which a pack keeps a deleted file, whose cells can have expired.
	maxObsoletePackAge = 24 * time.Hour
	// maxIdleUploadInterval is the age at which an unchanged manifest is uploaded again.
	maxIdleUploadInterval = time.Hour
)

// pack is an object that concatenates files, so that a checkpoint takes few requests however many partitions it has.
type pack struct {
	Key       string           `cbor:"1,keyasint"`
	SizeBytes int64            `cbor:"2,keyasint"`
	LeaseTime time.Duration    `cbor:"3,keyasint"` // Of the upload.
	Offsets   map[uint64]int64 `cbor:"4,keyasint"` // By file ID.
}

// uploader mirrors the checkpoints of a node under its own prefix of the bucket.
type uploader struct {
	*replicaSet
	checkpoints *checkpointer

	turn        *semaphore.Weighted // Held during an upload. It guards the following fields.
	packs       []pack              // Those that a manifest can refer to.
	lastEntry   catalog.RollupManifest
	lastContent []byte // See encodeContent.
	lastSweep   foreignSweep
}

// uploadCheckpoint uploads the new files and the manifest of the last checkpoint, commits that, and deletes the objects
// that it makes obsolete.
func (u *uploader) uploadCheckpoint(ctx context.Context) error {
	if u.options.Bucket == nil || u.options.Catalog.State().GetClusterVersion() < model.Version050 {
		return nil
	}
	if err := u.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.turn.Release(1)
	return u.uploadLocked(ctx, false)
}

// uploadLocked with isPurge keeps no deleted file in a pack, and no older manifest.
func (u *uploader) uploadLocked(ctx context.Context, isPurge bool) error {
	state := u.options.Catalog.State()
	ctx, request := admission.Start(ctx, admission.ColdMove, "")
	defer request.Finish()
	references := u.directory.OpenReferences()
	defer references.Close()
	next, files := u.checkpoints.exportManifest(references)
	if !isPurge && (len(next.Replicas) == 0 || len(files) == 0 && len(state.ListRollupManifests()) == 0) {
		return nil
	}
	content := next.encodeContent()
	if isPurge || !bytes.Equal(content, u.lastContent) || state.GetLeaseTime()-u.lastEntry.LeaseTime > maxIdleUploadInterval {
		if err := u.uploadFiles(ctx, files, isPurge); err != nil {
			return err
		}
		if err := u.commitManifest(ctx, next, isPurge); err != nil {
			return err
		}
		u.lastContent = content
	}
	return errors.Join(u.sweepOwnObjects(ctx), u.sweepForeignObjects(ctx))
}

// exportManifest returns what a downloader needs of the last manifest, and its files, which it adds to references.
func (c *checkpointer) exportManifest(references *segment.References) (exported manifest, files segment.List) {
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	if c.lastManifest == nil {
		return exported, nil
	}
	exported = manifest{Version: formatVersion, Node: c.self.ID, Floors: c.lastManifest.Floors}
	for _, state := range c.lastManifest.Replicas {
		if !state.Position.MergesServers {
			continue
		}
		state.Gaps, state.Unchecked = state.Gaps.Add(state.Unchecked.listGaps()...), nil
		state.Changes, state.Counters = shortenChanges(state.Changes), storedCounters{}
		exported.Replicas = append(exported.Replicas, state)
		for _, file := range state.Files {
			files = append(files, c.directory.GetSegment(file))
		}
	}
	references.Add(files)
	return exported, files
}

func shortenChanges(byTenant map[string][]change) map[string][]change {
	const maxChangeCount = 64
	shortened := map[string][]change{}
	for tenant, changes := range byTenant {
		for changes = slices.Clone(changes); len(changes) > maxChangeCount; {
			changes = halveChanges(changes)
		}
		shortened[tenant] = changes
	}
	return shortened
}

// encodeContent returns equal results for manifests that differ only by epochs without log entries.
func (m *manifest) encodeContent() (content []byte) {
	for _, state := range m.Replicas {
		content = append(content, wire.Marshal([]any{state.Partition, state.Position.Cuts, state.Gaps})...)
		for _, file := range state.Files {
			content = binary.LittleEndian.AppendUint64(content, file.FileID)
		}
	}
	return content
}

// uploadFiles makes u.packs contain files. After a failure, the next call keeps the packs that were written.
func (u *uploader) uploadFiles(ctx context.Context, files segment.List, isPurge bool) error {
	if entries := u.listOwnManifests(); u.packs == nil && u.lastEntry.Key == "" && len(entries) > 0 {
		previous, err := u.fetchManifest(ctx, entries[0]) // Of the previous process.
		if err != nil {
			return err
		}
		u.packs = previous.Packs
	}
	for remaining := u.dropSparsePacks(files, isPurge); len(remaining) > 0; {
		count, sizeBytes := 0, int64(0)
		for ; count < len(remaining) && sizeBytes < targetPackBytes; count++ {
			sizeBytes += remaining[count].SizeBytes
		}
		err := admission.UseMemory(ctx, 2*sizeBytes, func(ctx context.Context) error {
			return u.uploadPack(ctx, remaining[:count], sizeBytes)
		})
		if err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	return nil
}

// dropSparsePacks forgets the packs of which files are less than half, or after maxObsoletePackAge less than all. It
// returns the files that the other packs lack.
func (u *uploader) dropSparsePacks(files segment.List, isPurge bool) segment.List {
	unpackedSizes, leaseTime := map[uint64]int64{}, u.options.Catalog.State().GetLeaseTime()
	for _, file := range files {
		unpackedSizes[file.FileID] = file.SizeBytes
	}
	u.packs = slices.DeleteFunc(u.packs, func(candidate pack) bool {
		var liveBytes int64
		for fileID := range candidate.Offsets {
			liveBytes += unpackedSizes[fileID]
		}
		return 2*liveBytes < candidate.SizeBytes ||
			liveBytes < candidate.SizeBytes && (isPurge || leaseTime-candidate.LeaseTime > maxObsoletePackAge)
	})
	for _, keptPack := range u.packs {
		for fileID := range keptPack.Offsets {
			delete(unpackedSizes, fileID)
		}
	}
	return slices.DeleteFunc(slices.Clone(files), func(file *segment.Segment) bool { return unpackedSizes[file.FileID] == 0 })
}

func (u *uploader) uploadPack(ctx context.Context, files segment.List, sizeBytes int64) error {
	added := pack{SizeBytes: sizeBytes, LeaseTime: u.options.Catalog.State().GetLeaseTime(), Offsets: map[uint64]int64{}}
	var err error
	data := make([]byte, 0, sizeBytes)
	for _, file := range files {
		fileData, readErr := file.ReadFile()
		if damage, isDamaged := errors.AsType[*segment.DamageError](readErr); isDamaged {
			u.dropFileByID(damage)
		}
		added.Offsets[file.FileID] = int64(len(data))
		data, err = append(data, fileData...), cmp.Or(err, readErr)
	}
	if err != nil {
		return err
	}
	if added.Key, err = u.writeObject(ctx, ".pack", data); err == nil {
		u.packs = append(u.packs, added)
	}
	return err
}

// dropFileByID turns a file of exportManifest into gaps, so that the next checkpoint can be uploaded.
func (u *uploader) dropFileByID(damage *segment.DamageError) {
	for _, r := range u.listReplicas() {
		for _, file := range r.getNewestView().segments {
			if file.FileID == damage.Segment.FileID {
				u.dropDamagedFile(r, &segment.DamageError{Segment: file, Cause: damage.Cause})
			}
		}
	}
}

func (u *uploader) writeObject(ctx context.Context, suffix string, data []byte) (key string, err error) {
	key = u.getNodePrefix(u.self.ID) + rand.Text() + suffix
	if err = u.options.Bucket.WriteObject(ctx, key, data); err == nil {
		u.metrics.uploadedBytes.Add(float64(len(data)))
	}
	return key, err
}

func (u *uploader) commitManifest(ctx context.Context, next manifest, isPurge bool) error {
	next.Packs = u.packs
	data, state := appendChecksum(wire.Marshal(next)), u.options.Catalog.State()
	key, err := u.writeObject(ctx, ".manifest", data)
	if err != nil {
		return err
	}
	entry := catalog.RollupManifest{
		Key: key, SizeBytes: int64(len(data)), Node: u.self.ID, LeaseTime: state.GetLeaseTime(),
		Scores: map[uint16]time.Duration{},
	}
	for _, uploaded := range next.Replicas {
		entry.Scores[uint16(uploaded.Partition)] = uploaded.Position.LeaseTime - u.measureGaps(uploaded.Gaps)
	}
	command := catalog.RollupsCommand{Added: entry, RemovedKeys: listSupersededManifests(state, entry)}
	if isPurge {
		command.RemovedKeys = append(command.RemovedKeys, u.listPurgedManifests(state)...)
	}
	if err = u.options.Catalog.UpdateRollups(ctx, command); err == nil {
		u.lastEntry = entry
	}
	return err
}

// measureGaps returns the length of the times in which all services of some tenant have a gap.
func (u *uploader) measureGaps(gaps segment.Regions) time.Duration {
	var times segment.TimeSet
	for gap := range u.iteratePartitionGaps(gaps) {
		times = times.Union(gap.Times)
	}
	var totalNanos uint64
	for _, gapTimes := range times {
		totalNanos += uint64(gapTimes.End - gapTimes.Start)
	}
	return time.Duration(min(totalNanos, math.MaxInt64))
}
