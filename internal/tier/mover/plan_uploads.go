package mover

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	// uploadBytesPerNodeSecond limits the uploads after a bucket outage or an upgrade. It is about six times a node's
	// share of the merged bytes at full load.
	uploadBytesPerNodeSecond = 32 << 20
	// After maxUploadFailures in a row, one upload at a time probes the bucket, every uploadProbePolls poll intervals.
	// Each failure leaves garbage in the catalog until the bucket works again.
	maxUploadFailures = 8
	uploadProbePolls  = 10
	// An older part, or any while the cluster catches up, gets its third file within Options.RebalanceBytesPerSecond.
	maxUrgentThirdFileAge = time.Hour
)

// planThirdFiles gives the parts without an object a third file, from the newest. It leaves a part to its upload while
// uploads succeed, or else an upgrade would copy all parts.
func (p *pass) planThirdFiles(diskParts []*catalog.Part) {
	unplacedCount, isBusy, isSpare := 0, p.isCatchingUp(), p.thirdFilePolicy == bucket.SpareThirdFile
	canUpload := p.bucket.IsWriteThrough() && p.uploadFailure.count == 0
	for _, entry := range slices.Backward(diskParts) {
		if entry.HasObject() || entry.IsMerged || (entry.AwaitsUpload() && canUpload) ||
			p.chooseLogRelease(entry) != releaseByFiles {
			continue
		}
		files, cause := p.classifyFiles(entry), reasonRepair
		maxLoad, isOptional := placer.EvictionFraction+placer.OutageMarginFraction, isSpare && !entry.IsInLog
		if entry.IsInLog { // The logs of its shard grow until it has the file.
			maxLoad = disk.FullFraction
		} else if isSpare || isBusy || p.leaseTime-entry.CreatedAt > maxUrgentThirdFileAge {
			cause = reasonRefill
		}
		if files.durableCount != placer.MinFileCount || files.drainingCount > 0 {
			continue
		}
		if !isOptional {
			p.backlogBytes[cause] += entry.SizeBytes
		}
		if unplacedCount >= maxUnplacedRefills {
			continue
		}
		request := p.newRequest(entry, entry.GetTier(), maxLoad)
		request.Kept, request.OptionalCount, request.IsOptionalSpare = files.listRetained(), 1, isOptional
		plannedMove := p.completeRequest(entry, request)
		if plannedMove == nil || len(plannedMove.Targets) == 0 || !p.startMove(cause, plannedMove) {
			unplacedCount++
		}
	}
}

// planUploads adds the objects of logged flushes, and then the other missing ones, from the part that was committed last.
// Those of the restore point come first, because no backup lists the others yet.
func (p *pass) planUploads(diskParts []*catalog.Part) {
	if !p.bucket.IsWriteThrough() {
		return
	}
	point, partsBySide := p.Catalog.State().GetRestorePoint(), map[bool][]*catalog.Part{}
	uploadsFlushes := point.HasWaited(catalog.FlushUploadDelay, p.leaseTime)
	// A running merge usually commits first, with the objects of its outputs, and the upload of its inputs then fails.
	awaitsMerges := !point.HasWaited(catalog.FlushUploadDelay*3/2, p.leaseTime) && !p.isCatchingUp()
	var loggedFlushes []*catalog.Part
	for _, entry := range slices.Backward(diskParts) {
		// A batch index needs its object no sooner than the rows of its flush, and its shard often merges it before.
		// The object also repairs one that lacks a required file.
		isNewIndex := entry.Kind == catalog.BatchIndex && !point.Includes(entry) &&
			p.leaseTime-entry.CreatedAt < min(p.options.MergeDelay, catalog.FlushUploadDelay) &&
			(p.thirdFilePolicy != bucket.RequiredThirdFile || p.classifyFiles(entry).durableCount >= catalog.MaxFileCount)
		isBeingReplaced := awaitsMerges && p.running[partKey{id: entry.ID}] != nil
		if entry.AwaitsUpload() && !isNewIndex || uploadsFlushes && point.AwaitsObject(entry) && !isBeingReplaced {
			partsBySide[point.Includes(entry)] = append(partsBySide[point.Includes(entry)], entry)
		} else if p.chooseLogRelease(entry) == releaseByUpload && !isBeingReplaced {
			loggedFlushes = append(loggedFlushes, entry)
		}
	}
	slices.Reverse(loggedFlushes)
	p.planLoggedUploads(loggedFlushes)
	for _, entry := range slices.Concat(partsBySide[true], partsBySide[false]) {
		p.backlogBytes[reasonUpload] += entry.SizeBytes
		p.startUpload(entry)
	}
}

// startUpload reports whether the move has started. It also drops the files that the object makes superfluous, which saves
// a second verification.
func (p *pass) startUpload(entry *catalog.Part) bool {
	if !p.canStartUpload() {
		return false
	}
	keptFiles, files := entry.Locations, p.classifyFiles(entry)
	if files.retainedCount == len(keptFiles) && !slices.ContainsFunc(keptFiles, p.isFileDown) {
		keptFiles = p.selectBestFiles(files.listRetained(), placer.GetFileCountWithObject(entry.Kind, entry.GetTier()))
	}
	return p.startMove(reasonUpload, newMoveToObject(entry, keptFiles))
}

func (p *pass) canStartUpload() bool {
	class := jobClass{reason: reasonUpload, usesBucket: true}
	if p.uploadFailure.count >= maxUploadFailures {
		return p.runningJobs[class] == 0 && p.startTime.After(p.uploadFailure.retryTime)
	}
	return p.hasCapacity(class) && !p.isBudgetExhausted(reasonUpload)
}

func (p *planner) recordUploadLocked(err error) {
	if err == nil {
		p.uploadFailure = failure{}
	} else {
		p.uploadFailure.count++
		p.uploadFailure.retryTime = time.Now().Add(uploadProbePolls * p.options.PollInterval)
	}
}
