package query

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestWildcardInFieldsIsRefused(t *testing.T) {
	for _, name := range []string{"attr.*", "resource.*"} {
		_, err := convertRequest(&Request{Signal: model.Logs, Fields: []string{"body", name}})
		if !model.HasCode(err, model.CodeInvalidArgument) || !strings.Contains(err.Error(), "wildcard") {
			t.Errorf("field=%s gave err=%v, expected one that names the wildcard", name, err)
		}
	}
}
