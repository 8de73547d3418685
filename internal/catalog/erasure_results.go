package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The series that rules record have another signal, service or time than the rows from which they have their labels, and
// can have those under other names. An erasure therefore scans them once it knows the values of its rows.

// maxResultDelay is how long after a row the result of a rule is taken to come from it.
const maxResultDelay = 2 * time.Hour

// GetResultSelector returns a superset of the rows that rules have computed from those of e.
func (e *Erasure) GetResultSelector() *Selector {
	times := e.Selector.Times
	times.End = min(times.End, math.MaxInt64-int64(maxResultDelay)) + int64(maxResultDelay)
	return &Selector{Tenant: e.Selector.Tenant, Signals: []model.Signal{model.Metrics}, Times: times}
}

// GetScanSelector returns the selector of the latest scan of ErasingRows.
func (e *Erasure) GetScanSelector() *Selector {
	if e.MasksResults {
		return e.GetResultSelector()
	}
	return &e.Selector
}

func (c *contents) needsResultScan(erasure *Erasure) bool {
	selector := &erasure.Selector
	canHaveCopies := erasure.MaskedRows > 0
	if len(selector.Signals) == 0 && len(selector.Services) == 0 && selector.Times == model.AllTime {
		// The first scan has masked all that needs no key or context.
		canHaveCopies = len(erasure.AttributeHashes) > 0 || len(erasure.SealedValues) > 0
	}
	if c.ClusterVersion < model.Version060 || erasure.Phase != ErasingRows || erasure.MasksResults || !canHaveCopies {
		return false
	}
	ruleState := Selector{Tenant: RuleStateTenantPrefix + selector.Tenant, Times: model.AllTime}
	for _, part := range c.parts.byID.Scan {
		if ruleState.Matches(part) {
			return true
		}
	}
	return slices.ContainsFunc(c.RuleFiles, func(file RuleFile) bool { return file.Tenant == selector.Tenant })
}
