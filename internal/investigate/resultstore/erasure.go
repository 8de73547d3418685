package resultstore

import (
	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// MaskValue masks the value that the record of a result has in the column with the given name. body is the unmasked
// value of that record in block.ColumnBody, which tells where the summary in its entry is from.
func MaskValue(masker *redact.Masker, column string, value, body []byte) (_ []byte, isChanged bool, _ error) {
	if column != entryField && column != block.ColumnBody {
		return value, false, nil
	}
	if len(body) == 0 || body[0] != recordVersion {
		return nil, false, model.Errorf(model.CodeCorrupt, "an investigation does not have record_version=%d",
			recordVersion)
	}
	data, err := s2.Decode(nil, body[1:])
	switch {
	case err != nil:
		return nil, false, model.Errorf(model.CodeCorrupt, "an investigation has a malformed record")
	case !masker.CanBeQuotedBy(data):
	case column == entryField:
		value, isChanged = masker.WithValuesOf(data).MaskJSON(value)
	default:
		if data, isChanged = masker.MaskJSON(data); isChanged {
			value = append([]byte{recordVersion}, s2.Encode(nil, data)...)
		}
	}
	return value, isChanged, nil
}
