// Package parameters has the weights with which hypotheses compete. bench/fit writes them to weights.go.
//
// The score of a hypothesis is the sum of its features, each times its weight, and is a natural logarithm of odds.
// To add a feature, declare it here, give it a prior in bench/fit, and refit.
package parameters

// Feature is a measurement of a hypothesis. The values appear in the tables of bench/fit.
type Feature string

// The features of a location, which competes with the other services and dependencies.
const (
	// WorstSeverity is that of the worst symptom that the location explains.
	WorstSeverity Feature = "WorstSeverity"
	// Clarity is the logarithm of the greatest z-score of its own symptoms.
	Clarity Feature = "Clarity"
	// Support grows with its other kinds of symptoms, and with the other services whose symptoms it explains.
	Support Feature = "Support"
	// Inherited is the share of its symptoms that a known call to another location can explain.
	Inherited Feature = "Inherited"
	// LocalFault is the severity of a symptom that no service can inherit, such as throttling or a restart. It is
	// greater by 1 if only some hosts or versions have the symptom, because an inherited one would reach all.
	LocalFault Feature = "LocalFault"
	// CallerEnd is the share of its symptoms that are its calls to another traced service.
	CallerEnd Feature = "CallerEnd"
	// CallPartners is the logarithm of the number of services with which it has degraded calls.
	CallPartners Feature = "CallPartners"
	// ExcessDeficit, Dilution and OnsetLag compare services whose calls are unknown, and are 0 for the best. A caller
	// inherits only a part of the failures, the time or the slow requests that its callee adds. It has other requests
	// or work of its own, and it changes no earlier.
	ExcessDeficit Feature = "ExcessDeficit"
	Dilution      Feature = "Dilution"
	OnsetLag      Feature = "OnsetLag"
	// Unlisted is 1 for the hypothesis that the fault is at none of the locations.
	Unlisted Feature = "Unlisted"
)

// The features of a mechanism, which competes with the others at its location. The plain service has none.
const (
	// Separation is the compressed log likelihood, beyond chance, by which an attribute value separates bad from good
	// records, and SeparationDeficit that by which another does so better.
	Separation        Feature = "Separation"
	SeparationDeficit Feature = "SeparationDeficit"
	// Leakage is the square of the bad records that the value leaves unexplained for each that it explains: those
	// without it, those that it would have at the rate of the others, or half of its usual ones.
	Leakage Feature = "Leakage"
	// ChangedKey is 1 for a feature flag or a new version, and 0.5 for an environment, which has its own
	// configuration. InstanceKey is 1 for a host or a pod.
	ChangedKey  Feature = "ChangedKey"
	InstanceKey Feature = "InstanceKey"
	// SharedServices is the logarithm of the number of locations whose bad records have the value.
	SharedServices Feature = "SharedServices"
	// Change is the number of changes that it names, such as a release or additional requests.
	Change Feature = "Change"
	// Control is how far a measurement other than time confirms it, from -1 to 1. For a release, that is the health of
	// the other versions. For a surge, it is 0.5 if a resource is exhausted, and -1 if it can be retries. For a
	// caller's rejected requests, it is -1 if they succeeded before, and otherwise 0.25.
	Control Feature = "Control"
	// Delay grows with the logarithm of the time between a change or a surge and the onset, and with the share of
	// the other services that have such a change too.
	Delay Feature = "Delay"
	// Distance is the number of calls between the blamed service and the location.
	Distance Feature = "Distance"
	// LoadSource is 1 if one sender, a new caller or a lost cache accounts for additional work.
	LoadSource Feature = "LoadSource"
	// Coincidence is the logarithm of the likelihood of the time of a logged change if it is the trigger, over that at
	// its usual rate. It is 0 for a rare change just before the onset, and otherwise negative.
	Coincidence Feature = "Coincidence"
	// Incidental is 0 for a deliberate change, and grows as it can rather be an effect: 0.25 for scaling, 1 for a restart
	// or a rare message, and 2 for an error.
	Incidental Feature = "Incidental"
)

// The features of a trigger, which competes with the other changes and with the hypothesis that no logged change has
// started the fault. Trigger is 1. The others measure what Coincidence, Control, Distance and Incidental do.
const (
	Trigger            Feature = "Trigger"
	TriggerCoincidence Feature = "TriggerCoincidence"
	TriggerControl     Feature = "TriggerControl"
	TriggerDistance    Feature = "TriggerDistance"
	TriggerIncidental  Feature = "TriggerIncidental"
)

// The features of a fault, which competes with the hypothesis that its symptoms are chance or too small.
const (
	// Fault is 1.
	Fault Feature = "Fault"
	// Evidence is the compressed log Bayes factor of the clearest symptom, less the logarithm of the number of
	// services.
	Evidence Feature = "Evidence"
	// Size is the severity of the worst symptom.
	Size Feature = "Size"
	// Unconfirmed is 1 if every symptom is provisional, and falls as the spans or a resource confirm one.
	Unconfirmed Feature = "Unconfirmed"
	// NoImpact is 1 if the symptoms are only warnings, or belong to a version that has stopped.
	NoImpact Feature = "NoImpact"
	// Contention grows with the number of other services that are only a little slower since the same time.
	Contention Feature = "Contention"
)

// The further features of the hypothesis that symptoms are a side effect of a cause that is already listed.
const (
	// SideEffect is 1.
	SideEffect Feature = "SideEffect"
	// Weakness is 0 for symptoms that traces set apart. Otherwise it grows with the factor by which
	// a listed cause is more severe.
	Weakness Feature = "Weakness"
	// Reaction is 0.75 if its service also inherits the latency of that cause, which can fill its queues, and 1.5 if
	// both start together. It is 2 for a further step at the same location, for requests that fail after a slow call,
	// and for a possible wait for that cause. It is 1 if the sampled traces show no origin.
	Reaction Feature = "Reaction"
)
