package block

import "slices"

// Reset removes all rows. It keeps the buffers of the columns that had values, and whether they were worth interning,
// so the next Snapshot can have columns without values. It invalidates all blocks that share data with an earlier one.
func (b *Builder) Reset() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rowCount, b.sizeBytes, b.snapshot = 0, 0, nil
	b.columns = slices.DeleteFunc(b.columns, func(column *columnBuilder) bool { return column.Len() == 0 })
	for _, column := range b.columns {
		column.Column = Column{
			Name: column.Name, Type: column.Type, Ints: column.Ints[:0], Codes: column.Codes[:0], ListEnds: column.ListEnds[:0],
			Dictionary: Dictionary{Data: column.Dictionary.Data[:0], Ends: column.Dictionary.Ends[:0]},
		}
		clear(column.slots)
	}
}
