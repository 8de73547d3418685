package ruler

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

const (
	statusMethod  = "ruler.status.1"
	statusTimeout = 2 * time.Second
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
func (s *Service) handleStatus(_ context.Context, request statusRequest) ([]*groupStatus, error) {
	statuses := make([]*groupStatus, len(request.Keys))
	for index, key := range request.Keys {
		if current := s.getProgress(request.Tenant, key); current != nil && current.state != nil {
			statuses[index] = newGroupStatus(current.state, current.failure)
		}
	}
	return statuses, nil
}

// ListGroups returns the rules and alerts of tenant. It reads the record log for a group whose owner does not answer.
func (s *Service) ListGroups(ctx context.Context, tenant string) ([]client.RuleGroup, error) {
	const readConcurrency = 8
	set, err := s.readRuleSet(ctx, tenant)
	if err != nil {
		return nil, err
	}
	statuses, result := s.fetchStatuses(ctx, tenant, set.groups), make([]client.RuleGroup, len(set.groups))
	result = append(result, set.describeInvalidFiles()...)
	return result, admission.ForEach(ctx, len(set.groups), readConcurrency, func(ctx context.Context, index int) error {
		current := set.groups[index]
		status := statuses[current.key]
		if status == nil {
			record, readErr := s.options.Log.ReadLast(ctx, current.getStream())
			state, err := decodeState(record)
			if err := cmp.Or(readErr, err); err != nil {
				return err
			}
			status = newGroupStatus(state, "")
		}
		result[index] = current.describe(status)
		return nil
	})
}

// fetchStatuses returns, by key, the statuses that the owners of the groups provide.
func (s *Service) fetchStatuses(ctx context.Context, tenant string, groups []*group) map[string]*groupStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	nodes, keysByOwner := s.options.Control.State().ListNodes(), map[model.Peer][]string{}
	for _, current := range groups {
		owner := recordlog.ChooseOwner(nodes, current.placementKey)
		keysByOwner[owner] = append(keysByOwner[owner], current.key)
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	byKey := map[string]*groupStatus{}
	for owner, keys := range keysByOwner {
		calls.Go(func() {
			statuses, _ := rpc.Invoke[statusRequest, []*groupStatus]( // The caller reads the missing ones.
				ctx, s.options.Transport, owner, rpc.Bulk, statusMethod, statusRequest{tenant, keys})
			mutex.Lock()
			defer mutex.Unlock()
			for index, status := range statuses {
				byKey[keys[index]] = status
			}
		})
	}
	calls.Wait()
	return byKey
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
			rule.Type, rule.AlertingRule = "alerting", describeAlerts(definition, last.Alerts)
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
