package catalog

import (
	"encoding/binary"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// usualPackedPartBytes is the size of a part with one segment and two copies.
const usualPackedPartBytes = 128

// packParts returns the encoding of docs/formats/catalog.md. Parts are nearly all of a checkpoint, and CBOR with field
// names takes three times the space and ten times the CPU time.
func packParts(parts *partTree) []byte {
	buffer := make([]byte, 0, parts.Len()*usualPackedPartBytes)
	var previousID model.PartID
	for id, part := range parts.Scan {
		buffer, previousID = appendPart(binary.AppendUvarint(buffer, uint64(id-previousID)), part), id
	}
	return buffer
}

// packPartList is packParts for parts in any order. The differences of their IDs wrap around.
func packPartList(parts []Part) (buffer []byte) {
	var previousID model.PartID
	for index := range parts {
		part := &parts[index]
		buffer, previousID = appendPart(binary.AppendUvarint(buffer, uint64(part.ID-previousID)), part), part.ID
	}
	return buffer
}

// unpackParts calls add for each part, in the order of packedData.
func unpackParts(packedData []byte, version uint32, add func(*Part)) error {
	reader := wire.NewReader(packedData)
	names := nameTable{}
	for id := model.PartID(0); len(reader.Remaining()) > 0; {
		id += model.PartID(reader.ReadUvarint())
		part := readPart(&reader, id, names)
		if version >= 3 {
			readVisibility(&reader, part)
		}
		if reader.Err() == nil {
			add(part)
		}
	}
	return reader.Err()
}

func appendTimes(buffer []byte, times model.TimeRange, baseTime int64) []byte {
	return binary.AppendVarint(binary.AppendVarint(buffer, times.Start-baseTime), times.End-times.Start)
}

func readTimes(reader *wire.Reader, baseTime int64) model.TimeRange {
	start := baseTime + reader.ReadVarint()
	return model.TimeRange{Start: start, End: start + reader.ReadVarint()}
}

func appendPart(buffer []byte, part *Part) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(part.Kind), uint64(part.Level), uint64(part.Log.Shard),
		part.Log.After, part.Log.Through,
		uint64(part.SizeBytes), uint64(part.TailBytes), uint64(part.Listed.Bytes), uint64(part.Listed.Files),
		uint64(part.BeginEpoch), uint64(part.EndEpoch), uint64(part.CreatedAt))
	buffer = appendTimes(binary.LittleEndian.AppendUint64(buffer, part.Checksum), part.Times, 0)
	buffer = binary.AppendUvarint(buffer, uint64(len(part.Segments)))
	for index := range part.Segments {
		segment := &part.Segments[index]
		buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, segment.Tenant), segment.FirstService),
			segment.LastService)
		buffer = wire.AppendUvarints(appendTimes(buffer, segment.Times, part.Times.Start), uint64(segment.Signal),
			uint64(segment.RowCount), uint64(segment.RawBytes))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(part.Locations)))
	for _, location := range part.Locations {
		buffer = wire.AppendUvarints(buffer, uint64(location.Copy), uint64(location.Tier), uint64(location.Node))
	}
	return appendVisibility(buffer, part)
}

const hasCommitEpochsFlag, isMergedFlag, hasFirstCommitEpochFlag, hasShardCountFlag = 1, 2, 4, 8

const hasAbsenceFlag, isFinalAbsenceFlag, hasEarlierAbsencesFlag, hasUntimedResendFlag = 16, 32, 64, 128

const isInLogFlag = 256

func appendVisibility(buffer []byte, part *Part) []byte {
	var flags uint64
	absence := part.GetAbsence()
	if part.HasCommitEpochs {
		flags |= hasCommitEpochsFlag
	}
	if part.IsMerged {
		flags |= isMergedFlag
	}
	if part.IsInLog {
		flags |= isInLogFlag
	}
	if part.FirstCommitEpoch != 0 {
		flags |= hasFirstCommitEpochFlag
	}
	if part.ShardCount != 0 {
		flags |= hasShardCountFlag
	}
	if absence.FirstEpoch != 0 || absence.EndEpoch != 0 || absence.IsFinal ||
		absence.ResendEpoch != 0 || absence.ReturnIndex != 0 || absence.HasUntimedResend {
		flags |= hasAbsenceFlag
	}
	if absence.IsFinal {
		flags |= isFinalAbsenceFlag
	}
	if absence.HasUntimedResend {
		flags |= hasUntimedResendFlag
	}
	if len(absence.EarlierRanges) > 0 {
		flags |= hasEarlierAbsencesFlag
	}
	buffer = wire.AppendUvarints(buffer, flags, uint64(part.BeginEpoch-part.AllRowsEpoch),
		uint64(part.AllRowsEpoch-part.FirstRowEpoch))
	if part.FirstCommitEpoch != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(part.FirstCommitEpoch))
	}
	if part.ShardCount != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(part.ShardCount))
	}
	if flags&hasAbsenceFlag != 0 {
		buffer = wire.AppendUvarints(buffer, uint64(absence.FirstEpoch), uint64(absence.EndEpoch),
			uint64(absence.ResendEpoch), absence.ReturnIndex)
	}
	if ranges := absence.EarlierRanges; len(ranges) > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(ranges)))
		for _, epochs := range ranges {
			buffer = wire.AppendUvarints(buffer, uint64(epochs.FirstEpoch), uint64(epochs.EndEpoch))
		}
	}
	return buffer
}

func readVisibility(reader *wire.Reader, part *Part) {
	flags := reader.ReadUvarint()
	part.HasCommitEpochs, part.IsMerged = flags&hasCommitEpochsFlag != 0, flags&isMergedFlag != 0
	part.IsInLog = flags&isInLogFlag != 0
	part.AllRowsEpoch = part.BeginEpoch - model.EpochNumber(reader.ReadUvarint())
	part.FirstRowEpoch = part.AllRowsEpoch - model.EpochNumber(reader.ReadUvarint())
	if flags&hasFirstCommitEpochFlag != 0 {
		part.FirstCommitEpoch = model.EpochNumber(reader.ReadUvarint())
	}
	if flags&hasShardCountFlag != 0 {
		part.ShardCount = int(reader.ReadUvarint())
	}
	if flags&hasAbsenceFlag != 0 {
		part.LastAbsence = &Absence{
			FirstEpoch: model.EpochNumber(reader.ReadUvarint()), EndEpoch: model.EpochNumber(reader.ReadUvarint()),
			ResendEpoch: model.EpochNumber(reader.ReadUvarint()), ReturnIndex: reader.ReadUvarint(),
			HasUntimedResend: flags&hasUntimedResendFlag != 0, IsFinal: flags&isFinalAbsenceFlag != 0,
		}
	}
	if flags&hasEarlierAbsencesFlag != 0 {
		part.LastAbsence = new(part.GetAbsence())
		for range reader.ReadCount() {
			part.LastAbsence.EarlierRanges = append(part.LastAbsence.EarlierRanges,
				epochRange{model.EpochNumber(reader.ReadUvarint()), model.EpochNumber(reader.ReadUvarint())})
		}
	}
}

func readPart(reader *wire.Reader, id model.PartID, names nameTable) *Part {
	part := &Part{
		ID: id, Kind: PartKind(reader.ReadUvarint()), Level: uint8(reader.ReadUvarint()),
		Log: model.LogRange{
			Shard: model.ShardID(reader.ReadUvarint()), After: reader.ReadUvarint(), Through: reader.ReadUvarint(),
		},
		SizeBytes: int64(reader.ReadUvarint()), TailBytes: int64(reader.ReadUvarint()),
		Listed:     TierUsage{Bytes: int64(reader.ReadUvarint()), Files: int(reader.ReadUvarint())},
		BeginEpoch: model.EpochNumber(reader.ReadUvarint()), EndEpoch: model.EpochNumber(reader.ReadUvarint()),
		CreatedAt: time.Duration(reader.ReadUvarint()),
		Checksum:  reader.ReadUint64(), Times: readTimes(reader, 0),
	}
	for range reader.ReadCount() {
		part.Segments = append(part.Segments, model.Segment{
			Tenant: names.readName(reader), FirstService: names.readName(reader), LastService: names.readName(reader),
			Times: readTimes(reader, part.Times.Start), Signal: model.Signal(reader.ReadUvarint()),
			RowCount: int64(reader.ReadUvarint()), RawBytes: int64(reader.ReadUvarint()),
		})
	}
	for range reader.ReadCount() {
		part.Locations = append(part.Locations,
			Location{
				Copy: model.CopyID(reader.ReadUvarint()), Tier: model.Tier(reader.ReadUvarint()),
				Node: model.NodeID(reader.ReadUvarint()),
			})
	}
	return part
}

// nameTable makes equal names share memory.
type nameTable map[string]string

func (t nameTable) readName(reader *wire.Reader) string {
	data := reader.ReadBytes()
	name, exists := t[string(data)]
	if !exists {
		name = string(data)
		t[name] = name
	}
	return name
}
