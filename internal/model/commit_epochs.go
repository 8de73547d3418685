package model

import "sort"

// CommitEpochs maps the entries of a flushed log range to the first of some epochs that includes them. The cuts ascend,
// and the last is the end of the range.
type CommitEpochs []EpochCut

// EpochCut is the cut of one shard in an epoch.
type EpochCut struct {
	Epoch EpochNumber `cbor:"1,keyasint"`
	Cut   uint64      `cbor:"2,keyasint"`
}

// FindEpoch returns the commit epoch of an entry of the range.
func (c CommitEpochs) FindEpoch(logIndex uint64) EpochNumber {
	return c[sort.Search(len(c)-1, func(index int) bool { return c[index].Cut >= logIndex })].Epoch
}
