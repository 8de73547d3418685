package lookup

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	clusterPrefixFormat = "lookup/%016x/"
	// formatVersion covers the objects and the choice of longKeys. An index of another version is rebuilt.
	formatVersion = 1
	checksumBytes = 8
	offsetBytes   = 4
)

// root is the index of one tenant.
type root struct {
	Version int     `cbor:"1,keyasint"`
	Runs    []run   `cbor:"2,keyasint"`
	Merges  []merge `cbor:"3,keyasint"`
	// Erasures has identifyErasure of those whose keys no run has.
	Erasures []uint64 `cbor:"4,keyasint,omitempty"`

	covered []int64 // Sorted results of identifyEntry. A manifest file stands for all its parts.
}

// identifyEntry depends only on the file, because a recovery can give a part ID to another part.
func identifyEntry(entry *catalog.Part, keys keySet) int64 {
	return int64(entry.Checksum) + entry.Times.End + int64(keys)
}

// covers reports whether r has at least keys of entry.
func (r *root) covers(entry *catalog.Part, keys keySet) (isCovered bool) {
	for ; keys < keySetCount && !isCovered; keys++ {
		_, isCovered = slices.BinarySearch(r.covered, identifyEntry(entry, keys))
	}
	return isCovered
}

// run is sorted postings of one window. Its pages divide the hashes evenly.
type run struct {
	Name           string          `cbor:"1,keyasint"`
	Minutes        model.TimeRange `cbor:"2,keyasint"`
	PostingCount   int64           `cbor:"3,keyasint"`
	PageCount      int             `cbor:"4,keyasint"`
	PagesPerObject int             `cbor:"5,keyasint"`
	SizeBytes      int64           `cbor:"6,keyasint"`
	// Signal is that of all its keys, or bothSignals.
	Signal model.Signal `cbor:"7,keyasint,omitempty"`
}

// bothSignals is the run.Signal for the keys of spans and logs, which are often equal, if those expire together.
const bothSignals = model.Metrics

// runGroup identifies the runs that can be merged.
type runGroup struct {
	window int64
	signal model.Signal
}

func (r *run) getWindow() int64 { return r.Minutes.Start >> minuteBitCount }

func (r *run) getMinute(posting int64) int64 { return r.Minutes.Start&^minuteMask | posting&minuteMask }

func (r *run) countObjects() int { return (r.PageCount + r.PagesPerObject - 1) / r.PagesPerObject }

// getPages returns the pages [first, end) of an object.
func (r *run) getPages(objectIndex int) (first, end int) {
	return objectIndex * r.PagesPerObject, min((objectIndex+1)*r.PagesPerObject, r.PageCount)
}

func (r *run) findPage(posting int64) int {
	pageIndex, _ := bits.Mul64(uint64(posting&^minuteMask)^1<<63, uint64(r.PageCount))
	return int(pageIndex)
}

// selectPages returns those of the sorted postings that belong to the pages [first, end).
func (r *run) selectPages(postings []int64, first, end int) []int64 {
	comparePage := func(posting int64, pageIndex int) int { return r.findPage(posting) - pageIndex }
	firstIndex, _ := slices.BinarySearchFunc(postings, first, comparePage)
	endIndex, _ := slices.BinarySearchFunc(postings, end, comparePage)
	return postings[firstIndex:endIndex]
}

// runLayout is the sizes of the pages and objects of new runs.
type runLayout struct {
	postingsPerPage int64
	pagesPerObject  int
}

// defaultLayout gives pages of about 300 KB, whose transfer is shorter than the latency of an object store.
var defaultLayout = runLayout{postingsPerPage: 1 << 16, pagesPerObject: 8}

// objectStore reads and writes roots and runs.
type objectStore struct {
	bucket  Bucket
	catalog Catalog
	runLayout
}

func (s *objectStore) getPrefix() string {
	return fmt.Sprintf(clusterPrefixFormat, s.catalog.State().GetCluster().ID)
}

func (s *objectStore) getKey(name string, objectIndex int) string {
	return fmt.Sprintf("%s%s/%d", s.getPrefix(), name, objectIndex)
}

// formatNamePrefix returns the start of the names of the given lease time, in whose order they sort.
func formatNamePrefix(leaseTime time.Duration) string {
	return fmt.Sprintf("%016x-", max(int64(leaseTime), 0))
}

func (s *objectStore) newName() string {
	return formatNamePrefix(s.catalog.State().GetLeaseTime()) + rand.Text()[:13]
}

// newRun returns an empty run with enough pages for postingCount.
func (s *objectStore) newRun(minutes model.TimeRange, postingCount int64) run {
	return run{
		Name: s.newName(), Minutes: minutes, PageCount: int(postingCount/s.postingsPerPage) + 1, PagesPerObject: s.pagesPerObject,
	}
}

// isDamage reports whether err would persist if the bucket worked.
func isDamage(err error) bool {
	return errors.Is(err, objstore.ErrMissing) || model.HasCode(err, model.CodeCorrupt)
}

// appendChecksum appends that of data[start:], which also depends on the object's key.
func appendChecksum(data []byte, start int, key string) []byte {
	return binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data[start:], xxh3.HashString(key)))
}

// openChecksummed returns a reader of the bytes of data before its checksum.
func openChecksummed(data []byte, key string) (wire.Reader, error) {
	length := len(data) - checksumBytes
	if length < 0 || xxh3.HashSeed(data[:length], xxh3.HashString(key)) != binary.LittleEndian.Uint64(data[length:]) {
		return wire.Reader{}, model.Errorf(model.CodeCorrupt, "object key=%q has a checksum mismatch", key)
	}
	return wire.NewReader(data[:length]), nil
}

func appendSorted(data []byte, values []int64) []byte {
	return pack.AppendDeltas(binary.AppendUvarint(data, uint64(len(values))), values)
}

// readSorted appends the values of a result of appendSorted.
func readSorted(values []int64, reader *wire.Reader) []int64 {
	start, count := len(values), int(reader.ReadUvarint())
	values = slices.Grow(values, count)[:start+count]
	pack.ReadDeltas(reader, values[start:])
	return values
}

func (s *objectStore) writeRoot(ctx context.Context, tenant string, next *root) (catalog.LookupRoot, error) {
	name := s.newName()
	next.Version = formatVersion
	data := appendChecksum(appendSorted(wire.AppendBytes(nil, wire.Marshal(next)), next.covered), 0, s.getKey(name, 0))
	return catalog.LookupRoot{Tenant: tenant, Name: name, SizeBytes: int64(len(data))},
		s.bucket.WriteObject(ctx, s.getKey(name, 0), data)
}

func (s *objectStore) readRoot(ctx context.Context, reference catalog.LookupRoot) (*root, error) {
	key := s.getKey(reference.Name, 0)
	reader, err := s.readChecksummed(ctx, key, reference.SizeBytes)
	if err != nil {
		return nil, err
	}
	decoded := new(root)
	if wire.Unmarshal(reader.ReadBytes(), decoded) != nil || decoded.Version != formatVersion {
		return nil, model.Errorf(model.CodeCorrupt, "object key=%q has version=%d, expected %d", key, decoded.Version, formatVersion)
	}
	decoded.covered = readSorted(nil, &reader)
	return decoded, reader.Err()
}

// readChecksummed is openChecksummed for the first sizeBytes of an object.
func (s *objectStore) readChecksummed(ctx context.Context, key string, sizeBytes int64) (wire.Reader, error) {
	data, err := s.bucket.ReadRange(ctx, key, 0, sizeBytes)
	if err != nil {
		return wire.Reader{}, err
	}
	return openChecksummed(data, key)
}

func (r *run) getHeaderBytes() int { return (r.PagesPerObject+1)*offsetBytes + checksumBytes }

// writeObject writes those of the sorted postings that belong to one object of r, and returns its size.
func (s *objectStore) writeObject(ctx context.Context, r *run, objectIndex int, postings []int64) (int64, error) {
	key, data := s.getKey(r.Name, objectIndex), make([]byte, r.getHeaderBytes())
	err := admission.Run(ctx, func(context.Context) error {
		first, end := r.getPages(objectIndex)
		header := make([]byte, len(data)-checksumBytes)
		binary.LittleEndian.PutUint32(header, uint32(len(data)))
		for pageIndex := first; pageIndex < end; pageIndex++ {
			data = appendChecksum(appendSorted(data, r.selectPages(postings, pageIndex, pageIndex+1)), len(data), key)
			binary.LittleEndian.PutUint32(header[(pageIndex+1-first)*offsetBytes:], uint32(len(data)))
		}
		copy(data, appendChecksum(header, 0, key))
		return nil
	})
	if err != nil {
		return 0, err
	}
	return int64(len(data)), s.bucket.WriteObject(ctx, key, data)
}

// readOffsets returns the bounds of the pages [first, end) of one object.
func (s *objectStore) readOffsets(ctx context.Context, r *run, key string, first, end int) (offsets []int64, _ error) {
	if r.PageCount == 1 {
		return []int64{int64(r.getHeaderBytes()), r.SizeBytes}, nil
	}
	header, err := s.readChecksummed(ctx, key, int64(r.getHeaderBytes()))
	for index := first % r.PagesPerObject; err == nil && len(offsets) <= end-first; index++ {
		offsets = append(offsets, int64(binary.LittleEndian.Uint32(header.Remaining()[index*offsetBytes:])))
	}
	return offsets, err
}

// readPages returns the postings of the pages [first, end) of r.
func (s *objectStore) readPages(ctx context.Context, r *run, first, end int) (postings []int64, _ error) {
	for objectIndex := first / r.PagesPerObject; first < end; objectIndex++ {
		key := s.getKey(r.Name, objectIndex)
		_, objectEnd := r.getPages(objectIndex)
		offsets, err := s.readOffsets(ctx, r, key, first, min(end, objectEnd))
		if err != nil {
			return nil, err
		}
		data, err := s.bucket.ReadRange(ctx, key, offsets[0], offsets[len(offsets)-1]-offsets[0])
		for index := 1; index < len(offsets) && err == nil; index++ {
			var page wire.Reader
			if page, err = openChecksummed(data[offsets[index-1]-offsets[0]:offsets[index]-offsets[0]], key); err == nil {
				postings = readSorted(postings, &page)
				err = page.Err()
			}
		}
		if err != nil {
			return nil, err
		}
		first = objectEnd
	}
	return postings, nil
}

// findMinutes returns the minutes of the postings of hash in r.
func (s *objectStore) findMinutes(ctx context.Context, r *run, hash int64) (minuteSet, error) {
	postings, err := s.readPages(ctx, r, r.findPage(hash), r.findPage(hash)+1)
	var minutes []model.TimeRange
	for index, _ := slices.BinarySearch(postings, hash); index < len(postings) && postings[index]&^minuteMask == hash; index++ {
		minute := r.getMinute(postings[index])
		minutes = append(minutes, model.TimeRange{Start: minute, End: minute + 1})
	}
	return newMinuteSet(minutes), err
}
