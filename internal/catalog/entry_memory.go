package catalog

import (
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// copySet has a bit for each copy, by its ID divided by 64. The copies of one merge have nearby IDs.
type copySet map[model.CopyID]uint64

func (s copySet) add(id model.CopyID)           { s[id/64] |= 1 << (id % 64) }
func (s copySet) contains(id model.CopyID) bool { return s[id/64]&(1<<(id%64)) != 0 }

func (s copySet) remove(id model.CopyID) {
	if s[id/64] &^= 1 << (id % 64); s[id/64] == 0 {
		delete(s, id/64)
	}
}

// maxSharedNameCount bounds sharedNames. Names have at most 257 bytes, and most about 20.
const maxSharedNameCount = 1 << 15

// sharedNames lets the equal names of segments share memory. It is safe for concurrent use. Package unique would forget
// a name at each garbage collection, because a segment cannot hold its handle.
type sharedNames struct {
	mutex sync.Mutex
	names nameTable
}

var segmentNames = sharedNames{names: nameTable{}}

func (s *sharedNames) shareNames(segment *model.Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.names) >= maxSharedNameCount {
		clear(s.names)
	}
	for _, name := range []*string{&segment.Tenant, &segment.FirstService, &segment.LastService} {
		if shared, exists := s.names[*name]; exists {
			*name = shared
		} else {
			s.names[*name] = *name
		}
	}
}
