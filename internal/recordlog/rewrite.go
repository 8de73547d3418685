package recordlog

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// RewriteBody passes the Record.Body in the stored form of a record through rewrite, and keeps its cursor.
func RewriteBody(record []byte, rewrite func(body []byte) ([]byte, bool, error)) (_ []byte, isChanged bool, _ error) {
	reader := wire.NewReader(record)
	version, _, _ := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	body, err := s2.Decode(nil, reader.Remaining())
	if err != nil || version != formatVersion {
		return nil, false, model.Errorf(model.CodeCorrupt, "a record with version=%d is malformed", version)
	}
	if body, isChanged, err = rewrite(body); err != nil || !isChanged {
		return record, false, err
	}
	return slices.Concat(record[:len(record)-len(reader.Remaining())], s2.Encode(nil, body)), true, nil
}
