package segment

import "sync"

// referenceTable has the open References of a Directory.
type referenceTable struct {
	mutex sync.Mutex
	lists map[*References][]List
}

// References keeps files from being deleted while one read, upload or download uses them. It refers to whole lists, so
// its cost does not depend on the number of files. A nil References keeps nothing.
type References struct{ table *referenceTable }

// OpenReferences returns empty References. The caller must call Close.
func (d *Directory) OpenReferences() *References { return &References{&d.references} }

// Add refers to the files of segments.
func (r *References) Add(segments List) {
	if r == nil || len(segments) == 0 {
		return
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.lists[r] = append(r.table.lists[r], segments)
}

// Close releases all files of Add.
func (r *References) Close() {
	if r == nil {
		return
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	delete(r.table.lists, r)
}

// ListReferencedFiles returns the IDs of the files of all open References, with repetitions.
func (d *Directory) ListReferencedFiles() (fileIDs []uint64) {
	d.references.mutex.Lock()
	defer d.references.mutex.Unlock()
	for _, lists := range d.references.lists {
		for _, segments := range lists {
			for _, s := range segments {
				if s.IsFile() {
					fileIDs = append(fileIDs, s.FileID)
				}
			}
		}
	}
	return fileIDs
}
