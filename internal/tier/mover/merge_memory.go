package mover

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	// minInputBytes is the memory for decoded blocks that a merge is never refused.
	minInputBytes = 64 << 20
	// indexExpansionFactor is the memory of an opened index for each byte that it has in the file.
	indexExpansionFactor = 32
)

// errMustRunAlone ends a merge that has no memory for a single block while other merges run.
var errMustRunAlone = errors.New("a block of the merge needs the memory of other merges")

// limitToBudget returns sizeBytes, or less if a merge with outputs or buffers of that size would exceed the share of
// all merges in memoryBytes, which is zero if unknown. That share is 16%, and a merge needs about six such sizes.
func limitToBudget(sizeBytes, memoryBytes int64) int64 {
	const budgetDivisor = 48
	return min(sizeBytes, cmp.Or(memoryBytes/budgetDivisor, sizeBytes))
}

// getBufferBytes returns part.MergeOptions.BufferBytes.
func (m *Mover) getBufferBytes() int64 {
	return limitToBudget(part.DefaultBufferBytes, m.options.MemoryBytes)
}

// estimateMergeBytes returns the usual memory of task, and its share for a decoded block per input. The rest is the
// indexes, the pending rows and their sorted copy, the cached inputs, and the outputs being written and stored.
func (m *Mover) estimateMergeBytes(task *mergeTask) (totalBytes, blockBytes int64) {
	const meanBlockBytes = 4 << 20
	var rawBytes, cachedBytes, indexBytes int64
	for _, entry := range task.Inputs {
		var inputBytes int64
		for _, segment := range entry.Segments {
			inputBytes += segment.RawBytes
		}
		blockBytes, rawBytes = blockBytes+min(inputBytes, meanBlockBytes), rawBytes+inputBytes
		indexBytes += indexExpansionFactor * entry.TailBytes
		if task.isCached(entry) {
			cachedBytes += entry.SizeBytes
		}
	}
	outputBytes := 2 * min(sumSizes(task.Inputs), m.options.TargetPartBytes)
	cachedBytes = max(min(cachedBytes, m.getTaskBytes()), min(sumSizes(task.Inputs), m.getBufferBytes()))
	return blockBytes + indexBytes + 2*min(rawBytes, m.getBufferBytes()) + cachedBytes + outputBytes, blockBytes
}

// getMaxTailBytes limits the stored indexes of the inputs of a rewrite, all of which its planner and workers open.
func (m *Mover) getMaxTailBytes() int64 {
	const minIndexBytes, budgetDivisor = 64 << 20, 8
	return max(m.options.MemoryBytes/budgetDivisor, minIndexBytes) / indexExpansionFactor
}

// useMergeMemory calls merge with the memory of task. If that is too little for one block, it calls it once more,
// while no other merge runs.
func (m *Mover) useMergeMemory(
	ctx context.Context, task *mergeTask, merge func(context.Context, *inputAccount) error,
) error {
	run := func(totalBytes, blockBytes int64) error {
		return admission.UseMemory(ctx, totalBytes, func(ctx context.Context) error {
			inputs := &inputAccount{
				account: admission.NewAccount(ctx), reservedBytes: blockBytes,
				// The limit of a request is half of the memory of all merges.
				limitBytes: max(min(admission.GetRequestLimit(ctx), math.MaxInt64/2)/2*3, minInputBytes),
			}
			defer inputs.account.Close()
			return merge(ctx, inputs)
		})
	}
	err := run(m.estimateMergeBytes(task))
	if errors.Is(err, errMustRunAlone) {
		return run(math.MaxInt64, math.MaxInt64)
	}
	return err
}

// inputAccount is the memory of the decoded blocks of a merge. It grows beyond the estimate as they need.
type inputAccount struct {
	account                   *admission.Account
	reservedBytes, limitBytes int64
}

// reserve is part.MergeOptions.Reserve.
func (a *inputAccount) reserve(totalBytes int64, isRequired bool) error {
	switch {
	case totalBytes > a.limitBytes && !isRequired:
		return model.Errorf(model.CodeTooLarge, "input_bytes=%d exceeds limit_bytes=%d", totalBytes, a.limitBytes)
	case totalBytes <= a.reservedBytes:
		return nil
	case totalBytes <= minInputBytes:
		a.account.AddAllocated(totalBytes - a.reservedBytes)
	default:
		if err := a.account.Reserve(totalBytes - a.reservedBytes); err != nil {
			return errors.Join(errMustRunAlone, err)
		}
	}
	a.reservedBytes = totalBytes
	return nil
}

// markIfUnreduced gives catalog.FinalLevel to the outputs of a merge of small parts of one window if they are no fewer
// than its inputs. Otherwise the same merge would repeat for ever.
func markIfUnreduced(inputs []*catalog.Part, outputs []catalog.Part, policy agePolicy) {
	if len(outputs) < len(inputs) || inputs[0].Kind != catalog.Rewritten || policy.spansWindows(inputs...) {
		return
	}
	for index := range outputs {
		outputs[index].Level = catalog.FinalLevel
	}
}
