package lookup

import (
	"cmp"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// mergeFactor is how much a merge multiplies the size of a run, and so about the number of runs of each size.
	mergeFactor = 8
	// maxMergeInputs bounds the reads for one object of the output.
	maxMergeInputs = 64
	// maxMergedObjects bounds the work of one update. A larger merge continues in the next.
	maxMergedObjects = 512
	// maxExpiredMinutes bounds how long a run keeps the hashes of expired rows, which can be guessed.
	maxExpiredMinutes = 24 * 60
)

// merge is a run that is being written. Its inputs stay in root.Runs until it is complete.
type merge struct {
	Output       run      `cbor:"1,keyasint"`
	Inputs       []string `cbor:"2,keyasint"` // Names of runs.
	WrittenCount int      `cbor:"3,keyasint"` // Of the objects of Output.
}

func (m *merge) hasInput(r run) bool { return slices.Contains(m.Inputs, r.Name) }

// removeRuns also cancels the merges of the removed runs.
func (r *root) removeRuns(isRemoved func(run) bool) {
	for _, removed := range r.Runs {
		if isRemoved(removed) {
			r.Merges = slices.DeleteFunc(r.Merges, func(m merge) bool { return m.hasInput(removed) })
		}
	}
	r.Runs = slices.DeleteFunc(r.Runs, isRemoved)
}

// planMerges drops the postings before the firstMinutes of their signal, and starts the merges that are due. The windows
// before activeWindow expect few further runs.
func (u *update) planMerges(firstMinutes [model.SignalCount]int64, activeWindow int64) {
	u.next.removeRuns(func(r run) bool { return r.Minutes.End <= firstMinutes[r.Signal] })
	byGroup := map[runGroup][]run{}
	for _, r := range u.next.Runs {
		if !slices.ContainsFunc(u.next.Merges, func(m merge) bool { return m.hasInput(r) }) {
			group := runGroup{r.getWindow(), r.Signal}
			byGroup[group] = append(byGroup[group], r)
		}
	}
	for group, runs := range byGroup {
		firstMinute := firstMinutes[group.signal]
		slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.PostingCount, b.PostingCount) })
		if runs = runs[:u.countMergeInputs(runs, firstMinute, group.window < activeWindow)]; len(runs) == 0 {
			continue
		}
		var next merge
		var minutes model.TimeRange
		var postingCount int64
		for _, r := range runs {
			next.Inputs, minutes, postingCount = append(next.Inputs, r.Name), minutes.Union(r.Minutes), postingCount+r.PostingCount
		}
		minutes.Start = max(minutes.Start, firstMinute)
		next.Output = u.objects.newRun(minutes, postingCount)
		next.Output.Signal = group.signal
		u.next.Merges = append(u.next.Merges, next)
	}
}

// needsTrimming reports whether over half of r, or over maxExpiredMinutes of it, precedes firstMinute.
func (r *run) needsTrimming(firstMinute int64) bool {
	return firstMinute > min((r.Minutes.Start+r.Minutes.End)/2, r.Minutes.Start+maxExpiredMinutes)
}

// countMergeInputs returns how many of the first runs of a window, which ascend in size, are worth rewriting.
func (u *update) countMergeInputs(runs []run, firstMinute int64, isSettled bool) (inputCount int) {
	var smallerCount int64
	for index, r := range runs {
		isWorthwhile := r.countObjects() == 1 || smallerCount >= (mergeFactor-1)*r.PostingCount ||
			isSettled && mergeFactor*smallerCount >= r.PostingCount
		if smallerCount += r.PostingCount; isWorthwhile && index > 0 || r.needsTrimming(firstMinute) {
			inputCount = index + 1
		}
	}
	return min(inputCount, maxMergeInputs)
}

// advanceMerges writes up to u.maxMergedObjects, first those of the merges with the least remaining work.
func (u *update) advanceMerges(ctx context.Context) error {
	countRemaining := func(m merge) int { return m.Output.countObjects() - m.WrittenCount }
	slices.SortFunc(u.next.Merges, func(a, b merge) int { return countRemaining(a) - countRemaining(b) })
	var steps []mergeStep
	var postingCount int64
	for index := range u.next.Merges {
		m := &u.next.Merges[index]
		inputs := slices.DeleteFunc(slices.Clone(u.next.Runs), func(r run) bool { return !m.hasInput(r) })
		for objectIndex := m.WrittenCount; objectIndex < m.Output.countObjects() && len(steps) < u.maxMergedObjects; objectIndex++ {
			steps = append(steps, mergeStep{merge: m, inputs: inputs, objectIndex: objectIndex})
		}
		for _, input := range inputs {
			postingCount += input.PostingCount
		}
	}
	const copyCount = 3 // Decoded, selected and merged.
	err := u.useMemory(ctx, copyCount*postingBytes*postingCount, func(int64) error {
		return admission.ForEach(ctx, len(steps), writeConcurrency, func(ctx context.Context, index int) error {
			return u.runMergeStep(ctx, &steps[index])
		})
	})
	if err != nil {
		return err
	}
	for _, step := range steps {
		step.merge.WrittenCount++
		step.merge.Output.PostingCount += step.postingCount
		step.merge.Output.SizeBytes += step.sizeBytes
	}
	for _, m := range slices.Clone(u.next.Merges) {
		if countRemaining(m) == 0 {
			u.next.removeRuns(m.hasInput)
			u.next.Runs = append(u.next.Runs, m.Output)
		}
	}
	return nil
}

// mergeStep writes one object of the output of a merge.
type mergeStep struct {
	merge       *merge
	inputs      []run
	objectIndex int

	postingCount, sizeBytes int64 // Of the object.
}

// runMergeStep can repeat a step whose update has failed, because it writes the same bytes.
func (u *update) runMergeStep(ctx context.Context, step *mergeStep) error {
	postings, err := u.readMergedPostings(ctx, step.inputs, &step.merge.Output, step.objectIndex)
	if step.postingCount = int64(len(postings)); err == nil {
		step.sizeBytes, err = u.objects.writeObject(ctx, &step.merge.Output, step.objectIndex, postings)
	}
	return err
}

// readMergedPostings returns the sorted postings of inputs that belong to one object of output.
func (u *update) readMergedPostings(ctx context.Context, inputs []run, output *run, objectIndex int) ([]int64, error) {
	first, end := output.getPages(objectIndex)
	lists := make([][]int64, len(inputs))
	err := admission.ForEach(ctx, len(inputs), mergeFactor, func(ctx context.Context, index int) error {
		input := &inputs[index]
		postings, err := u.readPages(ctx, input, first*input.PageCount/output.PageCount,
			(end*input.PageCount+output.PageCount-1)/output.PageCount)
		lists[index] = slices.DeleteFunc(slices.Clone(output.selectPages(postings, first, end)), func(posting int64) bool {
			return output.getMinute(posting) < output.Minutes.Start
		})
		return err
	})
	for err == nil && len(lists) > 1 {
		err = admission.Run(ctx, func(context.Context) error {
			merged := mergePostings(lists[0], lists[1])
			lists = append(slices.Delete(lists, 0, 2), merged)
			return nil
		})
	}
	return lists[0], err
}
