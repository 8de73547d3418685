package recordlog

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
)

type fixedState struct {
	Snapshots
	state *catalog.State
}

func (s fixedState) State() *catalog.State { return s.state }

func TestAppendWaitsForTheStreamsOfARestore(t *testing.T) {
	state := catalog.NewState()
	state.Backups.UnfinishedImport = &catalog.BackupFile{Key: "backup"}
	store := Store{Snapshots: fixedState{state: state}, Clock: &model.ClusterClock{}}
	store.Write = func(context.Context, ingest.Request) (ingest.Result, error) { return ingest.Result{}, nil }
	if _, err := store.Append(t.Context(), Stream{}, Cursor{}, nil, nil); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	state.Backups.UnfinishedImport = nil
	if _, err := store.Append(t.Context(), Stream{}, Cursor{}, nil, nil); err != nil {
		t.Error(err)
	}
}
