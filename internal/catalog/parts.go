package catalog

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

type reservation struct {
	Location   Location
	ReservedAt time.Duration
}

func (c *contents) reserveCopies(command *ReserveCommand) ([]Location, error) {
	for _, location := range command.Locations {
		if location.Tier != model.Cold && c.nodes[location.Node] == nil {
			return nil, model.Errorf(model.CodeConflict, "node id=%s is not a member", location.Node)
		}
	}
	for index := range command.Locations {
		command.Locations[index].Copy = c.NextCopyID
		c.reservations[c.NextCopyID] = reservation{Location: command.Locations[index], ReservedAt: c.LeaseTime}
		c.recordIssuedCopy(c.NextCopyID)
		c.NextCopyID++
	}
	return command.Locations, nil
}

func (c *contents) abandonCopy(id model.CopyID) {
	if entry, exists := c.reservations[id]; exists {
		delete(c.reservations, id)
		c.markCopyObsolete(entry.Location, nil)
	}
}

// validateReserved refuses the late commit of a stalled writer, whose copies may already be deleted.
func (c *contents) validateReserved(locations []Location) error {
	for _, location := range locations {
		if entry, exists := c.reservations[location.Copy]; !exists || entry.Location != location {
			return model.Errorf(model.CodeConflict, "copy=%d is not reserved on node=%s in tier=%s",
				location.Copy, location.Node, location.Tier)
		}
	}
	return nil
}

// isReplicated reports whether part has an object, or copies on two nodes for which isUsable is true.
func isReplicated(part *Part, isUsable func(model.NodeID) bool) bool {
	var firstNode model.NodeID
	for _, location := range part.Locations {
		switch {
		case location.Tier == model.Cold:
			return true
		case !isUsable(location.Node):
		case firstNode == 0:
			firstNode = location.Node
		case firstNode != location.Node:
			return true
		}
	}
	return false
}

func (c *contents) isMember(id model.NodeID) bool { return c.nodes[id] != nil }

// isAvailable reports whether the node id is a member that is not lost.
func (c *contents) isAvailable(id model.NodeID) bool { return c.isMember(id) && !c.nodes[id].Lost }

func (c *contents) validateOutputs(outputs ...Part) error {
	for index := range outputs {
		if !isReplicated(&outputs[index], c.isMember) {
			return model.Errorf(model.CodeConflict,
				"a new part needs an object or copies on two nodes, but has locations=%v", outputs[index].Locations)
		}
		if err := c.validateReserved(outputs[index].Locations); err != nil {
			return err
		}
	}
	return nil
}

func (c *contents) addPart(part Part, kind PartKind, beginEpoch model.EpochNumber) {
	part.ID, part.Kind, part.BeginEpoch, part.EndEpoch, part.CreatedAt = c.NextPartID, kind, beginEpoch, 0, c.LeaseTime
	c.NextPartID++
	if kind == StreamHistory {
		part.EndEpoch = c.findFirstEpoch(part.Log.Shard, part.Log.Through)
	}
	for index := range part.Segments {
		part.Times = part.Times.Union(part.Segments[index].Times)
		segmentNames.shareNames(&part.Segments[index])
	}
	for _, location := range part.Locations {
		delete(c.reservations, location.Copy)
	}
	c.insertPart(&part)
}

func (c *contents) insertPart(part *Part) {
	if c.ClusterVersion < model.Version030 { // A replay must yield the state of a checkpoint of version 2.
		part.Visibility = Visibility{}
	}
	c.parts.replace(part)
}

func (c *contents) deletePart(part *Part) {
	c.parts.remove(part)
	var manifest *Part
	if part.Kind == Manifest {
		manifest = part
	}
	for _, location := range part.Locations {
		c.markCopyObsolete(location, manifest)
	}
}

func (c *contents) markCopyObsolete(location Location, manifest *Part) {
	c.garbage[location.Copy] = Garbage{Location: location, ObsoleteAt: c.LeaseTime, Manifest: manifest}
}

func (c *contents) confirmDeleted(copies []model.CopyID) {
	for _, id := range copies {
		if garbage := c.garbage[id]; garbage.Manifest != nil {
			c.markCopyObsolete(garbage.Location, nil)
		} else {
			delete(c.garbage, id)
		}
	}
}

func (c *contents) commitFlush(command *FlushCommand) error {
	log := command.Log
	if int(log.Shard) >= len(c.shards) || log.Through <= log.After || command.Part == nil {
		return model.Errorf(model.CodeInvalidArgument,
			"a flush needs a part and a nonempty range of an existing shard, but has log=%+v", log)
	}
	if command.Replaces != 0 {
		return c.replaceFlush(command)
	}
	shard := *c.shards[log.Shard]
	if log.After != shard.FlushedIndex {
		return model.Errorf(model.CodeConflict, "the flush of shard=%d starts after index=%d, but flushed_index=%d",
			log.Shard, log.After, shard.FlushedIndex)
	}
	if err := c.validateOutputs(append([]Part{*command.Part}, command.BatchIndexes...)...); err != nil {
		return err
	}
	shard.FlushedIndex, shard.FlushedTerm = log.Through, command.Term
	c.shards[log.Shard] = &shard
	command.Part.Log, command.Part.HasCommitEpochs = log, true
	command.Part.FirstRowEpoch = c.findFirstEpoch(log.Shard, log.After+1)
	command.Part.AllRowsEpoch = c.findFirstEpoch(log.Shard, log.Through)
	c.addPart(*command.Part, Flushed, c.getNextEpochNumber())
	for _, batchIndex := range command.BatchIndexes {
		batchIndex.Log = log
		c.addPart(batchIndex, BatchIndex, c.getNextEpochNumber())
	}
	return nil
}

func (c *contents) getLiveParts(ids []model.PartID) ([]Part, error) {
	if len(ids) == 0 || len(slices.Compact(slices.Sorted(slices.Values(ids)))) != len(ids) {
		return nil, model.Errorf(model.CodeInvalidArgument, "inputs=%v is empty or repeats a part", ids)
	}
	parts := make([]Part, len(ids))
	for index, id := range ids {
		part := c.parts.get(id)
		if part == nil || !part.IsLive() {
			return nil, model.Errorf(model.CodeConflict, "part=%d is not live", id)
		}
		parts[index] = *part
	}
	return parts, nil
}

// validateRelocation refuses the result of a plan that another command has outdated. A command that adds copies must
// leave an object or a file on each of two nodes, unless it adds the only copy. Before model.Version050, it must leave
// nothing else. One that only removes may leave one copy on a node that is not lost, because a corrupt copy must be
// removable before its replacement exists.
func (c *contents) validateRelocation(command *RelocateCommand, updatedPart *Part) error {
	locations := updatedPart.Locations
	isValid := slices.ContainsFunc(locations, func(location Location) bool {
		return location.Tier == model.Cold || c.isAvailable(location.Node)
	})
	if len(command.Add) > 0 && len(locations)+len(command.Remove) == 1 {
		return nil
	}
	if len(command.Add) > 0 && c.ClusterVersion >= model.Version050 {
		isValid = updatedPart.hasConsistentLocations() && isReplicated(updatedPart, c.isMember)
	} else if len(command.Add) > 0 {
		expectedCount := 2
		if updatedPart.HasObject() {
			expectedCount = 1
		}
		isValid = len(locations) == expectedCount && isReplicated(updatedPart, c.isMember)
	}
	if !isValid && c.ClusterVersion >= model.Version040 {
		return model.Errorf(model.CodeConflict, "part=%d needs an object or a copy on each of two nodes, "+
			"but would have locations=%v", updatedPart.ID, locations)
	}
	return nil
}

// relocatePart never removes a part's last copy.
func (c *contents) relocatePart(command *RelocateCommand) error {
	part := c.parts.get(command.Part)
	if part == nil {
		return model.Errorf(model.CodeConflict, "part=%d does not exist", command.Part)
	}
	if err := c.validateReserved(command.Add); err != nil {
		return err
	}
	var keptLocations, removedLocations []Location
	for _, location := range part.Locations {
		if slices.Contains(command.Remove, location.Copy) {
			removedLocations = append(removedLocations, location)
		} else {
			keptLocations = append(keptLocations, location)
		}
	}
	if len(removedLocations) != len(command.Remove) || len(keptLocations)+len(command.Add) == 0 {
		return model.Errorf(model.CodeConflict, "cannot remove copies=%v from part=%d with locations=%v",
			command.Remove, part.ID, part.Locations)
	}
	updatedPart := *part
	updatedPart.Locations = slices.Concat(keptLocations, command.Add)
	updatedPart.IsInLog = part.IsInLog && !updatedPart.HasObject() &&
		(Observations{}).CountFiles(&updatedPart, c.isAvailable) < MaxFileCount
	if err := c.validateRelocation(command, &updatedPart); err != nil {
		return err
	}
	c.parts.replace(&updatedPart)
	for _, location := range command.Add {
		delete(c.reservations, location.Copy)
	}
	for _, location := range removedLocations {
		c.markCopyObsolete(location, nil)
	}
	return nil
}
