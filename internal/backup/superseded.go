package backup

import (
	"context"
	"errors"
	"slices"
)

// DeleteOlderBackups returns nil once the bucket has no backup of this cluster with contents that its catalog had only
// before catalogIndex, such as a rule file that has been replaced.
func (s *Service) DeleteOlderBackups(ctx context.Context, catalogIndex uint64) error {
	const maxWriteCount = 2 // A write keeps the previous backup.
	isOlder := func(listedFile file) bool { return listedFile.catalogIndex < catalogIndex }
	for writeCount := 0; ; writeCount++ {
		files, _, err := s.listFiles(ctx, getClusterPrefix(s.catalog.State().GetCluster().ID))
		if err != nil || !slices.ContainsFunc(files, isOlder) {
			return err
		}
		s.mutex.Lock()
		isUnchanged := writeCount > 0 && len(files) == 1 && isOlder(s.lastWritten) // Write has found it current.
		s.mutex.Unlock()
		switch {
		case isUnchanged:
			return nil
		case writeCount == maxWriteCount:
			return errors.New("the deletion of the earlier backups")
		}
		if err := s.Write(ctx); err != nil {
			return err
		}
	}
}
