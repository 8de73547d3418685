package ruleapi

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/model"
)

// ruleFilter has the parameters of Prometheus's /api/v1/rules.
type ruleFilter struct {
	url.Values
	ruleType       string
	selectors      [][]*labels.Matcher
	excludesAlerts bool
	groupLimit     uint64 // Zero is unlimited.
}

func (h handlers) parseFilter(parameters url.Values) (ruleFilter, error) {
	ruleType, isKnown := map[string]string{"": "", "alert": "alerting", "record": "recording"}[strings.ToLower(parameters.Get("type"))]
	selectors, selectorErr := h.parser.ParseMetricSelectors(parameters["match[]"])
	excludesAlerts, flagErr := strconv.ParseBool(cmp.Or(parameters.Get("exclude_alerts"), "false"))
	groupLimit, limitErr := strconv.ParseUint(cmp.Or(parameters.Get("group_limit"), "0"), 10, 31)
	for name, isValid := range map[string]bool{
		"type": isKnown, "match[]": selectorErr == nil, "exclude_alerts": flagErr == nil, "group_limit": limitErr == nil,
	} {
		if !isValid {
			return ruleFilter{}, model.Errorf(model.CodeInvalidArgument, "invalid parameter %q with value %.200q", name, parameters[name])
		}
	}
	return ruleFilter{parameters, ruleType, selectors, excludesAlerts, groupLimit}, nil
}

func (f ruleFilter) excludesValue(parameter, value string) bool {
	return f.Has(parameter) && !slices.Contains(f.Values[parameter], value)
}

func (f ruleFilter) excludesRule(rule client.Rule) bool {
	isSelected := len(f.selectors) == 0 || slices.ContainsFunc(f.selectors, func(matchers []*labels.Matcher) bool {
		return labels.Selector(matchers).Matches(labels.FromMap(rule.Labels))
	})
	return !isSelected || f.excludesValue("rule_name[]", rule.Name) || f.ruleType != "" && f.ruleType != rule.Type
}

func (f ruleFilter) selectGroups(groups []client.RuleGroup) []client.RuleGroup {
	selected := []client.RuleGroup{}
	for _, group := range groups {
		group.Rules = slices.DeleteFunc(group.Rules, f.excludesRule)
		for _, rule := range group.Rules {
			if f.excludesAlerts && rule.AlertingRule != nil {
				rule.Alerts = nil
			}
		}
		if len(group.Rules) > 0 && !f.excludesValue("rule_group[]", group.Name) && !f.excludesValue("file[]", group.File) {
			selected = append(selected, group)
		}
	}
	return selected
}

func formatPageToken(group client.RuleGroup) string {
	return fmt.Sprintf("%016x", xxh3.HashString(group.File+"\x00"+group.Name))
}

func writeData(writer http.ResponseWriter, data map[string]any) error {
	return api.WriteJSON(writer, http.StatusOK, map[string]any{"status": "success", "data": data})
}

func (h handlers) listRules(writer http.ResponseWriter, request *http.Request) error {
	filter, err := h.parseFilter(request.URL.Query())
	if err != nil {
		return err
	}
	groups, err := h.service.ListGroups(request.Context(), api.GetTenant(request))
	if err != nil {
		return err
	}
	groups = filter.selectGroups(groups)
	if token := filter.Get("group_next_token"); token != "" {
		index := slices.IndexFunc(groups, func(group client.RuleGroup) bool { return formatPageToken(group) == token })
		if index < 0 {
			return model.Errorf(model.CodeInvalidArgument, "group_next_token=%.200q names no group; the rules can have changed", token)
		}
		groups = groups[index:]
	}
	if limit := int(filter.groupLimit); limit > 0 && len(groups) > limit {
		return writeData(writer, map[string]any{"groups": groups[:limit], "groupNextToken": formatPageToken(groups[limit])})
	}
	return writeData(writer, map[string]any{"groups": groups})
}

func (h handlers) listAlerts(writer http.ResponseWriter, request *http.Request) error {
	groups, err := h.service.ListGroups(request.Context(), api.GetTenant(request))
	if err != nil {
		return err
	}
	return writeData(writer, map[string]any{"alerts": client.CollectAlerts(groups)})
}
