package kernel

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FieldOutcome is the semconv.Outcome of a span. It follows from other fields, so a record does not list it.
const FieldOutcome = "outcome"

// outcomeCodes are the arguments of semconv.GetOutcome.
var outcomeCodes = [...]*field{
	newField("", formatNumber, layer{block.ColumnStatus, func(status block.Value, _ *[]byte) block.Value { return status }}),
	newStatusCodeField(semconv.FieldHTTPStatus, semconv.ParseHTTPStatus),
	newStatusCodeField(semconv.FieldRPCStatus, semconv.ParseGRPCCode),
}

// FieldSamplingWeight is the number of spans that a span represents, by its trace state. A record does not list it.
const FieldSamplingWeight = "sampling_weight"

var samplingWeightField = newField(FieldSamplingWeight, formatNumber,
	layer{block.ColumnExtra, func(extra block.Value, _ *[]byte) block.Value {
		return block.NewFloat(semconv.GetSamplingWeight(block.GetTraceState(extra.Bytes)))
	}}).withFallback(block.NewFloat(1))

var outcomeField = &field{
	name: FieldOutcome, format: formatName, fallback: block.NewString(semconv.OutcomeNames[semconv.OutcomeOK]), isOutcome: true,
	layers:    slices.Concat(outcomeCodes[0].layers, outcomeCodes[1].layers, outcomeCodes[2].layers),
	normalize: newNameNormalizer("", semconv.OutcomeNames...),
}

// newStatusCodeField returns the first nonzero code under a key of spanField, as the rollups read it.
func newStatusCodeField(spanField semconv.SpanField, parse func([]byte) int64) *field {
	parseCode := func(value block.Value, _ *[]byte) block.Value {
		if code := value.ParseStatusCode(parse); code != 0 {
			return block.NewInt(code)
		}
		return null
	}
	result := newField("", formatNumber)
	for _, key := range slices.Backward(semconv.SpanKeys[spanField]) {
		result.layers = append(result.layers, layer{block.AttributePrefix + key, parseCode})
	}
	return result
}

// resolveOutcomes is resolve for outcomeField.
func (e *Evaluator) resolveOutcomes(source *block.Block, rows []uint32) vector {
	codes := make([][len(outcomeCodes)]int64, len(rows))
	for index, codeField := range outcomeCodes {
		values := e.resolve(codeField, source, rows)
		for position, id := range values.ids {
			if id != 0 {
				codes[position][index] = values.values[id].Int
			}
		}
	}
	e.vector.values = e.vector.values[:0]
	for _, name := range semconv.OutcomeNames {
		e.vector.values = append(e.vector.values, block.NewString(name))
	}
	for position, code := range codes {
		e.vector.ids[position] = uint32(semconv.GetOutcome(code[0], code[1], code[2]))
	}
	return e.vector
}
