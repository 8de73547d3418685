package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// From model.Version070, a recovery that gives up a flush also deletes its batch index files. The batches then have
// neither rows nor keys, so their resends are stored like first attempts. That needs files with only the keys of that
// flush.

// minStreamFileLead is half of the time by which the range of a file of spilled streams ends after their spill.
const minStreamFileLead = 365 * model.Day / 2

func (c *contents) groupIndexesByShard() map[model.ShardID][]*Part {
	filesByShard := map[model.ShardID][]*Part{}
	for _, file := range selectParts(c.parts.byID, func(part *Part) bool { return part.Kind == BatchIndex }) {
		filesByShard[file.Log.Shard] = append(filesByShard[file.Log.Shard], file)
	}
	return filesByShard
}

// listVoidedIndexes returns those of the batch index files of its shard that are deleted with the live lostPart.
// isVoided is false if a file that remains can have a key of its rows.
func (c *contents) listVoidedIndexes(
	lostPart *Part, shardFiles []*Part, wallTime int64,
) (files []*Part, isVoided bool) {
	if c.ClusterVersion < model.Version070 || !lostPart.IsOwnFlush() || len(lostPart.Segments) == 0 {
		return nil, false
	}
	log := lostPart.Log
	for _, file := range shardFiles {
		if file.Log.Through <= log.After || log.Through <= file.Log.After {
			continue
		}
		if file.Log != log { // A merge has combined the keys of several flushes.
			return nil, false
		}
		hasStreams := file.Times.Start == 0 && time.Duration(file.Times.End-wallTime) > minStreamFileLead
		if !hasStreams {
			files = append(files, file)
		}
	}
	return files, true
}

// GetMergeableIndexLimit returns the log index of shard through which its batch index files can be merged. That is the
// start of the first flush that has neither been merged nor got an object.
func (s *State) GetMergeableIndexLimit(shard model.ShardID) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	flushes := s.parts.flushed[shard]
	index := slices.IndexFunc(flushes, func(part *Part) bool { return part.IsLive() && !part.HasObject() })
	if index < 0 || s.ClusterVersion < model.Version070 {
		return math.MaxUint64
	}
	return flushes[index].Log.After
}
