package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// IsObject reports whether the copy is in the object store. Any other copy is a file on a node.
func (l Location) IsObject() bool { return l.Tier == model.Cold }

// GetObject returns the part's copy in the object store. A part of any tier can have one.
func (p *Part) GetObject() (object Location, exists bool) {
	if index := slices.IndexFunc(p.Locations, Location.IsObject); index >= 0 {
		return p.Locations[index], true
	}
	return Location{}, false
}

// HasObject reports whether the part has a copy in the object store.
func (p *Part) HasObject() bool { return slices.ContainsFunc(p.Locations, Location.IsObject) }

// ListFiles returns the part's copies on nodes.
func (p *Part) ListFiles() []Location {
	return slices.DeleteFunc(slices.Clone(p.Locations), Location.IsObject)
}

// MaxFileCount is the highest number of files of a part: the quorum of five voters.
const MaxFileCount = 3

// IsWrittenThrough reports whether the part gets an object in any tier, provided that the cluster has a bucket. The
// other parts are soon merged or deleted.
func (p *Part) IsWrittenThrough() bool {
	return p.IsLive() && (p.Kind == Rewritten || p.Kind == BatchIndex)
}

// AwaitsUpload reports whether the part IsWrittenThrough and has files, but no object yet.
func (p *Part) AwaitsUpload() bool {
	return p.IsWrittenThrough() && len(p.Locations) > 0 && !p.HasObject()
}

// IsReadFromObject reports whether part has an object, and no file on a node that is up.
func (s *State) IsReadFromObject(part *Part) bool {
	return part.HasObject() && !slices.ContainsFunc(part.Locations, func(location Location) bool {
		node := s.GetNode(location.Node)
		return node != nil && node.Up
	})
}

// hasConsistentLocations reports whether the part has at most one object, and at most MaxFileCount files, which are in
// one tier and on different nodes.
func (p *Part) hasConsistentLocations() bool {
	for index, location := range p.Locations {
		// Objects have the node zero.
		sharesNode := slices.ContainsFunc(p.Locations[:index], func(other Location) bool { return other.Node == location.Node })
		if sharesNode || (!location.IsObject() && location.Tier != p.GetTier()) {
			return false
		}
	}
	return len(p.ListFiles()) <= MaxFileCount
}
