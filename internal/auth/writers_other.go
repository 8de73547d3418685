//go:build !linux

package auth

func canHaveWriter(string) bool { return true }
