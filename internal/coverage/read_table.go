package coverage

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// ReadStreams returns shard.Table.EncodeForBackup of the table at position, which is a cut of epoch.
func (s *Service) ReadStreams(ctx context.Context, epoch model.EpochNumber, position model.LogPosition) ([]byte, error) {
	history, err := s.readHistory(ctx, epoch, position, shard.NewTable())
	if err != nil {
		return nil, err
	}
	return history.Base.Advance(history.Headers, position.Index).EncodeForBackup(), nil
}
