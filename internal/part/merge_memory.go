package part

// oversizedCopyCount is the number of copies that a merge makes of the rows of an oversized block: in the page, the
// decoded block, and the pending rows with their encoding. Those of other blocks are small.
const oversizedCopyCount = 3

// inputMemory counts the decoded blocks of a merge.
type inputMemory struct {
	reserve   func(totalBytes int64, isRequired bool) error // See MergeOptions.Reserve.
	usedBytes int64
}

// reserveBlock replaces the reservation of c by one for a block of blockBytes. If that fails while other inputs hold
// memory, it defers c and returns false without an error.
func (c *cursor) reserveBlock(blockBytes int64) (bool, error) {
	if blockBytes > oversizedBlockBytes {
		blockBytes *= oversizedCopyCount
	} else if c.options.Layout != OriginLayout && !c.reader.HasSeriesLayout {
		blockBytes *= permutedBlockCopies
	}
	if blockBytes <= c.reservedBytes { // The arena keeps its size.
		return true, nil
	}
	otherBytes := c.inputs.usedBytes - c.reservedBytes
	if c.inputs.reserve != nil {
		if err := c.inputs.reserve(otherBytes+blockBytes, otherBytes == 0); err != nil && otherBytes == 0 {
			return false, err
		} else if err != nil {
			c.isDeferred = true
			return false, nil
		}
	}
	c.inputs.usedBytes, c.reservedBytes = otherBytes+blockBytes, blockBytes
	return true, nil
}

// releaseMemory ends the reservation of c, whose block is no longer in use.
func (c *cursor) releaseMemory() {
	if c.memory != nil && c.reservedBytes <= oversizedBlockBytes {
		cursorArenas.Put(c.memory)
	}
	c.inputs.usedBytes -= c.reservedBytes
	c.memory, c.reservedBytes = nil, 0
}
