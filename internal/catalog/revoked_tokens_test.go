package catalog

import (
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestRevokedTokensAreKeptUntilTheyExpire(t *testing.T) {
	f := newFixtureAtVersion(t, testShardCount, model.Version060)
	tokens := []RevokedToken{{[32]byte{3}, -1}, {[32]byte{2}, math.MaxInt64}, {[32]byte{1}, math.MaxInt64}}
	for _, token := range tokens {
		f.mustApply(Command{RevokeToken: &token})
	}
	for index, expected := range []bool{false, true, true, false, false} {
		if actual := f.state.IsTokenRevoked([32]byte{byte(index)}); actual != expected {
			t.Errorf("token=%d has is_revoked=%v, expected %v", index, actual, expected)
		}
	}
}

func TestRestoreAndRecoveryKeepTheRevokedTokensOfABackup(t *testing.T) {
	source := scalars{RevokedTokens: []RevokedToken{{[32]byte{1}, math.MaxInt64}, {[32]byte{3}, math.MaxInt64}}}
	source.Backups.Point = new(RestorePoint)
	metadata := source.getBackupMetadata()
	for name, applyBackup := range map[string]func(*State){
		"restore":  func(state *State) { state.importMetadata(&metadata) },
		"recovery": func(state *State) { state.applyLaterRules(state.FindLaterRules(&metadata)) },
	} {
		f := newFixtureAtVersion(t, testShardCount, model.Version060)
		f.mustApply(Command{RevokeToken: &RevokedToken{[32]byte{2}, math.MaxInt64}})
		applyBackup(f.state)
		for index, expected := range []bool{false, true, true, true, false} {
			if actual := f.state.IsTokenRevoked([32]byte{byte(index)}); actual != expected {
				t.Errorf("after the %s, token=%d has is_revoked=%v, expected %v", name, index, actual, expected)
			}
		}
	}
}
