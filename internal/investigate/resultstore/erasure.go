package resultstore

import (
	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// MaskValue masks the value that the record of a result has in the column with the given name.
func MaskValue(masker *redact.Masker, column string, value []byte) (_ []byte, isChanged bool, _ error) {
	switch {
	case column == entryField:
		value, isChanged = masker.MaskJSON(value)
	case column != block.ColumnBody:
	case len(value) == 0 || value[0] != recordVersion:
		return nil, false, model.Errorf(model.CodeCorrupt, "an investigation does not have record_version=%d", recordVersion)
	default:
		data, err := s2.Decode(nil, value[1:])
		if err != nil {
			return nil, false, model.Errorf(model.CodeCorrupt, "an investigation has a malformed record")
		}
		if data, isChanged = masker.MaskJSON(data); isChanged {
			value = append([]byte{recordVersion}, s2.Encode(nil, data)...)
		}
	}
	return value, isChanged, nil
}
