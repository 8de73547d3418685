package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// A part whose object the operator has accepted as lost stays live, so that retention, erasures and backups treat it like
// any other, and its object can return. Only plans omit it.

const (
	// lossMergeDistance bounds the number of losses. Coverage extends each by as much.
	lossMergeDistance = int64(time.Hour)
	// absenceChangeEpochCount bounds the number of absenceChanges: one takes the later ones of as many epochs.
	absenceChangeEpochCount = 1000
)

// Absence is the last range of epochs whose plans omit a part. It exists from model.Version060.
type Absence struct {
	FirstEpoch model.EpochNumber `cbor:",omitempty"` // Zero if the part has never been absent.
	EndEpoch   model.EpochNumber `cbor:",omitempty"` // Exclusive. Zero until the object returns.
	// ResendEpoch is zero unless release 0.6.0 has stored a resend of its rows. It then returns only by a ComparedPart.
	ResendEpoch model.EpochNumber `cbor:",omitempty"`
	// ReturnIndex is the catalog index from which a part with a ResendEpoch awaits that command, or zero.
	ReturnIndex uint64 `cbor:",omitempty"`
	// IsFinal means that a resend can have stored its rows again, so that it returns only with AcceptsDuplicates. Only
	// release 0.6.0 sets HasUntimedResend.
	HasUntimedResend, IsFinal bool `cbor:",omitempty"`
	// EarlierRanges are the previous absences that had a readable epoch when this one began. An update replaces the slice.
	EarlierRanges []epochRange `cbor:",omitempty"`
}

// epochRange excludes EndEpoch.
type epochRange struct{ FirstEpoch, EndEpoch model.EpochNumber }

func (a Absence) includes(epoch model.EpochNumber) bool {
	return a.FirstEpoch != 0 && a.FirstEpoch <= epoch && (a.EndEpoch == 0 || epoch < a.EndEpoch) ||
		slices.ContainsFunc(a.EarlierRanges, func(r epochRange) bool { return r.FirstEpoch <= epoch && epoch < r.EndEpoch })
}

// beginAbsence returns an Absence from the next epoch on. The readable epochs of previous, which has ended, keep their rows.
func (c *contents) beginAbsence(previous Absence) Absence {
	absence := Absence{FirstEpoch: c.getNextEpochNumber()}
	for _, epochs := range append(slices.Clip(previous.EarlierRanges), epochRange{previous.FirstEpoch, previous.EndEpoch}) {
		if len(c.epochs) > 0 && epochs.EndEpoch > c.epochs[0].Number {
			absence.EarlierRanges = append(absence.EarlierRanges, epochs)
		}
	}
	return absence
}

// precedes reports whether neither epoch nor a later one omits the part.
func (a Absence) precedes(epoch model.EpochNumber) bool {
	return a.FirstEpoch == 0 || a.EndEpoch != 0 && a.EndEpoch <= epoch
}

// GetAbsence returns p.LastAbsence, or the zero value.
func (p *Part) GetAbsence() Absence {
	if p.LastAbsence == nil {
		return Absence{}
	}
	return *p.LastAbsence
}

// IsAbsent reports whether the plans of the next epoch will omit p.
func (p *Part) IsAbsent() bool { return p.GetAbsence().FirstEpoch != 0 && p.GetAbsence().EndEpoch == 0 }

// AbsenceCommand changes the Absence of live parts with rows from the next epoch on, and states the loss of those rows.
type AbsenceCommand struct {
	Lost []model.PartID `cbor:",omitempty"`
	// ResendEpoch, unless it is zero, lowers that of Lost. The flags are of Lost too.
	ResendEpoch               model.EpochNumber `cbor:",omitempty"`
	HasUntimedResend, IsFinal bool              `cbor:",omitempty"`
	// Unarchive, if set, lists the parts of Lost. Its parts first replace their manifest file.
	Unarchive *ArchiveCommand `cbor:",omitempty"`
	// Returned have their objects again. Those with Absence.IsFinal stay absent, unless AcceptsDuplicates is set.
	Returned          []model.PartID `cbor:",omitempty"`
	AcceptsDuplicates bool           `cbor:",omitempty"`
	// UnneededRemovals are the objects of the RemovedRows that no absent part needs.
	UnneededRemovals []model.CopyID `cbor:",omitempty"`
	// Compared excludes the other fields.
	Compared *ComparedPart `cbor:",omitempty"`
}

// ComparedPart ends the absence of a part with a ReturnIndex. Only release 0.6.0 sets more than that and ID, after it
// has compared the rows with those of the resends.
type ComparedPart struct {
	ID          model.PartID
	ReturnIndex uint64 // That of its Absence before the comparison.
	// Outputs replace the part if ResentRowCount is positive. They have its other rows.
	ResentRowCount int64  `cbor:",omitempty"`
	Outputs        []Part `cbor:",omitempty"`
	// KnownRemovals are the objects of the RemovedRows before the comparison, and Removed is its own, if a part needs that.
	KnownRemovals []model.CopyID `cbor:",omitempty"`
	Removed       *RemovedRows   `cbor:",omitempty"`
}

func (c *contents) updateAbsences(command *AbsenceCommand) error {
	if command.Compared != nil {
		return c.returnComparedPart(command.Compared)
	}
	lostParts, err := c.resolveLostParts(command)
	if err != nil {
		return err
	}
	c.deleteRemovedRows(command.UnneededRemovals)
	var losses []Loss
	for _, part := range lostParts {
		absence := part.GetAbsence()
		if !part.IsAbsent() {
			for _, segment := range part.Segments {
				times := model.TimeRange{Start: segment.Times.Start - lossMergeDistance, End: segment.Times.End}
				losses = append(losses, Loss{Tenant: segment.Tenant, Times: times})
			}
			absence = c.beginAbsence(absence)
			c.recordAbsenceChange(&part)
		}
		if command.ResendEpoch != 0 {
			absence.ResendEpoch = min(cmp.Or(absence.ResendEpoch, command.ResendEpoch), command.ResendEpoch)
		}
		absence.HasUntimedResend = absence.HasUntimedResend || command.HasUntimedResend
		absence.IsFinal, absence.ReturnIndex = absence.IsFinal || command.IsFinal, 0
		part.LastAbsence = &absence
		c.parts.replace(&part)
	}
	if losses = mergeLosses(losses); len(losses) > 0 {
		for index := range losses {
			losses[index].Times.Start += lossMergeDistance
		}
		c.addLosses(losses...)
	}
	for _, id := range command.Returned {
		switch part := c.parts.get(id); {
		case part == nil || !part.IsLive() || !part.IsAbsent() ||
			part.GetAbsence().IsFinal && !command.AcceptsDuplicates:
		case part.GetAbsence().ResendEpoch == 0:
			c.endAbsence(*part)
		case part.GetAbsence().ReturnIndex == 0:
			updatedPart, absence := *part, part.GetAbsence()
			absence.HasUntimedResend = absence.HasUntimedResend && !command.AcceptsDuplicates
			absence.ReturnIndex, absence.IsFinal, updatedPart.LastAbsence = c.Index, false, &absence
			c.parts.replace(&updatedPart)
		}
	}
	return nil
}

func (c *contents) endAbsence(part Part) {
	previous := part.GetAbsence()
	part.LastAbsence = &Absence{
		FirstEpoch: previous.FirstEpoch, EndEpoch: c.getNextEpochNumber(), EarlierRanges: previous.EarlierRanges,
	}
	c.parts.replace(&part)
	c.recordAbsenceChange(&part)
}

func (c *contents) returnComparedPart(compared *ComparedPart) error {
	inputs, err := c.getLiveParts([]model.PartID{compared.ID})
	if err != nil {
		return err
	}
	input, nextEpoch := inputs[0], c.getNextEpochNumber()
	switch outputRowCount := countRows(compared.Outputs...); {
	case compared.ReturnIndex == 0 || input.GetAbsence().ReturnIndex != compared.ReturnIndex:
		return model.Errorf(model.CodeConflict, "part=%d has return_index=%d, expected %d",
			input.ID, input.GetAbsence().ReturnIndex, compared.ReturnIndex)
	case compared.ResentRowCount == 0 && len(compared.Outputs) == 0:
		c.endAbsence(input)
		return nil
	case compared.ResentRowCount+outputRowCount != countRows(input):
		return model.Errorf(model.CodeInvalidArgument, "part=%d has row_count=%d, not resent_count=%d and output_count=%d",
			input.ID, countRows(input), compared.ResentRowCount, outputRowCount)
	}
	if err := cmp.Or(c.validateOutputs(compared.Outputs...), c.checkRemovedRows(compared, &input)); err != nil {
		return err
	}
	c.addRemovedRows(compared.Removed)
	input.EndEpoch = nextEpoch
	c.parts.replace(&input)
	c.recordAbsenceChange(&input)
	for _, output := range compared.Outputs { // As after a MaskCommand, earlier epochs keep the input.
		output.Level = max(output.Level, input.Level)
		output.Visibility = Visibility{FirstRowEpoch: nextEpoch, AllRowsEpoch: input.AllRowsEpoch}
		output.inheritFirstCommitEpoch(inputs)
		c.addPart(output, Rewritten, nextEpoch)
	}
	return nil
}

// absenceChange has the rows of a tenant that the epochs from FirstEpoch to LastEpoch can have lost or regained.
type absenceChange struct {
	Rows                  Selector
	FirstEpoch, LastEpoch model.EpochNumber
}

// GetLastAbsenceEpoch returns the last epoch with which an absence has begun or ended, or zero.
func (s *State) GetLastAbsenceEpoch() (epoch model.EpochNumber) {
	for _, change := range s.getScalars().AbsenceChanges {
		epoch = max(epoch, change.LastEpoch)
	}
	return epoch
}

func (c *contents) recordAbsenceChange(part *Part) {
	changes, epoch := slices.Clone(c.AbsenceChanges), c.getNextEpochNumber()
	for _, segment := range part.Segments {
		index := slices.IndexFunc(changes, func(change absenceChange) bool {
			return change.Rows.Tenant == segment.Tenant && epoch-change.FirstEpoch < absenceChangeEpochCount
		})
		if index < 0 {
			index, changes = len(changes), append(changes, absenceChange{FirstEpoch: epoch})
		}
		rows := Selector{Tenant: segment.Tenant, Signals: []model.Signal{segment.Signal}, Times: segment.Times}
		changes[index].Rows, changes[index].LastEpoch = changes[index].Rows.Include(rows), epoch
	}
	c.AbsenceChanges = changes
}

// resolveLostParts returns the entries of command.Lost, and applies command.Unarchive unless it fails.
func (c *contents) resolveLostParts(command *AbsenceCommand) (parts []Part, err error) {
	if len(command.Lost) == 0 {
		return nil, nil
	}
	ids := command.Lost
	if command.Unarchive != nil {
		ids = []model.PartID{command.Unarchive.Manifest.ID}
	}
	if parts, err = c.getLiveParts(ids); err != nil {
		return nil, err
	}
	for _, part := range parts {
		if !part.IsAbsent() && (part.GetTier() != model.Cold || len(part.Segments) == 0) {
			return nil, model.Errorf(model.CodeConflict, "part=%d has files or no rows", part.ID)
		}
	}
	if command.Unarchive == nil {
		return parts, nil
	}
	firstID := c.NextPartID
	if err := c.unarchiveParts(command.Unarchive); err != nil {
		return nil, err
	}
	parts = nil
	for index, input := range command.Unarchive.Inputs {
		if slices.Contains(command.Lost, input.ID) {
			parts = append(parts, *c.parts.get(firstID + model.PartID(index)))
		}
	}
	return parts, nil
}

// checkAbsentInputs refuses a command that would copy rows to a part that other epochs read. A horizon of zero means
// that only the next epochs read the outputs.
func checkAbsentInputs(inputs []Part, horizon model.EpochNumber) error {
	for _, input := range inputs {
		if input.IsAbsent() || horizon != 0 && !input.GetAbsence().precedes(horizon) {
			return model.Errorf(model.CodeConflict, "part=%d has absence=%+v", input.ID, input.GetAbsence())
		}
	}
	return nil
}
