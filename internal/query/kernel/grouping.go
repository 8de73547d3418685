package kernel

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// The rows of a block are grouped on dictionary codes, one field at a time, and a key is built once per group. The
// kind of each measure's input is grouped by as well, so that the inputs of a group are one slice of one type.
// Several groups of a block can therefore have the same key in the result.

// The kinds of the input of a measure in one row.
const (
	inputAbsent = iota
	inputInt
	inputFloat
)

// inputKindSuffixes has the byte of each kind of input, by kind.
var inputKindSuffixes = block.Dictionary{Data: []byte{inputAbsent, inputInt, inputFloat}, Ends: []uint32{1, 2, 3}}

// measureInput is the input of one measure, by position in the list of rows.
type measureInput struct {
	kinds  []uint32 // Empty for a count of all rows.
	values []int64  // Integers or IEEE 754 bits. Empty for a count without weights.
}

// grouping numbers the groups of a list of rows. It reuses its buffers.
type grouping struct {
	ids    []uint32         // The group of each position.
	keys   block.Dictionary // By group: the key so far and, at the end, the kind of each input.
	inputs []measureInput
	// batchLimit applies to keys. Once it is full, they are incomplete.
	batchLimit

	nextKeys     block.Dictionary
	suffixes     keySet
	suffixIDs    []uint32
	idsByPair    []uint32 // Plus 1.
	ends         []uint32
	order        []uint32
	values       []int64
	partial      []byte
	accumulators []accumulator
}

// reset puts all of rowCount rows into one group with the key prefix.
func (g *grouping) reset(rowCount int, prefix []byte) {
	g.startBatch(rowCount)
	g.ids = resizeAndClear(g.ids, rowCount)
	g.keys.Data, g.keys.Ends = g.keys.Data[:0], g.keys.Ends[:0]
	g.keys.Append(prefix)
}

// splitGroups divides each group by the suffixIDs of its rows, and appends those entries of suffixes to the keys.
func (g *grouping) splitGroups(suffixIDs []uint32, suffixes *block.Dictionary) {
	const maxPairsPerRow, minPairLimit = 8, 1024
	if g.isBatchFull() {
		return
	}
	g.startBatch(len(suffixIDs))
	g.nextKeys.Data, g.nextKeys.Ends = g.nextKeys.Data[:0], g.nextKeys.Ends[:0]
	ids, suffixCount := g.ids[:len(suffixIDs)], suffixes.Len()
	if pairCount := g.keys.Len() * suffixCount; pairCount <= maxPairsPerRow*len(ids)+minPairLimit {
		g.idsByPair = resizeAndClear(g.idsByPair, pairCount)
		idsByPair := g.idsByPair
		for position, suffixID := range suffixIDs {
			id := &idsByPair[int(ids[position])*suffixCount+int(suffixID)]
			if *id == 0 {
				*id = g.addGroup(ids[position], suffixes.Get(suffixID)) + 1
			}
			ids[position] = *id - 1
		}
	} else {
		idsByPair := make(map[uint64]uint32, max(g.keys.Len(), suffixCount))
		for position, suffixID := range suffixIDs {
			pair := uint64(ids[position])<<32 | uint64(suffixID)
			id, exists := idsByPair[pair]
			if !exists {
				id = g.addGroup(ids[position], suffixes.Get(suffixID))
				idsByPair[pair] = id
			}
			ids[position] = id
		}
	}
	g.keys, g.nextKeys = g.nextKeys, g.keys
}

func (g *grouping) addGroup(parent uint32, suffix []byte) uint32 {
	prefix := g.keys.Get(parent)
	if g.freeBatchBytes -= len(prefix) + len(suffix); g.isBatchFull() {
		return 0
	}
	g.nextKeys.Data = append(g.nextKeys.Data, prefix...)
	return g.nextKeys.Append(suffix)
}

func (g *grouping) splitByInputKinds() {
	for index := range g.inputs {
		if kinds := g.inputs[index].kinds; len(kinds) > 0 {
			g.splitGroups(kinds, &inputKindSuffixes)
		}
	}
}

func appendKeyStep(key []byte, startNanos int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(startNanos)^signBit)
}

func (g *grouping) splitByStep(times []int64, rows []uint32, stepNanos int64) {
	g.suffixes.reset()
	g.suffixIDs = block.Resize(g.suffixIDs, len(rows))
	suffixes, idsByStart := &g.suffixes.keys, map[int64]uint32{}
	var start int64
	var id uint32
	for position, row := range rows {
		if position == 0 || uint64(times[row]-start) >= uint64(stepNanos) {
			var exists bool
			start = model.FloorTime(times[row], stepNanos)
			id, exists = idsByStart[start]
			if !exists {
				suffixes.Data = appendKeyStep(suffixes.Data, start)
				id = suffixes.Append(nil)
				idsByStart[start] = id
			}
		}
		g.suffixIDs[position] = id
	}
	g.splitGroups(g.suffixIDs, suffixes)
}

// encodeTextColumn is encodeField for a result of findTextColumn. It encodes every entry, and some can repeat.
func (e *Evaluator) encodeTextColumn(column *block.Column, rows []uint32) ([]uint32, *block.Dictionary) {
	e.grouping.suffixes.reset()
	suffixes := &e.grouping.suffixes.keys
	suffixes.Append([]byte{tagNull})
	data, ends, start := suffixes.Data, suffixes.Ends, uint32(0)
	needsEscapes := bytes.IndexByte(column.Dictionary.Data, 0) >= 0
	for _, end := range column.Dictionary.Ends {
		if text := column.Dictionary.Data[start:end]; needsEscapes {
			data = appendKeyText(append(data, tagString), text)
		} else {
			data = append(append(append(data, tagString), text...), 0, 0)
		}
		ends, start = append(ends, uint32(len(data))), end
	}
	suffixes.Data, suffixes.Ends = data, ends
	e.vector.ids = resizeAndClear(e.vector.ids, len(rows))
	ids := e.vector.ids
	positions, valueIndexes := e.locate(column, rows)
	for index, position := range positions {
		ids[position] = column.Codes[valueIndexes[index]] + 1
	}
	return ids, suffixes
}

// encodeField returns the distinct key encodings of the values of f, and the index of that of each row.
func (e *Evaluator) encodeField(f *field, source *block.Block, rows []uint32) ([]uint32, *block.Dictionary) {
	g, fieldValues := &e.grouping, e.resolve(f, source, rows)
	g.suffixes.reset()
	suffixes := &g.suffixes.keys
	g.suffixIDs = block.Resize(g.suffixIDs, len(fieldValues.values))
	for id := range fieldValues.values {
		g.partial = appendKeyValue(g.partial[:0], &fieldValues.values[id])
		g.suffixIDs[id] = g.suffixes.findOrInsert(g.partial)
	}
	if distinctIDs := g.suffixIDs; suffixes.Len() < len(fieldValues.values) {
		for position, id := range fieldValues.ids {
			fieldValues.ids[position] = distinctIDs[id]
		}
	}
	return fieldValues.ids, suffixes
}

// groupRows calls visit after it has grouped rows: once, or once for each field of a wildcard. With isFinal, every row
// counts, so that the groups include the step, and a wildcard field with too many values has one omitted group.
// It stops, and returns false, if the keys would exceed maxBatchBytes.
func (e *Evaluator) groupRows(a *Aggregation, source *block.Block, rows []uint32, isFinal bool, visit func()) bool {
	g := &e.grouping
	for _, prefix := range a.wildcardPrefixes {
		for _, dimension := range e.listAttributeFields(source, rows, prefix) {
			name := appendKeyValue(nil, new(block.NewString(dimension.name)))
			ids, values := e.encodeField(dimension, source, rows)
			if isFinal && values.Len() > 1+MaxWildcardValues { // The first is null.
				g.reset(len(rows), append(name, tagOmitted))
			} else {
				g.reset(len(rows), name)
				g.splitGroups(ids, values)
			}
			if g.splitByInputKinds(); g.isBatchFull() {
				return false
			}
			visit()
		}
	}
	if a.IsWildcard() {
		return true
	}
	g.reset(len(rows), nil)
	if isFinal && a.StepNanos > 0 {
		g.splitByStep(source.GetTimes(), rows, a.StepNanos)
	}
	for index, dimension := range a.dimensions {
		// Few entries of a text column repeat, and the Table that hashes the keys next combines those.
		column := findTextColumn(dimension, source)
		if column != nil && index == len(a.dimensions)-1 && column.Dictionary.Len() <= len(rows) {
			g.splitGroups(e.encodeTextColumn(column, rows))
		} else {
			g.splitGroups(e.encodeField(dimension, source, rows))
		}
	}
	if g.splitByInputKinds(); g.isBatchFull() {
		return false
	}
	visit()
	return true
}

func (e *Evaluator) resolveInputs(a *Aggregation, source *block.Block, rows, weights []uint32) {
	g := &e.grouping
	g.inputs = slices.Grow(g.inputs[:0], len(a.measures))[:len(a.measures)]
	for index := range a.measures {
		input := &g.inputs[index]
		e.resolveInput(&a.measures[index], source, rows, input)
		for position := 0; weights != nil && a.measures[index].Op == OpCount && position < len(rows); position++ {
			input.values = append(input.values, int64(weights[rows[position]]))
		}
	}
}

func (e *Evaluator) resolveInput(measure *compiledMeasure, source *block.Block, rows []uint32, input *measureInput) {
	input.kinds, input.values = input.kinds[:0], input.values[:0]
	if measure.kindIndex < 0 {
		return
	}
	kinds := resizeAndClear(input.kinds, len(rows))
	switch {
	case measure.field == nil:
		for position := range kinds {
			kinds[position] = inputInt
		}
	case measure.Op == OpCount:
		fieldValues := e.resolve(measure.field, source, rows)
		for position, id := range fieldValues.ids {
			if !isNull(&fieldValues.values[id]) {
				kinds[position] = inputInt
			}
		}
	case measure.Op == OpCountDistinct:
		input.values = block.Resize(input.values, len(rows))
		e.resolveHashes(measure.field, source, rows, kinds, input.values)
	default:
		input.values = block.Resize(input.values, len(rows))
		e.resolveNumbers(measure.field, source, rows, kinds, input.values)
	}
	for _, predicate := range measure.predicates {
		for position, isMatch := range e.match(predicate, source, rows) {
			if !isMatch {
				kinds[position] = inputAbsent
			}
		}
	}
	input.kinds = kinds
}

// resolveHashes is resolveNumbers for the hashes of the values of f. Values that share a group have the same hash.
func (e *Evaluator) resolveHashes(f *field, source *block.Block, rows, kinds []uint32, hashes []int64) {
	g, fieldValues := &e.grouping, e.resolve(f, source, rows)
	g.values = block.Resize(g.values, len(fieldValues.values))
	for id := range fieldValues.values {
		g.partial = appendKeyValue(g.partial[:0], &fieldValues.values[id])
		g.values[id] = int64(xxh3.Hash(g.partial))
	}
	for position, id := range fieldValues.ids {
		if !isNull(&fieldValues.values[id]) {
			kinds[position], hashes[position] = inputInt, g.values[id]
		}
	}
}

// countRows sets g.ends to the number of rows up to and including each group.
func (g *grouping) countRows(ids []uint32, groupCount int) {
	g.ends = resizeAndClear(g.ends, groupCount)
	ends := g.ends
	for _, id := range ids {
		ends[id]++
	}
	for group := 1; group < len(ends); group++ {
		ends[group] += ends[group-1]
	}
}

// sortByGroup sets g.order to the stable sort of the positions of ids by group. It needs g.ends.
func (g *grouping) sortByGroup(ids []uint32) {
	g.order, g.idsByPair = block.Resize(g.order, len(ids)), append(append(g.idsByPair[:0], 0), g.ends...)
	order, offsets := g.order, g.idsByPair
	for position, id := range ids {
		offset := &offsets[id]
		order[*offset] = uint32(position)
		*offset++
	}
}

// gather fills destination with the elements of source at positions.
func gather[Element any](destination, source []Element, positions []uint32) []Element {
	destination = destination[:len(positions)]
	for index, position := range positions {
		destination[index] = source[position]
	}
	return destination
}

// AggregateInBatches is Aggregate for any rows. It calls visit with the partial result of each batch, until that fails.
func (e *Evaluator) AggregateInBatches(
	a *Aggregation, source *block.Block, rows, weights []uint32, visit func(partial []byte) error,
) (err error) {
	for batchRowCount := len(rows); len(rows) > 0 && err == nil; {
		batch := rows[:min(batchRowCount, len(rows))]
		if partial, ok := e.Aggregate(a, source, batch, weights); ok {
			rows, err = rows[len(batch):], visit(partial)
		} else {
			batchRowCount = (len(batch) + 1) / 2
		}
	}
	return err
}

// Aggregate returns the partial result of rows, which is not empty. weights is the number of records that each row
// of source stands for. With it, every measure is a count, or the sum or the mean of a field that has the total of
// those records. It fails if several rows need too much memory.
func (e *Evaluator) Aggregate(a *Aggregation, source *block.Block, rows, weights []uint32) (partial []byte, ok bool) {
	const maxInputCount = 1 << 20
	if len(rows)*len(a.measures) > maxInputCount {
		return nil, false
	}
	g := &e.grouping
	e.resolveInputs(a, source, rows, weights)
	g.accumulators = resetAccumulators(g.accumulators, a)
	ok = e.groupRows(a, source, rows, true, func() {
		g.countRows(g.ids, g.keys.Len())
		if slices.ContainsFunc(g.inputs, func(input measureInput) bool { return len(input.values) > 0 }) {
			g.sortByGroup(g.ids)
		}
		data, first := appendPartialKeys(g.partial[:0], &g.keys, block.GetRowSequence(len(g.ends)), a.kindCount),
			uint32(0)
		for group, end := range g.ends {
			for index := range g.accumulators {
				state := &g.accumulators[index]
				if state.kindIndex < 0 && weights == nil { // The state of a count of all rows.
					data = binary.AppendUvarint(data, uint64(end-first))
					continue
				}
				g.values = g.values[:0]
				if values := g.inputs[index].values; len(values) > 0 {
					g.values = gather(block.Resize(g.values, int(end-first)), values, g.order[first:end])
				}
				_, kinds := a.splitInputKinds(g.keys.Get(uint32(group)))
				state.removeGroups()
				state.addGroup()
				if kind := state.getInputKind(kinds); state.Op != OpIncrease {
					state.add(0, kind, end-first, g.values)
					if weights != nil && state.Op != OpCount && kind != inputAbsent {
						state.counts[0] = sumWeights(weights, rows, g.order[first:end])
					}
				} else if kind != inputAbsent {
					state.points[0].addPoints(kind, g.values, source.GetTimes(), rows, g.order[first:end])
				}
				data = state.appendEncoded(data, 0)
			}
			first = end
		}
		partial, g.partial = append(partial, data...), data
	})
	return partial, ok
}

// sumWeights returns the total weight of the elements of rows at positions.
func sumWeights(weights, rows, positions []uint32) (total uint64) {
	for _, position := range positions {
		total += uint64(weights[rows[position]])
	}
	return total
}

// splitInputKinds divides an entry of grouping.keys.
func (a *Aggregation) splitInputKinds(entry []byte) (key, kinds []byte) {
	return entry[:len(entry)-a.kindCount], entry[len(entry)-a.kindCount:]
}

// getInputKind returns the kind of the measure's input in a group with kinds.
func (m *compiledMeasure) getInputKind(kinds []byte) byte {
	if m.kindIndex < 0 {
		return inputInt
	}
	return kinds[m.kindIndex]
}

// NumberRows returns a number below count for each row of source. Rows with the same number are equal in all columns
// except time, and few equal rows have different numbers. The result is valid until the next use of e.
func (e *Evaluator) NumberRows(source *block.Block) (numbers []uint32, count int) {
	g, rows := &e.grouping, block.GetRowSequence(source.RowCount)
	g.reset(len(rows), nil)
	for index := range source.Columns {
		if name := source.Columns[index].Name; name != block.ColumnTime {
			fieldValues := e.resolve(newRawField(name), source, rows)
			g.suffixIDs = resizeAndClear(g.suffixIDs, len(fieldValues.values))
			g.splitGroups(fieldValues.ids, &block.Dictionary{Ends: g.suffixIDs}) // The keys stay empty.
		}
	}
	return g.ids, g.keys.Len()
}
