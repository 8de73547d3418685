package catalog

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// maxImportPartCount keeps the entry of an ImportCommand near 1.5 MiB.
const maxImportPartCount = 4096

// stagedImport has the parts of the ImportCommands with IsPartial. No plan or backup includes them. It is immutable.
type stagedImport struct {
	ID     uint64
	Chunks [][]byte // The packed parts of each command.
}

// SplitImport divides command by its parts. The results must be committed in order, and only the last has an effect.
func SplitImport(command ImportCommand) (commands []ImportCommand) {
	if len(command.Parts) <= maxImportPartCount {
		return []ImportCommand{command}
	}
	stagingID := rand.Uint64() | 1
	for chunk := range slices.Chunk(command.Parts, maxImportPartCount) {
		commands = append(commands, ImportCommand{
			SourceCluster: command.SourceCluster, Parts: chunk, StagingID: stagingID, ChunkIndex: len(commands),
			IsPartial: true,
		})
	}
	last := &commands[len(commands)-1]
	last.IsPartial, last.Metadata, last.File, last.LostSince = false, command.Metadata, command.File, command.LostSince
	last.Erasures, last.IssuedCopies = command.Erasures, command.IssuedCopies
	return commands
}

func (c *contents) validateImport(command *ImportCommand) error {
	if command.SourceCluster == c.Cluster.ID || slices.Contains(c.ImportedClusters, command.SourceCluster) {
		return model.Errorf(model.CodeConflict, "this cluster already has the data of cluster id=%016x",
			command.SourceCluster)
	}
	if file := c.Backups.UnfinishedImport; file != nil && command.File != nil {
		return model.Errorf(model.CodeUnavailable, "the restore of the backup with key=%s has not finished", file.Key)
	}
	if c.isAddingShards() {
		return model.Errorf(model.CodeUnavailable, "the change to shard_count=%d has not finished", c.getTargetShardCount())
	}
	for _, part := range command.Parts {
		isAhead := part.ID >= c.NextPartID && c.ClusterVersion < model.Version030
		if !c.isImportable(&part) || isAhead {
			return model.Errorf(model.CodeInvalidArgument,
				"part=%d is not an object of an earlier cluster that can be imported", part.ID)
		}
	}
	if staged := c.StagedImport; command.ChunkIndex != 0 &&
		(staged == nil || staged.ID != command.StagingID || len(staged.Chunks) != command.ChunkIndex) {
		return model.Errorf(model.CodeConflict, "another restore has replaced this one at chunk_index=%d",
			command.ChunkIndex)
	}
	if c.ClusterVersion >= model.Version060 {
		return c.checkImportOverlap(command)
	}
	return nil
}

func (c *contents) isImportable(part *Part) bool {
	if c.ClusterVersion < model.Version050 {
		return part.GetTier() == model.Cold && (part.Kind == Rewritten || part.Kind == Manifest)
	}
	return len(part.ListFiles()) == 0 && part.Kind != StreamHistory
}

func (c *contents) importParts(command *ImportCommand) error {
	if err := c.validateImport(command); err != nil {
		return err
	}
	var chunks [][]byte
	if command.ChunkIndex != 0 {
		chunks = c.StagedImport.Chunks
	}
	if command.IsPartial {
		c.StagedImport = &stagedImport{command.StagingID, append(slices.Clip(chunks), packPartList(command.Parts))}
		return nil
	}
	if c.ClusterVersion >= model.Version030 {
		c.startGracePeriod(RetentionPolicy{}) // The retention of the source cluster is unknown.
	}
	c.ImportedClusters, c.StagedImport = append(slices.Clip(c.ImportedClusters), command.SourceCluster), nil
	c.cancelRestorePoint() // Its backup would name the source cluster without having its parts.
	c.restartErasures()
	c.invalidateAnalyses(slices.Collect(maps.Keys(c.Analyses))...)
	isIndexed := len(chunks)+len(command.Parts) == 0 && c.ClusterVersion >= model.Version050
	c.Erasures = slices.Concat(command.Erasures, c.Erasures)
	c.Backups.IssuedCopies.addRanges(command.IssuedCopies...)
	c.importErasedTimes(command.Metadata)
	if command.Metadata != nil {
		c.importMetadata(command.Metadata)
		c.Backups.RequiresPoint, c.Backups.UnfinishedImport = true, command.File
		isIndexed = !command.Metadata.HasUnindexedRows
	}
	if command.LostSince != 0 {
		c.addLosses(Loss{Times: model.TimeRange{Start: command.LostSince, End: c.getImportTime()}})
	}
	if isIndexed {
		c.IndexedImportCount++
	}
	for _, chunk := range chunks {
		_ = unpackParts(chunk, checkpointVersion, c.importPart) // packPartList has written it.
	}
	for _, part := range command.Parts {
		c.importPart(&part)
	}
	return nil
}

// importPart also raises the next IDs above those of part, and of the objects that its cluster wrote after it.
func (c *contents) importPart(part *Part) {
	const unlistedIDCount = 1 << 32
	if c.ClusterVersion >= model.Version030 {
		c.NextPartID = max(c.NextPartID, part.ID+unlistedIDCount)
		for _, location := range part.Locations {
			c.NextCopyID = max(c.NextCopyID, location.Copy+unlistedIDCount)
		}
	}
	if c.parts.get(part.ID) == nil {
		part.BeginEpoch, part.EndEpoch, part.CreatedAt = c.getNextEpochNumber(), 0, c.LeaseTime
		// The commit epochs in the file, if any, are those of the source cluster.
		part.Visibility, part.IsMerged = Visibility{FirstRowEpoch: part.BeginEpoch, AllRowsEpoch: part.BeginEpoch}, false
		part.Log.After, part.Log.Through = 0, 0
		if part.IsAbsent() {
			previous := part.GetAbsence()
			part.LastAbsence = &Absence{
				FirstEpoch: part.BeginEpoch, HasUntimedResend: previous.HasUntimedResend, IsFinal: previous.IsFinal,
			}
			if previous.ResendEpoch != 0 {
				part.LastAbsence.ResendEpoch = part.BeginEpoch
			}
		} else {
			part.LastAbsence = nil
		}
		if part.ShardCount == c.Cluster.ShardCount {
			part.ShardCount = 0
		}
		c.insertPart(part)
	}
}
