// Package archive moves the catalog entries of old cold parts into manifest files in the object store, which
// keeps the catalog's size independent of the retention period.
package archive

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	manifestVersion = 1
	// MaxListedParts bounds the time to decode one manifest file during planning.
	MaxListedParts = 2048
	dayNanos       = int64(24 * time.Hour)
)

// The constructor cannot fail without options.
var decompressor, _ = zstd.NewReader(nil)

type manifestFile struct {
	Version uint32
	Parts   []catalog.Part
	// ImportedClusters, in a backup, are the clusters whose objects the writer has adopted.
	ImportedClusters []uint64 `cbor:",omitempty"`
}

// EncodeManifest returns the manifest file that lists parts. It writes the CBOR of a manifestFile one part at a time,
// because growing one buffer for a large backup pauses the process.
func EncodeManifest(parts []*catalog.Part, importedClusters ...uint64) []byte {
	const cborMapOfTwo, cborArrayType = 0xa2, 0x80
	mapHead, lastEntries := []byte{cborMapOfTwo}, slices.Concat(wire.Marshal("Version"), wire.Marshal(manifestVersion))
	if len(importedClusters) > 0 {
		mapHead[0]++
		lastEntries = slices.Concat(lastEntries, wire.Marshal("ImportedClusters"), wire.Marshal(importedClusters))
	}
	var file bytes.Buffer
	// These options are valid, and a write to a bytes.Buffer does not fail.
	compressor, _ := zstd.NewWriter(&file, zstd.WithEncoderConcurrency(1))
	arrayHead := wire.Marshal(len(parts))
	arrayHead[0] |= cborArrayType
	_, _ = compressor.Write(slices.Concat(mapHead, wire.Marshal("Parts"), arrayHead))
	for _, part := range parts {
		_, _ = compressor.Write(wire.Marshal(part))
	}
	_, _ = compressor.Write(lastEntries)
	_ = compressor.Close()
	return file.Bytes()
}

// DecodeManifest returns the listed parts and an estimate of their size in memory.
func DecodeManifest(data []byte) ([]catalog.Part, int64, error) {
	file, contentBytes, err := decodeFile(data)
	return file.Parts, 2 * contentBytes, err
}

// DecodeBackup returns the arguments of EncodeManifest.
func DecodeBackup(data []byte) (parts []catalog.Part, importedClusters []uint64, err error) {
	file, _, err := decodeFile(data)
	return file.Parts, file.ImportedClusters, err
}

func decodeFile(data []byte) (file manifestFile, contentBytes int64, err error) {
	content, err := decompressor.DecodeAll(data, nil)
	if err != nil {
		return manifestFile{}, 0, model.Errorf(model.CodeCorrupt, "decompress manifest file: %v", err)
	}
	if err := wire.Unmarshal(content, &file); err != nil {
		return manifestFile{}, 0, err
	}
	if file.Version != manifestVersion {
		return manifestFile{}, 0, model.Errorf(model.CodeCorrupt, "manifest file has version=%d, expected %d",
			file.Version, manifestVersion)
	}
	return file, int64(len(content)), nil
}

// DescribeManifest returns the catalog entry of a manifest file, with one segment per signal that covers its parts.
func DescribeManifest(parts []*catalog.Part) catalog.Part {
	var manifest catalog.Part
	for _, part := range parts {
		manifest.Listed.Bytes += part.SizeBytes
		manifest.Listed.Files++
		for _, segment := range part.Segments {
			index := slices.IndexFunc(manifest.Segments, func(mergedSegment model.Segment) bool {
				return mergedSegment.Tenant == segment.Tenant && mergedSegment.Signal == segment.Signal
			})
			if index < 0 {
				manifest.Segments = append(manifest.Segments, segment)
				continue
			}
			mergedSegment := &manifest.Segments[index]
			mergedSegment.Times = mergedSegment.Times.Union(segment.Times)
			mergedSegment.FirstService, mergedSegment.LastService = min(mergedSegment.FirstService,
				segment.FirstService), max(mergedSegment.LastService, segment.LastService)
			mergedSegment.RowCount += segment.RowCount
			mergedSegment.RawBytes += segment.RawBytes
		}
	}
	return manifest
}

// groupParts divides parts into the contents of manifest files: consecutive times of one tenant, signal and day.
// It omits the days with fewer than minDayPartCount parts.
func groupParts(parts []*catalog.Part, minDayPartCount int) [][]*catalog.Part {
	compareDays := func(a, b *catalog.Part) int {
		return cmp.Or(cmp.Compare(a.Segments[0].Tenant, b.Segments[0].Tenant),
			cmp.Compare(a.Times.Start/dayNanos, b.Times.Start/dayNanos))
	}
	slices.SortStableFunc(parts, func(a, b *catalog.Part) int {
		return cmp.Or(compareDays(a, b), cmp.Compare(a.Times.Start, b.Times.Start))
	})
	var groups [][]*catalog.Part
	for len(parts) > 0 {
		var day []*catalog.Part
		for first := parts[0]; len(parts) > 0 && compareDays(first, parts[0]) == 0; parts = parts[1:] {
			day = append(day, parts[0])
		}
		if len(day) >= minDayPartCount {
			for _, signalParts := range divideBySignal(day) {
				groups = slices.AppendSeq(groups, slices.Chunk(signalParts, MaxListedParts))
			}
		}
	}
	return groups
}

// divideBySignal returns the merged parts of each signal that has any, in their order.
func divideBySignal(parts []*catalog.Part) [][]*catalog.Part {
	groups := make([][]*catalog.Part, model.SignalCount)
	for _, part := range parts {
		signal := part.Segments[0].Signal
		groups[signal] = append(groups[signal], part)
	}
	return slices.DeleteFunc(groups, func(group []*catalog.Part) bool { return len(group) == 0 })
}
