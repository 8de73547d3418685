package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/recordlog"
)

const (
	// orphanSearchInterval also gives the owner of a deleted group the time to end it.
	orphanSearchInterval, tenantListInterval = 5 * time.Second, 5 * time.Minute
	orphanSearchTimeout                      = time.Minute
	// orphanSearcherCount nodes search each tenant, because one that has just restarted may not know that it had rules.
	orphanSearcherCount = 2
)

// orphanSearch is the progress of this node in one tenant. An orphan is a group that has records but no definition, as
// when its file was deleted while it had no owner.
type orphanSearch struct {
	// A set is searched one interval after it was seen, when an epoch has the last records of its deleted groups.
	seenSet, searchedSet *ruleSet
	isStarted            map[[2]string]bool // By key and record count, since a key can be used again.
}

// endOrphanGroups starts a runner for each orphan, after each change of a tenant's rules or searchers, until ctx ends.
func (s *Service) endOrphanGroups(ctx context.Context, tasks *sync.WaitGroup) {
	var listedAt time.Time
	for searches := map[string]*orphanSearch{}; admission.Sleep(ctx, orphanSearchInterval) == nil; {
		tenants := slices.Collect(maps.Keys(s.getRuleSets()))
		if time.Since(listedAt) > tenantListInterval {
			tenants = append(tenants, s.options.Control.State().ListLocalTenants(catalog.RuleStateTenantPrefix)...)
			listedAt = time.Now()
		}
		for _, tenant := range tenants {
			if searches[tenant] == nil {
				searches[tenant] = &orphanSearch{}
			}
		}
		for tenant, search := range searches {
			if !s.isOrphanSearcher(tenant) {
				search.searchedSet = nil
			} else if err := s.searchOrphans(ctx, tasks, tenant, search); err != nil {
				s.options.Logger.Debug("the search for deleted rule groups failed", "tenant", tenant, "error", err)
			}
		}
	}
}

func (s *Service) isOrphanSearcher(tenant string) bool {
	nodes := slices.Clone(s.options.Control.State().ListNodes())
	for range orphanSearcherCount {
		owner := recordlog.ChooseOwner(nodes, tenant)
		if owner.ID == s.options.Control.Self().ID {
			return true
		}
		nodes = slices.DeleteFunc(nodes, func(node *catalog.Node) bool { return node.ID == owner.ID })
	}
	return false
}

func (s *Service) searchOrphans(ctx context.Context, tasks *sync.WaitGroup, tenant string, search *orphanSearch) error {
	set := s.getRuleSet(tenant)
	if search.seenSet != set || search.searchedSet == set {
		search.seenSet = set
		return nil
	}
	keys, err := s.listRecordedKeys(ctx, tenant)
	if err != nil || set != s.getRuleSet(tenant) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isStarted := map[[2]string]bool{}
	for key, recordCount := range keys {
		if identity := [2]string{key, recordCount}; set.groupsByKey[key] == nil {
			if isStarted[identity] = true; !search.isStarted[identity] {
				orphan := &group{tenant: tenant, key: key}
				orphan.Interval = s.options.Config.EvaluationInterval
				s.startRunnerLocked(ctx, tasks, orphan.withoutRules(set))
			}
		}
	}
	search.searchedSet, search.isStarted = set, isStarted
	return nil
}

// listRecordedKeys returns the formatted number of records by group key.
func (s *Service) listRecordedKeys(ctx context.Context, tenant string) (_ map[string]string, err error) {
	defer admission.RecoverPanic(&err)
	ctx, cancel := context.WithTimeout(ctx, orphanSearchTimeout)
	defer cancel()
	ctx, request := admission.Start(ctx, admission.Read, tenant)
	defer request.Finish()
	if err := s.options.Control.State().CheckRestore(); err != nil { // The rule files can be missing yet.
		return nil, err
	}
	snapshot, err := s.options.Control.ResolveSnapshot(ctx, catalog.RuleStateTenantPrefix+tenant, "")
	if err != nil {
		return nil, err
	}
	result, err := s.options.Log.Queries.Execute(ctx, snapshot, query.Request{
		Signal: model.Logs, Start: 0,
		End: model.Time(snapshot.Epoch.SealedAt + int64(time.Hour)), GroupBy: []string{"service"},
		Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: query.MaxLimit,
	})
	if err != nil {
		return nil, err
	}
	keys := make(map[string]string, len(result.Rows))
	for _, row := range result.Rows {
		key, _ := row.Group[0].(string)
		keys[key] = fmt.Sprint(row.Values)
	}
	return keys, nil
}
