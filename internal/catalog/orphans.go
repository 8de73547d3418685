package catalog

import "github.com/epochstore/epochstore/internal/model"

// IsCopyIssued reports whether the copy ID has been assigned. An issued copy that is not known never becomes known
// again, so even an outdated State can tell an orphan file from one whose reservation it has yet to apply.
func (s *State) IsCopyIssued(id model.CopyID) bool { return id < s.getScalars().NextCopyID }
