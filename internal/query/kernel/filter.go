package kernel

import "github.com/epochstore/epochstore/internal/block"

// Filter removes from rows those that p does not match, and returns the shortened slice.
func (e *Evaluator) Filter(p *Predicate, source *block.Block, rows []uint32) []uint32 {
	return compact(rows, e.match(p, source, rows))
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
	if _, isNumeric := findNumberColumns(p.field, source); isNumeric && !p.matchesNull {
		e.resolveNumbers(p.field, source, rows, &e.numbers)
		e.matches = resizeAndClear(e.matches, len(rows))
		matchNumbers(p, &e.numbers, e.matches)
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
		if columns = source.FindColumns(fieldLayer.column); len(columns) > 0 && fieldLayer.derive != nil {
			return nil
		}
	}
	if len(columns) != 1 || columns[0].Type != block.String || (columns[0].Rows != nil && !isNull(&f.fallback)) {
		return nil
	}
	return &columns[0]
}

// matchDictionary is match without a vector, whose values cost more than the comparison if most are distinct.
func (e *Evaluator) matchDictionary(column *block.Column, rows []uint32, matchesNull bool, match func([]byte) bool) []bool {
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
			if results[code] = rejected; match(column.Dictionary.Get(code)) {
				results[code] = accepted
			}
		}
		matches[positions[index]] = results[code] == accepted
	}
	return matches
}

func matchNumbers(p *Predicate, input *numbers, matches []bool) {
	if len(p.numbers) != 1 || p.numbers[0].isFloat {
		for index, value := range input.values {
			matches[input.positions[index]] = p.matchNumber(value)
		}
		return
	}
	literal, accepted := p.numbers[0].bits, p.acceptedOrders
	for index, value := range input.values {
		isMatch := accepted[1]
		if value.bits < literal {
			isMatch = accepted[0]
		}
		if value.bits > literal {
			isMatch = accepted[2]
		}
		if value.isFloat {
			isMatch = p.matchNumber(value)
		}
		matches[input.positions[index]] = isMatch
	}
}

func (e *Evaluator) matchVector(resolved vector, matchValue func(*block.Value) bool) []bool {
	e.matches = resize(e.matches, len(resolved.ids)+len(resolved.values))
	rowMatches, valueMatches := e.matches[:len(resolved.ids)], e.matches[len(resolved.ids):]
	for id := range resolved.values {
		valueMatches[id] = matchValue(&resolved.values[id])
	}
	for position, id := range resolved.ids {
		rowMatches[position] = valueMatches[id]
	}
	return rowMatches
}

// FilterEncoded removes from rows those whose value in a Bytes column, such as the origin, match rejects.
func (e *Evaluator) FilterEncoded(column string, match func(encoded []byte) bool, source *block.Block, rows []uint32) []uint32 {
	if found := source.FindColumn(column, block.Bytes); found != nil {
		return compact(rows, e.matchDictionary(found, rows, false, match))
	}
	return rows[:0]
}
