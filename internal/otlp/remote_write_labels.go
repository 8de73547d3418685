package otlp

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

func (d *decoder) getSymbol(reference uint64) []byte {
	if reference >= uint64(len(d.remoteWrite.symbols)) {
		d.reject("symbol reference=%d is not below symbol_count=%d", reference, len(d.remoteWrite.symbols))
		return nil
	}
	symbol := d.remoteWrite.symbols[reference]
	d.chargeBytes(len(symbol) / 8) // Bounds the time spent on repeated references to one long symbol.
	return symbol
}

// parseLabels sets d.attributes to the sorted labels of a TimeSeries or an Exemplar, without empty ones. It returns a
// suffix of data that has all other fields.
func (d *decoder) parseLabels(data []byte) (otherFields []byte) {
	d.attributes = d.attributes[:0]
	if d.options.Format == FormatRemoteWrite1 {
		data = d.parseShortLabels(data)
	}
	references := d.remoteWrite.references[:0]
	maxReferenceCount := 2*d.options.Limits.MaxAttributeCount + 2
	for message := wire.NewMessage(data); message.Next(); {
		switch {
		case message.Tag == tagLabels && d.options.Format == FormatRemoteWrite1:
			d.parseLabel1(message.Bytes())
		case message.Tag == tagLabels:
			reader := wire.NewReader(message.Bytes())
			for len(reader.Remaining()) > 0 && len(references) < maxReferenceCount {
				references = append(references, reader.ReadUvarint())
			}
			if reader.Err() != nil {
				d.rejectMalformed("labels_refs")
			}
		case message.Tag == tagUnpackedLabels2 && len(references) < maxReferenceCount:
			references = append(references, message.Scalar)
		}
	}
	d.remoteWrite.references = references
	if d.checkAttributeCount("time series", len(references)/2); len(references)%2 != 0 {
		d.reject("labels_refs has odd length=%d", len(references))
	}
	for ; len(references) >= 2 && d.err == nil; references = references[2:] {
		d.addLabel(d.getSymbol(references[0]), d.getSymbol(references[1]))
	}
	d.checkAttributeCount("time series", len(d.attributes))
	if d.sortAttributes() {
		return data
	}
	for index := 1; index < len(d.attributes); index++ {
		if bytes.Equal(d.attributes[index-1].key, d.attributes[index].key) {
			d.reject("label name=%.200q is repeated", d.attributes[index].key)
		}
	}
	return data
}

// parseShortLabels adds the leading Label fields that have the canonical encoding with one-byte lengths, and returns
// the remaining fields.
func (d *decoder) parseShortLabels(data []byte) []byte {
	rest := data
	for len(rest) > 6 && rest[0] == tagLabels && rest[1] < 0x80 && rest[2] == 1<<3|wire.Delimited {
		nameEnd, end := 4+int(rest[3]), 2+int(rest[1])
		if rest[3] == 0 || nameEnd+2 > end || end > len(rest) || rest[nameEnd] != 2<<3|wire.Delimited ||
			nameEnd+2+int(rest[nameEnd+1]) != end {
			break
		}
		d.addValidLabel(rest[4:nameEnd], rest[nameEnd+2:end])
		rest = rest[end:]
	}
	// The tags and lengths are ASCII, so one check covers all names and values.
	if !utf8.Valid(data[:len(data)-len(rest)]) {
		d.attributes = d.attributes[:0]
		return data
	}
	return rest
}

func (d *decoder) parseLabel1(label []byte) {
	var name, value []byte
	message := wire.NewMessage(label)
	for message.Next() {
		switch message.Tag {
		case 1<<3 | wire.Delimited:
			name = message.Bytes()
		case 2<<3 | wire.Delimited:
			value = message.Bytes()
		}
	}
	d.checkSyntax(&message, "Label")
	d.addLabel(name, value)
}

func (d *decoder) addLabel(name, value []byte) {
	if len(name) == 0 || !utf8.Valid(name) || !utf8.Valid(value) {
		d.reject("label name=%.200q with value=%.200q has an empty name or invalid UTF-8", name, value)
	}
	d.addValidLabel(name, value)
}

func (d *decoder) addValidLabel(name, value []byte) {
	if len(value) > 0 && len(d.attributes) <= d.options.Limits.MaxAttributeCount {
		d.attributes = slices.Grow(d.attributes, 1)[:len(d.attributes)+1]
		label := &d.attributes[len(d.attributes)-1]
		label.key, label.value.valueType, label.value.bytes, label.canonical = name, block.String, value, nil
	}
}

// takeIdentityLabels removes the labels __name__, job and instance from d.attributes, and returns their values.
func (d *decoder) takeIdentityLabels() (name, job, instance []byte) {
	keptCount := 0
	for index := range d.attributes {
		switch label := &d.attributes[index]; string(label.key) {
		case "__name__":
			name = label.value.bytes
		case "job":
			job = label.value.bytes
		case "instance":
			instance = label.value.bytes
		default:
			keptAttribute := &d.attributes[keptCount]
			keptAttribute.key, keptAttribute.value.bytes = label.key, label.value.bytes
			keptCount++
		}
	}
	d.attributes = d.attributes[:keptCount]
	return name, job, instance
}

var replicaLabel = []byte(semconv.ReplicaLabel)

// renameReplicaLabel applies Options.ReplicaLabel to d.attributes, unless they already have the new name.
func (d *decoder) renameReplicaLabel() {
	findLabel := func(name string) int {
		return slices.IndexFunc(d.attributes, func(label attribute) bool { return string(label.key) == name })
	}
	if index := findLabel(d.options.ReplicaLabel); index >= 0 && findLabel(semconv.ReplicaLabel) < 0 {
		d.attributes[index].key = replicaLabel
		d.sortAttributes()
	}
}
