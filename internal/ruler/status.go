package ruler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	statusMethod  = "ruler.status.1"
	statusTimeout = 2 * time.Second
	// listingSizeFactor is the memory of a listing for each byte of an encoded state: its decoded alerts, their
	// description, and the growing buffer of their JSON.
	listingSizeFactor = 10
)

type statusRequest struct {
	Tenant string
	Keys   []string
}

// groupStatus is the last state of a group, without its samples.
type groupStatus struct {
	State   groupState
	Failure string
}

func newGroupStatus(state *groupState, failure string) *groupStatus {
	status := &groupStatus{*state, failure}
	status.State.StaleMarkers, status.State.Rules = nil, slices.Clone(state.Rules)
	for index := range status.State.Rules {
		status.State.Rules[index].Samples = nil
	}
	return status
}

// handleStatus returns an element for each key, which is nil unless this node has loaded that group.
func (s *Service) handleStatus(ctx context.Context, request statusRequest) ([]*groupStatus, error) {
	statuses := make([]*groupStatus, len(request.Keys))
	for index, key := range request.Keys {
		if current := s.getProgress(request.Tenant, key); current != nil && current.state != nil {
			statuses[index] = newGroupStatus(current.state, current.failure)
			if err := admission.ReserveResponse(ctx, statuses[index].State.getSizeBytes()); err != nil {
				return nil, err
			}
		}
	}
	return statuses, nil
}

// ListGroups returns the rules and alerts of tenant. It reads the record log for a group whose owner does not answer.
func (s *Service) ListGroups(ctx context.Context, tenant string) (groups []client.RuleGroup, _ error) {
	err := s.listings.runListing(ctx, tenant, func() (_ int64, err error) {
		var sizeBytes atomic.Int64
		groups, err = s.describeGroups(ctx, tenant, &sizeBytes)
		return sizeBytes.Load(), err
	})
	return groups, err
}

// describeGroups is ListGroups. It adds the memory of the alerts to sizeBytes.
func (s *Service) describeGroups(ctx context.Context, tenant string, sizeBytes *atomic.Int64) ([]client.RuleGroup, error) {
	const readConcurrency = 8
	set, err := s.readRuleSet(ctx, tenant)
	if err != nil {
		return nil, err
	}
	if err := admission.ReserveResponse(ctx, set.estimateListingBytes()); err != nil {
		return nil, err
	}
	statuses, err := s.fetchStatuses(ctx, tenant, set.groups)
	if err != nil {
		return nil, err
	}
	result := append(make([]client.RuleGroup, len(set.groups)), set.describeInvalidFiles()...)
	return result, admission.ForEach(ctx, len(set.groups), readConcurrency, func(ctx context.Context, index int) error {
		current := set.groups[index]
		status := statuses[current.key]
		if status == nil {
			record, err := s.options.Log.ReadLast(ctx, current.getStream())
			if err := cmp.Or(err, admission.ReserveResponse(ctx, listingSizeFactor*int64(len(record.Body)))); err != nil {
				return err
			}
			state, err := decodeState(record)
			if err != nil {
				return err
			}
			status = newGroupStatus(state, "")
		}
		status.Failure = cmp.Or(status.Failure, current.describeDelay(&status.State, s.getTime(), s.options.Config.MaxWait))
		result[index] = current.describe(status)
		sizeBytes.Add(listingSizeFactor * status.State.getSizeBytes())
		return nil
	})
}

// estimateListingBytes returns the memory of a listing of s without alerts.
func (s *ruleSet) estimateListingBytes() (sizeBytes int64) {
	const ruleOverheadBytes, textCopyCount = 2 << 10, 3
	for _, current := range s.groups {
		for _, rule := range current.Rules {
			textBytes := len(rule.Expr)
			for _, text := range rule.Annotations {
				textBytes += len(text)
			}
			sizeBytes += int64(ruleOverheadBytes + textCopyCount*textBytes)
		}
	}
	return sizeBytes
}

// fetchStatuses returns, by key, the statuses that the owners of the groups provide. It fails only for lack of memory
// on any node, because the record log would need more of it.
func (s *Service) fetchStatuses(ctx context.Context, tenant string, groups []*group) (map[string]*groupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	nodes, keysByOwner := s.options.Control.State().ListNodes(), map[model.Peer][]string{}
	for _, current := range groups {
		owner := recordlog.ChooseOwner(nodes, current.placementKey)
		keysByOwner[owner] = append(keysByOwner[owner], current.key)
	}
	calls, ctx := admission.NewGroup(ctx)
	var mutex sync.Mutex
	byKey := map[string]*groupStatus{}
	for owner, keys := range keysByOwner {
		calls.Go(func() error {
			statuses, err := s.fetchOwnerStatuses(ctx, owner, statusRequest{tenant, keys})
			if model.HasCode(err, model.CodeRateLimited) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, status := range statuses {
				byKey[keys[index]] = status
			}
			return nil // The caller reads the missing ones.
		})
	}
	return byKey, calls.Wait()
}

// fetchOwnerStatuses calls handleStatus on owner, and reserves the memory of a listing before it decodes the response.
func (s *Service) fetchOwnerStatuses(
	ctx context.Context, owner model.Peer, request statusRequest,
) (statuses []*groupStatus, _ error) {
	data, err := s.options.Transport.Call(ctx, owner, rpc.Bulk, statusMethod, wire.Marshal(request))
	if err := cmp.Or(err, admission.ReserveResponse(ctx, listingSizeFactor*int64(len(data)))); err != nil {
		return nil, err
	}
	if err := wire.Unmarshal(data, &statuses); err != nil {
		return nil, err
	}
	return statuses, nil
}

// describeInvalidFiles returns a group with one failing rule for each stored file that this node cannot parse.
func (s *ruleSet) describeInvalidFiles() (groups []client.RuleGroup) {
	for _, file := range s.files {
		if file.err != nil {
			groups = append(groups, client.RuleGroup{Name: file.Name, File: file.Name, Rules: []client.Rule{{
				Type: "recording", Name: file.Name, Health: string(rules.HealthBad),
				LastError: "its rules are not evaluated, and keep their alerts: " + file.err.Error(),
			}}})
		}
	}
	return groups
}

// describeDelay returns a failure if the evaluation after state is later than its waits for data and for other groups
// explain, and otherwise "".
func (g *group) describeDelay(state *groupState, now time.Time, maxWait time.Duration) string {
	previous := time.UnixMilli(state.Time)
	if g.updatedAt.After(previous) {
		previous = g.updatedAt
	}
	if delay := now.Sub(g.getTimeAfter(previous)); delay > maxWait+upstreamTimeout+state.Duration {
		return fmt.Sprintf("its evaluations are behind by delay=%s, beyond max_wait=%s", delay.Round(time.Second), maxWait)
	}
	return ""
}

func (g *group) describe(status *groupStatus) client.RuleGroup {
	state := &status.State
	result := client.RuleGroup{
		Name: g.Name, File: g.File, IntervalSeconds: g.Interval.Seconds(), Limit: g.Limit, IsIncomplete: state.IsIncomplete,
		EvaluationSeconds: state.Duration.Seconds(), LastEvaluation: convertMillis(state.Time), Rules: []client.Rule{},
	}
	statesByKey := state.indexRules()
	for index, key := range g.listRuleKeys() {
		definition := g.Rules[index]
		last, isEvaluated := statesByKey[key]
		rule := client.Rule{
			Type: "recording", Name: definition.GetName(), Query: definition.Expr, Labels: definition.Labels,
			Health: string(rules.HealthUnknown), LastError: cmp.Or(last.Error, status.Failure), EvaluationSeconds: last.Duration.Seconds(),
		}
		if isEvaluated {
			rule.Health, rule.LastEvaluation = string(rules.HealthGood), result.LastEvaluation
		}
		if rule.LastError != "" {
			rule.Health = string(rules.HealthBad)
		}
		if definition.Alert != "" {
			rule.Type, rule.AlertingRule = "alerting", describeAlerts(definition, status.State.listShownAlerts(last))
		}
		result.Rules = append(result.Rules, rule)
	}
	return result
}

func describeAlerts(rule *rulefile.Rule, alerts []alert) *client.AlertingRule {
	result, state := &client.AlertingRule{
		ForSeconds: time.Duration(rule.For).Seconds(), KeepFiringForSeconds: time.Duration(rule.KeepFiringFor).Seconds(),
		Annotations: rule.Annotations, Alerts: []client.Alert{},
	}, rules.StateInactive
	if result.Annotations == nil {
		result.Annotations = map[string]string{}
	}
	for _, current := range alerts {
		if state = max(state, current.getState()); current.ResolvedAt == 0 {
			result.Alerts = append(result.Alerts, client.Alert{
				Labels: current.Labels, Annotations: current.Annotations, State: current.getState().String(),
				ActiveAt: convertMillis(current.ActiveAt), KeepFiringSince: convertMillis(current.KeepFiringSince),
				Value: strconv.FormatFloat(current.Value, 'e', -1, 64), WaitingFor: current.WaitingFor,
			})
		}
	}
	result.State = state.String()
	return result
}
