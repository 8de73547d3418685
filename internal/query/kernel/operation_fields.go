package kernel

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The fields of spans that the rollups store as keys and sums. They follow from other fields, so a record does not
// list them.
const (
	// FieldOperation is the name with a placeholder for each variable word.
	FieldOperation = "operation"
	// FieldPeer is the name of the peer that semconv.Span.Classify returns, or null.
	FieldPeer = "peer"
	// FieldDurationMicros is the whole microseconds of the duration, at least 0.
	FieldDurationMicros = "duration_us"
)

var operationField = newField(FieldOperation, formatText,
	layer{block.ColumnName, func(name block.Value, arena *[]byte) block.Value {
		start := len(*arena)
		*arena = logtemplate.AppendSpanName(*arena, name.Bytes)
		return newString((*arena)[start:])
	}}).withFallback(newString(nil))

var durationMicrosField = newField(FieldDurationMicros, formatNumber,
	layer{block.ColumnDuration, func(duration block.Value, _ *[]byte) block.Value {
		return block.NewInt(max(duration.Int, 0) / 1000)
	}}).withFallback(block.NewInt(0))

// The indexes in peerInputs. semconv.ClassifyingFields follow them.
const (
	peerInputKind = iota
	peerInputHasParent
	peerInputName
	firstPeerInputAttribute
	peerInputCount = firstPeerInputAttribute + len(semconv.ClassifyingFields)
)

// peerInputs are the fields of a semconv.Span.
var peerInputs = func() (inputs [peerInputCount]*field) {
	inputs[peerInputKind] = newColumnField(block.ColumnKind, formatNumber).withFallback(block.NewInt(0))
	inputs[peerInputName] = newColumnField(block.ColumnName, formatText)
	inputs[peerInputHasParent] = newField("", formatNumber,
		layer{block.ColumnParentSpanID, func(id block.Value, _ *[]byte) block.Value {
			if id.Type != block.Int || id.Int == 0 {
				return null
			}
			return block.NewInt(1)
		}})
	selectText := func(value block.Value, _ *[]byte) block.Value {
		if value.Type != block.String || len(value.Bytes) == 0 {
			return null
		}
		return value
	}
	for index, spanField := range semconv.ClassifyingFields {
		input := newField("", formatText)
		for _, key := range slices.Backward(semconv.SpanKeys[spanField]) {
			input.layers = append(input.layers, layer{block.AttributePrefix + key, selectText})
		}
		inputs[firstPeerInputAttribute+index] = input
	}
	return inputs
}()

var peerField = func() *field {
	result := newField(FieldPeer, formatText)
	for _, input := range peerInputs {
		result.layers = append(result.layers, input.layers...)
	}
	result.isPeer = true
	return result
}()

// resolvePeers is resolve for peerField. It classifies each distinct combination of peerInputs once.
func (e *Evaluator) resolvePeers(source *block.Block, rows []uint32) vector {
	var inputValues [peerInputCount][]block.Value // They alias source.
	inputIDs := make([][peerInputCount]uint32, len(rows))
	for index, input := range peerInputs {
		resolved := e.resolve(input, source, rows)
		for position, id := range resolved.ids {
			if index == peerInputHasParent {
				id = min(id, 1)
			}
			inputIDs[position][index] = id
		}
		if index != peerInputHasParent {
			inputValues[index] = slices.Clone(resolved.values)
		}
	}
	e.vector.values = append(e.vector.values[:0], null)
	peerIDs := map[[peerInputCount]uint32]uint32{}
	for position, ids := range inputIDs {
		peerID, isKnown := peerIDs[ids]
		if !isKnown {
			span := semconv.Span{
				Kind: inputValues[peerInputKind][ids[peerInputKind]].Int, HasParent: ids[peerInputHasParent] != 0,
				Name: inputValues[peerInputName][ids[peerInputName]].Bytes,
			}
			for index, spanField := range semconv.ClassifyingFields {
				input := firstPeerInputAttribute + index
				span.Fields[spanField] = inputValues[input][ids[input]].Bytes
			}
			if _, peer := span.Classify(); len(peer.Name) > 0 {
				peerID = e.addValue(newString(peer.Name), nil)
			}
			peerIDs[ids] = peerID
		}
		e.vector.ids[position] = peerID
	}
	return e.vector
}
