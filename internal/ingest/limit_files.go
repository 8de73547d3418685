package ingest

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Peers pass the state of the limits to a node that restarts. These files keep it when all of them do.
// docs/formats/data-directory.md describes them.

const (
	limitFileVersion = 1
	historyFileName  = "load-history"
	seriesFileName   = "active-series"
	// The series are saved less often, because there can be millions.
	historySaveInterval, seriesSaveInterval = 10 * time.Second, time.Minute
)

type limitFile struct {
	Version      int               `cbor:"1,keyasint"`
	SavedAt      int64             `cbor:"2,keyasint"` // Unix nanoseconds.
	Histories    []*loadHistory    `cbor:"3,keyasint,omitempty"`
	SeriesHashes map[string][]byte `cbor:"4,keyasint,omitempty"` // By tenant.
}

// loadLimits ignores a file that is unreadable or outdated. The limits then start empty.
func (s *Service) loadLimits() {
	for name, lifetime := range map[string]time.Duration{
		historyFileName: historyLifetime, seriesFileName: seriesIdleTimeout,
	} {
		var file limitFile
		data, err := os.ReadFile(filepath.Join(s.options.Directory, name))
		if err != nil || wire.Unmarshal(data, &file) != nil || file.Version != limitFileVersion ||
			time.Since(time.Unix(0, file.SavedAt)) > lifetime {
			continue
		}
		for _, history := range file.Histories {
			if history != nil {
				s.getWindow(history.Shard).bursts.addHistory(history)
			}
		}
		for tenant, hashes := range file.SeriesHashes {
			s.series.addHashes(tenant, hashes)
		}
	}
}

// Run saves the state of the limits in Options.Directory until ctx ends, and then once more.
func (s *Service) Run(ctx context.Context, logger *slog.Logger) {
	isStopping := false
	for elapsedTime := historySaveInterval; !isStopping; elapsedTime += historySaveInterval {
		isStopping = admission.Sleep(ctx, historySaveInterval) != nil
		err := s.saveLimitFile(historyFileName, limitFile{Histories: s.listRecentHistories()})
		if isStopping || elapsedTime%seriesSaveInterval == 0 {
			err = errors.Join(err, s.saveLimitFile(seriesFileName, limitFile{SeriesHashes: s.series.listAllHashes()}))
		}
		if err != nil {
			logger.Debug("the state of the ingest limits could not be saved", "error", err)
		}
	}
}

func (s *Service) saveLimitFile(name string, file limitFile) error {
	if len(file.Histories)+len(file.SeriesHashes) == 0 {
		return nil
	}
	if err := os.MkdirAll(s.options.Directory, 0o700); err != nil {
		return err
	}
	file.Version, file.SavedAt = limitFileVersion, time.Now().UnixNano()
	return renameio.WriteFile(filepath.Join(s.options.Directory, name), wire.Marshal(file), 0o600,
		renameio.WithTempDir(s.options.Directory))
}

func (s *Service) listRecentHistories() (histories []*loadHistory) {
	for id := range model.ShardID(s.options.Catalog.GetShardCount()) {
		if history := s.getWindow(id).bursts.getRecentHistory(); history != nil {
			histories = append(histories, history)
		}
	}
	return histories
}

func (l *seriesLimiter) listAllHashes() map[string][]byte {
	l.mutex.Lock()
	tenants := slices.Collect(maps.Keys(l.tenants))
	l.mutex.Unlock()
	hashesByTenant := map[string][]byte{}
	for _, tenant := range tenants {
		if hashes := l.listHashes(tenant); len(hashes) > 0 {
			hashesByTenant[tenant] = hashes
		}
	}
	return hashesByTenant
}
