package resultstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

func TestPutUsesAnotherSourceIfAShardDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silentSource string
		store := Store{Write: func(ctx context.Context, request ingest.Request) (ingest.Result, error) {
			if silentSource == "" || request.Source == silentSource {
				silentSource = request.Source
				<-ctx.Done()
			}
			return ingest.Result{}, ctx.Err()
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := store.Put(ctx, "tenant", &report.Result{}); err != nil {
			t.Error(err)
		}
	})
}
