//go:build !nextrelease

package model

// versionLead is 1 with the build tag nextrelease, so that test/upgrade can roll from this release to a later one.
const versionLead = 0
