package segment

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"sort"
	"unsafe"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// fileIndex locates the entries of a file. They stay encoded, at a tenth of their decoded size.
type fileIndex struct {
	names    []string // Of tenants and services.
	sections []section
}

// section is the adjacent entries of one tenant, layer and chunk.
type section struct {
	entryKey // Without a service.
	offset   int64
	encoded  []byte
}

func encodeIndex(entries []entry) []byte {
	numbers := map[string]uint64{}
	for index := range entries {
		numbers[entries[index].tenant], numbers[entries[index].service] = 0, 0
	}
	indexData := binary.AppendUvarint(nil, uint64(len(numbers)))
	for number, name := range slices.Sorted(maps.Keys(numbers)) {
		numbers[name], indexData = uint64(number), wire.AppendBytes(indexData, name)
	}
	for len(entries) > 0 {
		var list []byte
		first, stepNanos, sizeBytes := entries[0], entries[0].layer.GetStepNanos(), 0
		for ; len(entries) > 0 && entries[0].hasSectionOf(&first.entryKey); entries = entries[1:] {
			times, data := entries[0].times, entries[0].data
			list = wire.AppendUvarints(list, numbers[entries[0].service],
				uint64((times.Start-first.chunkStart)/stepNanos), uint64((times.End-first.chunkStart)/stepNanos))
			list = binary.AppendUvarint(list, uint64(len(data)))
			list = binary.LittleEndian.AppendUint32(list, crc32.Checksum(data, checksumTable))
			sizeBytes += len(data)
		}
		indexData = wire.AppendUvarints(indexData, numbers[first.tenant], uint64(first.layer), uint64(sizeBytes))
		indexData = wire.AppendBytes(binary.AppendVarint(indexData, first.chunkStart/first.layer.getChunkNanos()), list)
	}
	return indexData
}

func (k *entryKey) hasSectionOf(other *entryKey) bool {
	return k.layer == other.layer && k.chunkStart == other.chunkStart && k.tenant == other.tenant
}

// decodeIndex parses a verified result of encodeIndex, which it retains.
func decodeIndex(indexData []byte) (index fileIndex, err error) {
	reader := wire.NewReader(indexData)
	index.names = make([]string, reader.ReadCount())
	for number := range index.names {
		index.names[number] = reader.ReadString()
	}
	for offset := int64(0); len(reader.Remaining()) > 0; {
		next := section{offset: offset}
		next.tenant, next.layer = index.names[reader.ReadUvarint()], Layer(reader.ReadUvarint())
		offset += int64(reader.ReadUvarint())
		next.chunkStart, next.encoded = reader.ReadVarint()*next.layer.getChunkNanos(), reader.ReadBytes()
		index.sections = append(index.sections, next)
	}
	return index, reader.Err()
}

// getSizeBytes omits the encoded index.
func (x *fileIndex) getSizeBytes() int64 {
	const nameBytes = 48
	return int64(nameBytes*len(x.names) + int(unsafe.Sizeof(section{}))*cap(x.sections))
}

// appendSelectedEntries appends the entries that overlap selector, without their data.
func (x *fileIndex) appendSelectedEntries(selectedEntries []entry, selector Selector) []entry {
	first := entryKey{tenant: selector.Tenant, layer: selector.Layer}
	first.chunkStart = model.FloorTime(selector.Times.Start, selector.Layer.getChunkNanos())
	sections := x.sections[sort.Search(len(x.sections), func(index int) bool {
		return compareKeys(&x.sections[index].entryKey, &first) >= 0
	}):]
	for index := range sections {
		next := &sections[index]
		if next.layer != first.layer || next.chunkStart >= selector.Times.End || next.tenant != first.tenant {
			break
		}
		selectedEntries = x.appendEntries(selectedEntries, next, selector)
	}
	return selectedEntries
}

// appendEntries appends the entries of source that have the service and overlap the times of selector.
func (x *fileIndex) appendEntries(selectedEntries []entry, source *section, selector Selector) []entry {
	reader, stepNanos := wire.NewReader(source.encoded), source.layer.GetStepNanos()
	next := entry{entryKey: source.entryKey, offset: source.offset}
	for ; len(reader.Remaining()) > 0; next.offset += int64(next.sizeBytes) {
		next.service = x.names[reader.ReadUvarint()]
		next.times.Start = next.chunkStart + int64(reader.ReadUvarint())*stepNanos
		next.times.End = next.chunkStart + int64(reader.ReadUvarint())*stepNanos
		next.sizeBytes, next.checksum = uint32(reader.ReadUvarint()), binary.LittleEndian.Uint32(reader.ReadFixed(4))
		if selector.matchEntry(&next) {
			selectedEntries = append(selectedEntries, next)
		}
	}
	return selectedEntries
}

// listEntries returns all entries, without their data.
func (x *fileIndex) listEntries() (entries []entry) {
	for index := range x.sections {
		entries = x.appendEntries(entries, &x.sections[index], Selector{Times: model.AllTime})
	}
	return entries
}
