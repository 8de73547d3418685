package tier

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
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

// splitOrigin is block.SplitOriginAtSource without a shared source, whose name depends on the shard count.
func splitOrigin(origin []byte) (identity, source, rest []byte) {
	identity, source, rest = block.SplitOriginAtSource(origin)
	if bytes.HasPrefix(source, []byte(model.SharedSourcePrefix)) {
		source = nil
	}
	return identity, source, rest
}

func hashOrigin(origin []byte) xxh3.Uint128 {
	identity, source, rest := splitOrigin(origin)
	return xxh3.Hash128(slices.Concat(identity, wire.AppendBytes(nil, source), rest))
}

// hashSender hashes the source of an origin. A mask changes it only if it is derived from the host.
func hashSender(origin []byte) xxh3.Uint128 {
	_, source, _ := splitOrigin(origin)
	return xxh3.Hash128(source)
}

// mapOrigins returns, for each row, the result of compute for its origin. It calls compute once for each origin.
func mapOrigins[Result any](rows *block.Block, compute func(origin []byte) Result) []Result {
	column := rows.FindColumn(block.ColumnOrigin, block.Bytes)
	results, firstRows := make([]Result, rows.RowCount), make([]int, column.Dictionary.Len())
	for row, code := range column.Codes {
		if firstRows[code] == 0 { // The rows count from 1 there.
			firstRows[code], results[row] = row+1, compute(column.Dictionary.Get(code))
		}
		results[row] = results[firstRows[code]-1]
	}
	return results
}

func hashOrigins(rows *block.Block) []xxh3.Uint128 { return mapOrigins(rows, hashOrigin) }

// RowQuery selects the parts in which FindStoredRows searches.
type RowQuery struct {
	// LastEpoch, unless it is zero, excludes the parts that have only rows of later epochs.
	LastEpoch model.EpochNumber
	// IsRestored selects the parts of restored backups, and also compares versionedColumns.
	IsRestored bool
	// AcceptsPartialGroups also returns the rows of a group that is not stored whole. See rowGroup.
	AcceptsPartialGroups bool
	// ChecksOnlyDamage returns all rows unless a part that can have them is known to be damaged or lost. A row that
	// an earlier release or a mask has changed beyond recognition then still counts as stored.
	ChecksOnlyDamage bool
	// AddUnverifiedRows, if set, gets the number of returned rows whose stored row can also be that of another series.
	AddUnverifiedRows func(rowCount int)

	returnedPart *catalog.Part // Set by FindResentRows. It selects the parts from its catalog.Absence.ResendEpoch on.
	usedRows     *usedRows     // Set with returnedPart.
}

// rowSearch is the state of FindStoredRows.
type rowSearch struct {
	RowQuery
	rows         *block.Block
	hasMask      bool                     // In rows.
	services     []string                 // Of rows, sorted.
	selector     catalog.Selector         // It has no services if a mask or a decoder version can have changed one.
	times        []int64                  // Sorted.
	missingCount map[xxh3.Uint128]int     // By the hash of the rows that have not been found.
	isSearched   map[xxh3.Uint128]bool    // By hashComparedOrigin, for the origins of rows.
	isCandidate  map[[2]xxh3.Uint128]bool // The results of canHaveOrigin, by hashOrigin and sender.
	hostAliases  *hostAliases             // Nil without returnedPart.
	// unequalRows has the stored candidates that equal none of rows, but can by masks. Its keys are the hashes of the
	// unmaskable values of rows.
	unequalRows map[xxh3.Uint128][]unequalRow
	// series is nil unless the rows are metric points.
	series            *seriesSearch
	unreadableParts   []unreadablePart
	losses            []lostParts
	dividedServices   []string // See listDividedServices.
	hasUnknownService bool     // In services.
}

// unequalRow is a stored candidate that equals no searched row.
type unequalRow struct {
	texts maskableTexts
	hash  xxh3.Uint128 // See hashRows.
}

// FindStoredRows returns the ascending indexes of those of rows that have a row of their own in a live part that is not
// lost. That is equal apart from masks. It fails while another row can be in a part that is unreadable, but can return.
func (s *Store) FindStoredRows(ctx context.Context, rows *block.Block, query RowQuery) ([]uint32, error) {
	if rows.RowCount == 0 {
		return nil, nil
	}
	search := newRowSearch(rows, query, s.Catalog.State().GetRedaction(rows.Tenant))
	if query.ChecksOnlyDamage {
		switch err := s.verifyObjects(ctx, search); {
		case err == nil:
			clear(search.missingCount)
			return search.listStoredRows(ctx)
		case !errors.Is(err, errObjectIsAbsent) && !model.HasCode(err, model.CodeCorrupt):
			return nil, err
		}
	}
	if err := s.rowSearchSlots.Acquire(ctx, rows.Tenant, 1); err != nil {
		return nil, err
	}
	defer s.rowSearchSlots.Release(rows.Tenant, 1)
	if err := search.loadMaskers(s.Catalog.State()); err != nil {
		return nil, err
	}
	if err := s.searchParts(ctx, search); err != nil {
		return nil, err
	}
	storedRows, err := search.listStoredRows(ctx)
	if err != nil {
		return nil, err
	}
	return storedRows, s.checkMissingRows(ctx, search, storedRows)
}

func newRowSearch(rows *block.Block, query RowQuery, redaction *catalog.Redaction) *rowSearch {
	search := &rowSearch{
		RowQuery: query, rows: rows, hasMask: hasMaskedValue(rows), times: slices.Sorted(slices.Values(rows.GetTimes())),
		missingCount: map[xxh3.Uint128]int{}, isSearched: map[xxh3.Uint128]bool{}, isCandidate: map[[2]xxh3.Uint128]bool{},
		unequalRows: map[xxh3.Uint128][]unequalRow{},
	}
	search.selector = catalog.Selector{
		Tenant: rows.Tenant, Signals: []model.Signal{rows.Signal},
		Times: model.TimeRange{Start: search.times[0], End: search.times[len(search.times)-1] + 1},
	}
	origins := &rows.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary
	for code := range uint32(origins.Len()) {
		search.services = append(search.services, string(block.GetOriginService(origins.Get(code))))
		search.isSearched[search.hashComparedOrigin(origins.Get(code))] = true
	}
	if slices.Sort(search.services); redaction == nil && !search.hasMask && query.returnedPart == nil {
		search.selector.Services = search.services
	}
	search.hasUnknownService = slices.ContainsFunc(search.services, isUnknownService)
	if redaction != nil && query.returnedPart != nil {
		search.hostAliases = newHostAliases(rows, redaction.Key)
	}
	for _, hash := range search.hashRows(rows) {
		search.missingCount[hash]++
	}
	for _, hash := range hashUnmaskableValues(rows) {
		search.unequalRows[hash] = nil
	}
	return search
}

// searchParts skips the unreadable parts and manifest files, and adds them to search.unreadableParts.
func (s *Store) searchParts(ctx context.Context, search *rowSearch) error {
	parts, losses, err := s.listSurvivingParts(ctx, search.selectsPart,
		func(ctx context.Context, manifest *catalog.Part) (listedParts []catalog.Part, err error) {
			err = s.readIfReadable(ctx, search, manifest, func() (err error) {
				listedParts, err = s.ListManifestParts(ctx, manifest)
				return err
			})
			return listedParts, err
		})
	search.losses, search.dividedServices = losses, listDividedServices(parts, losses)
	for index := 0; index < len(parts) && err == nil && len(search.missingCount) > 0; index++ {
		err = s.readIfReadable(ctx, search, parts[index], func() error {
			reader, err := s.OpenPart(ctx, parts[index])
			if err != nil {
				return err
			}
			return search.searchPart(ctx, reader)
		})
	}
	return err
}

// listStoredRows ends the search.
func (r *rowSearch) listStoredRows(ctx context.Context) (storedRows []uint32, _ error) {
	groups, partialGroups := make([]rowGroup, r.rows.RowCount), partialGroups{}
	hashes, unmaskableHashes := r.hashRows(r.rows), hashUnmaskableValues(r.rows)
	hasEqualRow := map[rowGroup]bool{}
	var unequalRows, unverifiedRows []uint32
	for row, origin := range hashOrigins(r.rows) {
		groups[row] = rowGroup{origin, model.FloorTime(r.rows.GetTimes()[row], int64(MinWindowDuration))}
		if r.missingCount[hashes[row]] > 0 {
			if r.missingCount[hashes[row]]--; !r.series.takePoint(row, unmaskableHashes[row], r.usedRows) {
				unequalRows = append(unequalRows, uint32(row))
				continue
			}
		}
		storedRows, hasEqualRow[groups[row]] = append(storedRows, uint32(row)), true
	}
	if r.series != nil {
		r.series.moveRemainingPoints(r.unequalRows)
	}
	r.usedRows.countErasedRows(r.rows, gatherHashes(hashes, unequalRows))
	for _, row := range unequalRows {
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case !r.takeUnusedMaskedRow(row, hashes[row], unmaskableHashes[row]):
			partialGroups.addMissingRow(groups[row], r.rows.GetTimes()[row])
		case r.series != nil && !hasEqualRow[groups[row]]:
			unverifiedRows = append(unverifiedRows, row)
		default:
			storedRows = append(storedRows, row)
		}
	}
	unverifiedRows = slices.DeleteFunc(unverifiedRows, func(row uint32) bool { return partialGroups[groups[row]] != nil })
	if r.AddUnverifiedRows != nil {
		r.AddUnverifiedRows(len(unverifiedRows))
	}
	storedRows = append(storedRows, unverifiedRows...)
	slices.Sort(storedRows)
	for _, row := range storedRows {
		partialGroups[groups[row]].addStoredRow(r.rows.GetTimes()[row])
	}
	return slices.DeleteFunc(storedRows, func(row uint32) bool {
		// Changed limits can have divided a group. A line whose time is finer than a millisecond is rarely repeated.
		isUnique := !r.IsRestored && r.rows.GetTimes()[row]%int64(time.Millisecond) != 0
		group := partialGroups[groups[row]]
		isDivided := group != nil && group.isBesideDivision(r.rows.GetTimes()[row]) &&
			slices.Contains(r.dividedServices, r.rows.GetOrigin(int(row)).Service)
		return group != nil && !r.AcceptsPartialGroups && !isUnique && !isDivided
	}), nil
}

// takeUnusedMaskedRow is takeMaskedRow, after the used rows that equaled row until an erasure masked them.
func (r *rowSearch) takeUnusedMaskedRow(row uint32, rowHash, unmaskableHash xxh3.Uint128) bool {
	storedHash, exists := r.takeMaskedRow(row, unmaskableHash)
	for exists && r.usedRows.takeErasedRow(r.rows, rowHash) {
		storedHash, exists = r.takeMaskedRow(row, unmaskableHash)
	}
	if exists {
		r.usedRows.addRow(r.rows, storedHash)
	}
	return exists
}

// takeMaskedRow removes one of unequalRows that differs from row only by masks, and returns its hash.
func (r *rowSearch) takeMaskedRow(row uint32, unmaskableHash xxh3.Uint128) (storedHash xxh3.Uint128, exists bool) {
	candidates := r.unequalRows[unmaskableHash]
	if len(candidates) == 0 {
		return storedHash, false
	}
	var texts maskableTexts
	if r.series != nil && !r.series.hasErasure {
		texts = r.series.rowTexts[row]
	} else {
		texts = r.allowErasureKeys(listMaskableTexts(r.rows.Take([]uint32{row}))[0])
	}
	rowHasMask := texts.hasMask()
	index := slices.IndexFunc(candidates, func(candidate unequalRow) bool {
		return texts.canEqual(candidate.texts) && (rowHasMask || candidate.texts.hasMask())
	})
	if index >= 0 {
		storedHash = candidates[index].hash
		r.unequalRows[unmaskableHash] = slices.Delete(candidates, index, index+1)
	}
	return storedHash, index >= 0
}

func (r *rowSearch) hashComparedOrigin(origin []byte) xxh3.Uint128 {
	if r.returnedPart != nil {
		return hashSentOrigin(origin)
	}
	return hashOrigin(origin)
}

// hashRows returns, for each row, the sum of the hashes of its values.
func (r *rowSearch) hashRows(rows *block.Block) []xxh3.Uint128 {
	return addValueHashes(mapOrigins(rows, r.hashComparedOrigin), rows, func(name string) bool {
		return name != block.ColumnOrigin && (r.IsRestored || !slices.Contains(versionedColumns, name))
	})
}

// hashUnmaskableValues is hashRows for the values that no mask and no decoder version changes.
func hashUnmaskableValues(rows *block.Block) []xxh3.Uint128 {
	return addUnmaskableHashes(mapOrigins(rows, hashSender), rows)
}

func addUnmaskableHashes(senderHashes []xxh3.Uint128, rows *block.Block) []xxh3.Uint128 {
	return addValueHashes(senderHashes, rows, func(name string) bool {
		return !isMaskable(name) && !slices.Contains(versionedColumns, name)
	})
}

func addValueHashes(hashes []xxh3.Uint128, rows *block.Block, isHashed func(column string) bool) []xxh3.Uint128 {
	var buffer []byte
	for index := range rows.Columns {
		column := &rows.Columns[index]
		if slices.Contains(positionColumns, column.Name) || !isHashed(column.Name) {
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

func (r *rowSearch) selectsPart(entry *catalog.Part) bool {
	return r.selector.Matches(entry) && r.hasTimeIn(entry.Times) && (!r.IsRestored || canBeRestored(entry)) &&
		(r.LastEpoch == 0 || entry.CanHaveRowsThrough(r.LastEpoch)) &&
		(r.returnedPart == nil || canHaveResentRows(entry, r.returnedPart))
}

// canHaveService reports whether a stored service equals that of one of the searched rows, apart from masks.
func (r *rowSearch) canHaveService(stored string) bool {
	if r.returnedPart != nil && (r.hasUnknownService || isUnknownService(stored)) {
		return true
	}
	if _, exists := slices.BinarySearch(r.services, stored); exists || !r.hasMask && !strings.Contains(stored, maskPrefix) {
		return exists
	}
	return slices.ContainsFunc(r.services, func(service string) bool { return canTextsEqual(service, stored) })
}

// selectBlocks returns the indexes of the blocks that can have the rows.
func (r *rowSearch) selectBlocks(reader *part.Reader) (indexes []int) {
	isSelected := func(rows part.ServiceRows) bool { return r.canHaveService(rows.Service) }
	for index, info := range reader.ListBlocks() {
		if info.Tenant == r.selector.Tenant && info.Signal == r.selector.Signals[0] && r.hasTimeIn(info.Times) &&
			slices.ContainsFunc(info.Services, isSelected) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *rowSearch) searchPart(ctx context.Context, reader *part.Reader) error {
	for _, index := range r.selectBlocks(reader) {
		rows, err := reader.ReadBlock(ctx, index, []string{block.ColumnTime, block.ColumnOrigin})
		if err != nil {
			return err
		}
		var candidateRows []uint32
		for row, isCandidate := range mapOrigins(rows, r.isCandidateOrigin) {
			if _, exists := slices.BinarySearch(r.times, rows.GetTimes()[row]); exists && isCandidate {
				candidateRows = append(candidateRows, uint32(row))
			}
		}
		if len(candidateRows) == 0 {
			continue
		}
		if rows, err = reader.ReadRows(ctx, index, nil, candidateRows); err != nil {
			return err
		}
		r.addCandidates(rows)
	}
	return nil
}

// isCandidateOrigin reports whether a stored origin equals one of the searched rows, apart from masks.
func (r *rowSearch) isCandidateOrigin(stored []byte) bool {
	alias := r.hostAliases.findAlias(stored)
	return r.isOwnCandidate(stored) || alias != nil && r.canHaveOrigin(stored, alias.sender)
}

// isOwnCandidate is isCandidateOrigin without a hostAlias.
func (r *rowSearch) isOwnCandidate(stored []byte) bool {
	return r.isSearched[r.hashComparedOrigin(stored)] ||
		(r.hasMask || hasMask(stored)) && r.canHaveOrigin(stored, hashSender(stored))
}

// canHaveOrigin reports whether a searched origin of sender differs from stored only by masks and its source.
func (r *rowSearch) canHaveOrigin(stored []byte, sender xxh3.Uint128) bool {
	key := [2]xxh3.Uint128{hashOrigin(stored), sender}
	isCandidate, isKnown := r.isCandidate[key]
	if isKnown {
		return isCandidate
	}
	origins := &r.rows.FindColumn(block.ColumnOrigin, block.Bytes).Dictionary
	texts := maskableTexts{}.addOrigin(block.ParseOrigin(stored))
	for code := uint32(0); int(code) < origins.Len() && !isCandidate; code++ {
		origin := origins.Get(code)
		isCandidate = hashSender(origin) == sender &&
			texts.canEqual(r.allowErasureKeys(maskableTexts{}.addOrigin(block.ParseOrigin(origin))))
	}
	r.isCandidate[key] = isCandidate
	return isCandidate
}

func (r *rowSearch) addCandidates(rows *block.Block) {
	var unequalRows []uint32
	rows, rowHashes := r.usedRows.removeUsedRows(rows, r.hashRows(rows))
	for row, hash := range rowHashes {
		switch r.missingCount[hash] {
		case 0:
			unequalRows = append(unequalRows, uint32(row))
			continue
		case 1:
			delete(r.missingCount, hash)
		default:
			r.missingCount[hash]--
		}
		r.usedRows.addRow(rows, hash)
	}
	if len(unequalRows) == 0 || !r.hasMask && !hasMaskedValue(rows) {
		return
	}
	hashes, aliases := r.hashCandidates(rows)
	unequalRows = slices.DeleteFunc(unequalRows, func(row uint32) bool {
		_, exists := r.unequalRows[hashes[row]]
		return !exists
	})
	if rows = rows.Take(unequalRows); r.series != nil {
		r.series.addPoints(rows, gatherHashes(hashes, unequalRows), gatherHashes(rowHashes, unequalRows))
		return
	}
	for index, texts := range listMaskableTexts(rows) {
		hash := hashes[unequalRows[index]]
		aliases[unequalRows[index]].maskHost(texts, rows.GetOrigin(index))
		r.unequalRows[hash] = append(r.unequalRows[hash], unequalRow{texts, rowHashes[unequalRows[index]]})
	}
}
