//go:build nextrelease

package model

const versionLead = 1
