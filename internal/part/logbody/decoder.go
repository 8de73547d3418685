package logbody

import (
	"math"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// storedTemplate is literals[0], slots[0], literals[1], ..., literals[len(slots)].
type storedTemplate struct {
	literals  [][]byte
	slots     []slot
	bodyCount uint32
	isLoaded  bool
}

// Bodies is an encoding whose variables are decoded on demand. It is not safe for concurrent use.
type Bodies struct {
	templates       []storedTemplate
	templateIndexes []uint32 // By body.
	ordinals        []uint32 // By body: the number of earlier bodies with the same template.
	textBytes       int
}

// Parse reads the templates of the output of Encoder.Append. The result aliases the input.
func Parse(reader *wire.Reader, bodyCount int) (*Bodies, error) {
	var streams [streamCount]wire.Reader
	for index := range streams[:streamBits] {
		streams[index] = wire.NewReader(pack.ReadCompressed(reader))
	}
	streams[streamBits] = wire.NewReader(reader.ReadBytes())
	templateCount := min(streams[streamControl].ReadUvarint(), uint64(bodyCount))
	bodies := &Bodies{
		templates:       make([]storedTemplate, templateCount),
		templateIndexes: make([]uint32, bodyCount),
		ordinals:        make([]uint32, bodyCount),
		textBytes:       int(min(streams[streamControl].ReadUvarint(), math.MaxUint32)),
	}
	for body := range bodyCount {
		index := streams[streamTemplates].ReadUvarint()
		if index >= templateCount {
			return nil, model.Errorf(model.CodeCorrupt, "template=%d exceeds template_count=%d", index, templateCount)
		}
		bodies.templateIndexes[body], bodies.ordinals[body] = uint32(index), bodies.templates[index].bodyCount
		bodies.templates[index].bodyCount++
	}
	for index := range bodies.templates {
		current := &bodies.templates[index]
		current.slots = make([]slot, streams[streamLiterals].ReadCount())
		current.literals = make([][]byte, len(current.slots)+1)
		for position := range current.literals {
			current.literals[position] = streams[streamLiterals].ReadBytes()
		}
		for position := range current.slots {
			current.slots[position] = readSlot(&streams, int(current.bodyCount))
		}
	}
	for index := range streams {
		if err := streams[index].Err(); err != nil {
			return nil, err
		}
	}
	return bodies, reader.Err()
}

func (t *storedTemplate) load() error {
	for index := range t.slots {
		if err := t.slots[index].load(); err != nil {
			return err
		}
	}
	t.isLoaded = true
	return nil
}

// Rebuild returns the text of the bodies with the given indexes, in that order.
func (b *Bodies) Rebuild(indexes []uint32) (block.Dictionary, error) {
	const maxInitialBytes = 16 << 20 // Bounds the allocation that a malformed size causes.
	estimatedBytes := b.textBytes*len(indexes)/max(1, len(b.ordinals)) + 1
	text := make([]byte, 0, min(estimatedBytes, maxInitialBytes))
	ends := make([]uint32, len(indexes))
	for position, index := range indexes {
		current, ordinal := &b.templates[b.templateIndexes[index]], int(b.ordinals[index])
		if !current.isLoaded {
			if err := current.load(); err != nil {
				return block.Dictionary{}, err
			}
		}
		for slotIndex := range current.slots {
			text = current.slots[slotIndex].appendValue(append(text, current.literals[slotIndex]...), ordinal)
		}
		if text = append(text, current.literals[len(current.slots)]...); len(text) > b.textBytes {
			return block.Dictionary{}, model.Errorf(model.CodeCorrupt, "bodies exceed text_bytes=%d", b.textBytes)
		}
		ends[position] = uint32(len(text))
	}
	return block.Dictionary{Data: text, Ends: ends}, nil
}
