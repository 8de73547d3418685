package tier

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// A batch that can be a resend stores the rows that only a lost part can have. That part then returns in three steps:
//  1. It gets a catalog.Absence.ReturnIndex, from which such batches are refused.
//  2. The shards flush the batches that have passed earlier.
//  3. It returns without the rows that FindResentRows finds in later parts.

// recordResend must precede the storing of rows that lost can have. It fails if one of those parts is returning.
func (s *Store) recordResend(ctx context.Context, lost lostParts, isUntimed bool) error {
	state := s.Catalog.State()
	if len(lost.parts) == 0 || state.GetClusterVersion() < model.Version060 {
		return nil
	}
	if err := s.Catalog.Sync(ctx); err != nil {
		return err
	}
	for index := 0; index < len(lost.parts) && lost.unarchive == nil; index++ {
		searched, current := lost.parts[index], state.GetPart(lost.parts[index].ID)
		if current == nil || !current.IsLive() || current.Absence.ReturnIndex != 0 || searched.IsAbsent() && !current.IsAbsent() {
			return newReturningObjectError()
		}
		lost.parts[index] = current
	}
	resend := catalog.AbsenceCommand{ResendEpoch: state.GetNewestEpoch().Number + 1, HasUntimedResend: isUntimed}
	hasReturned, err := s.commitAbsences(ctx, lost, resend)
	if err == nil && hasReturned {
		return newReturningObjectError()
	}
	return err
}

func newReturningObjectError() error {
	return model.Errorf(model.CodeUnavailable, "an earlier attempt can be in an object that has just returned")
}

// recordReturningRows makes the later returns of lost, which can have resends of returnedPart, compare with its rows.
func (s *Store) recordReturningRows(ctx context.Context, lost lostParts, returnedPart *catalog.Part) error {
	command := catalog.AbsenceCommand{ResendEpoch: max(returnedPart.AllRowsEpoch, 1), Unarchive: lost.unarchive}
	for _, entry := range lost.parts {
		if entry.Absence.ResendEpoch == 0 || entry.Absence.ResendEpoch > command.ResendEpoch {
			command.Lost = append(command.Lost, entry.ID)
		}
	}
	if len(command.Lost) == 0 {
		return nil
	}
	return s.Catalog.UpdateAbsences(ctx, command)
}

// UnarchiveAbsentParts replaces an absent manifest file by its entries, which then return one by one.
func (s *Store) UnarchiveAbsentParts(ctx context.Context, manifest *catalog.Part) error {
	listedParts, err := s.ListManifestParts(ctx, manifest)
	if err != nil {
		return err
	}
	command := catalog.AbsenceCommand{Unarchive: newUnarchiveCommand(manifest, s.adoptListedParts(manifest, listedParts))}
	for _, entry := range listedParts {
		command.Lost = append(command.Lost, entry.ID)
	}
	return s.Catalog.UpdateAbsences(ctx, command)
}

// canHaveResentRows includes the parts whose epochs are unknown: manifest files, and those of adoptListedParts.
func canHaveResentRows(entry, returnedPart *catalog.Part) bool {
	return entry.ID != returnedPart.ID &&
		(entry.Kind == catalog.Manifest || entry.AllRowsEpoch == 0 || entry.AllRowsEpoch >= returnedPart.Absence.ResendEpoch)
}

// ResentRows is the result of FindResentRows.
type ResentRows struct {
	IsResent   map[int][]bool // See part.MergeInput.OmittedRows.
	RowCount   int64
	usedHashes [][]uint64 // Of the resent rows that replace them.
}

// FindResentRows returns the rows of an absent part that have an equal row in a part from its ResendEpoch on, which none
// of earlierRemovals has used. It can fail with ErrRemovedRowsLost.
func (s *Store) FindResentRows(ctx context.Context, entry *catalog.Part, earlierRemovals []catalog.RemovedRows) (ResentRows, error) {
	reader, err := s.OpenMergeInput(ctx, entry, nil)
	if err != nil {
		return ResentRows{}, err
	}
	result, used := ResentRows{IsResent: map[int][]bool{}}, &usedRows{}
	for _, removed := range earlierRemovals {
		hashes, err := s.readRemovedRows(ctx, removed)
		if err != nil {
			return ResentRows{}, err
		}
		used.earlierHashes = append(used.earlierHashes, hashes)
	}
	for index, info := range reader.ListBlocks() {
		resentRows, err := s.findResentRowsInBlock(ctx, entry, reader, index, used)
		if err != nil {
			return ResentRows{}, err
		}
		used.finishSearch()
		if result.RowCount += int64(len(resentRows)); len(resentRows) > 0 {
			result.IsResent[index] = make([]bool, info.RowCount)
		}
		for _, row := range resentRows {
			result.IsResent[index][row] = true
		}
	}
	result.usedHashes = used.earlierHashes[len(earlierRemovals):]
	return result, nil
}

func (s *Store) findResentRowsInBlock(
	ctx context.Context, entry *catalog.Part, reader *part.Reader, blockIndex int, used *usedRows,
) (resentRows []uint32, err error) {
	err = admission.UseMemory(ctx, estimateBlockSearchBytes(entry), func(ctx context.Context) error {
		rows, err := reader.ReadBlock(ctx, blockIndex, nil)
		if err != nil {
			return err
		}
		used.newHashes, used.skippedCounts = nil, map[uint64]int{}
		// A group has the rows of several batches, of which only some can have been resent.
		resentRows, err = s.FindStoredRows(ctx, rows, RowQuery{AcceptsPartialGroups: true, returnedPart: entry, usedRows: used})
		return err
	})
	return resentRows, err
}

func gatherHashes[Hash any](hashes []Hash, rows []uint32) []Hash {
	gathered := make([]Hash, len(rows))
	for index, row := range rows {
		gathered[index] = hashes[row]
	}
	return gathered
}

// estimateBlockSearchBytes returns the memory of one decoded block of entry with its hashes.
func estimateBlockSearchBytes(entry *catalog.Part) int64 {
	const maxBytes, expansionFactor = 64 << 20, 64
	return min(maxBytes, expansionFactor*entry.SizeBytes)
}
