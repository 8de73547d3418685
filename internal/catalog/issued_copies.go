package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxCopyRangeCount bounds IssuedCopies.Earlier. Each start of a node ends one range.
	maxCopyRangeCount = 4096
	// laterCopyCount exceeds the number of copies that a cluster reserves between two backups.
	laterCopyCount = 1 << 20
)

// CopyRange is the copy IDs from Start to before End.
type CopyRange struct {
	Start, End model.CopyID
}

// IssuedCopies has the copy IDs that this cluster, and those that it has restored, have reserved since
// model.Version060. The key of an object names no cluster, so on a shared prefix only they show who has written it.
type IssuedCopies struct {
	Current CopyRange   `cbor:",omitzero"`
	Earlier []CopyRange `cbor:",omitempty"` // An update replaces the slice.
}

// Includes reports whether id is in one of the ranges.
func (i *IssuedCopies) Includes(id model.CopyID) bool {
	includes := func(ids CopyRange) bool { return ids.Start <= id && id < ids.End }
	return includes(i.Current) || slices.ContainsFunc(i.Earlier, includes)
}

func (i *IssuedCopies) addRanges(ranges ...CopyRange) {
	i.Earlier = slices.Concat(i.Earlier, ranges)
	i.Earlier = i.Earlier[max(len(i.Earlier)-maxCopyRangeCount, 0):]
}

func (c *contents) recordIssuedCopy(id model.CopyID) {
	if c.ClusterVersion < model.Version060 {
		return
	}
	issued := &c.Backups.IssuedCopies
	if id != issued.Current.End {
		if issued.Current != (CopyRange{}) {
			issued.addRanges(issued.Current)
		}
		issued.Current.Start = id
	}
	issued.Current.End = id + 1
}

// ListForBackup returns the ranges, of which the current one also covers the reservations that follow a backup. Its end
// is rounded, so that a reservation alone rarely changes the backup.
func (i *IssuedCopies) ListForBackup() []CopyRange {
	if i.Current == (CopyRange{}) {
		return i.Earlier
	}
	end := (i.Current.End/laterCopyCount + 2) * laterCopyCount
	return append(slices.Clip(i.Earlier), CopyRange{i.Current.Start, end})
}
