package block

import "github.com/zeebo/xxh3"

// expandingFields are those whose values can far exceed the payload, because each repeats what it shares with others.
var expandingFields = [...]Field{FieldOrigin, FieldSeries}

// BatchSize measures a batch that is decoded in chunks. The zero value is empty.
type BatchSize struct {
	dictionaryBytes [len(expandingFields)]int
	hashes          map[uint64]struct{} // Of the long values, which count once.
}

// AddRecords counts one chunk.
func (s *BatchSize) AddRecords(records *Records) {
	const minHashedBytes = 256
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	for position, field := range expandingFields {
		for value := range records.listValues(field) {
			if len(value) >= minHashedBytes {
				hash := xxh3.Hash(value)
				if _, exists := s.hashes[hash]; exists {
					continue
				}
				s.hashes[hash] = struct{}{}
			}
			s.dictionaryBytes[position] += len(value)
		}
	}
}

// GetDictionaryBytes returns the size that the origins and series take in a Builder.
func (s *BatchSize) GetDictionaryBytes() int { return s.dictionaryBytes[0] + s.dictionaryBytes[1] }

// Reserve gives b the capacity for the origins and series of a batch, so that they are not copied as they grow.
func (b *Builder) Reserve(size *BatchSize) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for position, field := range expandingFields {
		if sizeBytes := size.dictionaryBytes[position]; sizeBytes > 0 {
			column := b.getColumn(fieldNames[field], Bytes)
			column.Dictionary.Data = grow(column.Dictionary.Data, sizeBytes)
		}
	}
}
