package kernel

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
)

// Filter removes from rows those that p does not match, and returns the shortened slice.
func (e *Evaluator) Filter(p *Predicate, source *block.Block, rows []uint32) []uint32 {
	if values, subtrahends := e.findDenseIntegers(p.field, source); values != nil && len(p.numbers) == 1 &&
		!p.numbers[0].isFloat {
		return filterIntegers(p, values, subtrahends, rows)
	}
	return compact(rows, e.match(p, source, rows))
}

// findDenseIntegers returns nil unless the value of f in every row is that of values, minus that of subtrahends if
// there are any.
func (e *Evaluator) findDenseIntegers(f *field, source *block.Block) (values, subtrahends []int64) {
	if f.isSpanStart {
		if durations := source.FindColumn(block.ColumnDuration, block.Int); durations != nil && durations.Rows == nil {
			return source.GetTimes(), durations.Ints
		}
		return nil, nil
	}
	if columns, ok := e.findNumberColumns(f, source); ok && len(columns) == 1 && columns[0].Type == block.Int &&
		columns[0].Rows == nil {
		return columns[0].Ints, nil
	}
	return nil, nil
}

// filterIntegers is Filter for the results of findDenseIntegers and one integer literal.
func filterIntegers(p *Predicate, values, subtrahends []int64, rows []uint32) []uint32 {
	keptCount := 0
	for _, row := range rows {
		value := values[row]
		if subtrahends != nil {
			value -= subtrahends[row]
		}
		rows[keptCount] = row
		if p.acceptedOrders[cmp.Compare(value, p.numbers[0].bits)+1] {
			keptCount++
		}
	}
	return rows[:keptCount]
}

// compact removes the elements of rows for which isKept is false.
func compact[Row any](rows []Row, isKept []bool) []Row {
	keptCount := 0
	for position, row := range rows {
		rows[keptCount] = row
		if isKept[position] {
			keptCount++
		}
	}
	return rows[:keptCount]
}

// match returns, by position in rows, whether p matches. The result is valid until the next call.
func (e *Evaluator) match(p *Predicate, source *block.Block, rows []uint32) []bool {
	if e.Context != nil {
		p = p.WithContext(e.Context)
	}
	if columns, isNumeric := e.findNumberColumns(p.field, source); isNumeric && !p.matchesNull {
		e.matches = resizeAndClear(e.matches, len(rows))
		for index := range columns {
			positions, valueIndexes := e.locate(&columns[index], rows)
			rawValues, isFloat := columns[index].Ints, columns[index].Type == block.Float
			for match, position := range positions {
				e.matches[position] = p.matchNumber(number{rawValues[valueIndexes[match]], isFloat})
			}
		}
		return e.matches
	}
	if column := findTextColumn(p.field, source); column != nil {
		return e.matchDictionary(column, rows, p.matchesNull, p.MatchBytes)
	}
	return e.matchVector(e.resolve(p.field, source, rows), p.matchValue)
}

// findTextColumn returns the only column of f, if its entries are the field's values as they are.
func findTextColumn(f *field, source *block.Block) *block.Column {
	if f == rawTraceIDField {
		return source.FindColumn(block.ColumnTraceID, block.Bytes)
	}
	var columns []block.Column
	for _, fieldLayer := range f.layers {
		columns = source.FindColumns(fieldLayer.column)
		if len(columns) > 0 && fieldLayer.derive != nil {
			return nil
		}
	}
	if len(columns) != 1 || columns[0].Type != block.String || (columns[0].Rows != nil && !isNull(&f.fallback)) {
		return nil
	}
	return &columns[0]
}

// matchDictionary is match without a vector, whose values cost more than the comparison if most are distinct.
func (e *Evaluator) matchDictionary(
	column *block.Column, rows []uint32, matchesNull bool, match func([]byte) bool,
) []bool {
	const unknown, rejected, accepted = 0, 1, 2
	e.matches = resizeAndClear(e.matches, len(rows))
	for position := 0; matchesNull && position < len(rows); position++ {
		e.matches[position] = true
	}
	positions, valueIndexes := e.locate(column, rows)
	if column.Dictionary.Len() > 64*len(valueIndexes) {
		for index, valueIndex := range valueIndexes {
			e.matches[positions[index]] = match(column.GetBytes(int(valueIndex)))
		}
		return e.matches
	}
	e.resultsByCode = resizeAndClear(e.resultsByCode, column.Dictionary.Len())
	matches, results, codes := e.matches, e.resultsByCode, column.Codes
	for index, valueIndex := range valueIndexes {
		code := codes[valueIndex]
		if results[code] == unknown {
			results[code] = rejected
			if match(column.Dictionary.Get(code)) {
				results[code] = accepted
			}
		}
		matches[positions[index]] = results[code] == accepted
	}
	return matches
}

func (e *Evaluator) matchVector(fieldValues vector, matchValue func(*block.Value) bool) []bool {
	e.matches = block.Resize(e.matches, len(fieldValues.ids)+len(fieldValues.values))
	rowMatches, valueMatches := e.matches[:len(fieldValues.ids)], e.matches[len(fieldValues.ids):]
	for id := range fieldValues.values {
		valueMatches[id] = matchValue(&fieldValues.values[id])
	}
	for position, id := range fieldValues.ids {
		rowMatches[position] = valueMatches[id]
	}
	return rowMatches
}

// FilterPoints removes the rows of metrics that are no points. It reads block.PointColumns.
func (e *Evaluator) FilterPoints(source *block.Block, rows []uint32) []uint32 {
	e.matches = resizeAndClear(e.matches, len(rows))
	for _, name := range block.PointColumns {
		columns := source.FindColumns(name)
		for index := range columns {
			positions, valueIndexes := e.locate(&columns[index], rows)
			for match, position := range positions {
				e.matches[position] = e.matches[position] ||
					block.MarksPoint(name, columns[index].Ints[valueIndexes[match]])
			}
		}
	}
	return compact(rows, e.matches)
}

// FilterEncoded removes from rows those whose value in a Bytes column, such as the origin, match rejects.
func (e *Evaluator) FilterEncoded(
	column string, match func(data []byte) bool, source *block.Block, rows []uint32,
) []uint32 {
	if foundColumn := source.FindColumn(column, block.Bytes); foundColumn != nil {
		return compact(rows, e.matchDictionary(foundColumn, rows, false, func(data []byte) bool {
			if e.Context != nil {
				admission.YieldOrAbort(e.Context)
			}
			return match(data)
		}))
	}
	return rows[:0]
}
