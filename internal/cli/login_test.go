package cli

import (
	"testing"
	"time"

	"golang.org/x/oauth2"

	"github.com/epochstore/epochstore/internal/auth/openid/openidtest"
)

func TestRenewalWithoutIDTokenUsesTheAccessTokenAfterTheExpiry(t *testing.T) {
	accessToken := openidtest.Start(t).SignToken(nil)
	for remaining, expected := range map[time.Duration]string{time.Hour: "previous", -time.Hour: accessToken} {
		current := login{IDToken: "previous", RefreshToken: "used", ExpiresAt: time.Now().Add(remaining)}
		_, err := current.setTokens(&oauth2.Token{AccessToken: accessToken, RefreshToken: "rotated"})
		if err != nil || current.IDToken != expected || current.RefreshToken != "rotated" {
			t.Errorf("remaining=%s: login=%+v error=%v, expected token=%q", remaining, current, err, expected)
		}
	}
}
