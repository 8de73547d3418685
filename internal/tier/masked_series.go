package tier

import (
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// The points of one scrape often differ only in a label, so a mask there must not match any text. The mask has a hash
// with the tenant's key: two points are equal if they are after the tenant's current and former rules have masked both.
// The key of an erasure is deleted, so a match with its masks is unverified.

// seriesSearch is the part of a rowSearch that compares metric points with masks.
type seriesSearch struct {
	rows    *block.Block
	maskers catalog.Maskers
	// hasErasure means that a mask can have another key, although the tenant's rules select its value.
	hasErasure bool
	rowTexts   []maskableTexts // Of rows after applyRules. The first use computes them.
	points     []storedPoint
	// pointIndexes has the points that have not been taken.
	pointIndexes map[pointKey][]int
}

// storedPoint is a stored candidate that equals no searched row.
type storedPoint struct {
	unmaskableHash xxh3.Uint128
	unequalRow     // Its texts are nil once it is taken. The rules are applied unless hasErasure is set.
}

type pointKey struct{ unmaskableHash, textHash xxh3.Uint128 }

// loadMaskers sets r.series for a search of metric points.
func (r *rowSearch) loadMaskers(state *catalog.State) (err error) {
	if r.rows.Signal != model.Metrics {
		return nil
	}
	r.series = &seriesSearch{rows: r.rows, pointIndexes: map[pointKey][]int{}}
	r.series.hasErasure = state.CanHaveErasedRows(r.rows.Tenant, r.selector.Times)
	r.series.maskers, err = state.GetMaskers(r.rows.Tenant)
	return err
}

// allowErasureKeys lets the texts of a searched point equal stored ones that an erasure has masked with its own key.
func (r *rowSearch) allowErasureKeys(texts maskableTexts) maskableTexts {
	if r.series == nil || !r.series.hasErasure {
		return texts
	}
	return texts.removeHashes()
}

// applyRules returns the texts that rows have under the current and the former rules.
func (s *seriesSearch) applyRules(rows *block.Block) []maskableTexts {
	rows, _ = s.maskers.Current.MaskBlock(rows)
	rows, _ = s.maskers.Former.MaskBlock(rows)
	texts := listMaskableTexts(rows)
	maskedServices := mapOrigins(rows, func(origin []byte) []byte { return block.ParseIdentity(block.GetOriginResource(origin)).Service })
	for row, service := range maskedServices {
		if hasMask(service) { // Ingest derives the service from the masked resource, but MaskBlock keeps it.
			texts[row]["service"] = string(service)
		}
	}
	return texts
}

// hashTexts omits block.ColumnExtra, as canEqual does.
func hashTexts(texts maskableTexts) (sum xxh3.Uint128) {
	for name, text := range texts {
		if name != block.ColumnExtra {
			hash := xxh3.HashString128Seed(text, xxh3.HashString(name))
			sum.Hi, sum.Lo = sum.Hi+hash.Hi, sum.Lo+hash.Lo
		}
	}
	return sum
}

func (s *seriesSearch) addPoints(rows *block.Block, unmaskableHashes, rowHashes []xxh3.Uint128) {
	if rows.RowCount == 0 {
		return
	}
	maskedTexts := s.applyRules(rows)
	texts := maskedTexts
	if s.hasErasure {
		texts = listMaskableTexts(rows)
	}
	for row, unmaskableHash := range unmaskableHashes {
		key, point := pointKey{unmaskableHash, hashTexts(maskedTexts[row])}, storedPoint{unmaskableHash, unequalRow{texts[row], rowHashes[row]}}
		s.pointIndexes[key], s.points = append(s.pointIndexes[key], len(s.points)), append(s.points, point)
	}
}

// takePoint removes a point that equals row under the tenant's rules, and reports whether there was one. s can be nil.
func (s *seriesSearch) takePoint(row int, unmaskableHash xxh3.Uint128, used *usedRows) bool {
	if s == nil || len(s.points) == 0 {
		return false
	}
	if s.rowTexts == nil {
		s.rowTexts = s.applyRules(s.rows)
	}
	key := pointKey{unmaskableHash, hashTexts(s.rowTexts[row])}
	indexes := s.pointIndexes[key]
	if len(indexes) > 0 {
		used.addRow(s.rows, s.points[indexes[0]].hash)
		s.points[indexes[0]].texts, s.pointIndexes[key] = nil, indexes[1:]
	}
	return len(indexes) > 0
}

// moveRemainingPoints gives unequalRows the points that takePoint has left.
func (s *seriesSearch) moveRemainingPoints(unequalRows map[xxh3.Uint128][]unequalRow) {
	for _, point := range s.points {
		if point.texts != nil {
			unequalRows[point.unmaskableHash] = append(unequalRows[point.unmaskableHash], point.unequalRow)
		}
	}
}
