package catalog

import (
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

// SplitImport returns the commands that import parts. They must be committed in order, and only the last has an effect.
func SplitImport(sourceCluster uint64, parts []Part) (commands []ImportCommand) {
	if len(parts) <= maxImportPartCount {
		return []ImportCommand{{SourceCluster: sourceCluster, Parts: parts}}
	}
	stagingID := rand.Uint64() | 1
	for chunk := range slices.Chunk(parts, maxImportPartCount) {
		commands = append(commands, ImportCommand{
			SourceCluster: sourceCluster, Parts: chunk, StagingID: stagingID, ChunkIndex: len(commands), IsPartial: true,
		})
	}
	commands[len(commands)-1].IsPartial = false
	return commands
}

func (c *contents) validateImport(command *ImportCommand) error {
	if command.SourceCluster == c.Cluster.ID || slices.Contains(c.ImportedClusters, command.SourceCluster) {
		return model.Errorf(model.CodeConflict, "this cluster already has the data of cluster id=%016x",
			command.SourceCluster)
	}
	for _, part := range command.Parts {
		isAhead := part.ID >= c.NextPartID && c.ClusterVersion < model.Version030
		if part.GetTier() != model.Cold || (part.Kind != Rewritten && part.Kind != Manifest) || isAhead {
			return model.Errorf(model.CodeInvalidArgument,
				"part=%d is not a cold, rewritten part of an earlier cluster", part.ID)
		}
	}
	if staged := c.StagedImport; command.ChunkIndex != 0 &&
		(staged == nil || staged.ID != command.StagingID || len(staged.Chunks) != command.ChunkIndex) {
		return model.Errorf(model.CodeConflict, "another restore has replaced this one at chunk_index=%d",
			command.ChunkIndex)
	}
	return nil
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
		c.insertPart(part)
	}
}
