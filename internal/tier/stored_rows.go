package tier

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/wire"
)

// A search holds the chunks of one block outside the memory pool, so a node runs few, and refuses a long queue.
const (
	maxRowSearchCount = 4
	rowSearchTimeout  = 2 * time.Second
)

var (
	// positionColumns say where a row is, not what it is.
	positionColumns = []string{block.ColumnLogIndex, block.ColumnCommitEpoch, block.ColumnOrdinal}
	// versionedColumns can differ between the decoder versions of two attempts.
	versionedColumns = []string{block.ColumnExtra, block.ColumnTemplate, block.ColumnSeverityNumber}
)

func newRowSearchSlots() *admission.Semaphore {
	limits := admission.QueueLimits{
		Resource: "searches for stored rows", MaxStandingDelay: rowSearchTimeout / 2, Timeout: rowSearchTimeout,
	}
	return admission.NewSemaphore(admission.SemaphoreOptions{Capacity: maxRowSearchCount, QueueLimits: limits})
}

// hashOrigin omits a shared source, whose name depends on the shard count.
func hashOrigin(origin []byte) xxh3.Uint128 {
	identity, source, rest := block.SplitOriginAtSource(origin)
	if bytes.HasPrefix(source, []byte(model.SharedSourcePrefix)) {
		source = nil
	}
	return xxh3.Hash128(slices.Concat(identity, wire.AppendBytes(nil, source), rest))
}

// hashOrigins returns the hashOrigin of each row.
func hashOrigins(rows *block.Block) []xxh3.Uint128 {
	column := rows.FindColumn(block.ColumnOrigin, block.Bytes)
	hashes, hashesByCode := make([]xxh3.Uint128, rows.RowCount), make([]xxh3.Uint128, column.Dictionary.Len())
	for row, code := range column.Codes {
		if hashesByCode[code] == (xxh3.Uint128{}) {
			hashesByCode[code] = hashOrigin(column.Dictionary.Get(code))
		}
		hashes[row] = hashesByCode[code]
	}
	return hashes
}

// rowSearch is the state of findStoredRows.
type rowSearch struct {
	selector     catalog.Selector
	times        []int64               // Sorted.
	missingCount map[xxh3.Uint128]int  // By the hash of the rows that have not been found.
	origins      map[xxh3.Uint128]bool // By hashOrigin.
	// isExact also compares versionedColumns.
	isExact bool
}

// CountStoredRows returns how many of rows equal a row of their own in a live part that is not damaged. Unless
// lastEpoch is zero, it skips the parts that have only rows of later epochs.
func (s *Store) CountStoredRows(
	ctx context.Context, rows *block.Block, lastEpoch model.EpochNumber,
) (storedCount int, err error) {
	groups, err := s.findStoredRows(ctx, rows, false, func(entry *catalog.Part) bool {
		return lastEpoch == 0 || entry.Kind == catalog.Manifest || entry.GetFirstCommitEpoch() <= lastEpoch
	})
	for _, group := range groups {
		if len(group.foundRows) >= group.missingCount { // Otherwise they are equal rows of another batch.
			storedCount += len(group.foundRows)
		}
	}
	return storedCount, err
}

func (s *Store) findStoredRows(
	ctx context.Context, rows *block.Block, isExact bool, isSelected func(*catalog.Part) bool,
) ([]rowGroup, error) {
	if rows.RowCount == 0 {
		return nil, nil
	}
	if err := s.rowSearchSlots.Acquire(ctx, rows.Tenant, 1); err != nil {
		return nil, err
	}
	defer s.rowSearchSlots.Release(rows.Tenant, 1)
	search := rowSearch{
		origins: map[xxh3.Uint128]bool{},
		times:   slices.Sorted(slices.Values(rows.GetTimes())), missingCount: map[xxh3.Uint128]int{}, isExact: isExact,
	}
	search.selector = catalog.Selector{
		Tenant: rows.Tenant, Signals: []model.Signal{rows.Signal},
		Times: model.TimeRange{Start: search.times[0], End: search.times[len(search.times)-1] + 1},
	}
	origins := &rows.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary
	for code := range uint32(origins.Len()) {
		search.selector.Services = append(search.selector.Services, string(block.GetOriginService(origins.Get(code))))
	}
	slices.Sort(search.selector.Services)
	for _, hash := range hashOrigins(rows) {
		search.origins[hash] = true
	}
	hashes := search.hashRows(rows)
	for _, hash := range hashes {
		search.missingCount[hash]++
	}
	err := s.searchParts(ctx, &search, func(entry *catalog.Part) bool {
		return search.selector.Matches(entry) && search.hasTimeIn(entry.Times) && isSelected(entry)
	})
	return search.groupRows(rows, hashes), err
}

// searchParts takes a part or a manifest file that is damaged for good for one without rows, because a refusal would
// stop the batch's stream until an operator acts. One that can still appear fails only a search that lacks rows.
func (s *Store) searchParts(ctx context.Context, search *rowSearch, isSelected func(*catalog.Part) bool) error {
	var absenceError error
	readUnlessDamaged := func(entry *catalog.Part, read func() error) error {
		switch exists, remainingTime, err := s.lookUpSearchedObject(ctx, entry); {
		case err != nil:
			return err
		case exists:
			if err := read(); !model.HasCode(err, model.CodeCorrupt) {
				return err
			}
		case remainingTime > 0:
			absenceError = model.Errorf(model.CodeUnavailable, "the object with key=%s is missing or truncated, and is "+
				"skipped after wait=%s", bucket.GetObjectKey(entry.Locations[0].Copy), remainingTime.Round(time.Second))
		}
		return nil
	}
	parts, err := s.listSurvivingParts(ctx, isSelected,
		func(ctx context.Context, manifest *catalog.Part) (listedParts []catalog.Part, err error) {
			err = readUnlessDamaged(manifest, func() (err error) {
				listedParts, err = s.ListManifestParts(ctx, manifest)
				return err
			})
			return listedParts, err
		})
	for index := 0; index < len(parts) && err == nil && len(search.missingCount) > 0; index++ {
		err = readUnlessDamaged(parts[index], func() error {
			reader, err := s.OpenPart(ctx, parts[index])
			if err != nil {
				return err
			}
			return search.searchPart(ctx, reader)
		})
	}
	if err == nil && len(search.missingCount) > 0 {
		return absenceError
	}
	return err
}

// lookUpSearchedObject spares a batch the retries of a read. For a missing or truncated object, it returns the rest of
// the retry timeout since this node first found it so, or an error if its location is not the cluster's.
func (s *Store) lookUpSearchedObject(
	ctx context.Context, entry *catalog.Part,
) (exists bool, remainingTime time.Duration, err error) {
	if s.Bucket.Client == nil || entry.GetTier() != model.Cold {
		return true, 0, nil
	}
	id := entry.Locations[0].Copy
	if exists, err = s.Bucket.Client.HasObject(ctx, bucket.GetObjectKey(id), entry.SizeBytes); err != nil {
		return false, 0, err
	}
	if exists {
		s.absentObjects.Delete(id)
		return true, 0, nil
	}
	if isMarked, err := s.Bucket.Client.HasKeyPerURL(ctx, s.Bucket.ListMarkerKeys()); err != nil || !isMarked {
		return false, 0, cmp.Or(err, model.Errorf(model.CodeUnavailable, "the object with key=%s is missing, and "+
			"so is the cluster's marker; correct object_store.url, or accept the loss by creating key=%s",
			bucket.GetObjectKey(id), s.Bucket.FormatClusterKey(bucket.AcceptLossKeyFormat)))
	}
	s.Bucket.QueueObjectVerification(entry)
	firstTime, _ := s.absentObjects.LoadOrStore(id, time.Now())
	return false, s.Bucket.Client.GetRetryTimeout() - time.Since(firstTime.(time.Time)), nil
}

// rowGroup has the rows of a batch with one origin and shortest time window, which parts keep together.
type rowGroup struct {
	foundRows    []uint32
	missingCount int
}

// groupRows ends the search.
func (r *rowSearch) groupRows(rows *block.Block, hashes []xxh3.Uint128) []rowGroup {
	type groupKey struct {
		origin      xxh3.Uint128
		windowStart int64
	}
	groups := map[groupKey]rowGroup{}
	for row, origin := range hashOrigins(rows) {
		key := groupKey{origin, model.FloorTime(rows.GetTimes()[row], int64(MinWindowDuration))}
		group := groups[key]
		if r.missingCount[hashes[row]] > 0 {
			r.missingCount[hashes[row]]--
			group.missingCount++
		} else {
			group.foundRows = append(group.foundRows, uint32(row))
		}
		groups[key] = group
	}
	return slices.Collect(maps.Values(groups))
}

// hashRows returns, for each row, the sum of the hashes of its values.
func (r *rowSearch) hashRows(rows *block.Block) []xxh3.Uint128 {
	hashes := hashOrigins(rows)
	var buffer []byte
	for index := range rows.Columns {
		column := &rows.Columns[index]
		if column.Name == block.ColumnOrigin || slices.Contains(positionColumns, column.Name) ||
			!r.isExact && slices.Contains(versionedColumns, column.Name) {
			continue
		}
		for valueIndex := range column.Len() {
			value := column.GetValue(valueIndex)
			buffer = binary.AppendVarint(append(wire.AppendBytes(buffer[:0], column.Name), byte(column.Type)), value.Int)
			for _, element := range value.List {
				buffer = binary.AppendVarint(buffer, element)
			}
			buffer = append(buffer, value.Bytes...)
			valueHash, rowHash := xxh3.Hash128(buffer), &hashes[column.GetRow(valueIndex)]
			rowHash.Hi, rowHash.Lo = rowHash.Hi+valueHash.Hi, rowHash.Lo+valueHash.Lo
		}
	}
	return hashes
}

func (r *rowSearch) hasTimeIn(times model.TimeRange) bool {
	index, _ := slices.BinarySearch(r.times, times.Start)
	return index < len(r.times) && r.times[index] < times.End
}

func (r *rowSearch) searchPart(ctx context.Context, reader *part.Reader) error {
	isSelected := func(rows part.ServiceRows) bool {
		_, exists := slices.BinarySearch(r.selector.Services, rows.Service)
		return exists
	}
	for index, info := range reader.ListBlocks() {
		if info.Tenant != r.selector.Tenant || info.Signal != r.selector.Signals[0] || !r.hasTimeIn(info.Times) ||
			!slices.ContainsFunc(info.Services, isSelected) {
			continue
		}
		rows, err := reader.ReadBlock(ctx, index, []string{block.ColumnTime, block.ColumnOrigin})
		if err != nil {
			return err
		}
		var candidateRows []uint32
		for row, origin := range hashOrigins(rows) {
			if _, exists := slices.BinarySearch(r.times, rows.GetTimes()[row]); exists && r.origins[origin] {
				candidateRows = append(candidateRows, uint32(row))
			}
		}
		if len(candidateRows) == 0 {
			continue
		}
		if rows, err = reader.ReadRows(ctx, index, nil, candidateRows); err != nil {
			return err
		}
		for _, hash := range r.hashRows(rows) {
			if r.missingCount[hash]--; r.missingCount[hash] <= 0 {
				delete(r.missingCount, hash)
			}
		}
	}
	return nil
}
