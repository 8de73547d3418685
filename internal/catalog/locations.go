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
