// Package health tells an operator whether a cluster's data is safe, readable and writable, and what to do if not.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxReportAge is the freshness promise: a shard that reports less often delays acknowledged data beyond it.
	maxReportAge       = 10 * time.Second
	maxListedNameCount = 8
	zoneLimitAction    = " A zone gets at most two of five voters, so some can stay on nodes that are down, until " +
		"those are drained or declared lost."
)

// Inputs is the state that Assess examines.
type Inputs struct {
	Nodes    []*catalog.Node
	Shards   []*catalog.Shard
	Parts    []*catalog.Part // Those with a copy on a node.
	Epoch    *catalog.Epoch  // Nil before the first seal.
	EpochAge time.Duration   // See EpochMonitor.

	Observations catalog.Observations
	Failures     map[string]NodeFailures // By node name.
	HasColdData  bool                    // Some part has only an object.
	HasObjects   bool                    // Some live part has an object.
	// InitialNodeCount is the number of nodes that the cluster needs before it creates its shards.
	InitialNodeCount int
	EarlyClockJump   time.Duration // See catalog.State.GetEarlyClockJump.
}

// NodeFailures has the error messages that only a node itself knows. Each is empty if there is no failure.
type NodeFailures struct {
	ObjectStore      string                    `cbor:"1,keyasint,omitempty"`  // Of the probe.
	Backlog          string                    `cbor:"2,keyasint,omitempty"`  // Of a batch, because of unflushed ones.
	LacksObjectStore bool                      `cbor:"10,keyasint,omitempty"` // None is configured.
	Keys             string                    `cbor:"11,keyasint,omitempty"` // Of loading the keys file.
	Replicas         string                    `cbor:"12,keyasint,omitempty"` // Why they do not count.
	Certificate      string                    `cbor:"19,keyasint,omitempty"` // The expiry of node_tls.
	CertificateFiles string                    `cbor:"40,keyasint,omitempty"` // Of reloading one, or the expiry of tls.
	IdentityProvider string                    `cbor:"41,keyasint,omitempty"` // Of reading its keys.
	Audit            string                    `cbor:"42,keyasint,omitempty"` // Of spooling or storing its records.
	Storage          StorageFailures           `cbor:"20,keyasint,omitempty"`
	Rejoining        catalog.RejoiningReplicas `cbor:"30,keyasint,omitzero"`
	// CommitIndexes has that of each replica of a shard. A node of release 0.5.0 reports none.
	CommitIndexes map[model.ShardID]uint64 `cbor:"32,keyasint,omitempty"`
	// UnreachableNodes are up, but have no working link from this node. A node of release 0.5.0 reports none.
	UnreachableNodes []model.NodeID `cbor:"33,keyasint,omitempty"`
	// ObjectStoreAge is the time since the start of the failure in ObjectStore, or else since the last successful
	// probe.
	ObjectStoreAge time.Duration `cbor:"31,keyasint,omitempty"`
	// PanicCount is admission.GetPanicCount if the last panic is recent, and otherwise zero.
	PanicCount  int64  `cbor:"51,keyasint,omitempty"`
	Unreachable string `cbor:"-"` // Of the call for this value.
}

type assessment struct {
	client.Health

	nodes        map[model.NodeID]*catalog.Node // Those that are up and reachable.
	observations catalog.Observations           // See AddReports.
	// hasPartWithoutFile means that only its object can supply some hot or warm part.
	hasPartWithoutFile bool
}

// Assess returns the health of a cluster, with its critical problems first.
func Assess(inputs Inputs) client.Health {
	a := assessment{
		Health:       client.Health{Readable: true, Writable: true, Problems: []client.Problem{}},
		nodes:        map[model.NodeID]*catalog.Node{},
		observations: AddReports(inputs.Observations, inputs.Nodes, inputs.Failures),
	}
	a.assessNodes(inputs)
	a.assessCatalog()
	a.assessInitialization(inputs)
	a.assessEpochs(inputs)
	a.assessShards(inputs)
	a.assessBacklogs(inputs)
	a.assessParts(inputs.Parts)
	a.assessStorage(inputs)
	a.assessObjectStore(inputs)
	a.assessKeys(inputs)
	a.assessPanics(inputs)
	a.Safe = a.isSafe(inputs)
	slices.SortStableFunc(a.Problems, func(left, right client.Problem) int {
		return strings.Compare(left.Severity, right.Severity)
	})
	return a.Health
}

// addProblem adds nothing if subjects is empty. format has one verb, for subjects. It sets each of violated to false.
func (a *assessment) addProblem(
	severity, kind string, subjects []string, format, action string, violatedProperties ...*bool,
) {
	if len(subjects) == 0 {
		return
	}
	list := strings.Join(subjects[:min(len(subjects), maxListedNameCount)], ", ")
	if len(subjects) > maxListedNameCount {
		list += fmt.Sprintf(" and %d more", len(subjects)-maxListedNameCount)
	}
	a.Problems = append(a.Problems,
		client.Problem{Severity: severity, Kind: kind, Message: fmt.Sprintf(format, list), Action: action})
	for _, property := range violatedProperties {
		*property = false
	}
}

func (a *assessment) assessNodes(inputs Inputs) {
	var downNames, unreachableNames, failures, degradations, fullNames, pressureNames []string
	for _, node := range inputs.Nodes {
		if !node.Up {
			downNames = append(downNames, node.Name)
			continue
		}
		if node.IsDegraded() {
			degradations = append(degradations, fmt.Sprintf("%s (%s)", node.Name, node.Degradation.Reason))
		}
		replicaFailure := cmp.Or(inputs.Observations.Failures[node.ID], inputs.Failures[node.Name].Replicas)
		if replicaFailure != "" {
			failures = append(failures, fmt.Sprintf("%s (%s)", node.Name, replicaFailure))
		}
		if failure := inputs.Failures[node.Name].Unreachable; failure != "" {
			unreachableNames = append(unreachableNames, fmt.Sprintf("%s (%s)", node.Name, failure))
			continue
		}
		a.nodes[node.ID] = node
		if node.Disk.IsFull() {
			fullNames = append(fullNames, node.Name)
		} else if node.Disk.Pressure {
			pressureNames = append(pressureNames, node.Name)
		}
	}
	const diskAction = "Add disk space or nodes, or shorten tiers.hot and tiers.warm. Check that the object " +
		"store works."
	a.addProblem(client.SeverityWarning, "node_down", downNames, "Nodes that are down: %s.",
		"Start them; one that runs has a hung disk or no contact. Replace any that is permanently lost under its "+
			`name, or give it up with "epochstore admin declare-lost".`)
	a.addProblem(client.SeverityCritical, "node_unreachable", unreachableNames,
		"Nodes that are up, but that this node cannot reach: %s.",
		"One that has just stopped counts as down within seconds. Otherwise check the network, and their --advertise-host and certificates.")
	a.addProblem(client.SeverityCritical, "node_failing", failures, "Nodes whose replicas and copies do not count: %s.",
		"Remove the cause, or replace the node. Other nodes take over after cluster.replacement_delay if they can.")
	a.addProblem(client.SeverityWarning, "node_degraded", degradations,
		"Degraded nodes, whose leaderships and reads move to others: %s.",
		"Remove the cause, or replace the machine. A node returns by itself once it has recovered.")
	a.addProblem(client.SeverityCritical, "disk_full", fullNames, "Nodes whose disk is full: %s.", diskAction)
	a.addProblem(client.SeverityWarning, "disk_pressure", pressureNames,
		"Nodes whose disk is over 85%% full: %s.", diskAction)
}

func (a *assessment) assessCatalog() {
	count, expectedCount := a.observations.CountCatalogVoters(a.nodes), a.observations.GetCatalogVoterCount()
	if len(a.observations.CatalogVoters) > 0 && count < expectedCount {
		a.addProblem(client.SeverityWarning, "catalog_under_replicated",
			[]string{fmt.Sprint(count, " of ", expectedCount)},
			"Usable voters of the catalog: %s. Without a majority, every read stops.",
			"It gets a new replica after cluster.replacement_delay if a catalog node is free; otherwise add one."+
				zoneLimitAction)
	}
}

func (a *assessment) assessInitialization(inputs Inputs) {
	if len(inputs.Shards) == 0 {
		a.addProblem(client.SeverityCritical, "no_shards",
			[]string{fmt.Sprint(len(inputs.Nodes), " of ", inputs.InitialNodeCount)},
			"The cluster has no shards yet. Nodes that have joined: %s.",
			`Start as many nodes as "admin init --nodes" named, 3 or more with the hot role. To lower that number, `+
				"run the whole command again with the correct one.",
			&a.Readable, &a.Writable)
	}
}

func (a *assessment) assessEpochs(inputs Inputs) {
	if inputs.EarlyClockJump > 0 {
		a.addProblem(client.SeverityWarning, "clock_jump", []string{inputs.EarlyClockJump.Round(time.Minute).String()},
			"The clocks have jumped ahead by %s, or the cluster was stopped for that long. The store cannot tell which "+
				"time is right, so it accepts and keeps records that are past retention by up to that much.",
			"Check the nodes' clocks. Retention adopts their time after an hour, unless that would delete records.")
	}
	if inputs.Epoch != nil && inputs.EpochAge > maxReportAge {
		a.addProblem(client.SeverityCritical, "epoch_stalled", []string{inputs.EpochAge.Round(time.Second).String()},
			"No epoch has been sealed for %s. Reads lack the data since then, and the rest of this status is as old.",
			"Check the logs and disks of the catalog nodes, and restart those nodes one at a time.", &a.Readable)
	}
}

func (a *assessment) assessShards(inputs Inputs) {
	shards, epoch := inputs.Shards, inputs.Epoch
	var withoutQuorum, underReplicated, withFullDisk, withoutReport []string
	for _, shard := range shards {
		if isUnreported(shard) {
			continue
		}
		name := fmt.Sprint(shard.ID)
		upCount := len(slices.DeleteFunc(slices.Clone(shard.Voters), func(id model.NodeID) bool {
			return a.nodes[id] == nil
		}))
		if 2*upCount <= len(shard.Voters) {
			withoutQuorum, a.Readable = append(withoutQuorum, name), a.Readable && a.canReadLog(shard, inputs)
			continue
		}
		expectedCount := a.observations.GetShardVoterCount(shard)
		if count := a.observations.CountShardVoters(shard, a.nodes); count < expectedCount {
			underReplicated = append(underReplicated, fmt.Sprintf("%s (%d of %d)", name, count, expectedCount))
		}
		if leader := a.nodes[shard.Leader]; (leader != nil && leader.Disk.IsFull()) ||
			shard.LacksDiskSpace(func(id model.NodeID) *catalog.Node { return a.nodes[id] }) {
			withFullDisk = append(withFullDisk, name)
		}
		if epoch != nil && time.Duration(epoch.SealedAt-epoch.ReportedAt[shard.ID]) > maxReportAge {
			withoutReport = append(withoutReport, name)
		}
	}
	a.addProblem(client.SeverityCritical, "no_quorum", withoutQuorum,
		"Shards without a quorum refuse batches, and their newest data can be on one machine only: %s.",
		"Start the nodes that are down with their disks. Do not remove them.", &a.Writable)
	a.addProblem(client.SeverityCritical, "ingest_refused", withFullDisk,
		"Shards that refuse batches because of full disks: %s.", "Free disk space. Senders retry.", &a.Writable)
	a.addProblem(client.SeverityCritical, "shard_stalled", withoutReport,
		"Shards without a working leader for over 10 s: %s.",
		"Check the network between their nodes, and those nodes' logs.", &a.Writable)
	a.addProblem(client.SeverityWarning, "shard_under_replicated", underReplicated,
		"Shards with too few usable voters: %s. Without a majority, a shard stops.",
		"They get a new replica after cluster.replacement_delay if a hot node is free; otherwise add one."+
			zoneLimitAction)
}

// canReadLog reports whether parts or a reachable voter have the entries of shard that the newest epoch includes.
func (a *assessment) canReadLog(shard *catalog.Shard, inputs Inputs) bool {
	if inputs.Epoch == nil || inputs.Epoch.Cuts.GetIndex(shard.ID) <= shard.FlushedIndex {
		return true
	}
	return slices.ContainsFunc(shard.Voters, func(id model.NodeID) bool {
		if a.nodes[id] == nil {
			return false
		}
		index, isKnown := inputs.Failures[a.nodes[id].Name].CommitIndexes[shard.ID]
		return !isKnown || index >= inputs.Epoch.Cuts.GetIndex(shard.ID)
	})
}

func (a *assessment) assessBacklogs(inputs Inputs) {
	var names []string
	var failure string
	for _, shard := range inputs.Shards {
		leader := a.nodes[shard.Leader]
		if leader != nil && !leader.Disk.IsFull() && inputs.Failures[leader.Name].Backlog != "" {
			names, failure = append(names, fmt.Sprint(shard.ID)), inputs.Failures[leader.Name].Backlog
		}
	}
	a.addProblem(client.SeverityCritical, "flush_backlog", names,
		"Shards that refuse batches until they can flush: %s. The error is: "+strings.ReplaceAll(failure, "%", "%%"),
		"Add disk space or hot nodes. Senders retry.", &a.Writable)
}

func (a *assessment) assessParts(parts []*catalog.Part) {
	var partCounts [2]int // By the number of reachable copies.
	isReachable := func(id model.NodeID) bool { return a.nodes[id] != nil }
	for _, part := range parts {
		hasFile := a.observations.CountFiles(part, isReachable) > 0
		switch {
		case part.IsMerged: // Pinned and recent epochs read every other part that has ended.
		case !hasFile && a.observations.HasUsableObject(part):
			a.hasPartWithoutFile = true
		case !hasFile:
			partCounts[0]++
		case !a.observations.IsReplicated(part, a.isHealthy):
			partCounts[1]++
		}
	}
	describeCount := func(count int) []string {
		if count == 0 {
			return nil
		}
		return []string{fmt.Sprint(count)}
	}
	a.addProblem(client.SeverityCritical, "part_unreachable", describeCount(partCounts[0]),
		"Number of parts without a reachable copy: %s. Reads that need one fail.",
		"Start the nodes that are down with their disks, and restore the bucket if it fails. Give up parts that are "+
			`permanently lost with "epochstore admin recover".`, &a.Readable)
	a.addProblem(client.SeverityWarning, "part_under_replicated", describeCount(partCounts[1]),
		"Number of parts with one reachable copy: %s.",
		"They are copied after cluster.replacement_delay if another node has space. An object counts only while the "+
			"bucket works. Stop no other node until then.")
}

func (a *assessment) assessObjectStore(inputs Inputs) {
	var names []string
	var failure string
	isConfigured := HasObjectStore(inputs.Failures)
	for _, node := range inputs.Nodes {
		switch report := inputs.Failures[node.Name]; {
		case report.ObjectStore != "":
			names, failure = append(names, node.Name), report.ObjectStore
		case !report.LacksObjectStore:
		case inputs.HasColdData:
			names, failure = append(names, node.Name), "the cold tier has data, but object_store.url is not set"
		case isConfigured:
			names, failure = append(names, node.Name), "object_store.url is set only on other nodes"
		case inputs.HasObjects:
			names, failure = append(names, node.Name), "parts have objects, but object_store.url is not set"
		}
	}
	var violatedProperties []*bool
	if inputs.HasColdData || a.hasPartWithoutFile {
		violatedProperties = append(violatedProperties, &a.Readable)
	}
	a.addProblem(client.SeverityCritical, "object_store", names,
		"Nodes that cannot use the object store: %s. The error is: "+strings.ReplaceAll(failure, "%", "%%"),
		"Remove that cause. Until then, new data is not backed up, the disks fill, and parts without a file on a "+
			"running node cannot be read.", violatedProperties...)
}

func (a *assessment) assessKeys(inputs Inputs) {
	var failures, expiries, fileFailures, providerFailures, auditFailures []string
	for _, node := range inputs.Nodes {
		appendFailure := func(list *[]string, failure string) {
			if failure != "" {
				*list = append(*list, fmt.Sprintf("%s (%s)", node.Name, failure))
			}
		}
		nodeFailures := inputs.Failures[node.Name]
		appendFailure(&failures, nodeFailures.Keys)
		appendFailure(&expiries, nodeFailures.Certificate)
		appendFailure(&fileFailures, nodeFailures.CertificateFiles)
		appendFailure(&providerFailures, nodeFailures.IdentityProvider)
		appendFailure(&auditFailures, nodeFailures.Audit)
	}
	a.addProblem(client.SeverityWarning, "audit", auditFailures, "Nodes that cannot write their audit records: %s.",
		"Restore ingest or the node's disk. Records that exceed the queue are only in the node's log.")
	a.addProblem(client.SeverityWarning, "certificate_file", fileFailures, "Nodes with an unusable certificate file: %s.",
		"Correct or renew the file. Until then, the previous version remains in effect.")
	a.addProblem(client.SeverityWarning, "identity_provider", providerFailures, "Nodes that cannot reach the identity provider: %s.",
		"Check security.oidc and the provider. Until then, API keys and issued tokens work, but sign-ins can fail.")
	a.addProblem(client.SeverityCritical, "keys_file", failures, "Nodes that cannot load their keys file: %s.",
		"Correct its content, owner and mode. Until then, new keys fail and deleted ones can still work.")
	a.addProblem(client.SeverityCritical, "node_certificate", expiries, "Nodes that cannot make a new connection: %s.",
		"Renew the files of security.node_tls. The nodes reload them.")
}
