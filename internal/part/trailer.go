package part

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/model"
)

// The index is the last field of the Parquet footer, in the form that the Parquet specification reserves for binary
// extensions. Other readers skip it, and ours reads it from the end of the file without the rest of the footer:
//
//	index | index length (4) | version (4) | CRC-32C of all three (4) | "EPST" |
//	Thrift stop (1) | footer length (4) | "PAR1"
const (
	extensionFieldHeader = "\x08\xff\xff\x01"
	indexMagic           = "EPST\x00"
	checkedTrailerBytes  = 8
	trailerBytes         = checkedTrailerBytes + 4 + len(indexMagic) + 4 + len(parquetMagic)
)

// appendTail appends the footer with the index in it, and returns the length of the suffix that Open reads.
func appendTail(data, footer, encodedIndex []byte) (extendedData []byte, tailBytes int) {
	footerStart := len(data)
	// extensionFieldHeader replaces the last byte of footer, the Thrift stop.
	data = append(append(data, footer[:len(footer)-1]...), extensionFieldHeader...)
	data = binary.AppendUvarint(data, uint64(len(encodedIndex)+checkedTrailerBytes+4+len(indexMagic)-1))
	indexStart := len(data)
	data = binary.LittleEndian.AppendUint32(append(data, encodedIndex...), uint32(len(encodedIndex)))
	data = binary.LittleEndian.AppendUint32(data, formatVersion)
	data = append(binary.LittleEndian.AppendUint32(data, computeChecksum(data[indexStart:])), indexMagic...)
	data = append(binary.LittleEndian.AppendUint32(data, uint32(len(data)-footerStart)), parquetMagic...)
	return data, len(data) - indexStart
}

// getTailBytes returns the length of the tail, given a suffix of the file.
func getTailBytes(suffix []byte) (int64, error) {
	if len(suffix) < trailerBytes {
		return 0, model.Errorf(model.CodeCorrupt, "part tail has size_bytes=%d, expected at least %d",
			len(suffix), trailerBytes)
	}
	trailer := suffix[len(suffix)-trailerBytes:]
	if string(trailer[checkedTrailerBytes+4:][:len(indexMagic)]) != indexMagic ||
		string(trailer[trailerBytes-4:]) != parquetMagic {
		return 0, model.Errorf(model.CodeCorrupt, "part has trailer=%x, which lacks the magic numbers", trailer)
	}
	return int64(binary.LittleEndian.Uint32(trailer)) + int64(trailerBytes), nil
}

// parseTail verifies the tail, and returns the encoded index and the format version.
func parseTail(tail []byte) (encodedIndex []byte, version uint32, err error) {
	tailBytes, err := getTailBytes(tail)
	if err != nil {
		return nil, 0, err
	}
	indexBytes := len(tail) - trailerBytes
	checkedData := tail[:indexBytes+checkedTrailerBytes]
	if tailBytes != int64(len(tail)) ||
		computeChecksum(checkedData) != binary.LittleEndian.Uint32(tail[len(checkedData):]) {
		return nil, 0, model.Errorf(model.CodeCorrupt, "part index with tail_bytes=%d fails its checksum", len(tail))
	}
	return tail[:indexBytes], binary.LittleEndian.Uint32(tail[indexBytes+4:]), nil
}
