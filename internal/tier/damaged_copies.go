package tier

import (
	"context"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
)

// maxDifferenceCount limits the ranges in which two copies are combined. Each doubles the checksums to compute.
const maxDifferenceCount = 8

// CombineDamagedCopies returns the contents of a part of which no copy is intact, if two copies are corrupt in
// different ranges, and otherwise nil.
func (s *Store) CombineDamagedCopies(ctx context.Context, entry *catalog.Part) []byte {
	var copies [][]byte
	for _, location := range entry.Locations {
		var data []byte
		var err error
		if location.IsObject() {
			data, err = s.readCopy(ctx, location, 0, entry.SizeBytes)
		} else {
			data, err = s.readDiskCopy(ctx, readDamagedMethod, location, 0, entry.SizeBytes)
		}
		if err != nil || int64(len(data)) != entry.SizeBytes {
			continue
		}
		for _, other := range copies {
			if combined := combineCopies(other, data, entry.Checksum); combined != nil {
				return combined
			}
		}
		copies = append(copies, data)
	}
	return nil
}

// combineCopies takes each range in which first and second differ from one of them, so that the result has checksum. It
// returns nil if no choice does.
func combineCopies(first, second []byte, checksum uint64) []byte {
	differences, combined := listDifferences(first, second), slices.Clone(first)
	for step := uint(1); xxh3.Hash(combined) != checksum; step++ {
		index := bits.TrailingZeros(step) // In a Gray code, each step changes the choice for one range.
		if index == len(differences) {
			return nil
		}
		source, difference := first, differences[index]
		if (step^step>>1)>>index&1 == 1 {
			source = second
		}
		copy(combined[difference.start:difference.end], source[difference.start:])
	}
	return combined
}

type difference struct{ start, end int }

// listDifferences returns at most maxDifferenceCount ranges with all bytes that differ, divided at the longest equal
// runs.
func listDifferences(first, second []byte) (differences []difference) {
	for offset := range first {
		switch last := len(differences) - 1; {
		case first[offset] == second[offset]:
		case last >= 0 && differences[last].end == offset:
			differences[last].end++
		default:
			differences = append(differences, difference{offset, offset + 1})
			if len(differences) > maxDifferenceCount {
				differences = mergeClosestDifferences(differences)
			}
		}
	}
	return differences
}

func mergeClosestDifferences(differences []difference) []difference {
	getGap := func(index int) int { return differences[index+1].start - differences[index].end }
	closest := 0
	for index := range len(differences) - 1 {
		if getGap(index) < getGap(closest) {
			closest = index
		}
	}
	differences[closest].end = differences[closest+1].end
	return slices.Delete(differences, closest+1, closest+2)
}
