package lookup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
)

const (
	passInterval      = 3 * time.Second
	tenantConcurrency = 16
	// minPartAge is the time from the end of a part's rows after which it is rarely merged again.
	minPartAge = time.Hour
	// ageGranularity makes many parts due at once.
	ageGranularity = 10 * time.Minute
	// minEntryCount is the number of parts below which a tenant has no index.
	minEntryCount = 4
	// checkInterval is that of sweeps, of checkRuns, and of further attempts on unreadable parts.
	checkInterval = time.Hour
	// minGarbageAge exceeds the time from the creation of a name to its commit.
	minGarbageAge = 3 * updateTimeout
)

// maintainer is the state of Index.Run.
type maintainer struct {
	*Index
	maxMergedObjects int
	memory           *admission.Semaphore // Shared by the updates of a pass.
	// settled has, by tenant, the hash of the entries and the root for which an update has changed nothing.
	settled    map[string]int64
	nextCheck  time.Duration // A lease time.
	entryCount int           // Of the last pass.
}

func newMaintainer(x *Index) *maintainer {
	return &maintainer{
		Index: x, maxMergedObjects: maxMergedObjects,
		memory: admission.NewSemaphore(admission.SemaphoreOptions{Capacity: x.options.MemoryBytes / 2}),
	}
}

// useMemory calls use with about estimatedBytes of m.memory, and at most all of it.
func (m *maintainer) useMemory(ctx context.Context, estimatedBytes int64, use func(sizeBytes int64) error) error {
	capacityBytes := m.options.MemoryBytes / 2
	sizeBytes := min(max(estimatedBytes, capacityBytes/tenantConcurrency), capacityBytes)
	if err := m.memory.Acquire(ctx, "", sizeBytes); err != nil {
		return err
	}
	defer m.memory.Release("", sizeBytes)
	return use(sizeBytes)
}

// Run updates the indexes of the tenants that are assigned to this node, with idle CPU slots, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	const failureDelay, delayPerEntry = 30 * time.Second, 50 * time.Microsecond // A pass lists all entries.
	m := newMaintainer(x)
	for delay := passInterval; x.options.Bucket != nil && admission.Sleep(ctx, delay) == nil; {
		passContext, request := admission.Start(ctx, admission.Read, "")
		isChanged, err := m.runPass(passContext)
		request.Finish()
		switch {
		case err != nil && ctx.Err() == nil:
			x.options.Logger.Warn("an update of the lookup index failed", "error", err)
			delay = failureDelay
		case isChanged:
			delay = 0
		default:
			delay = passInterval + delayPerEntry*time.Duration(m.entryCount)
		}
	}
}

// isAssigned reports whether this node has the highest rank for tenant among the running nodes, of which it prefers
// those without shards. Two nodes that disagree waste work, but only one commits.
func (m *maintainer) isAssigned(nodes []*catalog.Node, tenant string) bool {
	var bestRank uint64
	var best model.NodeID
	for _, node := range nodes {
		rank := xxh3.HashStringSeed(tenant, uint64(node.ID)) >> 1
		if node.Roles&catalog.RoleHot == 0 {
			rank |= 1 << 63
		}
		if node.Up && node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 && rank >= bestRank {
			best, bestRank = node.ID, rank
		}
	}
	return best == m.options.Catalog.Self().ID
}

// listEntries returns, for each tenant that has or needs an index, the entries that it is to cover.
func listEntries(state *catalog.State) map[string][]*catalog.Part {
	endNanos := model.FloorTime(state.GetRetentionTime()-int64(minPartAge), int64(ageGranularity))
	byTenant, partCounts := map[string][]*catalog.Part{}, map[string]int64{}
	for _, entry := range state.ListParts(func(entry *catalog.Part) bool {
		return (entry.Kind == catalog.Rewritten || entry.Kind == catalog.Manifest) && entry.IsLive() &&
			entry.Times.End <= endNanos && countIndexedRows(entry) > 0
	}) {
		tenant := entry.Segments[0].Tenant
		byTenant[tenant] = append(byTenant[tenant], entry)
		partCounts[tenant] += max(int64(entry.Listed.Files), 1)
	}
	for tenant, partCount := range partCounts {
		if partCount < minEntryCount || strings.HasPrefix(tenant, "\x00") { // An erasure purges no index of an internal tenant.
			delete(byTenant, tenant)
		}
	}
	for _, reference := range state.ListLookupRoots() {
		if byTenant[reference.Tenant] == nil {
			byTenant[reference.Tenant] = []*catalog.Part{}
		}
	}
	return byTenant
}

func compareNewestFirst(a, b *catalog.Part) int { return cmp.Compare(b.Times.End, a.Times.End) }

// runPass runs one update for each tenant that needs it, and reports whether any has changed an index.
func (m *maintainer) runPass(ctx context.Context) (isChanged bool, err error) {
	state := m.options.Catalog.State()
	nodes, isCheckDue, settled := state.ListNodes(), state.GetLeaseTime() >= m.nextCheck, map[string]int64{}
	var updates []*update
	m.entryCount = 0
	erasures, keys := listSettledErasures(state), allKeys
	if state.GetClusterVersion() < model.Version070 { // Release 0.6.0 would not recognize the entries.
		keys = longKeys
	}
	for tenant, entries := range listEntries(state) {
		if m.entryCount += len(entries); !m.isAssigned(nodes, tenant) {
			continue
		}
		inputHash := int64(xxh3.HashString(state.GetLookupRoot(tenant).Name))
		for _, entry := range entries {
			inputHash += identifyEntry(entry, keys)
		}
		for _, erasure := range erasures[tenant] {
			inputHash += int64(identifyErasure(erasure))
		}
		if settled[tenant] = inputHash; m.settled[tenant] != inputHash || isCheckDue {
			slices.SortFunc(entries, compareNewestFirst)
			periods := state.GetRetention().Current.GetPeriods(tenant)
			updates = append(updates, &update{
				separatesSignals: periods[model.Traces] != periods[model.Logs],
				maintainer:       m, tenant: tenant, entries: entries, checksRuns: isCheckDue, keys: keys,
				currentMinute: state.GetRetentionTime() / int64(time.Minute), erasures: erasures[tenant],
			})
		}
	}
	var mutex sync.Mutex
	// The failure of one tenant must not cancel the others.
	passErr := admission.ForEach(ctx, len(updates), tenantConcurrency, func(ctx context.Context, index int) error {
		if isUpdated, updateErr := updates[index].commitNextRoot(ctx); isUpdated || updateErr != nil {
			mutex.Lock()
			defer mutex.Unlock()
			isChanged, err = isChanged || isUpdated, cmp.Or(err, updateErr)
			delete(settled, updates[index].tenant)
		}
		return nil
	})
	if m.settled = settled; isCheckDue {
		if m.nextCheck = state.GetLeaseTime() + checkInterval; m.isAssigned(nodes, "") {
			err = cmp.Or(err, m.sweepObjects(ctx, minGarbageAge))
		}
	}
	return isChanged, cmp.Or(err, passErr)
}

// sweepObjects deletes the old objects to which no root refers, and those of restored clusters.
func (m *maintainer) sweepObjects(ctx context.Context, minAge time.Duration) error {
	state := m.options.Catalog.State()
	if state.GetLeaseTime() < minAge {
		return nil
	}
	firstRecentName, isReferenced := formatNamePrefix(state.GetLeaseTime()-minAge), map[string]bool{}
	for _, reference := range state.ListLookupRoots() {
		current, err := m.loadRoot(ctx, reference)
		if err != nil {
			return err
		}
		isReferenced[reference.Name] = true
		for _, r := range current.Runs {
			isReferenced[r.Name] = true
		}
		for _, unfinished := range current.Merges {
			isReferenced[unfinished.Output.Name] = true
		}
	}
	err := m.deleteObjects(ctx, m.objects.getPrefix(), func(name string) bool {
		return !isReferenced[name] && name < firstRecentName
	})
	for _, clusterID := range state.ListImportedClusters() {
		if clusterID != state.GetCluster().ID {
			err = cmp.Or(err, m.deleteObjects(ctx, fmt.Sprintf(clusterPrefixFormat, clusterID), func(string) bool { return true }))
		}
	}
	return err
}

func (m *maintainer) deleteObjects(ctx context.Context, prefix string, isObsolete func(name string) bool) error {
	deletions, ctx := admission.NewGroup(ctx)
	deletions.SetLimit(requestConcurrency)
	err := m.options.Bucket.List(ctx, prefix, func(object objstore.Object) {
		if name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/"); isObsolete(name) {
			deletions.Go(func() error { return m.options.Bucket.Delete(ctx, object.Key) })
		}
	})
	return cmp.Or(deletions.Wait(), err)
}
