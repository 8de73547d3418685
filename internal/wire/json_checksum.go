package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
)

const checksumMember = `,"crc32":"`

// MarshalCheckedJSON encodes value, which must be a JSON object with a member. A last member "crc32" has the checksum
// of the bytes before it.
func MarshalCheckedJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false) // An erasure searches files for a value as it was written.
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	members := bytes.TrimSuffix(buffer.Bytes(), []byte("}\n"))
	return append(members, formatChecksum(members)...), nil
}

func formatChecksum(members []byte) string {
	return fmt.Sprintf(`%s%08x"}`, checksumMember, crc32.ChecksumIEEE(members))
}

// UnmarshalCheckedJSON decodes the result of MarshalCheckedJSON. It also accepts an object without a checksum, as
// release 0.5.0 wrote it.
func UnmarshalCheckedJSON(data []byte, value any) error {
	data = bytes.TrimSpace(data)
	if end := bytes.LastIndex(data, []byte(checksumMember)); end >= 0 && string(data[end:]) != formatChecksum(data[:end]) {
		return errors.New("the JSON object fails its checksum")
	}
	return json.Unmarshal(data, value)
}
