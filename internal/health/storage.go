package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// StorageFailures is what only a node itself knows about copies, objects, backups and its retention settings.
type StorageFailures struct {
	DamagedCopies    []model.CopyID `cbor:"1,keyasint,omitempty"` // Local files that failed their last verification.
	UnverifiedBytes  int64          `cbor:"2,keyasint,omitempty"` // Of the files not verified since the node's start.
	DamagedObjects   []string       `cbor:"3,keyasint,omitempty"` // Their keys.
	ObjectScrubDelay time.Duration  `cbor:"4,keyasint,omitempty"` // Zero unless the scrub misses its interval.
	Backup           string         `cbor:"5,keyasint,omitempty"` // The error of the planner's last backup.
	// HasOtherRetention means that the node's configuration differs from the cluster's retention policy.
	HasOtherRetention bool             `cbor:"6,keyasint,omitempty"`
	TierAges          [2]time.Duration `cbor:"7,keyasint"` // The node's tiers.hot and tiers.warm.
	// LacksBucketMajority means that too few nodes were up at the node's last check of its object_store.url.
	LacksBucketMajority bool `cbor:"8,keyasint,omitempty"`
	// HasBucketVersioning is the bucket's last answer to this node. It is nil before the first one.
	HasBucketVersioning *bool `cbor:"9,keyasint,omitempty"`
	// LacksObjects means that the node has found none of the cluster's objects at the location that most nodes use.
	LacksObjects bool `cbor:"30,keyasint,omitempty"`
	// IsRestoringObjects means that the node has found objects missing, and has not yet found all those of its files.
	IsRestoringObjects bool `cbor:"31,keyasint,omitempty"`
	// OmittedObjects are the keys of existing objects that new snapshots omit until AcceptDuplicatesKey is created.
	OmittedObjects      []string `cbor:"32,keyasint,omitempty"`
	AcceptDuplicatesKey string   `cbor:"33,keyasint,omitempty"`
	// AwaitsRestore and LacksRestorePoint are those of the node's catalog. The latter is false without a bucket.
	AwaitsRestore     bool `cbor:"20,keyasint,omitempty"`
	LacksRestorePoint bool `cbor:"21,keyasint,omitempty"`
	// RollbackKey is catalog.State.GetRollbackKey.
	RollbackKey string `cbor:"22,keyasint,omitempty"`
}

// DescribeVersioning returns client.ObjectStoreStatus.Versioning from the reports of all nodes.
func DescribeVersioning(failures map[string]NodeFailures) string {
	description := client.VersioningUnknown
	for _, failure := range failures {
		if isEnabled := failure.Storage.HasBucketVersioning; isEnabled != nil && !*isEnabled {
			return client.VersioningDisabled
		} else if isEnabled != nil {
			description = client.VersioningEnabled
		}
	}
	return description
}

// HasObjectStore reports whether some reachable node has an object_store.url.
func HasObjectStore(failures map[string]NodeFailures) bool {
	for _, failure := range failures {
		if !failure.LacksObjectStore && failure.Storage.TierAges != [2]time.Duration{} { // An unreachable node has no ages.
			return true
		}
	}
	return false
}

// ListDamagedCopies returns the set of the DamagedCopies of all nodes.
func ListDamagedCopies(failures map[string]NodeFailures) map[model.CopyID]bool {
	copies := map[model.CopyID]bool{}
	for _, failure := range failures {
		for _, id := range failure.Storage.DamagedCopies {
			copies[id] = true
		}
	}
	return copies
}

func (a *assessment) assessStorage(inputs Inputs) {
	var damagedNodes, unverifiedNodes, damagedObjects, delayedNodes, backupFailures, retentionNodes, restoringNodes []string
	for _, node := range inputs.Nodes {
		failures := inputs.Failures[node.Name].Storage
		if count := len(failures.DamagedCopies); count > 0 {
			damagedNodes = append(damagedNodes, fmt.Sprintf("%s (%d)", node.Name, count))
		}
		if failures.UnverifiedBytes > 0 {
			unverifiedNodes = append(unverifiedNodes, fmt.Sprintf("%s (%d bytes)", node.Name, failures.UnverifiedBytes))
		}
		damagedObjects = append(damagedObjects, failures.DamagedObjects...)
		if delay := failures.ObjectScrubDelay; delay > 0 {
			delayedNodes = append(delayedNodes, fmt.Sprintf("%s (by %s)", node.Name, delay.Round(time.Minute)))
		}
		if failures.Backup != "" {
			backupFailures = append(backupFailures, node.Name+": "+strings.TrimSuffix(failures.Backup, "."))
		}
		a.addProblem(client.SeverityCritical, "object_omitted", failures.OmittedObjects,
			"Objects that have returned after a resend, and whose records new snapshots omit: %s.",
			"Unless all their records were resent, create the empty object "+failures.AcceptDuplicatesKey+
				", and delete it once this problem has ended. All their resent records then exist twice.",
			&a.Readable)
		if failures.IsRestoringObjects {
			restoringNodes = append(restoringNodes, node.Name)
		}
		if failures.HasOtherRetention {
			retentionNodes = append(retentionNodes, node.Name)
		}
	}
	a.assessRestores(inputs)
	a.assessTierAges(inputs)
	a.assessBucketMajority(inputs)
	slices.Sort(damagedObjects)
	a.addProblem(client.SeverityCritical, "object_damaged", slices.Compact(damagedObjects),
		"Objects that are missing or corrupt: %s. Reads that need one fail.",
		"Restore them from a version or a replica of the bucket.", &a.Readable)
	a.addProblem(client.SeverityCritical, "objects_missing", restoringNodes,
		"Nodes that have found objects missing, and upload them again from their files: %s.",
		"Find out what has deleted them, and retire no node. Until this ends, no object counts as a copy.")
	a.addProblem(client.SeverityCritical, "backup_failing", backupFailures, "The catalog backup fails on %s.",
		"Remove the cause. Until then, a restore lacks the newer data, and no object is deleted.")
	a.addProblem(client.SeverityWarning, "copy_damaged", damagedNodes, "Nodes with damaged part files: %s.",
		"Each is restored once another copy is readable. Replace the disk if this recurs.")
	a.addProblem(client.SeverityWarning, "copy_unverified", unverifiedNodes,
		"Nodes that have not verified all their files since their start: %s.",
		"Wait. Until then, damage that occurred while they were down is not known.")
	a.addProblem(client.SeverityWarning, "object_scrub_late", delayedNodes,
		"Nodes that verify objects later than tiers.object_scrub_interval: %s.",
		"Check their bandwidth to the object store, or add nodes.")
	a.addProblem(client.SeverityWarning, "retention_differs", retentionNodes,
		"Nodes with a shorter retention or grace period than other nodes: %s. The longest applies.",
		"Give all nodes the same configuration, or finish the rolling restart.")
}

// assessTierAges names the nodes with a shorter age than another.
func (a *assessment) assessTierAges(inputs Inputs) {
	var maxAges [2]time.Duration
	for _, failures := range inputs.Failures {
		for index, age := range failures.Storage.TierAges {
			maxAges[index] = max(maxAges[index], age)
		}
	}
	var names []string
	for _, node := range inputs.Nodes {
		if ages := inputs.Failures[node.Name].Storage.TierAges; ages != maxAges && ages != [2]time.Duration{} {
			names = append(names, node.Name)
		}
	}
	a.addProblem(client.SeverityWarning, "tier_ages_differ", names,
		"Nodes with a shorter tiers.hot or tiers.warm than other nodes: %s. The longest apply.",
		"Give all nodes the same configuration, or finish the rolling restart.")
}

func (a *assessment) assessBucketMajority(inputs Inputs) {
	if !slices.ContainsFunc(inputs.Nodes, func(node *catalog.Node) bool { return !node.Up }) {
		return // A report can predate the return of the nodes.
	}
	var names []string
	for _, node := range inputs.Nodes {
		if inputs.Failures[node.Name].Storage.LacksBucketMajority {
			names = append(names, node.Name)
		}
	}
	a.addProblem(client.SeverityWarning, "cold_tier_blocked", names,
		"Nodes that store and delete no object until a majority of the members has confirmed their bucket: %s.",
		"Start or remove the nodes that are down. Until then, nothing is uploaded and the disks fill.")
}
