package query

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

const cursorVersion = 1

// cursor is the decoded form of Result.NextCursor.
type cursor struct {
	snapshotID  string
	requestHash uint64
	afterKey    []byte
	skipCount   int
}

func hashRequest(p *scan.Program, times model.TimeRange, page kernel.Page) uint64 {
	data := wire.Marshal([]any{xxh3.Hash128(p.Encoded).Lo, times.Start, times.End, page.Descending})
	return xxh3.Hash(data) + uint64(page.RankMeasure)
}

func (c cursor) encode() string {
	buffer := binary.LittleEndian.AppendUint64(wire.AppendBytes([]byte{cursorVersion}, c.snapshotID), c.requestHash)
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, c.afterKey), uint64(c.skipCount))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer)))
}

func decodeCursor(text string) (cursor, error) {
	const maxSkipCount = 1 << 40
	data, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(data)
	version := reader.ReadUvarint()
	result := cursor{snapshotID: reader.ReadString(), requestHash: reader.ReadUint64(), afterKey: reader.ReadBytes()}
	result.skipCount = int(min(reader.ReadUvarint(), maxSkipCount))
	expectedChecksum := xxh3.Hash(data[:len(data)-len(reader.Remaining())])
	if err != nil || version != cursorVersion || reader.ReadUint64() != expectedChecksum || reader.Err() != nil {
		return cursor{}, errInvalidCursor(text)
	}
	return result, nil
}

func errInvalidCursor(text string) error {
	return model.Errorf(model.CodeInvalidArgument, "cursor=%.64q is not a next_cursor of this API", text)
}

// GetSnapshotID returns the snapshot that request names in its Snapshot or Cursor field, or "" if it names none.
func (r *Request) GetSnapshotID() (string, error) {
	if r.Snapshot != "" || r.Cursor == "" {
		return r.Snapshot, nil
	}
	result, err := decodeCursor(r.Cursor)
	return result.snapshotID, err
}
