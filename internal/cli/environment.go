package cli

import (
	"context"
	"io"
	"net/http"

	"github.com/epochstore/epochstore/internal/node"
)

// Environment is the input of a command besides its arguments. Only Output and ErrorOutput are required.
type Environment struct {
	Input               io.Reader // Default: standard input.
	Output, ErrorOutput io.Writer
	Transport           http.RoundTripper // Sends the requests to the cluster. Default: TCP.
	Thresholds          node.Thresholds   // For the command "server".
}

type environmentKey struct{}

// getEnvironment returns the argument of Execute, or the zero value for a context from elsewhere.
func getEnvironment(ctx context.Context) Environment {
	environment, _ := ctx.Value(environmentKey{}).(Environment)
	return environment
}
