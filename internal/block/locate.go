package block

// LocateRows appends, for each of the ascending rows that has a value in the sparse column c, the index of that value
// and the position in rows. Its time follows the smaller of the two counts.
func (c *Column) LocateRows(rows, valueIndexes, positions []uint32) ([]uint32, []uint32) {
	selector := rowSelector{rows: rows, valueIndexes: valueIndexes, resultRows: positions}
	return selector.intersectRows(c.Rows)
}
