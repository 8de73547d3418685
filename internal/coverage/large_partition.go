package coverage

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// A partition whose view would exceed the cache is classified in steps of some services each, in the request's memory.

// stepLimitDivisor gives the share of a request's limit up to which a step has several services. It is below the
// working memory of each class.
const stepLimitDivisor = 4

// bytesPerListedInstance includes the statuses of the instance.
const bytesPerListedInstance = 2 * bytesPerInstance

// The memory of countInstancesByService. That of a service lasts through all steps, and includes its timely summaries.
const (
	bytesPerCountedInstance = 24
	bytesPerCountedService  = 600
)

// instanceLimitMarker identifies the error of a service that exceeds a request's limit, also from another node.
const instanceLimitMarker = "has more than max_instances="

func isOverInstanceLimit(err error) bool {
	return model.HasCode(err, model.CodeInvalidArgument) && strings.Contains(err.Error(), instanceLimitMarker)
}

// largePartitionError has the changes of a partition whose view would exceed the cache.
type largePartitionError struct{ responses [][]byte }

func (*largePartitionError) Error() string { return errTooManyInstances.Error() }

// partitionStep is the part of a partition that one view has.
type partitionStep struct {
	services  map[string]bool
	sizeBytes int64
	isLast    bool
	timely    *[]*signalSummary // The signalIndex.timely of the earlier steps.
}

func countBytes(responses [][]byte) (sizeBytes int) {
	for _, data := range responses {
		sizeBytes += len(data)
	}
	return sizeBytes
}

// visitLargePartition calls visit with views that together have each of services once, or each service if there are
// none. It fails if one of those alone exceeds the limit of the request.
func visitLargePartition(
	ctx context.Context, epoch *epochState, responses [][]byte, services []string, visit func(*partitionView),
) error {
	planAccount, limitBytes := admission.NewWorkingAccount(ctx), admission.GetRequestLimit(ctx)
	defer planAccount.Close()
	if err := planAccount.Reserve(int64(countBytes(responses))); err != nil {
		return err
	}
	counts, err := countInstancesByService(planAccount, responses, services, int(limitBytes/bytesPerListedInstance))
	if err != nil {
		return err
	}
	for _, step := range planSteps(counts, limitBytes/stepLimitDivisor) {
		workingBytes := min(step.sizeBytes, limitBytes/stepLimitDivisor)
		err := admission.UseMemory(ctx, workingBytes, func(ctx context.Context) error {
			account, view := admission.NewWorkingAccount(ctx), newPartitionView(epoch)
			defer account.Close()
			if err := account.Reserve(step.sizeBytes - workingBytes); err != nil {
				return err
			}
			view.step = step
			if err := view.applyChanges(responses, math.MaxInt); err != nil {
				return err
			}
			visit(view)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// planSteps groups the services, whose numbers of instances are counts, into steps of up to maxBytes or one service.
func planSteps(counts map[string]int, maxBytes int64) (steps []*partitionStep) {
	timely := new([]*signalSummary)
	for _, service := range slices.Sorted(maps.Keys(counts)) {
		sizeBytes := int64(counts[service]) * bytesPerListedInstance
		if len(steps) == 0 || steps[len(steps)-1].sizeBytes+sizeBytes > maxBytes {
			steps = append(steps, &partitionStep{services: map[string]bool{}, timely: timely})
		}
		step := steps[len(steps)-1]
		step.services[service], step.sizeBytes = true, step.sizeBytes+sizeBytes
	}
	if len(steps) > 0 {
		steps[len(steps)-1].isLast = true
	}
	return steps
}

// countInstancesByService returns the number of instances of each of services, or of all if there are none. services is
// sorted. It fails at the first one with more than maxCount.
func countInstancesByService(
	account *admission.Account, responses [][]byte, services []string, maxCount int,
) (map[string]int, error) {
	hashesByService := map[string]map[uint64]struct{}{}
	err := readChanges(responses, func(current *change) error {
		service := string(current.service)
		if _, isNamed := slices.BinarySearch(services, service); service == "" || len(services) > 0 && !isNamed {
			return nil
		}
		hashes := hashesByService[service]
		previousCount, serviceBytes := len(hashes), 0
		if hashes == nil {
			serviceBytes = bytesPerCountedService
			hashes = map[uint64]struct{}{}
			hashesByService[service] = hashes
		}
		if current.kind == changeDeclaration {
			hashes[xxh3.Hash(current.source)] = struct{}{}
		}
		for origin := range current.origins.Origins() {
			if hashes[xxh3.Hash(origin.Instance)] = struct{}{}; len(hashes) > maxCount {
				break
			}
		}
		if len(hashes) > maxCount {
			return model.Errorf(model.CodeInvalidArgument, "service=%q %s%d, which is what one read can hold with this "+
				"node.memory_bytes; keep request IDs out of its service.instance.id, and name another service until its "+
				"idle instances are forgotten", service, instanceLimitMarker, maxCount)
		}
		return account.Reserve(int64(serviceBytes + (len(hashes)-previousCount)*bytesPerCountedInstance))
	})
	counts := make(map[string]int, len(hashesByService))
	for service, hashes := range hashesByService {
		counts[service] = len(hashes)
		account.Release(int64(len(hashes)) * bytesPerCountedInstance)
	}
	return counts, err
}
