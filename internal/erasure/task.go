package erasure

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	scanMethod = "erasure.scan"
	// blockMemoryBytes is the memory of a decoded block, its masked copy, and the encoder.
	blockMemoryBytes = 64 << 20
	// A part is fetched with one request if more than this fraction of it is selected.
	wholeReadDivisor = 4
	uploadTimeout    = 30 * time.Second
)

// scanTask asks a node to count the rows of Part that Erasure changes.
type scanTask struct {
	Erasure  catalog.Erasure
	Key      []byte `cbor:",omitempty"` // Only in a dry run, whose key no node stores.
	Part     *catalog.Part
	Rewrites bool // If there are any, it also commits the masked part.
	// DividingTimes, if set, makes it return only SeriesSides, as checkDividedSeries needs them.
	DividingTimes *model.TimeRange `cbor:",omitempty"`
}

type scanResult struct {
	MatchedRows  [model.SignalCount]int64
	MatchedTimes model.TimeRange
	IdentityRows int64
	ScannedBytes int64
	IsLost       bool                // The part has no copy.
	MatchedRules uint64              `cbor:",omitempty"`
	LabelMatches redact.LabelMatches `cbor:",omitzero"`
	// These are those of catalog.ErasureCounts.
	HasUnattributedMatches, HasLongerAddresses bool             `cbor:",omitempty"`
	SeriesSides                                map[uint64]uint8 `cbor:",omitempty"` // By the hash of a series.
}

func (r *scanResult) countMatchedRows() (rowCount int64) {
	for _, signalRowCount := range r.MatchedRows {
		rowCount += signalRowCount
	}
	return rowCount
}

func (r *scanResult) addTo(progress *catalog.ErasureProgress) {
	if r.IsLost {
		progress.LostParts++
		return
	}
	progress.ScannedParts, progress.ScannedBytes = progress.ScannedParts+1, progress.ScannedBytes+r.ScannedBytes
	progress.HasIdentityMatches = progress.HasIdentityMatches || r.IdentityRows > 0
	progress.HasUnattributedMatches = progress.HasUnattributedMatches || r.HasUnattributedMatches
	progress.HasLongerAddresses = progress.HasLongerAddresses || r.HasLongerAddresses
	progress.LabelMatches = progress.LabelMatches.Union(r.LabelMatches)
}

func (t *scanTask) selectsBlock(info *part.BlockInfo) bool {
	selector := t.Erasure.GetScanSelector()
	if t.Erasure.Phase == catalog.ErasingDerived {
		return t.Erasure.IsDerivedTenant(info.Tenant)
	}
	return info.Tenant == selector.Tenant && selector.HasSignal(info.Signal) &&
		slices.ContainsFunc(info.Services, func(rows part.ServiceRows) bool {
			return selector.HasService(rows.Service) && rows.Times.Overlaps(selector.Times)
		})
}

// partScan is the state of a scanTask on its node.
type partScan struct {
	*Service
	scanTask
	masker      *redact.Masker
	reader      *part.Reader
	memory      part.BlockMemory
	result      scanResult
	changedRows catalog.Selector
	values      redact.ValueCollector
}

func (s *Service) runScanTask(ctx context.Context, task scanTask) (_ scanResult, err error) {
	if task.Rewrites {
		defer s.options.Store.TrackRewrite(task.Part)()
	}
	scan := &partScan{Service: s, scanTask: task}
	if task.Key != nil {
		scan.masker, err = openMasker(&task.Erasure, task.Key)
	} else if err = s.options.Catalog.CheckRegistration(); err == nil { // Until then, the catalog can lack the tenant's rules.
		scan.masker, err = s.getMasker(ctx, &task.Erasure)
	}
	if err == nil && task.Erasure.Phase == catalog.ErasingRows && task.Erasure.MasksResults {
		scan.masker = scan.masker.ForRuleRows()
	}
	if err == nil {
		err = admission.UseMemory(ctx, 3*task.Part.SizeBytes+min(blockMemoryBytes, 64*task.Part.SizeBytes), scan.run)
	}
	return scan.result, err
}

func (s *partScan) run(ctx context.Context) error {
	if err := s.openPart(ctx); err != nil {
		return err
	}
	if s.DividingTimes != nil {
		return admission.Run(ctx, s.listSeriesSides)
	}
	var file *part.File
	err := admission.Run(ctx, func(ctx context.Context) (err error) {
		file, err = s.reader.ReplaceBlocks(ctx, func(blockIndex int) (*block.Block, error) { return s.maskBlock(ctx, blockIndex) })
		return err
	})
	if s.result.MatchedRules = s.values.MatchedRules; err != nil || file == nil {
		return err
	}
	return s.commitFile(ctx, *file)
}

func (s *partScan) openPart(ctx context.Context) (err error) {
	if s.reader, err = s.options.Store.OpenMergeInput(ctx, s.Part, nil); err != nil {
		return err
	}
	blocks := s.reader.ListBlocks()
	for index := range blocks {
		if s.selectsBlock(&blocks[index]) {
			s.result.ScannedBytes += blocks[index].SizeBytes
		}
	}
	if s.result.ScannedBytes <= s.Part.SizeBytes/wholeReadDivisor {
		return nil
	}
	data, err := s.options.Store.ReadFile(ctx, s.Part)
	s.reader = s.reader.WithSource(part.MemorySource(data))
	return err
}

// maskBlock counts the matches of a block. It returns the masked rows if they are to be written, and otherwise nil.
func (s *partScan) maskBlock(ctx context.Context, blockIndex int) (maskedRows *block.Block, _ error) {
	info := &s.reader.ListBlocks()[blockIndex]
	if !s.selectsBlock(info) {
		return maskedRows, nil
	}
	s.memory.Reset()
	rows, err := s.reader.ReadBlockInto(ctx, &s.memory, blockIndex, nil)
	if err != nil {
		return nil, err
	}
	var counts redact.RowCounts
	if s.Erasure.Phase == catalog.ErasingDerived {
		rows, counts.Changed, err = s.options.MaskInternalRows(&s.Erasure, s.masker.WithCollector(&s.values), rows)
		s.result.HasUnattributedMatches = s.Erasure.HasOmittedMatches && s.values.HasKeptMatches
	} else {
		rows, counts = s.maskSentRows(rows)
	}
	s.result.HasLongerAddresses = s.values.HasLongerAddresses
	s.result.IdentityRows += int64(counts.KeptIdentity)
	if counts.Changed > 0 {
		s.result.MatchedRows[info.Signal] += int64(counts.Changed)
		s.result.MatchedTimes = s.result.MatchedTimes.Union(info.Times)
		s.changedRows = s.changedRows.Include(catalog.Selector{
			Tenant: info.Tenant, Signals: []model.Signal{info.Signal}, Times: counts.ChangedTimes, Services: counts.ChangedServices,
		})
		if s.Rewrites {
			maskedRows = rows
		}
	}
	return maskedRows, err
}

// maskSentRows masks the rows of the tenant itself, and finds the labels that rules can have copied from them.
func (s *partScan) maskSentRows(rows *block.Block) (*block.Block, redact.RowCounts) {
	maskedRows, counts := s.masker.WithCollector(&s.values).MaskBlock(rows)
	if selector := &s.Erasure.Selector; s.Erasure.MasksResults {
		uncollectedEnd := selector.GetExpiredLogsEnd(s.state.GetExpiredTimes(selector.Tenant))
		if s.Erasure.HasOmittedMatches {
			uncollectedEnd = math.MaxInt64
		}
		s.result.LabelMatches = s.result.LabelMatches.Union(s.masker.FindCopiedLabels(maskedRows, uncollectedEnd))
	}
	return maskedRows, counts
}

func (s *partScan) commitFile(ctx context.Context, file part.File) (err error) {
	record, err := s.keys.get(s.Erasure.ID)
	if err != nil {
		return err
	}
	var output catalog.Part
	if tier := s.Part.GetTier(); tier == model.Cold {
		output, err = s.options.Store.PutPart(ctx, file, tier)
	} else {
		output, err = s.options.Store.PutMergeOutput(ctx, file, tier, uploadTimeout)
	}
	if err != nil {
		return err
	}
	current, _ := s.state.GetErasure(s.Erasure.ID) // Without it, no value is known.
	err = s.options.Catalog.UpdateErasure(ctx, catalog.ErasureCommand{
		ID: s.Erasure.ID, Step: s.Erasure.Step,
		Mask: &catalog.MaskCommand{
			Input: s.Part.ID, Output: output, MaskedRows: s.result.countMatchedRows(), ChangedRows: s.changedRows,
			SealedValues:     sealValues(s.values.Values, current.SealedValues, record.Key),
			HasOmittedValues: s.values.HasOmittedValues, HasOmittedMatches: s.values.HasOmittedMatches,
			MatchedRules: s.values.MatchedRules & s.Erasure.UnmatchedRules,
		},
	})
	if err != nil {
		s.options.Store.Abandon(ctx, output.Locations)
	}
	return err
}
