package catalog

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

const (
	maxRunningErasureCount = 8
	maxErasureCount        = 1024
)

// ErasurePhase is the step that an Erasure has reached. The values are stored on disk.
type ErasurePhase uint8

// The phases, in order. The last three are final.
const (
	ErasingRows       ErasurePhase = iota // The tenant's parts are rewritten.
	AwaitingSnapshots                     // The tenant can still read an epoch before BarrierEpoch.
	ErasingDerived                        // The parts of its internal tenants are rewritten, and derived data is rebuilt.
	DeletingCopies                        // Replaced files, objects and log segments are deleted.
	ErasureComplete
	ErasureCanceled
	ErasureInterrupted // It was running in a cluster that this one has restored.
)

// Erasure masks values in the stored rows of one tenant. It is immutable.
type Erasure struct {
	ID       uint64
	Selector Selector
	// SealedRules is encrypted with a key that only the nodes have, and that they delete in a final phase.
	SealedRules  []byte        `cbor:",omitempty"`
	SealedValues []SealedValue `cbor:",omitempty"` // What it has collected from its rows. It only grows.
	// AttributeHashes has one for the key of each attribute rule, and one for all patterns with a context.
	// It outlasts the erasure only if that has ended after it has masked rows, and before it has masked the quotes of their values.
	AttributeHashes []uint64 `cbor:",omitempty"`
	// HasUnfinishedMatches is true if it has ended after it has masked matches, and before it has masked their copies.
	HasUnfinishedMatches bool `cbor:",omitempty"`
	// RuleDigest identifies a repeat, from model.Version060 on. It outlasts the erasure only if hasUnmaskedCopies, and is
	// too short to reveal a value.
	RuleDigest uint16 `cbor:",omitempty"`
	// HasMatchRules is true if a rule is not that of an attribute, from model.Version060 on. Only release 0.6.0
	// has set LacksLabelScan, until the end of ErasingRows if a rule file of the tenant derives a label.
	HasMatchRules, LacksLabelScan bool `cbor:",omitempty"`
	// IncompletePredecessor is the ID of findIncompletePredecessor at the completion, or zero.
	IncompletePredecessor uint64 `cbor:",omitempty"`
	// RuleRemovalTime is RuleRemovalTimes.findLastTime at the completion.
	RuleRemovalTime  int64 `cbor:",omitempty"`
	RevokesSnapshots bool  `cbor:",omitempty"`
	// IsCanceled is true if a cancel has ended its scan after it has masked rows. The later phases still run, because no
	// other erasure can find the quotes of those values. It is false before model.Version070.
	IsCanceled   bool `cbor:",omitempty"`
	Phase        ErasurePhase
	Wait         string `cbor:",omitempty"` // What it waits for, as a sentence for the operator.
	StartedAt    int64  // Unix nanoseconds.
	EndedAt      int64  `cbor:",omitempty"`
	RowsMaskedAt int64  `cbor:",omitempty"` // The end of ErasingRows. It is zero before model.Version060.

	// Step rises with each fence and each EndsStep, so that the command of an outdated coordinator fails.
	Step uint32
	Scan ErasureScan `cbor:",omitzero"`
	// MasksResults is true from the last scan of ErasingRows on if that reads the rows of GetResultSelector. It is false
	// before model.Version060.
	MasksResults bool `cbor:",omitempty"`
	// LabelMatches is what that scan has found, and the copying rules since the start.
	LabelMatches redact.LabelMatches `cbor:",omitzero"`

	ErasureCounts
	// ChangedTimes covers the tenant's rewritten parts. Epochs from FirstChangeEpoch to LastChangeEpoch have other rows in
	// it than their predecessors. All are zero before the first change.
	ChangedTimes     model.TimeRange   `cbor:",omitzero"`
	FirstChangeEpoch model.EpochNumber `cbor:",omitempty"`
	LastChangeEpoch  model.EpochNumber `cbor:",omitempty"`
	ChangedRows      Selector          `cbor:",omitzero"` // A superset of the tenant's masked rows. See Selector.Include.
	// BarrierEpoch is the first epoch that reads no unmasked row of the scans that have ended. In DeletingCopies, it
	// is at least that of findLastExpiryEpoch.
	BarrierEpoch model.EpochNumber `cbor:",omitempty"`
	// FirstAnalysisEpoch is the first epoch whose Analysis has no unmasked value. It is zero before model.Version070.
	FirstAnalysisEpoch model.EpochNumber `cbor:",omitempty"`
	// MaskedEpoch is set in DeletingCopies. A part that has ended later has no unmasked row.
	MaskedEpoch model.EpochNumber `cbor:",omitempty"`
	// DeletionIndex is the catalog index at which DeletingCopies has begun, from model.Version060 on. No log or backup
	// may remain from before it, because those have the rule files that were replaced before any search.
	DeletionIndex uint64 `cbor:",omitempty"`
	// PartsDeletedAt and WritesEndedAt are the lease times at which the first two steps of DeletingCopies have ended: no such
	// part has remained, and then no reservation from before that. A new coordinator thus waits for no later copies.
	PartsDeletedAt, WritesEndedAt time.Duration `cbor:",omitempty"`
}

// ErasureCounts is the work of an Erasure.
type ErasureCounts struct {
	ScannedParts, ScannedBytes    int64 `cbor:",omitempty"`
	MaskedParts, LostParts        int64 `cbor:",omitempty"` // A lost part has no copy to scan.
	MaskedRows, MaskedDerivedRows int64 `cbor:",omitempty"`
	// HasIdentityMatches is true if a rule matches a name that identifies a sender, which is never masked.
	HasIdentityMatches bool `cbor:",omitempty"`
	// HasRuleFileMatches is true if a rule has matched one of the tenant's RuleFiles, which are never masked.
	HasRuleFileMatches bool `cbor:",omitempty"`
	// HasOmittedValues is true if a limit has kept a value out of SealedValues, so that documents can still quote it.
	HasOmittedValues bool `cbor:",omitempty"`
	// HasOmittedMatches is HasOmittedValues for the other values of redact.ValueKind, and also true after an erasure with
	// HasUnfinishedMatches. HasUnattributedMatches is true if a derived record has then kept a match.
	HasOmittedMatches, HasUnattributedMatches bool `cbor:",omitempty"`
	// HasLongerAddresses is that of redact.ValueCollector. It is false before model.Version060.
	HasLongerAddresses bool `cbor:",omitempty"`
	// LacksEarlierValues is true if an earlier erasure with one of its AttributeHashes has ended early. The values that
	// only its rows had can no longer be collected.
	LacksEarlierValues bool `cbor:",omitempty"`
	// UnmatchedRules has bit n while the rule with index n, which has a value, has matched no stored record.
	UnmatchedRules uint64 `cbor:",omitempty"`
}

// ErasureScan is one pass over the parts in the order of their IDs. A merge gives its outputs higher IDs than its inputs,
// so no row escapes the pass.
type ErasureScan struct {
	// FenceEpoch is zero until the shards have flushed. Rows of later epochs were masked at their ingest.
	FenceEpoch model.EpochNumber `cbor:",omitempty"`
	FencePart  model.PartID      `cbor:",omitempty"` // The first ID after the fence.
	// LacksNodes is true if some node did not confirm that it masks new batches, so that another scan must follow.
	LacksNodes bool `cbor:",omitempty"`
	// HasNewValues is true if derived rows have added to SealedValues, so that another scan must mask their quotes.
	HasNewValues bool `cbor:",omitempty"`
	// The live parts and manifest files below these IDs have no unmasked row from before the fence, unless they are flushed.
	NextPart, NextManifest model.PartID `cbor:",omitempty"`
}

// IsRunning reports whether e is not in a final phase.
func (e *Erasure) IsRunning() bool { return e.Phase < ErasureComplete }

// IsDerivedTenant reports whether tenant is an internal one of the tenant of e, or of the whole cluster.
func (e *Erasure) IsDerivedTenant(tenant string) bool {
	owner := GetOwningTenant(tenant)
	return strings.HasPrefix(tenant, "\x00") && (owner == e.Selector.Tenant || owner == tenant)
}

// HasDerivedRows reports whether a tenant of part passes IsDerivedTenant.
func (e *Erasure) HasDerivedRows(part *Part) bool {
	return slices.ContainsFunc(part.Segments, func(segment model.Segment) bool { return e.IsDerivedTenant(segment.Tenant) })
}

// IsPending reports whether the current scan of e has yet to read part or, if that is flushed, the outputs of its merge.
func (e *Erasure) IsPending(part *Part) bool {
	firstID := e.Scan.NextPart
	if part.Kind == Manifest {
		firstID = e.Scan.NextManifest
	}
	if e.Scan.FenceEpoch == 0 || !part.IsLive() || part.GetFirstCommitEpoch() > e.Scan.FenceEpoch ||
		part.ID < firstID && part.Kind != Flushed || part.isLostFlush() {
		return false
	}
	return e.selects(part)
}

// isLostFlush reports whether p is flushed, and cannot be merged unless a copy returns.
func (p *Part) isLostFlush() bool {
	return p.Kind == Flushed && (len(p.Locations) == 0 && !p.IsInLog || p.IsAbsent())
}

func (e *Erasure) selects(part *Part) bool {
	return e.Phase == ErasingRows && (!e.IsCanceled || e.MasksResults) && e.GetScanSelector().Matches(part) ||
		e.Phase == ErasingDerived && e.HasDerivedRows(part)
}

// ErasureCommand starts or changes the Erasure with the given ID. Exactly one of the fields after Step is set.
type ErasureCommand struct {
	ID uint64
	// Step must be that of the Erasure, except with Begin, Cancels and RevokesSnapshots.
	Step uint32 `cbor:",omitempty"`

	Begin            *Erasure         `cbor:",omitempty"`
	Cancels          bool             `cbor:",omitempty"`
	RevokesSnapshots bool             `cbor:",omitempty"`
	Fence            *ErasureFence    `cbor:",omitempty"`
	Progress         *ErasureProgress `cbor:",omitempty"`
	Mask             *MaskCommand     `cbor:",omitempty"`
	Unarchive        *ArchiveCommand  `cbor:",omitempty"` // Undoes that command.
	EndsStep         bool             `cbor:",omitempty"`
	Wait             *string          `cbor:",omitempty"`
}

// ErasureFence begins an ErasureScan.
type ErasureFence struct {
	LacksNodes bool `cbor:",omitempty"`
}

// ErasureProgress advances an ErasureScan.
type ErasureProgress struct {
	NextPart, NextManifest     model.PartID
	ScannedParts, ScannedBytes int64
	LostParts                  int64 `cbor:",omitempty"`
	HasIdentityMatches         bool  `cbor:",omitempty"`
	HasRuleFileMatches         bool  `cbor:",omitempty"`
	HasUnattributedMatches     bool  `cbor:",omitempty"` // Only with Erasure.HasOmittedMatches.
	HasLongerAddresses         bool  `cbor:",omitempty"`

	LabelMatches redact.LabelMatches `cbor:",omitzero"`
}

// MaskCommand replaces a live Rewritten part, from the next epoch on, by one with the same rows and other values.
// Earlier epochs keep the input.
type MaskCommand struct {
	Input             model.PartID
	Output            Part
	MaskedRows        int64
	ChangedRows       Selector      `cbor:",omitzero"`
	SealedValues      []SealedValue `cbor:",omitempty"`
	HasOmittedValues  bool          `cbor:",omitempty"` // See redact.ValueCollector.
	HasOmittedMatches bool          `cbor:",omitempty"`
	MatchedRules      uint64        `cbor:",omitempty"` // Some of Erasure.UnmatchedRules.
}

// needsVersion060 reports whether c has a field that release 0.5.0 would ignore. c can be nil.
func (c *ErasureCommand) needsVersion060() bool {
	return c != nil && (c.Begin != nil && (c.Begin.AttributeHashes != nil || c.Begin.UnmatchedRules != 0 || c.Begin.HasOmittedMatches ||
		c.Begin.RuleDigest != 0) ||
		c.Progress != nil && c.Progress.HasLongerAddresses ||
		c.Mask != nil && (c.Mask.MatchedRules != 0 || c.Mask.HasOmittedMatches ||
			slices.ContainsFunc(c.Mask.SealedValues, func(value SealedValue) bool { return value.Kind != redact.KindValue })))
}

// ListErasures returns the erasures of all tenants, oldest first. The result is immutable.
func (s *State) ListErasures() []Erasure {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Erasures
}

// GetErasure returns the erasure with the given ID, or CodeNotFound.
func (s *State) GetErasure(id uint64) (Erasure, error) {
	erasures := s.ListErasures()
	index, err := findErasure(erasures, id)
	if err != nil {
		return Erasure{}, err
	}
	return erasures[index], nil
}

func findErasure(erasures []Erasure, id uint64) (int, error) {
	index := slices.IndexFunc(erasures, func(erasure Erasure) bool { return erasure.ID == id })
	if index < 0 {
		return 0, model.Errorf(model.CodeNotFound, "erasure id=%016x does not exist", id)
	}
	return index, nil
}

// GetErasureDeletionIndex returns the index from which the running erasures need a checkpoint, or zero.
func (s *State) GetErasureDeletionIndex() (catalogIndex uint64) {
	erasures := s.ListErasures()
	for index := range erasures {
		if erasures[index].Phase == DeletingCopies {
			catalogIndex = max(catalogIndex, erasures[index].DeletionIndex)
		}
	}
	return catalogIndex
}

// IsAwaitedByErasure reports whether the scan of an erasure waits for the merge of a flushed part.
func (s *State) IsAwaitedByErasure(part *Part) bool {
	return slices.ContainsFunc(s.ListErasures(), func(erasure Erasure) bool { return erasure.IsPending(part) })
}

func (c *contents) beginErasure(erasure Erasure) error {
	if _, err := findErasure(c.Erasures, erasure.ID); err == nil {
		return model.Errorf(model.CodeConflict, "erasure id=%016x already exists", erasure.ID)
	}
	finished := slices.DeleteFunc(slices.Clone(c.Erasures), func(other Erasure) bool { return other.IsRunning() })
	if runningCount := len(c.Erasures) - len(finished); runningCount >= maxRunningErasureCount {
		return model.Errorf(model.CodeConflict, "erasure_count=%d are running, which is the limit; "+
			"wait for one, or cancel one", runningCount)
	}
	erasure.LacksEarlierValues = slices.ContainsFunc(finished, func(other Erasure) bool { return c.hidesValues(&other, &erasure) })
	c.Erasures = append(slices.Clone(c.Erasures), erasure)
	if len(c.Erasures) > maxErasureCount {
		c.Erasures = slices.DeleteFunc(c.Erasures, func(other Erasure) bool { return other.ID == finished[0].ID })
	}
	return nil
}

func (c *contents) updateErasure(command *ErasureCommand) error {
	if command.Begin != nil {
		return c.beginErasure(*command.Begin)
	}
	index, err := findErasure(c.Erasures, command.ID)
	if err != nil {
		return err
	}
	erasure := c.Erasures[index]
	switch {
	case !erasure.IsRunning():
		err = model.Errorf(model.CodeConflict, "erasure id=%016x has already ended", erasure.ID)
	case command.Cancels:
		c.cancelErasure(&erasure)
	case command.RevokesSnapshots:
		erasure.RevokesSnapshots = true
	case command.Step != erasure.Step:
		err = model.Errorf(model.CodeConflict, "erasure id=%016x is at step=%d, expected %d",
			erasure.ID, erasure.Step, command.Step)
	case command.Fence != nil:
		erasure.Step++
		erasure.Scan.FenceEpoch, erasure.Scan.FencePart = c.getNextEpochNumber(), c.NextPartID
		erasure.Scan.LacksNodes = command.Fence.LacksNodes
	case command.Progress != nil:
		erasure.addProgress(command.Progress)
	case command.Mask != nil:
		err = c.maskPart(&erasure, command.Mask)
	case command.Unarchive != nil:
		err = c.unarchiveParts(command.Unarchive)
	case command.EndsStep:
		c.endErasureStep(&erasure)
	case command.Wait != nil:
		erasure.Wait = *command.Wait
	}
	if err == nil {
		previous := &c.Erasures[index]
		c.Erasures = slices.Clone(c.Erasures)
		c.Erasures[index] = erasure
		switch {
		case command.Cancels && !erasure.IsRunning():
			c.propagateCancel(&erasure)
		case c.ClusterVersion < model.Version070 && erasure.Phase == DeletingCopies:
			c.restartAwaitingDeletions(previous)
		case c.ClusterVersion >= model.Version070 && erasure.Phase == ErasureComplete:
			c.forgetErasedLabels(previous)
		}
	}
	return err
}

// cancelErasure ends the scan of the tenant's rows. A second cancel, or one without masks to follow up, ends erasure.
func (c *contents) cancelErasure(erasure *Erasure) {
	if c.ClusterVersion < model.Version070 || erasure.IsCanceled || erasure.MaskedRows == 0 || erasure.Phase == DeletingCopies {
		c.setErasurePhase(erasure, ErasureCanceled)
		return
	}
	if erasure.IsCanceled, erasure.RevokesSnapshots = true, false; erasure.Phase == ErasingRows && !erasure.MasksResults {
		erasure.Scan = ErasureScan{}
		c.endErasureStep(erasure)
	}
}

func (e *Erasure) addProgress(progress *ErasureProgress) {
	e.Scan.NextPart, e.Scan.NextManifest = max(e.Scan.NextPart, progress.NextPart), max(e.Scan.NextManifest, progress.NextManifest)
	e.ScannedParts, e.ScannedBytes = e.ScannedParts+progress.ScannedParts, e.ScannedBytes+progress.ScannedBytes
	e.LostParts, e.Wait = e.LostParts+progress.LostParts, ""
	e.HasIdentityMatches = e.HasIdentityMatches || progress.HasIdentityMatches
	e.HasRuleFileMatches = e.HasRuleFileMatches || progress.HasRuleFileMatches
	e.HasUnattributedMatches = e.HasUnattributedMatches || progress.HasUnattributedMatches
	e.HasLongerAddresses = e.HasLongerAddresses || progress.HasLongerAddresses
	e.LabelMatches = e.LabelMatches.Union(progress.LabelMatches)
}

func (c *contents) setErasurePhase(erasure *Erasure, phase ErasurePhase) {
	if phase == ErasureComplete && erasure.IsCanceled {
		phase = ErasureCanceled
	}
	if phase == ErasureComplete {
		erasure.IncompletePredecessor = c.findIncompletePredecessor(erasure)
		erasure.RuleRemovalTime = c.RuleRemovalTimes.findLastTime(&erasure.Selector)
	}
	if phase >= ErasureComplete {
		if !erasure.hasUnmaskedCopies() {
			erasure.RuleDigest = 0
		}
		if c.ClusterVersion < model.Version070 || !erasure.HasOmittedValues { // Otherwise some quotes are unmasked.
			erasure.AttributeHashes = erasure.listUnfinishedAttributes()
		}
		erasure.HasUnfinishedMatches = erasure.hasUnfinishedMatches()
	}
	erasure.Phase, erasure.Step, erasure.Scan, erasure.Wait = phase, erasure.Step+1, ErasureScan{}, ""
	erasure.PartsDeletedAt, erasure.WritesEndedAt = 0, 0
	if !erasure.IsRunning() {
		erasure.SealedRules, erasure.SealedValues, erasure.EndedAt = nil, nil, c.getImportTime()
		erasure.LabelMatches = redact.LabelMatches{
			Derived: erasure.LabelMatches.ListUnexplained(), Rules: erasure.LabelMatches.Rules,
		}
	}
}

// AwaitsDeletionOf reports whether part has ended, and DeletingCopies lasts until it is deleted.
func (e *Erasure) AwaitsDeletionOf(part *Part) bool {
	return !part.IsLive() && part.EndEpoch <= e.MaskedEpoch &&
		(e.Selector.Matches(part) || e.GetScanSelector().Matches(part) || e.HasDerivedRows(part))
}

// findLastExpiryEpoch returns the first epoch whose pins by the tenant of erasure retain no part that it awaits. Such a
// part can have expired since the scan of the rows.
func (c *contents) findLastExpiryEpoch(erasure *Erasure) (epoch model.EpochNumber) {
	hasTenant := func(segment model.Segment) bool { return segment.Tenant == erasure.Selector.Tenant }
	for _, part := range c.parts.ended {
		if !part.IsMerged && erasure.AwaitsDeletionOf(part) && (part.hasHistory() || slices.ContainsFunc(part.Segments, hasTenant)) {
			epoch = max(epoch, part.EndEpoch)
		}
	}
	return epoch
}

// setDeletionBounds makes DeletingCopies cover all that has been replaced so far.
func (c *contents) setDeletionBounds(erasure *Erasure) {
	if erasure.MaskedEpoch = c.getNextEpochNumber(); c.ClusterVersion >= model.Version060 {
		erasure.DeletionIndex = c.Index
		erasure.BarrierEpoch = max(erasure.BarrierEpoch, c.findLastExpiryEpoch(erasure))
	}
}

// raiseDeletionBarriers gives the erasures that have reached DeletingCopies before model.Version060 the BarrierEpoch of
// setDeletionBounds.
func (c *contents) raiseDeletionBarriers() {
	c.Erasures = slices.Clone(c.Erasures)
	for index := range c.Erasures {
		if erasure := &c.Erasures[index]; erasure.Phase == DeletingCopies {
			erasure.BarrierEpoch = max(erasure.BarrierEpoch, c.findLastExpiryEpoch(erasure))
		}
	}
}

func (c *contents) endErasureStep(erasure *Erasure) {
	for _, part := range c.parts.byID.Scan {
		// An object can have returned since the coordinator has listed the pending parts.
		wasAbsent := part.Kind == Flushed && part.GetAbsence().FirstEpoch != 0
		if (wasAbsent && part.IsLive() || !wasAbsent && part.isLostFlush()) && erasure.selects(part) {
			erasure.LostParts++
		}
	}
	switch erasure.Phase {
	case ErasingRows:
		if c.ClusterVersion >= model.Version060 {
			erasure.RowsMaskedAt = c.getImportTime()
		}
		erasure.BarrierEpoch = max(erasure.BarrierEpoch, erasure.LastChangeEpoch)
		c.eraseAnalyses(erasure)
		for _, part := range c.parts.ended { // No scan has read a part that expired before it.
			if !part.IsMerged && erasure.GetScanSelector().Matches(part) {
				erasure.BarrierEpoch = max(erasure.BarrierEpoch, part.EndEpoch)
			}
		}
	case ErasingDerived:
		c.setDeletionBounds(erasure)
		for index := range c.Erasures { // RevokesSnapshots also ends the snapshots for which an awaited erasure waits now.
			if other := &c.Erasures[index]; c.ClusterVersion < model.Version070 && erasure.awaits(other) {
				erasure.BarrierEpoch = max(erasure.BarrierEpoch, other.BarrierEpoch, other.LastChangeEpoch)
			}
		}
		erasure.LacksEarlierValues = erasure.LacksEarlierValues && c.hasDerivedRows(erasure)
	case DeletingCopies:
		if erasure.WritesEndedAt == 0 {
			erasure.endDeletionStep(max(c.LeaseTime, 1))
			return
		}
	}
	if erasure.Scan.HasNewValues {
		c.setErasurePhase(erasure, erasure.Phase)
		return
	}
	if scan := erasure.Scan; scan.LacksNodes {
		erasure.Step, erasure.Scan = erasure.Step+1, ErasureScan{LacksNodes: true, NextPart: scan.FencePart, NextManifest: scan.FencePart}
		return
	}
	if c.needsResultScan(erasure) {
		erasure.MasksResults = true
		c.setErasurePhase(erasure, ErasingRows)
		return
	}
	erasure.LacksLabelScan = false
	c.setErasurePhase(erasure, erasure.Phase+1)
}

func (e *Erasure) endDeletionStep(leaseTime time.Duration) {
	if e.Step, e.Wait = e.Step+1, ""; e.PartsDeletedAt == 0 {
		e.PartsDeletedAt = leaseTime
	} else {
		e.WritesEndedAt = leaseTime
	}
}

func (c *contents) maskPart(erasure *Erasure, command *MaskCommand) error {
	inputs, err := c.getLiveParts([]model.PartID{command.Input})
	if err != nil {
		return err
	}
	input, output, nextEpoch := inputs[0], command.Output, c.getNextEpochNumber()
	if input.Kind != Rewritten || countRows(input) != countRows(output) {
		return model.Errorf(model.CodeInvalidArgument, "part=%d of kind=%d with row_count=%d cannot become one with row_count=%d",
			input.ID, input.Kind, countRows(input), countRows(output))
	}
	if err := cmp.Or(checkAbsentInputs(inputs, 0), c.validateOutputs(output)); err != nil {
		return err
	}
	// AllRowsEpoch keeps the output in the RestorePoint of the input, so that backups continue during an erasure.
	output.Level, output.Visibility = input.Level, Visibility{FirstRowEpoch: nextEpoch, AllRowsEpoch: input.AllRowsEpoch}
	output.inheritFirstCommitEpoch(inputs)
	input.EndEpoch = nextEpoch
	c.parts.replace(&input)
	c.addPart(output, Rewritten, nextEpoch)
	erasure.MaskedParts, erasure.UnmatchedRules = erasure.MaskedParts+1, erasure.UnmatchedRules&^command.MatchedRules
	if erasure.Phase == ErasingDerived {
		erasure.MaskedDerivedRows += command.MaskedRows
		if valueCount := len(erasure.SealedValues); c.ClusterVersion >= model.Version060 {
			erasure.addSealedValues(command, c.ClusterVersion)
			erasure.Scan.HasNewValues = erasure.Scan.HasNewValues || len(erasure.SealedValues) > valueCount
		}
		return nil
	}
	erasure.MaskedRows, erasure.ChangedRows = erasure.MaskedRows+command.MaskedRows, erasure.ChangedRows.Include(command.ChangedRows)
	erasure.ChangedTimes, erasure.LastChangeEpoch = erasure.ChangedTimes.Union(input.Times), nextEpoch
	if erasure.addSealedValues(command, c.ClusterVersion); erasure.FirstChangeEpoch == 0 {
		erasure.FirstChangeEpoch = nextEpoch
	}
	return nil
}

// unarchiveParts gives the parts new IDs, which the scans have not passed, and the epochs of their manifest file.
func (c *contents) unarchiveParts(command *ArchiveCommand) error {
	manifests, err := c.getLiveParts([]model.PartID{command.Manifest.ID})
	if err != nil {
		return err
	}
	manifest := &manifests[0]
	if manifest.Kind != Manifest || countRows(*manifest) != countRows(command.Inputs...) {
		return model.Errorf(model.CodeInvalidArgument, "part=%d is not the manifest file of row_count=%d",
			manifest.ID, countRows(command.Inputs...))
	}
	c.parts.remove(manifest)
	for _, location := range manifest.Locations {
		c.markCopyObsolete(location, nil)
	}
	for _, part := range command.Inputs {
		part.Visibility, part.IsMerged, part.LastAbsence = manifest.Visibility, false, manifest.LastAbsence
		if manifest.Level == FinalLevel && c.ClusterVersion >= model.Version070 { // A restore marks only the file.
			part.Level = FinalLevel
		}
		c.addPart(part, Rewritten, manifest.BeginEpoch)
	}
	return nil
}

// restartErasures follows an import, whose parts can have any ID.
func (c *contents) restartErasures() {
	c.Erasures = slices.Clone(c.Erasures)
	for index := range c.Erasures {
		if erasure := &c.Erasures[index]; erasure.IsRunning() {
			erasure.MasksResults, erasure.LabelMatches = false, redact.LabelMatches{}
			c.setErasurePhase(erasure, ErasingRows)
		}
	}
}

// listInterruptedErasures returns what a backup records of the erasures whose values the bucket can have.
func (s *scalars) listInterruptedErasures() (erasures []Erasure) {
	for _, erasure := range s.Erasures {
		if erasure.IsRunning() || erasure.Phase == ErasureInterrupted {
			erasures = append(erasures, Erasure{
				ID: erasure.ID, Selector: erasure.Selector, Phase: ErasureInterrupted, StartedAt: erasure.StartedAt,
				AttributeHashes: erasure.listUnfinishedAttributes(), HasUnfinishedMatches: erasure.hasUnfinishedMatches(),
			})
		}
	}
	return erasures
}

// revokePins ends the pins that erasures with RevokesSnapshots wait for. A held epoch has no live pin, and stays.
func (c *contents) revokePins() {
	for index := range c.Erasures {
		erasure := &c.Erasures[index]
		pins := c.pins[erasure.Selector.Tenant]
		if !erasure.IsRunning() || !erasure.RevokesSnapshots || !pins.hasEpochIn(0, erasure.BarrierEpoch) {
			continue
		}
		for groupIndex := range pins.Groups {
			if group := &pins.Groups[groupIndex]; group.Epoch < erasure.BarrierEpoch {
				if group.Batches = pins.revokeBatches(group.Batches); len(group.Batches) == 0 {
					c.unpinEpoch(group.Epoch)
				}
			}
		}
		pins.Groups = slices.DeleteFunc(pins.Groups, func(group pinGroup) bool { return len(group.Batches) == 0 })
		c.setPins(erasure.Selector.Tenant, pins)
	}
}

// revokeBatches ends the pins of batches with their extensions, and returns the batches of held epochs.
func (t *tenantPins) revokeBatches(batches []pinBatch) (remaining []pinBatch) {
	for _, batch := range batches {
		if batch.Live == 0 {
			remaining = append(remaining, batch)
		}
		t.Count -= bits.OnesCount64(batch.Live)
		delete(t.Creators, batch.Index)
		t.Extensions = slices.DeleteFunc(t.Extensions, func(entry pinExtension) bool { return entry.Pin == batch.Index })
	}
	return remaining
}

// OlderReads describes what lets a tenant read the epochs before some epoch.
type OlderReads struct {
	Exist         bool  // If there is no pin, such an epoch is recent, held, or in use by a read.
	PinCount      int   // With those that incidents hold.
	ExtendedCount int   // Of the holds of incidents.
	ExpiresAt     int64 // Of the last pin, in Unix nanoseconds.
}

// DescribeOlderReads returns what lets tenant read an epoch before end.
func (s *State) DescribeOlderReads(tenant string, end model.EpochNumber) (reads OlderReads) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	pins := s.pins[tenant]
	reads.Exist = slices.ContainsFunc(s.epochs, func(epoch *Epoch) bool {
		return epoch.Number < end && s.getTenantEpoch(tenant, epoch.Number) != nil
	}) || slices.ContainsFunc(s.Holds, func(entry hold) bool { return entry.Layout.Tenant == tenant && entry.Layout.Epoch < end })
	for _, group := range pins.Groups {
		for index := 0; group.Epoch < end && index < len(group.Batches); index++ {
			batch := group.Batches[index]
			reads.PinCount, reads.ExpiresAt = reads.PinCount+bits.OnesCount64(batch.Live), max(reads.ExpiresAt, batch.ExpiresAt)
			for _, extension := range pins.Extensions {
				if extension.Pin == batch.Index {
					reads.ExtendedCount, reads.ExpiresAt = reads.ExtendedCount+1, max(reads.ExpiresAt, extension.ExpiresAt)
				}
			}
		}
	}
	return reads
}

// ListReservations returns the copies that were reserved at or before leaseTime, and are not committed.
func (s *State) ListReservations(leaseTime time.Duration) (copies []model.CopyID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, entry := range s.reservations {
		if entry.ReservedAt <= leaseTime {
			copies = append(copies, id)
		}
	}
	return copies
}
