// Package suite lists the labelled cases on which investigations are scored and fitted.
package suite

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/bench/accuracy/family"
	"github.com/epochstore/epochstore/bench/accuracy/heldout"
	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
)

// Options selects cases.
type Options struct {
	Suites []string
	Family string // A regular expression. Empty selects all families.
	// Each generated family has a case for SeedCount seeds from FirstSeed on.
	FirstSeed, SeedCount uint64
	DataDirectory        string // Of the suites that use recordings.
	// AddedServiceCount is the number of healthy services beside those of each generated case.
	AddedServiceCount int
	// Age is the time from the onset to the request in the suites of young faults.
	Age           time.Duration
	OmitsAnalysis bool // See store.Input.
	// IsLive makes generated data end when it is loaded, as a cluster needs, instead of at a fixed time.
	IsLive bool
}

// Loader returns the input and the label of a case. Every call returns the same.
type Loader func() (*store.Input, score.Label, error)

// Question is a request and its right answer.
type Question struct {
	Request client.InvestigationRequest
	Label   score.Label
}

// Case is one investigation, or several of the same records.
type Case struct {
	Suite, Family string
	ID            string // SUITE/FAMILY/SEED, or SUITE/FAMILY/RECORDING.
	Load          Loader
	// LoadQuestions, if set, replaces Load. The input then has no Request.
	LoadQuestions func() (*store.Input, []Question, error)
	// LoadOriginal, if set, loads a case that must get the same answer.
	LoadOriginal Loader
	// IsHeldOut means that only totals may be shown. Family is then empty.
	IsHeldOut bool
}

var fixedTime = time.Date(2027, time.January, 7, 11, 0, 0, 0, time.UTC)

// List returns the selected cases.
func List(options Options) (cases []Case, _ error) {
	pattern, err := regexp.Compile(options.Family)
	if err != nil {
		return nil, fmt.Errorf("family=%q: %w", options.Family, err)
	}
	for _, name := range options.Suites {
		suiteCases, err := options.listSuite(name)
		if err != nil {
			return nil, fmt.Errorf("suite=%q: %w", name, err)
		}
		for _, c := range suiteCases {
			if c.Suite, c.ID = name, path.Join(name, c.Family, c.ID); pattern.MatchString(c.Family) {
				c.Load, c.LoadOriginal = options.configureLoader(c.Load), options.configureLoader(c.LoadOriginal)
				cases = append(cases, c)
			}
		}
	}
	return cases, nil
}

func (o Options) configureLoader(load Loader) Loader {
	if load == nil || !o.OmitsAnalysis {
		return load
	}
	return func() (*store.Input, score.Label, error) {
		input, label, err := load()
		if err == nil {
			input.OmitsAnalysis = true
		}
		return input, label, err
	}
}

// Names has the name of each suite.
var Names = []string{
	"families", "triggers", "null", "named", "large", "ambiguous", "late", "invariance", "recorded", "scoped", "fleet",
	"shortened", "injected", "loadgen", "cluster", "sources", "heldout-faults", "heldout-triggers", "heldout-null",
	"timing", "young", "young-fleet", "quiet",
	"wide", "young-wide", "outages", "segments",
}

func (o Options) listSuite(name string) ([]Case, error) {
	switch name {
	case "families":
		return o.listGenerated(slices.Concat(family.Faults, family.Obscured)), nil
	case "triggers":
		return o.listGenerated(slices.Concat(family.Triggers, family.Changes)), nil
	case "cluster":
		return o.listGenerated(slices.Concat(family.Infrastructure, family.Components, family.HealthyClusters)), nil
	case "sources":
		return o.listGenerated(slices.Concat(family.Loads, family.Outcomes)), nil
	case "null":
		return o.listGenerated(append(family.ListHealthy(), family.HarmlessChanges)), nil
	case "named":
		return o.listGenerated(family.Named), nil
	case "large":
		return o.listGenerated(family.Large), nil
	case "ambiguous":
		return o.listGenerated(family.Ambiguous), nil
	case "late":
		return append(o.listGenerated(family.Late), o.listLoadScenarios(loadgen.FaultScenarios, 40*time.Second)...), nil
	case "invariance":
		return o.listVariants(), nil
	case "recorded", "scoped":
		return o.listRecorded(name == "scoped")
	case "shortened":
		return o.listShortened()
	case "fleet":
		return o.listReplays(0, time.Minute, 2*time.Minute, 5*time.Minute)
	case "young-fleet":
		return o.listReplays(5*time.Second, o.Age)
	case "young":
		return o.listGenerated(family.ListYoung(o.Age.Seconds())), nil
	case "timing":
		return o.listGenerated(family.Timing), nil
	case "quiet":
		return o.listGenerated(family.Quiet), nil
	case "injected":
		return o.listInjected()
	case "loadgen":
		return o.listLoadScenarios(slices.Concat(loadgen.FaultScenarios, loadgen.ControlScenarios), 0), nil
	case "wide":
		return o.listOutages(0), nil
	case "young-wide":
		return o.listOutages(o.Age), nil
	case "segments":
		return o.listSegmentFaults(), nil
	case "outages":
		return o.listGenerated(family.Outages), nil
	case "heldout-faults":
		return o.listHeldOut(heldout.Faults), nil
	case "heldout-triggers":
		return o.listHeldOut(heldout.Triggers), nil
	case "heldout-null":
		return o.listHeldOut(heldout.Healthy), nil
	default:
		return nil, fmt.Errorf("expected one of %v", Names)
	}
}

func (o Options) getEndTime(seed uint64) time.Time {
	if o.IsLive {
		return time.Now()
	}
	// The multiplier spreads the seeds over the phases of minutes, hours and days.
	return fixedTime.Add(-time.Duration(seed*7919%86400) * time.Second)
}

func (o Options) newLoader(f family.Family, seed uint64, variant family.Variant) Loader {
	variant.AddedServiceCount += o.AddedServiceCount
	return func() (*store.Input, score.Label, error) {
		now := o.getEndTime(seed)
		if variant.IsShifted && !o.IsLive {
			now = now.Add(-5*time.Hour - 7*time.Minute - 23*time.Second)
		}
		return f.Generate(seed, now, variant)
	}
}

func (o Options) listGenerated(families []family.Family) (cases []Case) {
	for _, f := range families {
		for seed := o.FirstSeed; seed < o.FirstSeed+o.SeedCount; seed++ {
			cases = append(cases, Case{Family: f.Name, ID: fmt.Sprint(seed), Load: o.newLoader(f, seed, family.Variant{})})
		}
	}
	return cases
}

func (o Options) listHeldOut(families []family.Family) []Case {
	cases := o.listGenerated(families)
	for index, c := range cases {
		cases[index] = Case{ID: fmt.Sprintf("%016x", xxh3.HashString(c.Family+c.ID)), Load: c.Load, IsHeldOut: true}
	}
	slices.SortFunc(cases, func(left, right Case) int { return strings.Compare(left.ID, right.ID) })
	return cases
}

func (o Options) listVariants() (cases []Case) {
	const casesPerSeed = 4
	families := slices.Concat(family.Faults, family.Triggers)
	for _, change := range []struct {
		name    string
		variant family.Variant
	}{
		{"renamed", family.Variant{IsRenamed: true}},
		{"shifted", family.Variant{IsShifted: true}},
		{"added_services", family.Variant{AddedServiceCount: 20}},
	} {
		for seed := casesPerSeed * o.FirstSeed; seed < casesPerSeed*(o.FirstSeed+o.SeedCount); seed++ {
			f := families[seed%uint64(len(families))]
			cases = append(cases, Case{
				Family: change.name, ID: fmt.Sprintf("%s/%d", f.Name, seed/casesPerSeed),
				Load: o.newLoader(f, seed, change.variant), LoadOriginal: o.newLoader(f, seed, family.Variant{}),
			})
		}
	}
	return cases
}
