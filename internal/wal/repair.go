package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// DamagedRecord is a record that fails its checksum. The header of its batch proves that the checksum itself is intact.
type DamagedRecord struct {
	Position Position
	Contents []byte // Any byte can be wrong.

	segmentStart Position
	checksum     uint32
}

// FindDamagedRecords reads a closed log, and returns the records that Restore can repair, in order. It calls replay for
// the intact ones. It skips the rest of a segment after any other damage, which Open reports.
func FindDamagedRecords(fileSystem FileSystem, replay ReplayFunc) (damaged []DamagedRecord, _ error) {
	names, err := fileSystem.ListFiles()
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var oldest Position
	for _, name := range names {
		start, isSegment := parseSegmentName(name)
		if !isSegment {
			continue
		}
		file, err := fileSystem.OpenFile(name)
		if err != nil {
			return nil, err
		}
		data, err := ReadFile(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		for position := start; ; {
			header, records, _ := splitBatch(data[position-start:], position) // Open reports an unknown format.
			if records == nil {
				break
			}
			for _, location := range records {
				record := data[location.Position-start : location.End()-start]
				if getRecordSize(record) == 0 {
					damaged = append(damaged, DamagedRecord{
						Position: location.Position, Contents: slices.Clone(record[recordHeaderBytes:]),
						segmentStart: start, checksum: binary.LittleEndian.Uint32(record),
					})
				} else if err := replay(location, record[recordHeaderBytes:]); err != nil {
					return nil, err
				}
			}
			oldest, position = header.oldest, position+Position(header.getSizeBytes())
		}
	}
	return slices.DeleteFunc(damaged, func(record DamagedRecord) bool { return record.Position < oldest }), nil
}

// Restore durably overwrites the record in the closed log. It returns ErrCorrupt unless contents have its size and
// checksum. It writes only the original bytes, so a torn write damages nothing.
func (r *DamagedRecord) Restore(fileSystem FileSystem, contents []byte) error {
	record := appendRecord(nil, [][]byte{contents})
	if len(contents) != len(r.Contents) || binary.LittleEndian.Uint32(record) != r.checksum {
		return fmt.Errorf("%w: the replacement of the record at position=%d has another checksum", ErrCorrupt, r.Position)
	}
	file, err := fileSystem.OpenFile(formatSegmentName(r.segmentStart))
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(record, int64(r.Position-r.segmentStart)); err == nil {
		err = wrapSyncError(file.Sync())
	}
	return errors.Join(err, file.Close())
}
