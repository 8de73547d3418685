package node

import (
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/incident"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/ruler"
)

// ruleResultPercent limits the last results of one tenant's rules, within the share of memory that is not counted.
const ruleResultPercent = 2

// createAlerting creates the query languages and their rules and incidents. It must follow the other services.
func (n *node) createAlerting() (err error) {
	n.promQL = promquery.NewEngine(n.queries, promquery.Options{
		MaxRequestBytes: n.admission.GetRequestLimit(admission.Read), Registerer: n.registry,
	})
	n.logQL = logql.NewEngine(n.queries, n.promQL)
	log := &recordlog.Store{Snapshots: n.control, Queries: n.queries, Clock: n.control.Clock(), Write: n.writeDerived}
	n.ruler, err = ruler.NewService(ruler.Options{
		Config: n.options.Config.Rules, Control: n.control, Transport: n.transport, Log: log, PromQL: n.promQL, LogQL: n.logQL,
		Coverage: n.coverage, MemoryBytes: n.getMemoryShare(ruleResultPercent), Registerer: n.registry, Logger: n.options.Logger,
		AcquireErasureMaskers: n.erasures.AcquireMaskers, Dial: n.options.Platform.Dial,
	})
	n.incidents = incident.NewService(incident.Options{
		Config: &n.options.Config, Admission: n.admission, Control: n.control, Transport: n.transport, Log: log,
		Investigations: n.investigations, Coverage: n.coverage, Ruler: n.ruler, Logger: n.options.Logger,
	})
	return err
}
