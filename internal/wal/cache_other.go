//go:build !linux

package wal

func (osFile) DropCache() {}
