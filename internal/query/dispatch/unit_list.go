package dispatch

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// UnitList has a packed encoding. A task on recent rows has a unit for each flush of each shard, most of which the
// node's index excludes in less time than CBOR takes to decode them.
type UnitList []Unit

// MarshalBinary implements encoding.BinaryMarshaler.
func (l UnitList) MarshalBinary() ([]byte, error) {
	const expectedUnitBytes = 40
	buffer := binary.AppendUvarint(make([]byte, 0, expectedUnitBytes*(len(l)+1)), uint64(len(l)))
	for index := range l {
		u := &l[index]
		for _, number := range [...]uint64{
			uint64(u.Part), uint64(u.Log.Shard), u.Log.After, u.Log.Through, uint64(u.LastEpoch),
			uint64(u.Times.Start), uint64(u.Times.End), uint64(len(u.Blocks)),
		} {
			buffer = binary.AppendUvarint(buffer, number)
		}
		for _, blockIndex := range u.Blocks {
			buffer = binary.AppendUvarint(buffer, uint64(blockIndex))
		}
		var entry []byte
		if u.Archived != nil {
			entry = wire.Marshal(u.Archived)
		}
		buffer = wire.AppendBytes(buffer, entry)
	}
	return buffer, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *UnitList) UnmarshalBinary(data []byte) error {
	reader := wire.NewReader(data)
	*l = make(UnitList, reader.ReadCount())
	for index := range *l {
		u := &(*l)[index]
		u.Part, u.Log.Shard = model.PartID(reader.ReadUvarint()), model.ShardID(reader.ReadUvarint())
		u.Log.After, u.Log.Through = reader.ReadUvarint(), reader.ReadUvarint()
		u.LastEpoch = model.EpochNumber(reader.ReadUvarint())
		u.Times = model.TimeRange{Start: int64(reader.ReadUvarint()), End: int64(reader.ReadUvarint())}
		for range reader.ReadCount() {
			u.Blocks = append(u.Blocks, int(reader.ReadUvarint()))
		}
		if entry := reader.ReadBytes(); len(entry) > 0 {
			if err := wire.Unmarshal(entry, &u.Archived); err != nil {
				return err
			}
		}
	}
	return reader.Err()
}
