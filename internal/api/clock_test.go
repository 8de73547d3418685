package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestDateHeaderHasTheClusterTime(t *testing.T) {
	const offset = 3 * time.Hour
	clock := new(model.ClusterClock)
	clock.SetTime(time.Now().Add(offset).UnixNano())
	date, err := http.ParseTime(sendRequest(newEchoRouter(Options{Clock: clock}), echoURL, "{}").Header().Get("Date"))
	if err != nil || time.Until(date).Round(time.Hour) != offset {
		t.Errorf("date=%s error=%v, expected the local time plus offset=%s", date, err, offset)
	}
}
