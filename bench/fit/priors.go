package main

import "github.com/epochstore/epochstore/internal/investigate/parameters"

// prior is the normal distribution of a weight before any case is seen.
type prior struct{ mean, deviation float64 }

// priors are model-written judgements. They decide where the suites have few cases, and so keep a weight from fitting
// the peculiarities of one suite.
var priors = map[parameters.Feature]prior{
	parameters.WorstSeverity: {6, 1.5},
	parameters.Clarity:       {0.5, 0.5},
	parameters.Support:       {1.5, 0.5},
	parameters.Inherited:     {-5, 1},
	parameters.LocalFault:    {3, 1},
	parameters.CallerEnd:     {-3, 0.3},
	parameters.CallPartners:  {6, 0.3},
	parameters.ExcessDeficit: {-3, 2},
	parameters.Dilution:      {-1, 1},
	parameters.OnsetLag:      {-0.5, 0.5},
	parameters.Unlisted:      {0, 1},

	parameters.Separation:        {2.3, 0.3},
	parameters.SeparationDeficit: {-2.5, 0.3},
	parameters.Leakage:           {-14, 2},
	parameters.ChangedKey:        {6, 0.5},
	parameters.InstanceKey:       {2.5, 0.5},
	parameters.SharedServices:    {5, 0.5},
	parameters.Change:            {1.3, 0.3},
	parameters.Control:           {4, 0.5},
	parameters.Delay:             {-2, 0.1},
	parameters.Coincidence:       {1, 0.05},
	parameters.Incidental:        {-3.5, 0.2},
	parameters.LoadSource:        {3, 0.5},
	parameters.Distance:          {-3, 0.2},

	// Two of three faults have a trigger, and the time of a rare change just before the onset gives a factor of 100.
	parameters.Trigger:            {5.3, 1.5},
	parameters.TriggerCoincidence: {1, 0.3},
	parameters.TriggerControl:     {4, 1},
	parameters.TriggerDistance:    {-3, 1},
	parameters.TriggerIncidental:  {-3.5, 1},

	parameters.Fault:       {0, 0.5},
	parameters.Evidence:    {1, 0.3},
	parameters.Size:        {3, 1},
	parameters.Unconfirmed: {-7, 0.5},
	parameters.NoImpact:    {-9, 0.5},
	parameters.Contention:  {-2, 1},
	parameters.Weakness:    {2, 0.5},
	parameters.SideEffect:  {-2.5, 0.5},
	parameters.Reaction:    {3, 0.5},
}
