// Command epochstore is the node, the host agent, the development tools and the clients of the HTTP API.
package main

import (
	"os"

	"github.com/epochstore/epochstore/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr)) }
